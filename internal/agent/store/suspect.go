package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/object"
)

// An object is suspect if a read of it has failed, or if it is corrupt and cannot be moved. It stays in place, because
// the disk may recover, and counts as missing until it is rehashed from the disk or replaced by a verified copy.
// A marker tells other processes. This process also remembers it.

const (
	minSuspectRetryDelay = 500 * time.Millisecond
	// maxSuspectRetryDelay limits the reads of a bad sector, each of which can stall the disk for seconds.
	maxSuspectRetryDelay = time.Minute
)

var errDigestMismatch = errors.New("its content does not match its digest")

// unusableObjectError matches object.ErrNotFound and object.ErrCorrupt, so that callers obtain another copy.
type unusableObjectError struct {
	digest object.Digest
	cause  error
}

func (e *unusableObjectError) Error() string {
	return fmt.Sprintf("object %s is unusable: %v", e.digest, e.cause)
}

func (e *unusableObjectError) Unwrap() []error {
	return []error{object.ErrNotFound, object.ErrCorrupt, e.cause}
}

// isDiskError reports a failure of the device, or filesystem metadata that is damaged.
func isDiskError(err error) bool {
	causes := []error{unix.EIO, unix.EBADMSG, unix.EUCLEAN, unix.ENODATA}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

type suspect struct {
	// err is the latest failure, which is returned without a read until retryTime.
	err        error
	retryTime  time.Time
	retryDelay time.Duration
}

type suspectSet struct {
	mutex    sync.Mutex
	suspects map[object.Digest]suspect
}

func (s *Store) findSuspect(digest object.Digest) (suspect, bool) {
	s.suspects.mutex.Lock()
	defer s.suspects.mutex.Unlock()
	found, isSuspect := s.suspects.suspects[digest]
	return found, isSuspect
}

// loadSuspects adds the markers of other processes to the set, and returns its members.
func (s *Store) loadSuspects() map[object.Digest]suspect {
	names, _ := s.listMarkers(suspectDirectory) // Without a marker, the next failed read finds the object again.

	s.suspects.mutex.Lock()
	defer s.suspects.mutex.Unlock()
	for _, name := range names {
		if digest, err := parseHexDigest(name); err == nil && s.suspects.suspects[digest].err == nil {
			s.suspects.suspects[digest] = suspect{}
		}
	}
	return maps.Clone(s.suspects.suspects)
}

// markSuspect records that reading an object failed with cause, and returns the error for the reader.
func (s *Store) markSuspect(digest object.Digest, cause error) error {
	err := &unusableObjectError{digest, cause}

	s.suspects.mutex.Lock()
	previous, wasSuspect := s.suspects.suspects[digest]
	delay := min(max(2*previous.retryDelay, minSuspectRetryDelay), maxSuspectRetryDelay)
	s.suspects.suspects[digest] = suspect{err: err, retryTime: time.Now().Add(delay), retryDelay: delay}
	s.suspects.mutex.Unlock()

	if !wasSuspect {
		slog.Warn("an object counts as missing until it is readable or replaced", "digest", digest, "cause", cause)
		if s.createDiskMarker(suspectDirectory, digest.Hex()) != nil {
			// Not every process sees the markers in memory. A full disk allows the truncation, and after a failure
			// readFingerprints trusts none.
			_ = errors.Join(s.createMemoryMarker(suspectDirectory, digest.Hex()), os.Truncate(s.getPath(fingerprintFile), 0))
		}
		s.requestRecheck()
	}
	return err
}

// clearSuspect is for an object that is intact, absent or replaced.
func (s *Store) clearSuspect(digest object.Digest) {
	s.suspects.mutex.Lock()
	_, wasSuspect := s.suspects.suspects[digest]
	delete(s.suspects.suspects, digest)
	s.suspects.mutex.Unlock()

	if wasSuspect {
		_ = s.removeMarkers(suspectDirectory, digest.Hex()) // A marker that remains costs a rehash.
		s.requestRecheck()
	}
}

// retestSuspects rehashes the suspect objects whose retry time has come.
func (s *Store) retestSuspects(ctx context.Context) error {
	_, err := s.FindMissing(ctx, slices.Collect(maps.Keys(s.loadSuspects())))
	return err
}
