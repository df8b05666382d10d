package verifier

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// startupDuration is how long after the layer's start an access belongs to the start-up set.
	startupDuration = time.Minute
	// The set is written at these intervals, because a robot is usually switched off without an unmount.
	startupWriteInterval = 5 * time.Second
	prefetchWorkerCount  = 4
)

// startupSet verifies the objects that the previous start has accessed, ahead of the application, and records those of this start.
type startupSet struct {
	objects  *store.AccessVerifier
	key      object.Digest
	previous []object.Digest
	endTime  time.Time

	mutex      sync.Mutex
	accessed   []object.Digest
	isAccessed map[object.Digest]bool
	// writtenCount is the length of accessed at the latest write.
	writtenCount int
}

func newStartupSet(objects *store.AccessVerifier, key object.Digest) *startupSet {
	return &startupSet{
		objects: objects, key: key, previous: objects.ReadStartupSet(key), endTime: time.Now().Add(startupDuration), isAccessed: map[object.Digest]bool{},
	}
}

func (s *startupSet) verifyPreviousSet() {
	var group errgroup.Group
	group.SetLimit(prefetchWorkerCount)
	for _, digest := range s.previous {
		group.Go(func() error { return s.objects.VerifyObject(context.Background(), digest) })
	}
	_ = group.Wait() // An access reports its own failure.
}

func (s *startupSet) addAccess(digest object.Digest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Now().Before(s.endTime) && !s.isAccessed[digest] {
		s.isAccessed[digest], s.accessed = true, append(s.accessed, digest)
	}
}

// recordAccesses returns after the start-up.
func (s *startupSet) recordAccesses() {
	for time.Now().Before(s.endTime) {
		time.Sleep(startupWriteInterval)
		s.writeChanges()
	}
}

// writeChanges holds no lock during the write, for which accesses would have to wait.
func (s *startupSet) writeChanges() {
	s.mutex.Lock()
	accessed, isWritten := slices.Clone(s.accessed), len(s.accessed) == s.writtenCount
	s.writtenCount = len(accessed)
	s.mutex.Unlock()
	if !isWritten {
		s.objects.WriteStartupSet(s.key, accessed)
	}
}
