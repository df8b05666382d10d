package raftlog

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/wisp-registry/wisp/internal/durable"
)

// etcd preallocates two segments for each member, and a node holds two members while it starts.
func init() { wal.SegmentSizeBytes = 8 << 20 }

// Directory holds numbered etcd data directories, of which the highest is current. Its methods must not be
// called concurrently, except that ReadLog may run beside StageCopy.
type Directory string

func (d Directory) getMemberPath(number int) string {
	return filepath.Join(string(d), strconv.Itoa(number))
}

func (d Directory) getStagingPath() string { return filepath.Join(string(d), "staging") }

func (d Directory) listNumbers() (numbers []int, err error) {
	entries, err := os.ReadDir(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if number, err := strconv.Atoi(entry.Name()); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// findCurrentNumber returns 0 if there is no member.
func (d Directory) findCurrentNumber() (current int, err error) {
	numbers, err := d.listNumbers()
	for _, number := range numbers {
		current = max(current, number)
	}
	return current, err
}

// StageCopy prepares the member memberID from a copy of another member's database, which must list it.
func (d Directory) StageCopy(content io.Reader, generation, memberID uint64) error {
	return d.stageMember(content, func(string) error { return nil }, generation, memberID, nil)
}

// StageGeneration prepares the only member of a new generation, in which every entry of log is committed.
func (d Directory) StageGeneration(log Log, generation uint64, self membership.Member) error {
	var content io.Reader = strings.NewReader("")
	if log.databasePath != "" {
		file, err := os.Open(log.databasePath)
		if err != nil {
			return err
		}
		defer file.Close()
		content = file
	}
	entries := make([]*raftpb.Entry, len(log.pendingEntries))
	for index, entry := range log.pendingEntries {
		if entries[index] = entry; refersToMember(entry) {
			entries[index] = &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: raftpb.EntryNormal.Enum()}
		}
	}
	return d.stageMember(content, func(path string) error { return resetMembership(path, self) }, generation, uint64(self.ID), entries)
}

// refersToMember reports whether entry has a meaning only in its own generation.
func refersToMember(entry *raftpb.Entry) bool {
	var request etcdserverpb.InternalRaftRequest
	return entry.GetType() != raftpb.EntryNormal ||
		proto.Unmarshal(entry.GetData(), &request) == nil && (request.ClusterMemberAttrSet != nil || request.Alarm != nil)
}

func (d Directory) stageMember(content io.Reader, editDatabase func(path string) error, generation, memberID uint64, entries []*raftpb.Entry) error {
	staging := d.getStagingPath()
	databasePath := datadir.ToBackendFileName(staging)
	err := convertPanic(func() error {
		if err := errors.Join(os.RemoveAll(staging), writeDatabase(databasePath, content)); err != nil {
			return err
		}
		if err := editDatabase(databasePath); err != nil {
			return err
		}
		stored, err := readDatabase(databasePath)
		if err != nil {
			return err
		}
		return writeLog(datadir.ToWALDir(staging), &etcdserverpb.Metadata{ClusterID: &generation, NodeID: &memberID}, stored, entries)
	})
	if err != nil {
		return errors.Join(err, os.RemoveAll(staging))
	}
	return nil
}

// InstallStaged durably makes the staged member current, deletes earlier ones, and returns its etcd data directory.
func (d Directory) InstallStaged() (string, error) {
	current, err := d.findCurrentNumber()
	if err != nil {
		return "", err
	}
	previousNumbers, _ := d.listNumbers()
	path := d.getMemberPath(current + 1)
	if err := errors.Join(os.Rename(d.getStagingPath(), path), durable.SyncDirectory(string(d))); err != nil {
		return "", err
	}
	for _, number := range previousNumbers {
		_ = os.RemoveAll(d.getMemberPath(number)) // The next installation repeats it.
	}
	return path, nil
}

func writeDatabase(path string, content io.Reader) error {
	if err := durable.MakeDirectory(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Sync(), file.Close(), durable.SyncDirectory(filepath.Dir(path)))
}

// resetMembership makes self the only member, and clears the alarms of others. It initializes an empty file.
func resetMembership(path string, self membership.Member) error {
	encoded, err := json.Marshal(self)
	if err != nil {
		return err
	}
	file, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Update(func(transaction *bbolt.Tx) error {
		for _, name := range [][]byte{schema.Members.Name(), schema.MembersRemoved.Name(), schema.Alarm.Name()} {
			if transaction.Bucket(name) != nil {
				err = errors.Join(err, transaction.DeleteBucket(name))
			}
		}
		for _, bucket := range schema.AllBuckets {
			_, createErr := transaction.CreateBucketIfNotExists(bucket.Name())
			err = errors.Join(err, createErr)
		}
		if err != nil {
			return err
		}
		if meta := transaction.Bucket(schema.Meta.Name()); meta.Get(schema.MetaConsistentIndexKeyName) == nil {
			first := binary.BigEndian.AppendUint64(nil, 1)
			err = errors.Join(meta.Put(schema.MetaConsistentIndexKeyName, first), meta.Put(schema.MetaTermKeyName, first))
		}
		return errors.Join(err, transaction.Bucket(schema.Members.Name()).Put(schema.BackendMemberKey(self.ID), encoded))
	})
}

// writeLog creates a write-ahead log that starts after the database's last entry.
func writeLog(path string, identity *etcdserverpb.Metadata, stored database, entries []*raftpb.Entry) error {
	header, err := proto.Marshal(identity)
	if err != nil {
		return err
	}
	writer, err := wal.Create(zap.NewNop(), path, header)
	if err != nil {
		return err
	}
	// etcd takes the membership from the database, and only requires that ConfState is present.
	snapshot := &walpb.Snapshot{Index: &stored.index, Term: &stored.term, ConfState: &raftpb.ConfState{}}
	state := &raftpb.HardState{Term: &stored.term, Commit: &stored.index}
	for _, entry := range entries {
		state.Term, state.Commit = entry.Term, entry.Index
	}
	return errors.Join(writer.SaveSnapshot(snapshot), writer.Save(state, entries), writer.Sync(), writer.Close())
}
