package metadata

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// maxPendingTagCount limits the tags whose updates a subscription retains.
const maxPendingTagCount = 32

// SubscribeToTags returns a function that waits for the next tag that is set after this call. A slow caller
// receives only the latest event of each of the most recently set tags. An event lacks its sites and pins
// if they cannot be read.
func (s *TagStore) SubscribeToTags() (waitForUpdate func(context.Context) (protocol.TagEvent, error)) {
	pending, _ := lru.New[string, tagState](maxPendingTagCount) // Only a count below 1 is an error.
	s.tagMirror.Observe(func(record kv.Record[tagState]) {
		if record.Value.isLive() {
			pending.Add(record.Key, record.Value)
		}
	})
	pending.Purge() // Observe starts with the existing tags.
	return func(ctx context.Context) (protocol.TagEvent, error) {
		for ctx.Err() == nil {
			changed := s.tagMirror.Changed()
			if _, tag, found := pending.RemoveOldest(); found {
				if event, err := s.loadOverrides(ctx, tag); err == nil {
					return event, nil
				}
				return tag.Event, nil
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
		return protocol.TagEvent{}, context.Cause(ctx)
	}
}
