package packstore

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/batch"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

const (
	maxConcurrentTableReads = 8
	indexRetryInterval      = 2 * time.Second
	// A rebuild reads every pack's table, so the delay between rebuilds doubles up to maxRebuildDelay while they fail.
	maxRebuildDelay = 30 * time.Second
)

// indexer keeps the index equal to the tables of the catalog's readable packs, whichever nodes hold them.
// Its work is proportional to the catalog's changes, not to its size.
type indexer struct {
	store  *Store
	passes *batch.Reader[struct{}, indexStatus]
	// removalCount counts the packs that left the catalog.
	removalCount atomic.Uint64
	// dirtyKeys has the catalog keys for which the index may differ from the mirrored catalog.
	dirtyKeys keySet
	// removedKeys has the keys of the packs that left the catalog and may still be indexed.
	removedKeys keySet

	resetCount   atomic.Uint64
	isRebuilding atomic.Bool
	// Only passes use resetTime and rebuildDelay.
	resetTime    time.Time
	rebuildDelay time.Duration
}

// indexStatus is the result of one pass over the dirty keys.
type indexStatus struct {
	// unavailable is the error of a pack that is not indexed because its nodes are unreachable, or nil.
	unavailable error
	// unavailableKeys lists all such packs.
	unavailableKeys []string
	// isComplete reports that every readable pack is indexed.
	isComplete bool
}

func newIndexer(store *Store) (*indexer, error) {
	x := &indexer{store: store}
	x.passes = batch.NewReader(func(context.Context, struct{}) (indexStatus, error) { return x.runPass() })
	indexed, err := store.index.ListPacks()
	if err != nil && store.index.Failure() == nil {
		return nil, err
	}
	for _, packID := range indexed {
		x.dirtyKeys.addKey(packID.String())
	}
	store.catalog.Observe(func(record catalog.Record) {
		if !record.Exists() {
			x.removalCount.Add(1)
		}
		x.dirtyKeys.addKey(record.Key)
	})
	return x, nil
}

// catchUp returns once the mirrored catalog has every write completed before the call, and the index has
// every readable pack among them whose table a reachable node holds.
func (x *indexer) catchUp(ctx context.Context) (indexStatus, error) {
	if err := x.store.catalog.Sync(ctx); err != nil {
		return indexStatus{}, err
	}
	status, err := x.passes.Read(ctx, struct{}{})
	if err != nil && ctx.Err() == nil {
		err = protocol.Errorf(protocol.CodeUnavailable, "update the pack index of node %s: %v", x.store.cluster.localName, err)
	}
	return status, err
}

// followCatalog indexes packs as they appear, so that catchUp rarely has work to do.
func (x *indexer) followCatalog() {
	for ctx := x.store.lifetime; ctx.Err() == nil; {
		changed := x.store.catalog.Changed()
		if _, err := x.passes.Read(ctx, struct{}{}); err != nil && ctx.Err() == nil {
			x.store.logger.Warn("updating the pack index failed", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(indexRetryInterval):
		}
	}
}

// runRemovalLoop deletes the entries of removed packs, one pack at a time. Lookups ignore those entries, so catchUp
// does not wait for it. After a restart, newIndexer finds the remaining packs again.
func (x *indexer) runRemovalLoop() {
	for ctx := x.store.lifetime; notify.Sleep(ctx, indexRetryInterval) == nil; {
		var err error
		for _, key := range x.removedKeys.takeKeys() {
			if err = cmp.Or(err, ctx.Err()); err == nil {
				err = x.store.index.RemovePack(uuid.MustParse(key)) // updatePack has parsed key.
			}
			if err != nil {
				x.removedKeys.addKey(key)
			}
		}
		if err != nil && ctx.Err() == nil {
			x.store.logger.Warn("removing a pack from the index failed", "error", err)
		}
	}
}

// runPass updates the index for each dirty key. A key that fails stays dirty. Passes do not overlap.
func (x *indexer) runPass() (status indexStatus, err error) {
	if err := x.resetFailedIndex(); err != nil {
		return status, err
	}
	var statusMutex sync.Mutex
	var hasFailed atomic.Bool
	var group errgroup.Group
	group.SetLimit(maxConcurrentTableReads)
	for _, key := range x.dirtyKeys.takeKeys() {
		group.Go(func() error {
			err := x.updatePack(key)
			if err != nil {
				x.dirtyKeys.addKey(key)
				hasFailed.Store(true)
			}
			if protocol.HasCode(err, protocol.CodeUnavailable) {
				statusMutex.Lock()
				defer statusMutex.Unlock()
				status.unavailable, status.unavailableKeys = err, append(status.unavailableKeys, key)
			} else if !IsDataLoss(err) {
				return err
			}
			return nil
		})
	}
	if err = group.Wait(); err == nil {
		x.isRebuilding.Store(false)
	}
	status.isComplete = !hasFailed.Load()
	return status, err
}

func (x *indexer) resetFailedIndex() error {
	failure := x.store.index.Failure()
	if failure == nil || time.Since(x.resetTime) < x.rebuildDelay {
		return failure
	}
	if time.Since(x.resetTime) > 2*maxRebuildDelay {
		x.rebuildDelay = 0
	}
	x.resetTime, x.rebuildDelay = time.Now(), min(max(2*x.rebuildDelay, time.Second), maxRebuildDelay)

	x.store.logger.Warn("the pack index has failed; rebuilding it", "error", failure)
	x.isRebuilding.Store(true)
	// A concurrent lookup must not take the emptied index for proof that an object is absent.
	x.removalCount.Add(1)
	x.resetCount.Add(1)
	for _, record := range x.store.catalog.List() {
		x.dirtyKeys.addKey(record.Key)
	}
	return x.store.index.Reset()
}

func (x *indexer) updatePack(key string) error {
	s := x.store
	packID, err := uuid.Parse(key)
	if err != nil {
		return fmt.Errorf("parse pack ID %q: %w", key, err)
	}
	record := s.catalog.Get(key)
	if !record.Exists() {
		x.removedKeys.addKey(key)
		return nil
	}
	if !record.Value.State.IsReadable() {
		return nil
	}
	if isIndexed, err := s.index.HasPack(packID); err != nil || isIndexed {
		return err
	}
	entries, err := s.readTable(s.lifetime, record)
	if err != nil {
		return err
	}
	return s.index.AddPack(packID, addUploadEntries(record.Value, entries))
}
