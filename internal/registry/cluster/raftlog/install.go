package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
)

// etcd preallocates two segments for each member, and a node holds two members while it starts.
func init() { wal.SegmentSizeBytes = 8 << 20 }

const provisionalFileName = "provisional"

// Directory holds numbered etcd data directories, of which the highest that is not provisional is current. Its methods must not be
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
		if _, err := os.Stat(filepath.Join(d.getMemberPath(number), provisionalFileName)); err != nil {
			current = max(current, number)
		}
	}
	return current, err
}

// StagedMember is what the verification of a staged database has found.
type StagedMember struct {
	History *checksum.History
	Pair    Pair
	Lineage Lineage

	settings map[string][]byte
}

// CheckDatabase verifies the pages, the pair and the lineage in file, the database of the running member, as of
// transaction. Every error is checksum.ErrDamaged.
func (s StagedMember) CheckDatabase(file io.ReaderAt, transaction ReadTransaction) error {
	if err := checkPages(file, transaction); err != nil {
		return err
	}
	settings := transaction.Bucket(schema.Meta.Name())
	for _, key := range []string{pairKey, lineageKey} { // They are constant within a generation.
		if settings == nil || !bytes.Equal(s.settings[key], settings.Get([]byte(key))) {
			return fmt.Errorf("%w: setting %s has changed", checksum.ErrDamaged, key)
		}
	}
	return nil
}

// StageCopy prepares the member memberID from a copy of another member's database, which must list it.
// It fails with checksum.ErrDamaged if that copy or the staged database is damaged.
func (d Directory) StageCopy(content io.Reader, generation, memberID uint64) (StagedMember, error) {
	return d.stageMember(generation, memberID, nil, func(path string) error {
		receivedPath := path + ".received"
		defer os.Remove(receivedPath)

		if err := ReceiveDatabase(receivedPath, content); err != nil {
			return err
		}
		return rewriteDatabase(receivedPath, path, math.MaxInt64, nil)
	})
}

// StageGeneration prepares the only member of a new generation, in which every entry of log is committed.
func (d Directory) StageGeneration(log Log, lineage Lineage, pair Pair, self membership.Member) (StagedMember, error) {
	pair.Generation = lineage.Generation
	encodedPair, pairErr := durable.EncodeJSON(pair)
	encodedLineage, lineageErr := durable.EncodeJSON(lineage)
	if err := errors.Join(pairErr, lineageErr); err != nil {
		return StagedMember{}, err
	}

	state := checksum.RaftState{Term: 1, Index: 1, Members: []membership.Member{self}, Settings: map[string][]byte{pairKey: encodedPair, lineageKey: encodedLineage}}
	var entries []*raftpb.Entry
	if len(log.entries) > 0 {
		state.Term, state.Index, entries = log.entries[0].GetTerm(), log.entries[0].GetIndex(), slices.Clone(log.entries[1:])
	}
	for index, entry := range entries {
		if refersToMember(entry) {
			entries[index] = &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: raftpb.EntryNormal.Enum()}
		}
	}

	return d.stageMember(lineage.Generation, uint64(self.ID), entries, func(path string) error { return rewriteDatabase(log.databasePath, path, log.lastRevision, &state) })
}

// refersToMember reports whether entry has a meaning only in its own generation.
func refersToMember(entry *raftpb.Entry) bool {
	if isMembershipChange(entry) {
		return true
	}
	var request etcdserverpb.InternalRaftRequest
	isRequest := proto.Unmarshal(entry.GetData(), &request) == nil
	return isRequest && (request.ClusterMemberAttrSet != nil || request.Alarm != nil)
}

// stageMember verifies the staged member from the disk, because InstallStaged deletes the previous one.
func (d Directory) stageMember(generation, memberID uint64, entries []*raftpb.Entry, createDatabase func(path string) error) (StagedMember, error) {
	staging := d.getStagingPath()
	databasePath := datadir.ToBackendFileName(staging)
	var staged StagedMember
	err := ConvertPanic(func() error {
		if err := errors.Join(os.RemoveAll(staging), durable.MakeDirectory(filepath.Dir(databasePath), 0o700)); err != nil {
			return err
		}
		if err := createDatabase(databasePath); err != nil {
			return err
		}

		stored, err := ScanDatabase(databasePath)
		if err == nil {
			staged.History, staged.settings = stored.History, stored.Settings
			staged.Pair, err = readPair(stored.RaftState, generation)
		}
		if err == nil {
			staged.Lineage, _, err = readLineage(stored, generation)
		}
		if err == nil {
			err = addMissingChecksums(databasePath, stored)
		}
		if err != nil {
			return err
		}

		if err := writeLog(datadir.ToWALDir(staging), &etcdserverpb.Metadata{ClusterID: &generation, NodeID: &memberID}, stored.RaftState, entries); err != nil {
			return err
		}
		return checkWriteAheadLog(staging, stored.Index+uint64(len(entries)))
	})

	if err != nil {
		return StagedMember{}, errors.Join(err, os.RemoveAll(staging))
	}
	return staged, nil
}

// InstallStaged durably makes the staged member current, deletes earlier ones, and returns its etcd data directory.
// If isProvisional is true, the previous member stays current until ConfirmMember.
func (d Directory) InstallStaged(isProvisional bool) (string, error) {
	numbers, err := d.listNumbers()
	if err == nil && isProvisional {
		err = durable.WriteFile(filepath.Join(d.getStagingPath(), provisionalFileName), nil, 0o600)
	}
	if err != nil {
		return "", err
	}
	path := d.getMemberPath(slices.Max(append(numbers, 0)) + 1)
	if err := errors.Join(os.Rename(d.getStagingPath(), path), durable.SyncDirectory(string(d))); err != nil {
		return "", err
	}
	keptPaths := []string{path}
	if isProvisional {
		current, err := d.findCurrentNumber()
		if err != nil {
			return "", err
		}
		keptPaths = append(keptPaths, d.getMemberPath(current))
	}
	d.retireOthers(keptPaths...)
	return path, nil
}

// ConfirmMember durably makes the provisional member in path current, and deletes earlier ones.
func (d Directory) ConfirmMember(path string) error {
	if err := errors.Join(os.RemoveAll(filepath.Join(path, provisionalFileName)), durable.SyncDirectory(path)); err != nil {
		return err
	}
	d.retireOthers(path)
	return nil
}

// retireOthers ignores errors, because the next installation repeats it.
func (d Directory) retireOthers(keptPaths ...string) {
	numbers, _ := d.listNumbers()
	for _, number := range numbers {
		if !slices.Contains(keptPaths, d.getMemberPath(number)) {
			_ = d.retireMember(number)
		}
	}
}

// GetArchivePath returns the directory of the members that KeepCurrent has preserved. No member reads it.
func (d Directory) GetArchivePath() string { return filepath.Join(string(d), "replaced") }

func (d Directory) getKeepMarkerPath(number int) string {
	return filepath.Join(d.getMemberPath(number), "keep")
}

// KeepCurrent makes InstallStaged move the current member to GetArchivePath instead of deleting it.
func (d Directory) KeepCurrent() error {
	number, err := d.findCurrentNumber()
	if number == 0 || err != nil {
		return err
	}
	return errors.Join(durable.MakeDirectory(d.GetArchivePath(), 0o700), durable.WriteFile(d.getKeepMarkerPath(number), nil, 0o600))
}

func (d Directory) retireMember(number int) error {
	if _, err := os.Stat(d.getKeepMarkerPath(number)); errors.Is(err, fs.ErrNotExist) {
		return os.RemoveAll(d.getMemberPath(number))
	}
	return os.Rename(d.getMemberPath(number), filepath.Join(d.GetArchivePath(), strconv.Itoa(number)))
}

// writeLog creates a write-ahead log that starts after the database's last entry.
func writeLog(path string, identity *etcdserverpb.Metadata, stored checksum.RaftState, entries []*raftpb.Entry) error {
	header, err := proto.Marshal(identity)
	if err != nil {
		return err
	}
	// A forked child would keep the log's file lock until its exec, and etcd exits if the log is locked.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	writer, err := wal.Create(zap.NewNop(), path, header)
	if err != nil {
		return err
	}
	// etcd takes the membership from the database, and only requires that ConfState is present.
	snapshot := &walpb.Snapshot{Index: &stored.Index, Term: &stored.Term, ConfState: &raftpb.ConfState{}}
	state := &raftpb.HardState{Term: &stored.Term, Commit: &stored.Index}
	for _, entry := range entries {
		state.Term, state.Commit = entry.Term, entry.Index
	}
	return errors.Join(writer.SaveSnapshot(snapshot), writer.Save(state, entries), writer.Sync(), writer.Close())
}
