package transfer

import (
	"bytes"
	"maps"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// A segment whose write or sync has failed stays in memory, and downloads resume only once it is on the disk. A disk that
// passes a probe may still fail for segments, and each attempt with new ones would repeat a window on the uplink.

// maxRetainedSegmentCount exceeds two windows. A robot that loses more has copied them from a peer.
const maxRetainedSegmentCount = 128

type segmentKey struct {
	part  *part
	index int
}

func (s *Store) retainSegment(key segmentKey, data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.retained) < maxRetainedSegmentCount {
		s.retained[key] = bytes.Clone(data)
	}
}

// retainBatch reads the segments of a batch whose sync has failed, as far as the kernel still has them.
func (s *Store) retainBatch(batch syncBatch) {
	s.mutex.Lock()
	maps.Copy(s.failedPaths, batch.paths)
	s.mutex.Unlock()

	buffer, count := make([]byte, protocol.SegmentSize), 0
	for p, segments := range batch.segments {
		for index := range segments.EachSet() {
			if count++; count > maxRetainedSegmentCount {
				return
			}
			if data, err := p.readSegment(int(index), buffer); err == nil {
				s.retainSegment(segmentKey{p, int(index)}, data)
			}
		}
	}
}

// storeRetained writes and syncs the retained segments, with the other files of their batches.
func (s *Store) storeRetained() error {
	s.mutex.Lock()
	maps.DeleteFunc(s.retained, func(key segmentKey, _ []byte) bool { return key.part.referenceCount == 0 })
	retained, batch := maps.Clone(s.retained), syncBatch{paths: maps.Clone(s.failedPaths)}
	if len(retained) == 0 {
		clear(s.failedPaths)
	}
	s.mutex.Unlock()
	if len(retained) == 0 {
		return nil
	}

	for key, data := range retained {
		offset, _ := key.part.layout.SegmentRange(key.index)
		if err := writeFileAt(key.part.path, data, offset); err != nil {
			return err
		}
		batch.paths[key.part.path] = true
	}
	if err := batch.syncFiles(); err != nil {
		return err
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.failedPaths)
	for key := range retained {
		delete(s.retained, key)
		s.addSegmentLocked(key.part, key.index) // The next batch marks it as synced.
	}
	return nil
}
