package peer

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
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
	// An upload stays exclusive for another second for each minExclusiveRate bytes that it sends, up to maxExclusivePeriod.
	minExclusiveRate, maxExclusivePeriod = 512 << 10, 30 * time.Second
	// maxUploadCount is the uploadLimits.MaxCount of robots that supply each other. A few fast uploads yield new sources
	// sooner than many slow ones.
	maxUploadCount = 3
	// receiptDelay is the time after an upload within which other robots normally learn of it.
	receiptDelay = time.Second
	// busyRetryDelay is the least time before an object that a busy member refused is requested again.
	busyRetryDelay = 400 * time.Millisecond
	// After maxBusyCount refusals of an object, a member that is always busy counts as lacking it. That takes about
	// 5 minutes with one member, and longer if other objects are copied in between.
	maxBusyCount = 500
)

// uploadTable holds the running uploads, and the latest one of each large object until its receiptDelay has passed. The zero
// value is ready.
type uploadTable struct {
	mutex     sync.Mutex
	uploads   map[object.Digest]*upload
	isRunning map[*upload]bool
}

// uploadLimits are the conditions on which a member accepts a request.
type uploadLimits struct {
	// MaxCount, unless zero, is the number of exclusive uploads at which the request is refused.
	MaxCount int `cbor:"1,keyasint,omitempty"`
	// IsFirstCopy states that the caller has seen no receipt for the large objects. The request is refused if one may be on its way.
	IsFirstCopy bool `cbor:"2,keyasint,omitempty"`
}

// upload is one response. It counts the bytes that are written to it.
type upload struct {
	startTime time.Time
	sentSize  atomic.Int64
}

func (u *upload) Write(data []byte) (int, error) {
	u.sentSize.Add(int64(len(data)))
	return len(data), nil
}

func (u *upload) isExclusive() bool {
	extension := time.Duration(u.sentSize.Load()/minExclusiveRate) * time.Second
	return time.Since(u.startTime) < min(exclusivePeriod+extension, maxExclusivePeriod)
}

// beginUpload fails with protocol.CodeOverloaded if one of digests has an exclusive upload, and with
// protocol.CodeUnavailable if limits.MaxCount uploads are exclusive. The caller copies its response to progress.
func (t *uploadTable) beginUpload(digests []object.Digest, limits uploadLimits) (progress io.Writer, finish func(), err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	exclusiveCount := 0
	for running := range t.isRunning {
		if running.isExclusive() {
			exclusiveCount++
		}
	}
	if limits.MaxCount > 0 && exclusiveCount >= limits.MaxCount {
		return nil, nil, protocol.Errorf(protocol.CodeUnavailable, "%d uploads are running", exclusiveCount)
	}
	if slices.ContainsFunc(digests, func(digest object.Digest) bool {
		latest := t.uploads[digest]
		if t.isRunning[latest] {
			return latest.isExclusive()
		}
		return latest != nil && limits.IsFirstCopy
	}) {
		return nil, nil, protocol.Errorf(protocol.CodeOverloaded, "another robot is receiving a requested object")
	}
	if t.uploads == nil {
		t.uploads, t.isRunning = map[object.Digest]*upload{}, map[*upload]bool{}
	}
	started := &upload{startTime: time.Now()}
	t.isRunning[started] = true
	for _, digest := range digests {
		t.uploads[digest] = started
	}
	return started, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.isRunning, started)
		if len(digests) > 0 {
			time.AfterFunc(receiptDelay, func() { t.removeUpload(started) })
		}
	}, nil
}

func (t *uploadTable) removeUpload(finished *upload) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.uploads, func(_ object.Digest, other *upload) bool { return other == finished })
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
