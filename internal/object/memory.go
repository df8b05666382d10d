package object

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
)

// MemoryStore is a Source and Sink that keeps objects in memory. The zero value is an empty store.
type MemoryStore struct {
	mutex   sync.RWMutex
	objects map[Digest][]byte
}

// Add stores content, which the caller must not modify afterwards.
func (s *MemoryStore) Add(content []byte) Info {
	info := ComputeInfo(content)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.objects == nil {
		s.objects = map[Digest][]byte{}
	}
	s.objects[info.Digest] = content
	return info
}

// PutObject implements Sink.
func (s *MemoryStore) PutObject(_ context.Context, content io.Reader) (Info, error) {
	data, err := io.ReadAll(content)
	if err != nil {
		return Info{}, err
	}
	return s.Add(data), nil
}

// OpenObject implements Source.
func (s *MemoryStore) OpenObject(_ context.Context, digest Digest) (Reader, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	content, found := s.objects[digest]
	if !found {
		return nil, fmt.Errorf("%w: %s", ErrNotFound, digest)
	}
	return NewBytesReader(content), nil
}

// ListDigests returns the digests of all objects, in no particular order.
func (s *MemoryStore) ListDigests() []Digest {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Keys(s.objects))
}

// SumSizes returns the total size of the objects.
func (s *MemoryStore) SumSizes() (byteCount int64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, content := range s.objects {
		byteCount += int64(len(content))
	}
	return byteCount
}
