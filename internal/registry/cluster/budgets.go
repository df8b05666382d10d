package cluster

// Limits in bytes for Raft's log in memory and for etcd's history. etcd limits them by entries and by age, but an entry of a
// large fleet has over 100 records. See journal/metadata-budgets.md.

import (
	"context"
	"errors"
	"math"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
)

const (
	// maxRaftLogBytes limits the applied entries in memory. A follower that lags by more gets a copy of the database.
	maxRaftLogBytes = 64 << 20
	// snapshotEntryCount limits the entries of the write-ahead log that each scrub and each start load into memory.
	snapshotEntryCount = 2000
	// minHistoryAge is how long a revision stays readable, which a backup needs. Older history is limited to maxOldHistoryBytes.
	minHistoryAge      = 2 * time.Minute
	maxOldHistoryBytes = 32 << 20
	// A compaction visits every row, and blocks the member for each batch and its sync: about 20 ms, or 70 on a busy machine.
	// The pause keeps that near a tenth of the time, because a member that applies entries late delays its sites' releases.
	compactionBatchSize, compactionPause = 2000, 500 * time.Millisecond
)

// compactRaftLog discards the oldest entries in memory, until those up to the latest snapshot have at most maxBytes.
func (i *etcdInstance) compactRaftLog(maxBytes int) {
	if i.isSendingSnapshot() {
		return // Its receiver needs the entries that follow it, as in etcd's own compaction.
	}
	storage := i.getRaftStorage()
	snapshot, _ := storage.Snapshot()     // It never fails.
	firstIndex, _ := storage.FirstIndex() // It never fails.
	endIndex := snapshot.GetMetadata().GetIndex() + 1
	if endIndex <= firstIndex {
		return
	}

	entries, _ := storage.Entries(firstIndex, endIndex, math.MaxUint64) // It fails only if etcd has just compacted the log.
	for _, entry := range slices.Backward(entries) {
		if maxBytes -= len(entry.GetData()); maxBytes < 0 {
			_ = storage.Compact(entry.GetIndex()) // The same holds here.
			return
		}
	}
}

// isSendingSnapshot reads a counter that etcd does not export.
func (i *etcdInstance) isSendingSnapshot() bool {
	field := reflect.ValueOf(i.EtcdServer).Elem().FieldByName("inflightSnapshots")
	return (*atomic.Int64)(field.Addr().Convert(reflect.TypeFor[*atomic.Int64]()).UnsafePointer()).Load() != 0
}

// historySample has the bytes that a member had written up to revision.
type historySample struct {
	sampleTime             time.Time
	revision, writtenBytes int64
}

// historyMeter has the samples since the last compaction, oldest first.
type historyMeter struct{ samples []historySample }

// addSample returns the revision up to which the history should be compacted, or 0.
func (h *historyMeter) addSample(current historySample, compactedRevision int64) int64 {
	for len(h.samples) > 1 && h.samples[1].revision <= compactedRevision {
		h.samples = h.samples[1:]
	}
	if len(h.samples) == 0 || h.samples[len(h.samples)-1].revision < current.revision {
		h.samples = append(h.samples, current)
	}

	for _, sample := range slices.Backward(h.samples) {
		if current.sampleTime.Sub(sample.sampleTime) >= minHistoryAge && sample.writtenBytes-h.samples[0].writtenBytes > maxOldHistoryBytes {
			return sample.revision
		}
	}
	return 0
}

// compactHistory adds a sample to meter on every member, because each may become the leader.
func (i *etcdInstance) compactHistory(ctx context.Context, meter *historyMeter, now time.Time) error {
	current := historySample{sampleTime: now, revision: i.checksums.GetRevision(), writtenBytes: i.checksums.GetWrittenBytes()}
	revision := meter.addSample(current, i.KV().FirstRev())
	if revision == 0 || i.Lead() != uint64(i.MemberID()) {
		return nil
	}
	return i.startCompaction(ctx, revision)
}

// startCompaction does nothing while another compaction runs. It does not wait for the deletion of the rows, which can take minutes.
func (i *etcdInstance) startCompaction(ctx context.Context, revision int64) error {
	if i.isCompacting() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	if _, err := i.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: revision}); !errors.Is(err, mvcc.ErrCompacted) {
		return err
	}
	return nil
}

// isCompacting reports whether rows of the latest compaction remain. A further one would be queued, and visit every row again.
func (i *etcdInstance) isCompacting() bool {
	compactedRevision := i.KV().FirstRev()
	database, unlock := checksum.LockBackend(i.EtcdServer)
	defer unlock()
	transaction := database.ReadTx()
	transaction.RLock()
	defer transaction.RUnlock()
	finishedRevision, _ := mvcc.UnsafeReadFinishedCompact(transaction)
	return finishedRevision < compactedRevision
}
