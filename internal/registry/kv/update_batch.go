package kv

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxUpdateBatchSize keeps a transaction of several records far below etcd's limit on a request.
const maxUpdateBatchSize = 256 << 10

// A round is followed by a pause of roundDelayPerKey for each key after its first, up to maxRoundDelay. Single updates
// are not delayed, and a whole fleet's fill their transactions.
const roundDelayPerKey, maxRoundDelay = 10 * time.Millisecond, 100 * time.Millisecond

// BatchUpdater lets concurrent updates of a table share reads and transactions. While one round is being committed,
// the next collects, so the number of transactions follows the elapsed time and not the number of callers.
// It is safe for concurrent use.
type BatchUpdater[V any] struct {
	mirror *Mirror[V]

	mutex sync.Mutex
	// queued has the updates of the next round by key, in their order of arrival.
	queued    map[string][]*pendingUpdate[V]
	isRunning bool
}

type pendingUpdate[V any] struct {
	// mutex guards modify, which is nil once the caller has returned.
	mutex  sync.Mutex
	modify func(V) V
	value  V
	err    error
	done   chan struct{}
}

// NewBatchUpdater returns the BatchUpdater of the table of mirror.
func NewBatchUpdater[V any](mirror *Mirror[V]) *BatchUpdater[V] {
	return &BatchUpdater[V]{mirror: mirror, queued: map[string][]*pendingUpdate[V]{}}
}

// Update is Table.Update, except that modify must neither block nor change what its argument refers to, and that
// the change is not audited.
func (u *BatchUpdater[V]) Update(ctx context.Context, key string, modify func(V) V) (value V, err error) {
	update := &pendingUpdate[V]{modify: modify, done: make(chan struct{})}
	u.mutex.Lock()
	if u.queued[key] = append(u.queued[key], update); !u.isRunning {
		u.isRunning = true
		go u.runRounds()
	}
	u.mutex.Unlock()

	select {
	case <-update.done:
		return update.value, update.err
	case <-ctx.Done():
		update.mutex.Lock()
		defer update.mutex.Unlock()
		update.modify = nil
		return value, ctx.Err()
	}
}

func (u *BatchUpdater[V]) runRounds() {
	for {
		u.mutex.Lock()
		round := u.queued
		u.queued, u.isRunning = map[string][]*pendingUpdate[V]{}, len(round) > 0
		u.mutex.Unlock()
		if len(round) == 0 {
			return
		}
		u.commitRound(u.mirror.table.store.lifetime, round)
		time.Sleep(min(time.Duration(len(round)-1)*roundDelayPerKey, maxRoundDelay))
	}
}

// updateBatch is the transaction of some updates, by key.
type updateBatch[V any] struct {
	transaction Transaction
	size        int
	updates     map[string][]*pendingUpdate[V]
}

func (u *BatchUpdater[V]) commitRound(ctx context.Context, round map[string][]*pendingUpdate[V]) {
	if err := u.mirror.Sync(ctx); err != nil {
		finishUpdates(round, err)
		return
	}

	unchanged, batches := u.buildBatches(round)
	finishUpdates(unchanged, nil)
	var commits sync.WaitGroup
	for _, batch := range batches {
		commits.Go(func() {
			if _, err := u.mirror.table.store.Commit(ctx, batch.transaction); errors.Is(err, ErrConflict) {
				u.queueAgain(batch.updates)
			} else {
				finishUpdates(batch.updates, err)
			}
		})
	}
	commits.Wait()
}

// buildBatches applies round to the mirror's records. It returns the updates of the keys whose values stay separately.
func (u *BatchUpdater[V]) buildBatches(round map[string][]*pendingUpdate[V]) (unchanged map[string][]*pendingUpdate[V], batches []*updateBatch[V]) {
	table, unchanged := u.mirror.table, maps.Clone(round)
	var batch *updateBatch[V]
	for key, updates := range round {
		record := u.mirror.Get(key)
		value := record.Value
		for _, update := range updates {
			value = update.applyTo(value)
		}
		write := table.Put(key, value)
		encoded := write.request.ValueBytes()
		if bytes.Equal(encoded, protocol.Marshal(record.Value)) {
			continue
		}

		if batch == nil || len(batch.updates) == MaxTransactionSize || batch.size+len(encoded) > maxUpdateBatchSize {
			batch = &updateBatch[V]{updates: map[string][]*pendingUpdate[V]{}}
			batches = append(batches, batch)
		}
		batch.transaction.If, batch.transaction.Then = append(batch.transaction.If, table.IfUnchanged(record)), append(batch.transaction.Then, write)
		batch.updates[key], batch.size = updates, batch.size+len(encoded)
		delete(unchanged, key)
	}
	return unchanged, batches
}

func (p *pendingUpdate[V]) applyTo(value V) V {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.modify == nil {
		return value
	}
	p.value = p.modify(value)
	return p.value
}

func (u *BatchUpdater[V]) queueAgain(rejected map[string][]*pendingUpdate[V]) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for key, updates := range rejected {
		u.queued[key] = append(updates, u.queued[key]...)
	}
}

func finishUpdates[V any](finished map[string][]*pendingUpdate[V], err error) {
	for _, updates := range finished {
		for _, update := range updates {
			update.err = err
			close(update.done)
		}
	}
}
