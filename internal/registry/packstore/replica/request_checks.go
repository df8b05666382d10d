package replica

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/object"
)

// A generation of a progressTable ends at maxGenerationSize bytes, which covers 8 pushes of 2,500 packs and 200,000 files each.
const (
	maxGenerationSize = 16 << 20
	progressEntrySize = 256
	chunkOffsetSize   = 8
)

// maxProgressIdleTime limits how long after a request's last check of a file that check counts. A client has a shorter limit,
// but cannot see its own pause or a delay of its commit.
const maxProgressIdleTime = 5 * time.Minute

// requestCheck identifies the content check of a file for one client request.
type requestCheck struct {
	requestDigest object.Digest
	file          File
}

// checkProgress is the content of one file that has passed its check for one request.
type checkProgress struct {
	// lock guards the other fields. It is held during a check, so that concurrent checks of one request read no chunk twice.
	lock *semaphore.Weighted
	// passed is nil before the first check has passed.
	passed *Selection
	// useTime is the end of the latest check.
	useTime time.Time
}

// beginCheck waits for the lock, which endCheck releases.
func (p *checkProgress) beginCheck(ctx context.Context) error {
	if err := p.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	if time.Since(p.useTime) > maxProgressIdleTime {
		p.passed = nil
	}
	return nil
}

func (p *checkProgress) endCheck() {
	p.useTime = time.Now()
	p.lock.Release(1)
}

// progressTable has the checkProgress of recent requests. Forgetting one only repeats reads. The zero value is empty.
type progressTable struct {
	mutex             sync.Mutex
	current, previous map[requestCheck]*checkProgress
	// currentSize is at least the memory of current.
	currentSize int
}

// getProgress returns the entry of check, and accounts for adding selected to it. Checks without a request share nothing.
func (t *progressTable) getProgress(check requestCheck, selected Selection) *checkProgress {
	created := &checkProgress{lock: semaphore.NewWeighted(1)}
	if check.requestDigest.IsZero() {
		return created
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress := cmp.Or(t.current[check], t.previous[check], created)
	if t.current == nil || t.currentSize > maxGenerationSize {
		t.current, t.previous, t.currentSize = map[requestCheck]*checkProgress{}, t.current, 0
	}
	t.current[check] = progress
	t.currentSize += progressEntrySize + chunkOffsetSize*len(selected.ChunkOffsets)
	return progress
}

type requestDigestKey struct{}

// WithRequestID returns a context in which Node.CheckContent does not read content again that has passed for requestID.
// A push can thus start its checks before its commit, and a repetition through another node continues them.
func WithRequestID(ctx context.Context, requestID string) context.Context {
	return withRequestDigest(ctx, object.ComputeDigest([]byte(requestID)))
}

func withRequestDigest(ctx context.Context, digest object.Digest) context.Context {
	return context.WithValue(ctx, requestDigestKey{}, digest)
}

// getRequestDigest returns zero if ctx has no request ID.
func getRequestDigest(ctx context.Context) object.Digest {
	digest, _ := ctx.Value(requestDigestKey{}).(object.Digest)
	return digest
}
