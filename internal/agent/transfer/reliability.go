package transfer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
)

// A disk that loses maxDiscardCount segments within unreliablePeriod stores none for that long. Fetching them again at
// once would repeat their bytes, on the uplink or the LAN, for as long as the disk fails.
const (
	maxDiscardCount  = 3
	unreliablePeriod = 30 * time.Second
)

// A failed write or sync may lose a window of segments. The pause after it doubles up to maxStorageRetryDelay, unless
// minRecoveredSegmentCount segments, about two windows, have been synced since the previous one.
const (
	maxStorageRetryDelay     = 3 * unreliablePeriod
	minRecoveredSegmentCount = 64
)

// probeInterval follows a failed probeReads.
const probeInterval = time.Second

// reliability counts the stored segments that could not be read back.
type reliability struct {
	discardCount     int
	firstDiscardTime time.Time
	readFailure      string
}

func (s *Store) recordDiscardLocked(cause error) {
	if time.Since(s.firstDiscardTime) > unreliablePeriod {
		s.discardCount, s.firstDiscardTime = 0, time.Now()
	}
	if s.discardCount++; s.discardCount >= maxDiscardCount && s.readFailure == "" {
		s.setReadFailureLocked(cause, unreliablePeriod)
	}
}

func (s *Store) setReadFailureLocked(cause error, duration time.Duration) {
	s.readFailure = fmt.Sprintf("the disk does not return stored segments: %v", cause)
	time.AfterFunc(duration, s.updateReadFailure)
}

// updateReadFailure sets or ends the read failure by a probe, so that the robot need not download a window to find out.
func (s *Store) updateReadFailure() {
	err := s.probeReads(s.GetReadFailure() != "")
	if err == nil {
		err = s.storeRetained()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.reliability = (reliability{}); err != nil {
		s.setReadFailureLocked(err, probeInterval)
	}
	s.notifyLocalChange()
}

// detectReadFailure probes the disk, unless it is known to fail.
func (s *Store) detectReadFailure() {
	if s.GetReadFailure() == "" {
		s.updateReadFailure()
	}
}

// recordStorageFailure stops downloads after a failed write or sync of segments. A probe can succeed although those fail, as on
// a full thin-provisioned device, so only a first failure that the probe shows too may end without a pause.
func (s *Store) recordStorageFailure(cause error) {
	if s.GetReadFailure() != "" {
		return
	}
	probeErr := s.probeReads(true)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.readFailure != "":
		return
	case s.storageRetryDelay > 0 && s.syncedSegmentCount < minRecoveredSegmentCount:
		s.storageRetryDelay = min(max(2*s.storageRetryDelay, unreliablePeriod), maxStorageRetryDelay)
	case probeErr != nil:
		s.storageRetryDelay = probeInterval
	default:
		s.storageRetryDelay = unreliablePeriod
	}
	s.syncedSegmentCount = 0
	s.setReadFailureLocked(cause, s.storageRetryDelay)
}

// probeReads returns the error of writing, syncing and reading back a new part file. A download reports a write to a full disk.
// Other failed writes, and ENOSPC from the sync, count only if hasFailed is set.
func (s *Store) probeReads(hasFailed bool) error {
	path := filepath.Join(s.partDirectory, object.Digest{}.Hex())
	defer os.Remove(path)
	if err := writeFileAt(path, []byte{0}, 0); err != nil {
		if hasFailed && !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		return nil
	}
	if err := durable.SyncDirectory(path); err != nil && (hasFailed || !errors.Is(err, syscall.ENOSPC)) {
		return err
	}
	_, err := os.ReadFile(path)
	return err
}

// GetReadFailure returns the value of site.Member.ReadFailure.
func (s *Store) GetReadFailure() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.readFailure
}
