package checksum

// etcd can commit rows before the Tracker has stored their checksums. After a crash, those rows are discarded, and
// written again from the write-ahead log, which has CRCs.

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// checkpointKey is the key in schema.Meta of a checkpoint whose revision has a stored checksum.
var checkpointKey = []byte("wispCheckpoint")

// checkpoint says that the entries up to index wrote no later revision than revision.
type checkpoint struct {
	index    uint64
	revision int64
}

func (c checkpoint) encode() []byte {
	return appendHash(binary.BigEndian.AppendUint64(encodeNumber(c.index), uint64(c.revision)))
}

// readCheckpoint sets ReplayIndex. It needs CheckedRevision.
func (d *Database) readCheckpoint() error {
	encoded := d.Settings[string(checkpointKey)]
	if encoded == nil || d.CheckedRevision == 0 {
		return nil
	}
	if !isHashedPair(encoded) {
		return errors.New("the checkpoint of the checksums is malformed")
	}
	if revision := int64(binary.BigEndian.Uint64(encoded[8:])); d.CheckedRevision < revision {
		return fmt.Errorf("expected checksums up to revision %d, actual last revision %d", revision, d.CheckedRevision)
	}
	d.ReplayIndex = binary.BigEndian.Uint64(encoded)
	return nil
}

// HasUncheckedRows reports whether revisions follow CheckedRevision.
func (d Database) HasUncheckedRows() bool {
	return d.History.revision > max(d.CheckedRevision, emptyRevision)
}

// CanDiscardUncheckedRows reports whether the entries after ReplayIndex would write those rows again.
func (d Database) CanDiscardUncheckedRows() bool {
	return d.HasUncheckedRows() && d.ReplayIndex != 0 && d.CheckedRevision >= max(d.compactedRevision, emptyRevision)
}

// ExportMissingChecksums calls put with the entries that cover the unchecked rows as they are.
func (d Database) ExportMissingChecksums(put func(bucket backend.Bucket, key, value []byte)) {
	d.History.exportChecksums(d.CheckedRevision, func(key, value []byte) { put(Bucket, key, value) })
	put(schema.Meta, checkpointKey, checkpoint{index: d.Index, revision: d.History.revision}.encode())
}

// OmitRowsAfter returns a Reader without the rows after lastRevision. Scan must have accepted read.
func (read Reader) OmitRowsAfter(lastRevision int64) Reader {
	return func(bucket backend.Bucket, visit func(key, value []byte) error) error {
		return read(bucket, func(key, value []byte) error {
			if bucket.ID() == schema.Key.ID() && int64(binary.BigEndian.Uint64(key)) > lastRevision {
				return nil
			}
			return visit(key, value)
		})
	}
}
