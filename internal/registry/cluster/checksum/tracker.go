package checksum

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

// storeInterval is how soon the checksum of the Raft state follows an entry that writes no row.
const storeInterval = 50 * time.Millisecond

// commitInterval is the default of etcd.
const commitInterval = 100 * time.Millisecond

// ErrUnknownRow reports a row that was not written as it was read, or that a compaction has just removed.
var ErrUnknownRow = errors.New("a metadata record does not match its checksum")

// Tracker keeps the checksums of a running etcd server current. It is safe for concurrent use.
type Tracker struct {
	server   *etcdserver.EtcdServer
	advanced notify.Signal

	// mutex guards history. Only the goroutine of Run writes it.
	mutex   sync.RWMutex
	history *History

	// stored describes the last call of storeChecksums.
	stored storedRange
	// pending is the next checkpoint to store, once history has reached it.
	pending checkpoint
	// writtenBytes is the result of GetWrittenBytes.
	writtenBytes atomic.Int64
	// needsCommit is set after each applied entry, once its checksums are stored.
	needsCommit atomic.Bool
}

// storedRange is the Raft index and the revisions whose checksums are in the database.
type storedRange struct {
	index                       uint64
	firstRevision, lastRevision int64
}

// NewTracker returns the Tracker of a server that was started on a database with the given history. It adds the
// checksums that the database lacks.
func NewTracker(server *etcdserver.EtcdServer, history *History) *Tracker {
	return &Tracker{server: server, history: history}
}

// Run follows the server's writes until it stops. Call it through EtcdServer.GoAttach. Every error is ErrDamaged.
func (t *Tracker) Run() error {
	for t.followWrites() {
		// A snapshot from the leader has replaced the database.
		database, err := t.scanDatabase()
		if err != nil {
			return err
		}

		t.mutex.Lock()
		t.history, t.stored = database.History, storedRange{}
		t.mutex.Unlock()
		t.advanced.Broadcast()
	}
	return nil
}

// followWrites returns true if the next write was compacted, and false once the server stops.
func (t *Tracker) followWrites() bool {
	stream := t.server.Watchable().NewWatchStream()
	defer stream.Close()
	_, _ = stream.Watch(context.Background(), 0, []byte{0}, []byte{}, t.history.revision+1) // Only an empty range or a used ID fails.

	for ticks := time.Tick(storeInterval); ; t.storeChecksums() {
		select {
		case <-t.server.StoppingNotify():
			for len(stream.Chan()) > 0 {
				t.applyEvents((<-stream.Chan()).Events)
			}
			t.storeChecksums()
			return false
		case <-ticks:
		case response := <-stream.Chan():
			if response.CompactRevision != 0 {
				return true
			}
			t.applyEvents(response.Events)
		}
	}
}

func (t *Tracker) applyEvents(events []*mvccpb.Event) {
	defer t.advanced.Broadcast()
	t.mutex.Lock()
	defer t.mutex.Unlock()

	for _, event := range events {
		t.history.applyRow(event.Kv)
		t.writtenBytes.Add(int64(len(event.Kv.Key) + len(event.Kv.Value)))
	}
}

// storeChecksums adds to etcd's open bbolt transaction, so the checksums need no sync of their own.
func (t *Tracker) storeChecksums() {
	// The index is read first: a later change of the members also changes the index in the database.
	index := t.server.AppliedIndex()
	if index == t.stored.index && t.history.revision == t.stored.lastRevision {
		return
	}
	var members []membership.Member
	for _, member := range t.server.Cluster().Members() {
		members = append(members, *member)
	}

	current, compactedRevision := checkpoint{index: index, revision: t.server.KV().Rev()}, t.server.KV().FirstRev()
	t.mutex.Lock()
	t.history.discardBefore(compactedRevision)
	t.mutex.Unlock()

	database, unlock := LockBackend(t.server)
	defer unlock()
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	transaction.UnsafeCreateBucket(Bucket)
	transaction.UnsafePut(schema.Meta, RaftChecksumKey, EncodeRaftChecksum(index, members))
	t.history.exportChecksums(t.stored.lastRevision, func(key, value []byte) { transaction.UnsafeSeqPut(Bucket, key, value) })
	if current.revision <= t.history.revision {
		t.pending = current
	}
	if t.pending.revision <= t.history.revision {
		if t.pending.index != 0 {
			transaction.UnsafePut(schema.Meta, checkpointKey, t.pending.encode())
		}
		t.pending = current
	}

	firstRevision := t.history.getFirstRevision()
	if firstRevision != t.stored.firstRevision {
		compactedKeys, _ := transaction.UnsafeRange(Bucket, encodeNumber(0), encodeNumber(uint64(firstRevision)), 0)
		for _, key := range compactedKeys {
			transaction.UnsafeDelete(Bucket, key)
		}
	}
	t.stored = storedRange{index: index, firstRevision: firstRevision, lastRevision: t.history.revision}
	t.needsCommit.Store(true)
}

// RunCommits commits applied entries until the server stops. It replaces the periodic commits of etcd, in whose
// goroutine nothing can recover from bbolt's panic at a damaged page. Call it through EtcdServer.GoAttach.
func (t *Tracker) RunCommits() {
	for {
		select {
		case <-t.server.StoppingNotify():
			return
		case <-time.After(commitInterval):
		}
		if t.needsCommit.Swap(false) {
			t.CommitDatabase()
		}
	}
}

// CommitDatabase makes the applied entries durable.
func (t *Tracker) CommitDatabase() {
	database, unlock := LockBackend(t.server)
	defer unlock()
	database.ForceCommit()
}

// WaitForChecksum returns the checksum of revision. isKnown is false if revision was compacted or ctx ends first.
func (t *Tracker) WaitForChecksum(ctx context.Context, revision int64) (checksum uint64, isKnown bool) {
	_ = t.advanced.WaitUntil(ctx, func() bool { return t.GetRevision() >= revision }) // The checksum is then unknown.

	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.history.getChecksum(revision)
}

// GetRevision returns the last revision that has a checksum.
func (t *Tracker) GetRevision() int64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.history.revision
}

// GetRecordBytes returns the size of the keys and values that exist, without their history.
func (t *Tracker) GetRecordBytes() int64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.history.recordBytes
}

// GetWrittenBytes returns the size of the keys and values that the server has written since its start.
func (t *Tracker) GetWrittenBytes() int64 { return t.writtenBytes.Load() }

// VerifyRows checks rows that the server returned at revision. It fails with ErrUnknownRow or the error of ctx.
func (t *Tracker) VerifyRows(ctx context.Context, revision int64, rows []*mvccpb.KeyValue) error {
	var unknownIndex int
	err := t.advanced.WaitUntil(ctx, func() bool {
		t.mutex.RLock()
		defer t.mutex.RUnlock()

		unknownIndex = slices.IndexFunc(rows, func(row *mvccpb.KeyValue) bool {
			_, isKnown := t.history.obsoleteRevisions[hashRow(row)]
			return !isKnown
		})
		return unknownIndex < 0 || t.history.revision >= revision
	})

	if err == nil && unknownIndex >= 0 {
		return fmt.Errorf("%w: %.200q", ErrUnknownRow, rows[unknownIndex].Key)
	}
	return err
}

// VerifyDatabase reads the server's whole database, and compares it with the writes that the server has applied.
// Every error is ErrDamaged.
func (t *Tracker) VerifyDatabase(ctx context.Context) error {
	revision := t.GetRevision()
	expected, isKnown := t.WaitForChecksum(ctx, revision)

	database, err := t.scanDatabase()
	if err != nil || !isKnown {
		return err
	}
	if err := database.History.verifyChecksum(revision, expected); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}

// scanDatabase blocks reads and writes only for one commit.
func (t *Tracker) scanDatabase() (Database, error) {
	database, unlock := LockBackend(t.server)
	defer unlock()
	database.ForceCommit() // Only a commit updates the Raft index.
	transaction := database.ConcurrentReadTx()
	defer transaction.RUnlock()
	unlock()

	return Scan(func(bucket backend.Bucket, visit func(key, value []byte) error) error {
		// UnsafeForEach blocks other reads, so it suits only the small buckets.
		if !bucket.IsSafeRangeBucket() {
			return transaction.UnsafeForEach(bucket, visit)
		}

		// etcd appends the entries of its cached read buffer, which may have been committed since.
		keys, values := transaction.UnsafeRange(bucket, []byte{0}, []byte{0xff}, 0)
		var lastKey []byte
		for index, key := range keys {
			if bytes.Compare(key, lastKey) <= 0 {
				continue
			}
			lastKey = key
			if err := visit(key, values[index]); err != nil {
				return err
			}
		}
		return nil
	})
}
