package distribution

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxUnfilteredBytes are written for a limited token without a search of its repositories, which would take longer.
const maxUnfilteredBytes = 256 << 10

// writeFilter selects the objects that a push writes. For a token with repository patterns, neither the selection nor its lookups depend on
// other repositories, so the duration of the push does not show their files. A collection removes the duplicates.
// It is safe for concurrent use.
type writeFilter struct {
	findMissing func(context.Context, []object.Digest) ([]object.Digest, error)
	// findOwnObjects is nil for a token without patterns.
	findOwnObjects func() map[object.Digest]bool
	totalBytes     atomic.Int64
}

// newPushSink returns the sink of a push to repository by a token with patterns, which may be empty.
func (s *Service) newPushSink(lifetime context.Context, patterns protocol.RepositoryPatterns, repository string) *deduplicatingSink {
	sink := newDeduplicatingSink(lifetime, s.Packs)
	if len(patterns) > 0 {
		sink.filter.findOwnObjects = sync.OnceValue(func() map[object.Digest]bool { return s.Visibility.FindRecentObjects(lifetime, patterns, repository) })
	}
	return sink
}

// selectWrites returns those of digests that must be written. byteCount is their total size.
func (f *writeFilter) selectWrites(ctx context.Context, digests []object.Digest, byteCount int64) ([]object.Digest, error) {
	if f.findOwnObjects == nil {
		return f.findMissing(ctx, digests)
	}
	if f.totalBytes.Add(byteCount) <= maxUnfilteredBytes {
		return digests, nil
	}

	var own, others []object.Digest
	isOwn := f.findOwnObjects()
	for _, digest := range digests {
		if isOwn[digest] {
			own = append(own, digest)
		} else {
			others = append(others, digest)
		}
	}
	missing, err := f.findMissing(ctx, own)
	return append(others, missing...), err
}
