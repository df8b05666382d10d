package store

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// MemberView shows a container runtime each release as one image for each member, named "REPOSITORY/MEMBER:TAG".
// A member has the version digest of its release, and a derived manifest digest that names no object.
// It is safe for concurrent use.
type MemberView struct {
	store *Store
	// members maps a HeldManifest of the store to a []memberOrigin, and origins the Manifest of a member's image to its memberOrigin.
	members, origins sync.Map
}

// memberOrigin identifies an image of a MemberView in the store. Name is empty if that is no release.
type memberOrigin struct {
	Origin HeldManifest
	Name   string
	root   object.Digest
}

// NewMemberView returns a view of s.
func NewMemberView(s *Store) *MemberView { return &MemberView{store: s} }

// Expand returns the members of image, or image itself.
func (v *MemberView) Expand(ctx context.Context, image Image) (images []Image, err error) {
	members, err := v.listMembers(ctx, image.getHeldManifest())
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrIncomplete, image.Reference, err)
	}
	if len(members) == 0 {
		return []Image{image}, nil
	}

	for _, member := range members {
		reference := FormatMemberReference(image.Reference, member.Name)
		images = append(images, Image{Reference: reference, Version: image.Version, Manifest: member.root, Sequence: image.Sequence})
	}
	return images, nil
}

// ListMemberNames returns the sorted names of the members of image. It is empty unless that is a release.
func (v *MemberView) ListMemberNames(ctx context.Context, image Image) (names []string, err error) {
	members, err := v.listMembers(ctx, image.getHeldManifest())
	for _, member := range members {
		names = append(names, member.Name)
	}
	return names, err
}

// FormatMemberReference returns "REPOSITORY/MEMBER", followed by the tag or digest of reference.
func FormatMemberReference(reference, member string) string {
	end := strings.IndexAny(reference, ":@")
	return reference[:end] + "/" + member + reference[end:]
}

func (v *MemberView) listMembers(ctx context.Context, held HeldManifest) (members []memberOrigin, err error) {
	if cached, found := v.members.Load(held); found {
		return cached.([]memberOrigin), nil
	}
	config, err := manifest.LoadConfig(ctx, v.store, held.Manifest)
	if err != nil {
		return nil, err
	}

	for _, name := range slices.Sorted(maps.Keys(manifest.ListMembers(config))) {
		member := memberOrigin{Origin: held, Name: name, root: object.ComputeDigest(fmt.Append(nil, held.Manifest, "/", name))}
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

// ListPointers returns the ready, active and fallback image of each name. A name may lack some of them. The error
// reports images that are omitted.
func (v *MemberView) ListPointers(ctx context.Context) (map[string]Pointer, error) {
	statuses, err := v.store.ListReferences()
	pointers := map[string]Pointer{}
	add := func(image Image, set func(*Pointer, Image)) {
		if image.Manifest.IsZero() {
			return
		}
		members, expandErr := v.Expand(ctx, image)
		for _, member := range members {
			pointer := pointers[member.Reference]
			set(&pointer, member)
			pointers[member.Reference] = pointer
		}
		err = cmp.Or(err, expandErr)
	}

	for _, reference := range slices.Sorted(maps.Keys(statuses)) {
		add(statuses[reference].Current, func(p *Pointer, image Image) { p.Current = image })
		add(statuses[reference].Active, func(p *Pointer, image Image) { p.Active = image })
		add(statuses[reference].Fallback, func(p *Pointer, image Image) { p.Fallback = image })
	}
	return pointers, err
}

// ListActiveNames returns the names of the images of v that the active image of reference consists of.
func (v *MemberView) ListActiveNames(ctx context.Context, reference string) (names []string, err error) {
	statuses, err := v.store.ListReferences()
	if _, found := statuses[reference]; !found {
		return nil, err
	}

	images, err := v.Expand(ctx, statuses[reference].Active)
	for _, image := range images {
		names = append(names, image.Reference)
	}
	return names, err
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
