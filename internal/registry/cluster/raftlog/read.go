// Package raftlog reads and creates the directories of stopped etcd members.
//
// A Directory holds one current member. Installing another replaces it atomically, so after a crash or a
// power loss the directory holds one of the two, complete.
package raftlog

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"runtime/debug"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// Position is the end of a log. The zero Position means that there is no log.
type Position struct {
	// Generation is the Raft cluster ID. Every recovery from a lost quorum increases it.
	Generation uint64 `cbor:"1,keyasint"`
	Term       uint64 `cbor:"2,keyasint"`
	Index      uint64 `cbor:"3,keyasint"`
}

// Compare returns a positive number if p is newer than other, and a negative one if it is older.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Generation, other.Generation), cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Log is the state of a stopped member. The zero Log is that of an empty directory.
type Log struct {
	Position Position
	// MemberNames lists the nodes that are voters or learners at the end of the log, or were so since the database's last entry.
	MemberNames []string
	// VoterNames lists those of MemberNames that were voters in that period, or whose promotion is in the log.
	VoterNames []string
	// MinVoterCount is a lower bound of the number of voters in the same period.
	MinVoterCount int

	databasePath string
	// pendingEntries follow the last entry that the database includes. They may be uncommitted.
	pendingEntries []*raftpb.Entry
}

// database is what an etcd database records about Raft.
type database struct {
	term, index uint64
	members     []membership.Member
}

// ReadLog returns the state of the current member, which must not be running.
func (d Directory) ReadLog() (log Log, err error) {
	number, err := d.findCurrentNumber()
	if number == 0 || err != nil {
		return Log{}, err
	}
	if err := convertPanic(func() error { return log.loadDirectory(d.getMemberPath(number)) }); err != nil {
		return Log{}, fmt.Errorf("read metadata log in %s: %w", d.getMemberPath(number), err)
	}
	return log, nil
}

// convertPanic turns the panics with which bbolt and etcd react to corrupt files into errors.
func convertPanic(run func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("corrupt file: %v", cause)
		}
	}()
	return run()
}

// loadDirectory reads the database in etcd's data directory path, and the log entries that it has not applied.
func (l *Log) loadDirectory(path string) error {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(path))
	if len(snapshots) == 0 {
		return cmp.Or(err, wal.ErrSnapshotNotFound)
	}
	snapshot := snapshots[len(snapshots)-1]
	l.databasePath = datadir.ToBackendFileName(path)
	stored, err := readDatabase(l.databasePath)
	if err == nil && stored.index < snapshot.GetIndex() {
		// The member stopped between receiving the leader's database and renaming it.
		l.databasePath = filepath.Join(datadir.ToSnapDir(path), fmt.Sprintf("%016x.snap.db", snapshot.GetIndex()))
		stored, err = readDatabase(l.databasePath)
	}
	if err != nil {
		return err
	}
	reader, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(path), snapshot)
	if err != nil {
		return err
	}
	defer reader.Close()
	header, _, entries, err := reader.ReadAll()
	var identity etcdserverpb.Metadata
	if err := errors.Join(err, proto.Unmarshal(header, &identity)); err != nil {
		return err
	}
	l.Position = Position{Generation: identity.GetClusterID(), Term: stored.term, Index: stored.index}
	// A follower can apply entries before it has overwritten conflicting ones in its log.
	if !slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() == stored.index && entry.GetTerm() != stored.term
	}) {
		l.pendingEntries = slices.DeleteFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() <= stored.index })
	}
	return l.summarizeEntries(stored.members)
}

// summarizeEntries advances the position and the membership through the pending entries.
func (l *Log) summarizeEntries(members []membership.Member) error {
	isPromoted := map[uint64]bool{}
	for _, entry := range l.pendingEntries {
		l.Position.Term, l.Position.Index = entry.GetTerm(), entry.GetIndex()
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		var change raftpb.ConfChange
		if err := proto.Unmarshal(entry.GetData(), &change); err != nil {
			return err
		}
		switch change.GetType() {
		case raftpb.ConfChangeRemoveNode:
			l.MinVoterCount--
		case raftpb.ConfChangeAddNode:
			isPromoted[change.GetNodeId()] = true
		case raftpb.ConfChangeUpdateNode:
		case raftpb.ConfChangeAddLearnerNode:
			var learner membership.Member
			if err := json.Unmarshal(change.GetContext(), &learner); err != nil {
				return err
			}
			members = append(members, learner)
		}
	}
	for _, member := range members {
		l.MemberNames = append(l.MemberNames, member.Name)
		if !member.IsLearner || isPromoted[uint64(member.ID)] {
			l.VoterNames = append(l.VoterNames, member.Name)
		}
		if !member.IsLearner {
			l.MinVoterCount++
		}
	}
	slices.Sort(l.MemberNames)
	l.MemberNames = slices.Compact(l.MemberNames)
	return nil
}

func readDatabase(path string) (result database, err error) {
	file, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true})
	if err != nil {
		return result, err
	}
	defer file.Close()
	err = file.View(func(transaction *bbolt.Tx) error {
		meta := transaction.Bucket(schema.Meta.Name())
		result.index = binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName))
		result.term = binary.BigEndian.Uint64(meta.Get(schema.MetaTermKeyName))
		return transaction.Bucket(schema.Members.Name()).ForEach(func(_, value []byte) error {
			result.members = append(result.members, membership.Member{})
			return json.Unmarshal(value, &result.members[len(result.members)-1])
		})
	})
	return result, err
}
