package planner

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/batch"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

const (
	// rarePackDelay is how long a pack collects rare results. A pack costs a catalog record, and a synced file on three nodes.
	rarePackDelay = 250 * time.Millisecond
	// While a node writes maxOwnPackCount packs, further results of up to maxSharedResultSize bytes share the next one.
	maxOwnPackCount, maxSharedResultSize = 2, 256 << 10
)

// sharedPackWriter stores the results of concurrent jobs in one pack. It is safe for concurrent use.
type sharedPackWriter struct {
	flushes *batch.Reader[struct{}, any]
	mutex   sync.Mutex
	pending [][]byte
}

// newSharedPackWriter returns a writer whose packs collect results for delay, and while the previous pack is written.
func newSharedPackWriter(tasks *taskGroup, packs *packstore.Store, delay time.Duration) *sharedPackWriter {
	w := &sharedPackWriter{}
	w.flushes = batch.NewReader(func(context.Context, struct{}) (any, error) {
		return tasks.runTask(func(ctx context.Context) (any, error) {
			if err := notify.Sleep(ctx, delay); err != nil {
				return nil, err
			}
			writer := packs.NewWriter()
			writer.IsUpdate = true // A site may have begun to wait for one of the results.
			defer writer.Close()
			return nil, writeObjects(ctx, writer, w.takePending())
		})
	})
	return w
}

// writeObjects returns after an attempt to store contents. It can miss the failure of that attempt, so the caller confirms them.
func (w *sharedPackWriter) writeObjects(ctx context.Context, contents [][]byte) error {
	w.mutex.Lock()
	w.pending = append(w.pending, contents...)
	w.mutex.Unlock()
	_, err := w.flushes.Read(ctx, struct{}{})
	return err
}

func (w *sharedPackWriter) takePending() (contents [][]byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	contents, w.pending = w.pending, nil
	return contents
}

// writeResult stores the contents of the result of job, with writer unless they share a pack. The caller confirms them.
func (s *Service) writeResult(ctx context.Context, writer *packstore.Writer, job job, contents [][]byte) error {
	var size int
	for _, content := range contents {
		size += len(content)
	}
	switch {
	case job.IsRare && !s.workers.hasDemand(job.Key) && !s.planners.hasDemand(job.Key):
		return s.rarePacks.writeObjects(ctx, contents)
	case job.IsDeferred || size == 0 || size > maxSharedResultSize:
	case s.ownPackSlots.TryAcquire(1):
		defer s.ownPackSlots.Release(1)
	default:
		return s.sharedPacks.writeObjects(ctx, contents)
	}
	return writeObjects(ctx, writer, contents)
}

func writeObjects(ctx context.Context, writer *packstore.Writer, contents [][]byte) error {
	for _, content := range contents {
		if _, err := writer.PutObject(ctx, bytes.NewReader(content)); err != nil {
			return err
		}
	}
	return writer.Commit(ctx)
}
