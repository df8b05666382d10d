// Package checksum detects damage in an etcd database, of which bbolt checksums only two pages.
//
// The checksum of a revision is the sum of the hashes of all keys that exist at that revision, with their values and
// revisions. It is equal on all members, whenever each of them compacts. A Tracker computes it from the writes that
// etcd applies, not from the disk, and stores it in the database. Scan computes it again from the stored rows.
package checksum

import (
	"encoding/binary"
	"maps"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// emptyRevision is the revision of a database without writes.
const emptyRevision = 1

// History has the checksums of the revisions since the last compaction, and the hashes of their rows.
type History struct {
	nodeRecords  map[string][]byte
	id           HistoryID
	counterFloor CounterFloor
	revision     int64
	// checksums has one element for each revision, up to revision.
	checksums []uint64
	// liveRows maps the hash of each existing key to its newest row. recordBytes is the sum of their sizes.
	liveRows    map[uint64]rowSummary
	recordBytes int64
	// obsoleteRevisions maps the hash of each row to the revision that made it obsolete, or to 0.
	obsoleteRevisions map[uint64]int64
}

type rowSummary struct {
	hash uint64
	size int64
}

// newHistory returns a History that merges all writes up to firstRevision into that revision.
func newHistory(firstRevision int64) *History {
	return &History{
		revision: firstRevision, checksums: []uint64{0},
		liveRows: map[uint64]rowSummary{}, obsoleteRevisions: map[uint64]int64{}, nodeRecords: map[string][]byte{},
	}
}

func hashRow(row *mvccpb.KeyValue) uint64 {
	var header [40]byte
	for index, field := range [...]int64{int64(len(row.Key)), row.CreateRevision, row.ModRevision, row.Version, row.Lease} {
		binary.BigEndian.PutUint64(header[8*index:], uint64(field))
	}

	var hash xxhash.Digest
	hash.Reset()
	for _, part := range [...][]byte{header[:], row.Key, row.Value} {
		_, _ = hash.Write(part) // It never fails.
	}
	return hash.Sum64()
}

// applyRow adds a write of the current or the next revision. A deletion is a row without a version.
func (h *History) applyRow(row *mvccpb.KeyValue) {
	h.id, h.counterFloor = h.id.applyRow(row), h.counterFloor.ApplyWrite(row.Key, row.Value)
	if row.ModRevision > h.revision {
		h.revision, h.checksums = h.revision+1, append(h.checksums, h.checksums[len(h.checksums)-1])
	}
	checksum := &h.checksums[len(h.checksums)-1]

	keyHash, rowHash := xxhash.Sum64(row.Key), hashRow(row)
	if previous, exists := h.liveRows[keyHash]; exists {
		*checksum -= previous.hash
		h.recordBytes -= previous.size
		h.obsoleteRevisions[previous.hash] = h.revision
	}

	if row.Version == 0 {
		delete(h.liveRows, keyHash)
		h.obsoleteRevisions[rowHash] = h.revision
	} else {
		summary := rowSummary{hash: rowHash, size: int64(len(row.Key) + len(row.Value))}
		*checksum += summary.hash
		h.recordBytes += summary.size
		h.liveRows[keyHash], h.obsoleteRevisions[rowHash] = summary, 0
	}
}

// GetRevision returns the last revision.
func (h *History) GetRevision() int64 { return h.revision }

func (h *History) getFirstRevision() int64 { return h.revision - int64(len(h.checksums)) + 1 }

func (h *History) getChecksum(revision int64) (checksum uint64, isKnown bool) {
	if revision < h.getFirstRevision() || revision > h.revision {
		return 0, false
	}
	return h.checksums[revision-h.getFirstRevision()], true
}

// discardBefore forgets what a compaction at revision has made unreadable.
func (h *History) discardBefore(revision int64) {
	if revision = min(revision, h.revision); revision > h.getFirstRevision() {
		h.checksums = h.checksums[revision-h.getFirstRevision():]
		maps.DeleteFunc(h.obsoleteRevisions, func(_ uint64, obsolete int64) bool { return obsolete != 0 && obsolete < revision })
	}
}

// exportChecksums calls put with each entry of Bucket after afterRevision.
func (h *History) exportChecksums(afterRevision int64, put func(key, value []byte)) {
	for revision := max(afterRevision+1, h.getFirstRevision()); revision <= h.revision; revision++ {
		checksum, _ := h.getChecksum(revision)
		put(encodeNumber(uint64(revision)), encodeNumber(checksum))
	}
}

func encodeNumber(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }
