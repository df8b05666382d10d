package raftlog

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
)

// rewriteBatchBytes bounds the memory of one bbolt transaction of rewriteDatabase.
const rewriteBatchBytes = 256 << 10

// rewriteMappingBytes reserves address space only. bbolt copies every pending entry whenever it extends its mapping.
const rewriteMappingBytes = 1 << 30

const readBufferSize = 1 << 20

// ConvertPanic turns the panics with which bbolt and etcd react to damaged or unreadable files into errors.
func ConvertPanic(run func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", checksum.ErrDamaged, cause)
		}
	}()
	return run()
}

// ReceiveDatabase writes content to a temporary file at path, without a sync.
func ReceiveDatabase(path string, content io.Reader) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}

	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}

// dropCachedPages makes the next read of path return what the disk holds. That read also reports any failure.
func dropCachedPages(path string) {
	if file, err := os.Open(path); err == nil {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		_ = file.Close()
	}
}

// ScanDatabase verifies a database that no member has open.
func ScanDatabase(path string) (database checksum.Database, err error) {
	dropCachedPages(path)
	err = viewDatabase(path, func(read checksum.Reader) error {
		database, err = checksum.Scan(read)
		return err
	})
	return database, err
}

func viewDatabase(path string, view func(checksum.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()

	// bbolt advises random access, which would read one page at a time. An unreadable page matters only if it is in use.
	_, _ = bufio.NewReaderSize(file, readBufferSize).Discard(math.MaxInt)

	return ConvertPanic(func() error {
		options := &bbolt.Options{ReadOnly: true, OpenFile: func(string, int, os.FileMode) (*os.File, error) { return file, nil }}
		database, err := bbolt.Open(path, 0, options)
		if err != nil {
			return fmt.Errorf("%w: %w", checksum.ErrDamaged, err)
		}
		defer database.Close()

		return database.View(func(transaction *bbolt.Tx) error {
			if err := checkPages(file, transaction); err != nil {
				return err
			}
			return view(func(bucket backend.Bucket, visit func(key, value []byte) error) error {
				if stored := transaction.Bucket(bucket.Name()); stored != nil {
					return stored.ForEach(visit)
				}
				return nil
			})
		})
	})
}

// rewriteDatabase writes the entries of the database at sourcePath, with their checksums, to a new one. Unlike
// a copy of the file, that leaves behind damage in bbolt's own structures and free pages. An empty sourcePath
// stands for an empty database. If state is not nil, it replaces the Raft state. Rows after lastRevision are omitted.
func rewriteDatabase(sourcePath, targetPath string, lastRevision int64, state *checksum.RaftState) error {
	return updateDatabase(targetPath, func(writer *databaseWriter) (err error) {
		if sourcePath != "" {
			err = viewDatabase(sourcePath, func(read checksum.Reader) error {
				return writer.copyBuckets(read.OmitRowsAfter(lastRevision), state == nil)
			})
		}
		if err == nil && state != nil {
			err = writer.writeRaftState(*state)
		}
		return errors.Join(err, durable.SyncDirectory(filepath.Dir(targetPath)))
	})
}

// addMissingChecksums covers the unchecked rows of a new member, whose write-ahead log could not write them again.
func addMissingChecksums(path string, stored checksum.Database) error {
	if !stored.HasUncheckedRows() {
		return nil
	}
	return updateDatabase(path, func(writer *databaseWriter) error {
		stored.ExportMissingChecksums(writer.putEntry)
		return writer.flushEntries()
	})
}

// updateDatabase creates the database if it is absent, and syncs it after update.
func updateDatabase(path string, update func(*databaseWriter) error) error {
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{
		NoSync: true, NoGrowSync: true, NoFreelistSync: true, FreelistType: bbolt.FreelistMapType, InitialMmapSize: rewriteMappingBytes,
	})
	if err != nil {
		return err
	}
	defer database.Close()
	return errors.Join(update(&databaseWriter{database: database}), database.Sync())
}

// databaseWriter writes entries in batches. After a failure it writes nothing, and flushEntries returns the error.
type databaseWriter struct {
	database     *bbolt.DB
	entries      []databaseEntry
	pendingBytes int
	err          error
}

type databaseEntry struct {
	bucket     backend.Bucket
	key, value []byte
}

func (w *databaseWriter) putEntry(bucket backend.Bucket, key, value []byte) {
	w.entries = append(w.entries, databaseEntry{bucket, key, value})
	if w.pendingBytes += len(key) + len(value); w.pendingBytes > rewriteBatchBytes {
		w.err = w.flushEntries()
	}
}

func (w *databaseWriter) flushEntries() error {
	entries := w.entries
	w.entries, w.pendingBytes = entries[:0], 0
	if w.err != nil {
		return w.err
	}

	return w.database.Update(func(transaction *bbolt.Tx) error {
		for _, bucket := range append([]backend.Bucket{checksum.Bucket}, schema.AllBuckets...) {
			created, err := transaction.CreateBucketIfNotExists(bucket.Name())
			if err != nil {
				return err
			}
			created.FillPercent = 0.9 // Keys arrive in order.
		}
		for _, entry := range entries {
			if err := transaction.Bucket(entry.bucket.Name()).Put(entry.key, entry.value); err != nil {
				return err
			}
		}
		return nil
	})
}

// copyBuckets omits the buckets of leases and users, which the registry does not use.
func (w *databaseWriter) copyBuckets(read checksum.Reader, isSameGeneration bool) error {
	buckets := []backend.Bucket{schema.Key, checksum.Bucket, schema.Meta, schema.Cluster}
	if isSameGeneration {
		buckets = append(buckets, schema.Members, schema.MembersRemoved, schema.Alarm)
	}

	for _, bucket := range buckets {
		if err := read(bucket, func(key, value []byte) error { w.putEntry(bucket, key, value); return w.err }); err != nil {
			return err
		}
	}
	return w.flushEntries() // The entries point into the source's mapping.
}

func (w *databaseWriter) writeRaftState(state checksum.RaftState) error {
	for _, member := range state.Members {
		encoded, err := json.Marshal(member)
		if err != nil {
			return err
		}
		w.putEntry(schema.Members, schema.BackendMemberKey(member.ID), encoded)
	}

	w.putEntry(schema.Meta, schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, state.Index))
	w.putEntry(schema.Meta, schema.MetaTermKeyName, binary.BigEndian.AppendUint64(nil, state.Term))
	for key, value := range state.Settings {
		w.putEntry(schema.Meta, []byte(key), value)
	}
	w.putEntry(schema.Meta, checksum.RaftChecksumKey, checksum.EncodeRaftChecksum(state.Index, state.Members))
	return w.flushEntries()
}
