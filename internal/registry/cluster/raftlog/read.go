// Package raftlog reads and creates the directories of stopped etcd members.
//
// A Directory holds one current member. Installing another replaces it atomically, so after a crash or a
// power loss the directory holds one of the two, complete.
package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
)

// Position is the end of a log. The zero Position means that there is no log.
type Position struct {
	// Generation is the Raft cluster ID. Every recovery from a lost quorum increases it.
	Generation uint64 `cbor:"1,keyasint"`
	Term       uint64 `cbor:"2,keyasint"`
	Index      uint64 `cbor:"3,keyasint"`
	// Epoch is that of the log's Lineage.
	Epoch uint64 `cbor:"4,keyasint,omitempty"`
}

// Compare returns a positive number if p is newer than other, and a negative one if it is older.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Generation, other.Generation), cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Log is the state of a stopped member. The zero Log is that of an empty directory.
type Log struct {
	Position Position
	Lineage  Lineage
	// IsEpochInferred is set if release 1 or 2 has started every generation of the epoch.
	IsEpochInferred bool
	// CounterFloor includes the entries that the database has not applied.
	CounterFloor checksum.CounterFloor
	// MemberNames lists the nodes that are voters or learners at the end of the log, or were so since the database's last entry.
	MemberNames []string
	// VoterNames lists those of MemberNames that were voters in that period, or whose promotion is in the log.
	VoterNames []string
	// FinalVoterIDs are the voters at the end of the log, in ascending order.
	FinalVoterIDs []types.ID
	// MinVoterCount is a lower bound of the number of voters with which a leader can have committed a later entry.
	MinVoterCount int
	// LeavingVoter is the voter that the last membership change removes, unless the database has applied that.
	LeavingVoter *membership.Member
	// NodeRecords are the encoded records of the cluster's nodes in the database.
	NodeRecords [][]byte
	// AppliedRevision is the last one that the member is known to have applied. The remaining entries raise it to at most MaxRevision.
	AppliedRevision, MaxRevision int64
	Pair                         PairState

	databasePath string
	// lastRevision is the last revision of the database to keep. entries write the later ones again.
	lastRevision int64
	// entries[0] is an entry that the database certainly includes. It may include some of the next ones too, because
	// no checksum covers its last index. Applying a transaction again has no effect. The last ones may be uncommitted.
	entries []*raftpb.Entry
}

// ReadLog verifies the current member, which must not be running, and returns its state.
func (d Directory) ReadLog() (log Log, err error) {
	number, err := d.findCurrentNumber()
	if number == 0 || err != nil {
		return Log{}, err
	}
	if reason, err := os.ReadFile(d.getDamageMarkerPath(number)); err == nil {
		return Log{}, fmt.Errorf("%w: %s", checksum.ErrDamaged, reason)
	}
	if err := ConvertPanic(func() error { return log.loadDirectory(d.getMemberPath(number)) }); err != nil {
		return Log{}, fmt.Errorf("read metadata log in %s: %w", d.getMemberPath(number), err)
	}
	return log, nil
}

func (d Directory) getDamageMarkerPath(number int) string {
	return filepath.Join(d.getMemberPath(number), "damaged")
}

// MarkDamaged makes ReadLog refuse the current member, for damage that only a comparison with other nodes shows.
// After a failure to write the marker, a later comparison shows it again.
func (d Directory) MarkDamaged(reason error) {
	if number, err := d.findCurrentNumber(); err == nil {
		_ = durable.WriteFile(d.getDamageMarkerPath(number), []byte(reason.Error()), 0o600)
	}
}

// loadDirectory reads the database in etcd's data directory path, and the log entries that it has not applied.
func (l *Log) loadDirectory(path string) error {
	l.databasePath = datadir.ToBackendFileName(path)
	var stored checksum.Database
	var scan errgroup.Group // Requests may wait for both reads.
	scan.Go(func() (err error) { stored, err = ScanDatabase(l.databasePath); return err })
	defer func() { _ = scan.Wait() }() // The error of the write-ahead log, or its panic, takes precedence.
	snapshot, generation, entries, err := readWriteAheadLog(path, math.MaxUint64)
	if err != nil {
		return err
	}

	err = scan.Wait()
	if err == nil && stored.Index < snapshot.GetIndex() {
		// The member stopped between receiving the leader's database and renaming it.
		l.databasePath = filepath.Join(datadir.ToSnapDir(path), fmt.Sprintf("%016x.snap.db", snapshot.GetIndex()))
		stored, err = ScanDatabase(l.databasePath)
	}
	if err == nil {
		l.Lineage, l.IsEpochInferred, err = readLineage(stored, generation)
	}
	if err != nil {
		return err
	}

	if stored.CanDiscardUncheckedRows() && stored.ReplayIndex < snapshot.GetIndex() {
		// The entries before a snapshot exist unless it came from the leader.
		earlier, _, earlierEntries, err := readWriteAheadLog(path, stored.ReplayIndex)
		if err == nil && getLastIndex(earlier, earlierEntries) == getLastIndex(snapshot, entries) &&
			earlierEntries[snapshot.GetIndex()-earlier.GetIndex()-1].GetTerm() == snapshot.GetTerm() {
			snapshot, entries = earlier, earlierEntries
		}
	}

	// The position comes from the write-ahead log, because no checksum covers the last index and term of the database.
	// A follower can apply an entry before it has logged it, but no commit depends on that follower then.
	entries = slices.Insert(entries, 0, &raftpb.Entry{Term: snapshot.Term, Index: snapshot.Index})
	last := entries[len(entries)-1]
	getOffset := func(index uint64) uint64 {
		return min(max(index, snapshot.GetIndex()), last.GetIndex()) - snapshot.GetIndex()
	}

	l.Position = Position{Epoch: l.Lineage.Epoch, Generation: generation, Term: last.GetTerm(), Index: last.GetIndex()}
	l.entries = entries[getOffset(min(cmp.Or(stored.CheckedIndex, stored.Index), cmp.Or(stored.ReplayIndex, stored.Index), stored.Index)):]
	l.lastRevision = math.MaxInt64
	if stored.CanDiscardUncheckedRows() && snapshot.GetIndex() <= stored.ReplayIndex && stored.Index <= last.GetIndex() {
		l.lastRevision = stored.CheckedRevision
	}

	isLogged := snapshot.GetIndex() <= stored.CheckedIndex && stored.Index <= last.GetIndex()
	if stored.HaveMembersChanged && isLogged && !slices.ContainsFunc(l.entries[1:], isMembershipChange) {
		return fmt.Errorf("%w: the members do not match their checksum of Raft index %d", checksum.ErrDamaged, stored.CheckedIndex)
	}

	l.NodeRecords, l.AppliedRevision = stored.History.ListNodeRecords(), stored.History.GetRevision()
	l.CounterFloor = findCounterFloor(stored.History.GetCounterFloor(), l.entries[1:])
	l.MaxRevision = l.AppliedRevision + int64(len(l.entries)-1)
	l.AppliedRevision = max(l.AppliedRevision, min(readRecordedRevision(path), l.MaxRevision))
	pair, err := readPairRule(path, stored.RaftState, generation)
	return errors.Join(err, l.summarizeEntries(stored.Members, entries[getOffset(stored.Index)+1:], pair), l.applyLastChanges(entries, stored.Index))
}

func isMembershipChange(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }

// readWriteAheadLog returns the entries after the last snapshot up to maxSnapshotIndex in etcd's data directory path,
// verified by their CRCs.
func readWriteAheadLog(path string, maxSnapshotIndex uint64) (snapshot *walpb.Snapshot, generation uint64, entries []*raftpb.Entry, err error) {
	segments, _ := os.ReadDir(datadir.ToWALDir(path)) // The functions below report a missing log.
	for _, segment := range segments {
		dropCachedPages(filepath.Join(datadir.ToWALDir(path), segment.Name()))
	}

	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(path))
	snapshots = slices.DeleteFunc(snapshots, func(snapshot *walpb.Snapshot) bool { return snapshot.GetIndex() > maxSnapshotIndex })
	if len(snapshots) == 0 {
		return nil, 0, nil, cmp.Or(err, wal.ErrSnapshotNotFound)
	}
	snapshot = snapshots[len(snapshots)-1]

	reader, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(path), snapshot)
	if err != nil {
		return nil, 0, nil, err
	}
	defer reader.Close()

	header, _, entries, err := reader.ReadAll()
	var identity etcdserverpb.Metadata
	err = errors.Join(err, proto.Unmarshal(header, &identity))
	return snapshot, identity.GetClusterID(), entries, err
}

func getLastIndex(snapshot *walpb.Snapshot, entries []*raftpb.Entry) uint64 {
	return snapshot.GetIndex() + uint64(len(entries))
}

// CheckFiles reads the files of the running member in path, and fails if its pair record or write-ahead log is damaged, or that log ends before
// index. It does not verify the database's content. A concurrent write can make it fail, so repeat it.
func CheckFiles(path string, index uint64) error {
	database, err := durable.OpenUncached(datadir.ToBackendFileName(path))
	if err != nil {
		return err
	}
	defer database.Close()
	if _, err := io.Copy(io.Discard, database); err != nil {
		return err
	}
	if _, err := readPairRecord(path); err != nil {
		return err
	}
	return checkWriteAheadLog(path, index)
}

func checkWriteAheadLog(path string, index uint64) error {
	return ConvertPanic(func() error {
		snapshot, _, entries, err := readWriteAheadLog(path, math.MaxUint64)
		if lastIndex := getLastIndex(snapshot, entries); err == nil && lastIndex < index {
			return fmt.Errorf("write-ahead log in %s: expected last index at least %d, actual last index %d", path, index, lastIndex)
		}
		return err
	})
}
