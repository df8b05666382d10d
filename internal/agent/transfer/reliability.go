package transfer

import (
	"fmt"
	"time"
)

// A disk that loses maxDiscardCount segments within unreliablePeriod stores none for that long. Fetching them again at
// once would repeat their bytes, on the uplink or the LAN, for as long as the disk fails.
const (
	maxDiscardCount  = 3
	unreliablePeriod = 30 * time.Second
)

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
	if s.discardCount++; s.discardCount < maxDiscardCount || s.readFailure != "" {
		return
	}

	s.readFailure = fmt.Sprintf("the disk does not return stored segments: %v", cause)
	time.AfterFunc(unreliablePeriod, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.reliability = reliability{}
		s.notifyLocalChange()
	})
}

// GetReadFailure returns the value of site.Member.ReadFailure.
func (s *Store) GetReadFailure() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.readFailure
}
