package updater

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

// Objects is what a robot serves to its peers: its store and the objects that running updates have staged.
// It is safe for concurrent use.
type Objects struct {
	store             *store.Store
	corruptionReports chan struct{}
	// committedBytes is the size of the files that the workspaces of this process have passed to Commit.
	committedBytes atomic.Int64
	copies         copyTable

	mutex sync.Mutex
	// batches is replaced, never modified.
	batches []*store.Batch
}

// NewObjects returns the Objects of imageStore.
func NewObjects(imageStore *store.Store) *Objects {
	return &Objects{store: imageStore, corruptionReports: make(chan struct{}, 1)}
}

// OpenObject implements object.Source.
func (o *Objects) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	o.mutex.Lock()
	batches := o.batches
	o.mutex.Unlock()
	for _, batch := range batches {
		if reader, err := batch.OpenObject(ctx, digest); !errors.Is(err, object.ErrNotFound) {
			return reader, err
		}
	}
	return o.store.OpenObject(ctx, digest)
}

// HasObject reports whether OpenObject succeeds for digest.
func (o *Objects) HasObject(digest object.Digest) bool {
	return hasObject(context.Background(), o, digest)
}

// findStaged returns the set of those objects that a running update has staged.
func (o *Objects) findStaged(objects []object.Info) map[object.Digest]bool {
	o.mutex.Lock()
	batches := o.batches
	o.mutex.Unlock()
	isStaged := map[object.Digest]bool{}
	for _, info := range objects {
		if slices.ContainsFunc(batches, func(batch *store.Batch) bool { return batch.IsStaged(info.Digest) }) {
			isStaged[info.Digest] = true
		}
	}
	return isStaged
}

// ReportCorrupt makes the Updater publish and repair the images that lost an object.
func (o *Objects) ReportCorrupt(object.Digest) {
	select {
	case o.corruptionReports <- struct{}{}:
	default:
	}
}

func (o *Objects) openBatch() (*store.Batch, error) {
	batch, err := o.store.NewBatch()
	if err != nil {
		return nil, err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.batches = append(slices.Clone(o.batches), batch)
	return batch, nil
}

func (o *Objects) closeBatch(batch *store.Batch) error {
	o.mutex.Lock()
	o.batches = slices.DeleteFunc(slices.Clone(o.batches), func(other *store.Batch) bool { return other == batch })
	o.mutex.Unlock()
	return batch.Close()
}

func hasObject(ctx context.Context, source object.Source, digest object.Digest) bool {
	reader, err := source.OpenObject(ctx, digest)
	return err == nil && reader.Close() == nil
}
