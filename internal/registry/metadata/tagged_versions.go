package metadata

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// ListTaggedVersions returns the set of the versions that a tag, rollout or pin names, and the revision of that snapshot.
func (s *TagStore) ListTaggedVersions(ctx context.Context) (isTagged map[protocol.Reference]bool, revision int64, err error) {
	tags, revision, err := s.listLiveTags(ctx, "")
	isTagged = map[protocol.Reference]bool{}
	for _, tag := range tags {
		for _, version := range tag.Value.Event.ListVersions() {
			isTagged[version] = true
		}
	}
	return isTagged, revision, err
}
