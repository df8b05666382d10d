package transfer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/object"
)

// A disk that loses maxDiscardCount segments within unreliablePeriod stores none for that long. Fetching them again at
// once would repeat their bytes, on the uplink or the LAN, for as long as the disk fails.
const (
	maxDiscardCount  = 3
	unreliablePeriod = 30 * time.Second
)

// maxSyncRetryDelay limits the pause after repeated failures of syncs, each of which may discard a window of segments.
const maxSyncRetryDelay = 16 * unreliablePeriod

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
	err := s.probeReads()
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

// recordSyncFailure stops downloads after a failed sync of segments. A probe can succeed although those syncs fail, as on
// a full thin-provisioned device, so only a first failure that the probe shows too may end without a pause.
func (s *Store) recordSyncFailure(cause error) {
	if s.GetReadFailure() != "" {
		return
	}
	probeErr := s.probeReads()

	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch isRepeated := time.Since(s.syncRetryTime) < maxSyncRetryDelay; {
	case s.readFailure != "":
		return
	case isRepeated:
		s.syncRetryDelay = min(max(2*s.syncRetryDelay, unreliablePeriod), maxSyncRetryDelay)
	case probeErr != nil:
		s.syncRetryDelay = probeInterval
	default:
		s.syncRetryDelay = unreliablePeriod
	}
	s.syncRetryTime = time.Now().Add(s.syncRetryDelay)
	s.setReadFailureLocked(cause, s.syncRetryDelay)
}

// probeReads returns the error of syncing and reading back a new part file. A download reports failing writes and a full disk,
// so ENOSPC only prolongs a failure.
func (s *Store) probeReads() error {
	path := filepath.Join(s.partDirectory, object.Digest{}.Hex())
	defer os.Remove(path)
	if writeFileAt(path, []byte{0}, 0) != nil {
		return nil //nolint:nilerr // The probe has no result.
	}
	if err := durable.SyncDirectory(path); err != nil && (!errors.Is(err, syscall.ENOSPC) || s.GetReadFailure() != "") {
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
