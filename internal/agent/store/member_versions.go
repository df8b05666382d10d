package store

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

// FindVersion returns the latest readable version in the store that has an image of v with the manifest root, or zero.
func (v *MemberView) FindVersion(ctx context.Context, root object.Digest) object.Digest {
	current, err := v.store.readState()
	if err != nil {
		return object.Digest{}
	}
	for _, record := range current.Manifests {
		members, _ := v.listMembers(ctx, record.HeldManifest) // An unreadable release has none.
		if record.Manifest == root || slices.ContainsFunc(members, func(member memberOrigin) bool { return member.root == root }) {
			return record.Version
		}
	}
	return object.Digest{}
}
