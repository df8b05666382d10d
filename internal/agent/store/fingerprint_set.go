package store

import (
	"encoding/binary"
	"log/slog"
	"os"
	"sync"
)

// fingerprintSet has the fingerprints that were recorded before its latest refresh. It is safe for concurrent use.
type fingerprintSet struct {
	store *Store

	mutex  sync.RWMutex
	values map[fingerprint]struct{}
	// readSize is the part of the fingerprint file that values covers.
	readSize int64
}

func (s *Store) readFingerprints() *fingerprintSet {
	set := &fingerprintSet{store: s}
	if err := set.readAppended(); err != nil {
		slog.Warn("cannot read fingerprints; objects will be rehashed", "error", err)
	}
	return set
}

// refresh adds what any process has recorded meanwhile.
func (f *fingerprintSet) refresh() {
	_ = f.readAppended() // readFingerprints has reported a lasting failure.
}

func (f *fingerprintSet) readAppended() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file, err := os.Open(f.store.getPath(fingerprintFile))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}

	if info.Size() < f.readSize { // The file has been compacted.
		f.readSize = 0
	}
	data := make([]byte, info.Size()-f.readSize)
	size, err := file.ReadAt(data, f.readSize)
	if f.values == nil {
		f.values = make(map[fingerprint]struct{}, size/fingerprintSize)
	}
	for data = data[:size]; len(data) >= fingerprintSize; data = data[fingerprintSize:] {
		f.values[fingerprint(binary.LittleEndian.Uint64(data))] = struct{}{}
		f.readSize += fingerprintSize
	}
	return err
}

func (f *fingerprintSet) contains(value fingerprint) bool {
	f.mutex.RLock()
	_, isRecorded := f.values[value]
	f.mutex.RUnlock()
	if !isRecorded {
		_, isRecorded = f.store.unrecordedFingerprints.Load(value)
	}
	return isRecorded
}
