package store

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// MemberView shows a container runtime each release as one image for each member, named "REPOSITORY/MEMBER:TAG".
// A member has the version digest of its release, and a derived manifest digest that names no object.
// It is safe for concurrent use.
type MemberView struct {
	store    *Store
	followed []string
	// members maps a HeldManifest of the store to a []memberOrigin, and origins the Manifest of a member's image to its memberOrigin.
	members, origins sync.Map
}

// memberOrigin identifies an image of a MemberView in the store. Name is empty if that is no release.
type memberOrigin struct {
	Origin HeldManifest
	Name   string
	root   object.Digest
	isData bool
}

// NewMemberView returns a view of s. If two references need one name, those in followed have precedence.
func NewMemberView(s *Store, followed []string) *MemberView {
	return &MemberView{store: s, followed: followed}
}

// Expand returns the members of image, or image itself. It omits those without a platform, which no runtime can start.
func (v *MemberView) Expand(ctx context.Context, image Image) (images []Image, err error) {
	members, err := v.listMembers(ctx, image.getHeldManifest())
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrIncomplete, image.Reference, err)
	}
	if len(members) == 0 {
		return []Image{image}, nil
	}

	for _, member := range members {
		if member.isData {
			continue
		}
		reference := formatMemberReference(image.Reference, member.Name)
		images = append(images, Image{Reference: reference, Version: image.Version, Manifest: member.root, Sequence: image.Sequence})
	}
	return images, nil
}

func (v *MemberView) listMembers(ctx context.Context, held HeldManifest) (members []memberOrigin, err error) {
	if cached, found := v.members.Load(held); found {
		return cached.([]memberOrigin), nil
	}
	config, err := manifest.LoadConfig(ctx, v.store, held.Manifest)
	if err != nil {
		return nil, err
	}

	configs := manifest.ListMembers(config)
	if len(configs) == 0 && manifest.IsDataConfig(config) {
		members = []memberOrigin{{Origin: held, isData: true}}
	}
	for _, name := range slices.Sorted(maps.Keys(configs)) {
		member := memberOrigin{Origin: held, Name: name, root: object.ComputeDigest(fmt.Append(nil, held.Manifest, "/", name))}
		member.isData = manifest.IsDataConfig([]byte(configs[name]))
		v.origins.Store(member.root, member)
		members = append(members, member)
	}
	v.members.Store(held, members)
	return members, nil
}

// getMember returns the origin of an image of v.
func (v *MemberView) getMember(image Image) memberOrigin {
	if member, found := v.origins.Load(image.Manifest); found {
		return member.(memberOrigin)
	}
	return memberOrigin{Origin: image.getHeldManifest()}
}

// GetOrigin returns the stored image that holds an image of v, and the name of the member, if that is a release.
func (v *MemberView) GetOrigin(image Image) (_ HeldManifest, memberName string) {
	member := v.getMember(image)
	return member.Origin, member.Name
}

// LoadManifest returns the manifest of an image of v.
func (v *MemberView) LoadManifest(ctx context.Context, image Image) (*manifest.Manifest, error) {
	member := v.getMember(image)
	loaded, err := manifest.Loader{Source: v.store}.Load(ctx, member.Origin.Manifest)
	if err != nil {
		return nil, err
	}
	return loaded.SelectMember(member.Name)
}

// GetPlatform is Store.GetPlatform for v.
func (v *MemberView) GetPlatform(ctx context.Context, image Image) (string, error) {
	origin := v.getMember(image).Origin
	return v.store.GetPlatform(ctx, Image{Version: origin.Version, Manifest: origin.Manifest})
}
