package checksum

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// ErrDamaged reports that a database does not hold what was written to it.
var ErrDamaged = errors.New("the metadata database is damaged")

// Bucket maps revisions to their checksums. etcd ignores it, and keeps it in every copy of the database.
var Bucket backend.Bucket = checksumBucket{}

type checksumBucket struct{}

func (checksumBucket) ID() backend.BucketID    { return 200 }
func (b checksumBucket) Name() []byte          { return []byte(b.String()) }
func (checksumBucket) String() string          { return "wisp-checksums" }
func (checksumBucket) IsSafeRangeBucket() bool { return true }

// Reader calls visit with each entry of bucket, in key order. An absent bucket is empty.
type Reader func(bucket backend.Bucket, visit func(key, value []byte) error) error

// Database is the verified summary of an etcd database.
type Database struct {
	RaftState
	History *History
	// CheckedRevision is the last revision with a stored checksum, or 0.
	CheckedRevision int64
	// ReplayIndex, unless 0, is a Raft index that precedes the entries of all later revisions.
	ReplayIndex uint64
}

// Scan reads a whole database, and fails with ErrDamaged unless it matches its checksums. Revisions without a stored
// checksum, which are those of release 1 and of the last moment before a crash, only have to be well-formed.
func Scan(read Reader) (database Database, err error) {
	if database.RaftState, err = readRaftState(read); err == nil {
		database.History, err = readHistory(read, database.compactedRevision)
	}
	if err == nil {
		err = read(Bucket, database.verifyEntry)
	}
	if err == nil {
		err = database.readCheckpoint()
	}
	if err != nil {
		return Database{}, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return database, nil
}

func readHistory(read Reader, compactedRevision int64) (*History, error) {
	history := newHistory(max(compactedRevision, emptyRevision))
	var previousKey []byte
	var row mvccpb.KeyValue
	err := read(schema.Key, func(key, value []byte) error {
		if err := decodeRow(value, &row); err != nil {
			return fmt.Errorf("decode row %.18x: %w", key, err)
		}
		if !isKeyOfRow(key, &row) || bytes.Compare(previousKey, key) >= 0 || row.ModRevision > history.revision+1 {
			return fmt.Errorf("row %.18x has revision %d and follows row %x", key, row.ModRevision, previousKey)
		}

		previousKey = key
		history.applyRow(&row)
		history.collectNodeRecord(&row)
		return nil
	})

	// A compaction keeps the rows of its own revision.
	if err == nil && compactedRevision > emptyRevision && row.ModRevision < compactedRevision {
		err = fmt.Errorf("the last row has revision %d, but revision %d was compacted", row.ModRevision, compactedRevision)
	}
	return history, err
}

// decodeRevision returns the revision of an encoded mvcc.Revision, or 0 if it is malformed.
func decodeRevision(encoded []byte) int64 {
	if len(encoded) != len(mvcc.NewRevBytes()) || encoded[8] != '_' || int8(encoded[0]|encoded[9]) < 0 {
		return 0
	}
	return mvcc.BytesToRev(encoded).Main
}

// isKeyOfRow reports whether etcd stores row under key. It sets the revision of a deletion, which only key has.
func isKeyOfRow(key []byte, row *mvccpb.KeyValue) bool {
	if mvcc.IsTombstone(key) {
		row.ModRevision = decodeRevision(key[:len(key)-1])
		return row.ModRevision > 0 && row.Version == 0
	}
	return row.ModRevision > 0 && row.ModRevision == decodeRevision(key) && row.Version > 0
}

// verifyEntry compares the history with an entry of Bucket.
func (d *Database) verifyEntry(key, value []byte) error {
	if len(key) != 8 || len(value) != 8 {
		return fmt.Errorf("checksum entry %.8x is malformed", key)
	}
	d.CheckedRevision = max(d.CheckedRevision, int64(binary.BigEndian.Uint64(key)))
	return d.History.verifyChecksum(int64(binary.BigEndian.Uint64(key)), binary.BigEndian.Uint64(value))
}

func (h *History) verifyChecksum(revision int64, expected uint64) error {
	if revision > h.revision {
		return fmt.Errorf("revision %d has a checksum, but the last row has revision %d", revision, h.revision)
	}
	if actual, isKnown := h.getChecksum(revision); isKnown && actual != expected {
		return fmt.Errorf("revision %d: expected checksum %016x, actual checksum %016x", revision, expected, actual)
	}
	return nil
}
