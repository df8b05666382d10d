package peer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// minExclusiveSize is the size from which an object is sent to one member at a time. Each receiver then
	// becomes a source, so the number of copies doubles in each round instead of sharing one sender's link.
	minExclusiveSize = 512 << 10
	// exclusivePeriod is how long a slow or hung receiver can delay the next one.
	exclusivePeriod = 4 * time.Second
	// busyRetryDelay is the least time before an object that a busy member refused is requested again.
	busyRetryDelay = 400 * time.Millisecond
	// maxBusyDuration is the time after which a member that is always busy counts as lacking the objects.
	maxBusyDuration = 5 * time.Minute
)

// uploadTable holds the latest running upload of each large object. The zero value is ready.
type uploadTable struct {
	mutex      sync.Mutex
	startTimes map[object.Digest]*time.Time
}

// beginUpload fails with protocol.CodeOverloaded if one of digests has an upload within its exclusivePeriod.
func (t *uploadTable) beginUpload(digests []object.Digest) (finish func(), err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.ContainsFunc(digests, func(digest object.Digest) bool {
		return t.startTimes[digest] != nil && time.Since(*t.startTimes[digest]) < exclusivePeriod
	}) {
		return nil, protocol.Errorf(protocol.CodeOverloaded, "another robot is receiving a requested object")
	}
	if t.startTimes == nil {
		t.startTimes = map[object.Digest]*time.Time{}
	}
	start := time.Now()
	for _, digest := range digests {
		t.startTimes[digest] = &start
	}
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		maps.DeleteFunc(t.startTimes, func(_ object.Digest, other *time.Time) bool { return other == &start })
	}, nil
}

// selectLargeObjects returns those digests that source holds with at least minExclusiveSize bytes.
func selectLargeObjects(ctx context.Context, source object.Source, digests []object.Digest) []object.Digest {
	return slices.DeleteFunc(slices.Clone(digests), func(digest object.Digest) bool {
		reader, err := source.OpenObject(ctx, digest)
		if err != nil {
			return true
		}
		defer reader.Close()
		return reader.Size() < minExclusiveSize
	})
}
