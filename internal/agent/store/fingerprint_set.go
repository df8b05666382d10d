package store

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math/bits"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// fingerprintSet has the fingerprints that were recorded before its latest refresh. It is safe for concurrent use.
type fingerprintSet struct {
	store *Store
	// initial has those of the first read. It never changes, so a lookup takes no lock.
	initial fingerprintTable

	mutex sync.RWMutex
	added map[fingerprint]bool
	// readSize is the part of the fingerprint file that the set covers.
	readSize int64
	// isFileIgnored means that the store refuses writes, so that no process can revoke the fingerprint of a corrupt object.
	isFileIgnored bool
}

func (s *Store) readFingerprints() *fingerprintSet {
	set := &fingerprintSet{store: s, added: map[fingerprint]bool{}, isFileIgnored: s.refusesWrites()}
	records, err := set.readAppended()
	if err != nil {
		slog.Warn("cannot read fingerprints; objects will be rehashed", "error", err)
	}
	set.initial = newFingerprintTable(records)
	return set
}

// refusesWrites opens a file for writing, because statfs does not show that an error has made ext4 read-only.
func (s *Store) refusesWrites() bool {
	descriptor, err := unix.Open(s.getPath(fingerprintFile), unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		_ = unix.Close(descriptor) // Nothing was written.
	}
	return errors.Is(err, unix.EROFS) || isDiskError(err)
}

// refresh adds what any process has recorded meanwhile.
func (f *fingerprintSet) refresh() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	records, _ := f.readAppended() // readFingerprints has reported a lasting failure.
	for record := range slices.Chunk(records, fingerprintSize) {
		f.added[decodeFingerprint(record)] = true
	}
}

// readAppended returns the whole records that follow f.readSize, also with an error.
func (f *fingerprintSet) readAppended() (records []byte, err error) {
	if f.isFileIgnored {
		return nil, nil
	}
	file, err := os.Open(f.store.getPath(fingerprintFile))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}

	if info.Size() < f.readSize { // The file has been compacted.
		f.readSize = 0
	}
	records = make([]byte, info.Size()-f.readSize)
	size, err := file.ReadAt(records, f.readSize)
	records = records[:size-size%fingerprintSize]
	f.readSize += int64(len(records))
	return records, err
}

func (f *fingerprintSet) contains(value fingerprint) bool {
	if f.initial[f.initial.findSlot(value)] != 0 {
		return true
	}
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	_, isUnrecorded := f.store.unrecordedFingerprints.Load(value)
	return f.added[value] || isUnrecorded
}

func decodeFingerprint(record []byte) fingerprint {
	return fingerprint(binary.LittleEndian.Uint64(record))
}

// fingerprintTable is a hash table with linear probing, which each start builds in a fifth of the time of a map. Its length is a
// power of two, and at least one slot is empty, which zero means.
type fingerprintTable []fingerprint

func newFingerprintTable(records []byte) fingerprintTable {
	count := len(records) / fingerprintSize
	table := make(fingerprintTable, 1<<bits.Len(uint(count+count/2)))
	for ; len(records) > 0; records = records[fingerprintSize:] {
		value := decodeFingerprint(records)
		table[table.findSlot(value)] = value
	}
	return table
}

// findSlot returns the index of value, or that of the empty slot where it belongs.
func (t fingerprintTable) findSlot(value fingerprint) int {
	index := int(value) & (len(t) - 1)
	for t[index] != 0 && t[index] != value {
		index = (index + 1) & (len(t) - 1)
	}
	return index
}
