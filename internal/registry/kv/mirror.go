package kv

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wisp-registry/wisp/internal/base/batch"
	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	mirrorReloadInterval = 250 * time.Millisecond
	// directSyncsPerSecond and directSyncBurst limit the calls of one mirror's Sync that have their own read.
	directSyncsPerSecond, directSyncBurst = 20, 8
)

// Mirror is an in-memory copy of a table, updated by a watch. It is always a consistent snapshot, moves backward
// only if the cluster loses writes, and may be stale: call Sync or WaitForRevision first where that matters.
// Values are shared, so callers must not modify them. It is safe for concurrent use.
type Mirror[V any] struct {
	table         *Table[V]
	changed       notify.Signal
	recordChanged notify.KeyedSignal
	waiters       *revisionWaiters
	syncs         *batch.Reader[struct{}, struct{}]
	directSyncs   *rate.Limiter

	mutex     sync.RWMutex
	records   map[string]Record[V]
	revision  int64
	observers []func(Record[V])
}

// NewMirror loads table and keeps the copy current until the store closes. ctx bounds only the load.
func NewMirror[V any](ctx context.Context, table *Table[V]) (*Mirror[V], error) {
	m := &Mirror[V]{table: table, records: map[string]Record[V]{}, waiters: newRevisionWaiters()}
	m.directSyncs = rate.NewLimiter(directSyncsPerSecond, directSyncBurst)
	m.syncs = batch.NewReader(func(ctx context.Context, key struct{}) (struct{}, error) {
		return key, m.waitForCurrentRevision(ctx)
	})
	if err := m.reloadTable(ctx); err != nil {
		return nil, err
	}
	table.store.background.Go(m.followTable)
	return m, nil
}

// Get returns one record. An absent record has Revision 0.
func (m *Mirror[V]) Get(key string) Record[V] {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	record := m.records[key]
	record.Key = key
	return record
}

// List returns all records in key order.
func (m *Mirror[V]) List() []Record[V] {
	records := m.ListUnordered()
	if len(records) == 0 {
		return nil
	}
	slices.SortFunc(records, func(a, b Record[V]) int { return strings.Compare(a.Key, b.Key) })
	return records
}

// ListUnordered is List in an order that differs between calls. Sorting takes most of the time of a large table's List.
func (m *Mirror[V]) ListUnordered() []Record[V] {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.AppendSeq(make([]Record[V], 0, len(m.records)), maps.Values(m.records))
}

// CountRecords returns the length of List.
func (m *Mirror[V]) CountRecords() int {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return len(m.records)
}

// Revision returns the revision up to which the mirror includes all writes.
func (m *Mirror[V]) Revision() int64 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.revision
}

// Changed returns a channel that closes after the next change of any record. Call it before reading.
func (m *Mirror[V]) Changed() <-chan struct{} { return m.changed.Wait() }

// WaitUntil evaluates condition now and after each change of any record. It fails only when ctx ends.
func (m *Mirror[V]) WaitUntil(ctx context.Context, condition func() bool) error {
	return m.changed.WaitUntil(ctx, condition)
}

// WaitForRecord returns once condition holds for the record of key. It fails only when ctx ends.
func (m *Mirror[V]) WaitForRecord(ctx context.Context, key string, condition func(Record[V]) bool) error {
	return m.recordChanged.Get(key).WaitUntil(ctx, func() bool { return condition(m.Get(key)) })
}

// RecordChanged is Changed for one key, and rarely for another. Use it where each site has a waiter.
func (m *Mirror[V]) RecordChanged(key string) <-chan struct{} { return m.recordChanged.Get(key).Wait() }

// WatchRecord is Get, and subscribes watcher to the changes of that record, and rarely to those of another.
func (m *Mirror[V]) WatchRecord(watcher *notify.Watcher, key string) Record[V] {
	watcher.Subscribe(m.recordChanged.Get(key))
	return m.Get(key)
}

// Observe calls observe with every current record, and later with every change, before Revision advances.
// A deletion is a record that does not exist. observe runs under the mirror's lock: it must not block or
// call the mirror.
func (m *Mirror[V]) Observe(observe func(Record[V])) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.observers = append(m.observers, observe)
	for _, record := range m.records {
		observe(record)
	}
}

// Sync returns once the mirror includes every write completed before the call. Frequent calls share reads.
func (m *Mirror[V]) Sync(ctx context.Context) error {
	if revision := GetPinnedRevision(ctx); revision != 0 {
		return m.WaitForRevision(ctx, revision)
	}
	if m.table.store.HasPassedBarrier(ctx) {
		return m.waitForCurrentRevision(ctx)
	}
	// A shared read first waits for the running one, which is up to five round trips between zones.
	if slots := m.table.store.sharedReads.directSlots; m.directSyncs.Allow() && slots.TryAcquire(1) {
		defer slots.Release(1)
		return m.waitForCurrentRevision(ctx)
	}
	_, err := m.syncs.Read(ctx, struct{}{})
	return err
}

func (m *Mirror[V]) waitForCurrentRevision(ctx context.Context) error {
	revision, err := m.table.store.ReadRevision(ctx)
	if err != nil {
		return err
	}
	return m.WaitForRevision(ctx, revision)
}

// WaitForRevision returns once the mirror includes every write up to revision, which may come from a
// read or write of any table.
func (m *Mirror[V]) WaitForRevision(ctx context.Context, revision int64) error {
	if m.Revision() >= revision {
		return nil
	}
	reached, remove := m.waiters.addWaiter(revision)
	defer remove()
	if m.Revision() >= revision {
		return nil
	}

	ctx, cancel := context.WithTimeoutCause(ctx, operationTimeout, ErrUnavailable)
	defer cancel()
	select {
	case <-reached:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for metadata revision %d: %w", revision, context.Cause(ctx))
	}
}

func (m *Mirror[V]) followTable() {
	ctx := m.table.store.lifetime
	for {
		err := m.table.watchWithProgress(ctx, m.Revision(), m.waiters.progressRequests, m.applyChanges)
		if ctx.Err() == nil {
			m.table.store.logger.Warn("metadata watch failed; reloading the table", "error", err)
		}
		for ; err != nil; err = m.reloadTable(ctx) {
			if notify.Sleep(ctx, mirrorReloadInterval) != nil {
				return
			}
		}
	}
}

func (m *Mirror[V]) reloadTable(ctx context.Context) error {
	snapshot, revision, err := m.table.List(ctx, "")
	if err != nil {
		return err
	}
	// Only the calling goroutine writes m.records and m.revision, so it may read without the lock.
	deleted := maps.Clone(m.records)
	var changes []Record[V]
	for _, record := range snapshot {
		delete(deleted, record.Key)
		// A cluster that has lost writes assigns their revisions again.
		if record.Revision != m.records[record.Key].Revision || revision < m.revision {
			changes = append(changes, record)
		}
	}
	for key := range deleted {
		changes = append(changes, Record[V]{Key: key})
	}
	m.applyChanges(changes, revision)
	return nil
}

func (m *Mirror[V]) applyChanges(changes []Record[V], revision int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, change := range changes {
		if change.Exists() {
			m.records[change.Key] = change
		} else {
			delete(m.records, change.Key)
		}
		for _, observe := range m.observers {
			observe(change)
		}
		m.recordChanged.Get(change.Key).Broadcast()
	}
	if len(changes) > 0 {
		m.changed.Broadcast()
	}
	if revision != m.revision {
		m.revision = revision
		m.waiters.wakeWaiters(revision)
	}
}
