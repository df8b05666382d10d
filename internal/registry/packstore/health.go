package packstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	writeProbeInterval = time.Second
	// spaceShortagePeriod outlasts the wait for the collection that a shortage starts.
	spaceShortagePeriod = 30 * time.Minute
)

var errIndexRebuilding = errors.New("the pack index is being rebuilt")

// CheckReadiness returns the reason why this node cannot locate objects now, or nil. It does no I/O.
func (s *Store) CheckReadiness() error {
	if err := s.index.Failure(); err != nil {
		return fmt.Errorf("the pack index has failed: %w", err)
	}
	if s.indexer.isRebuilding.Load() {
		return errIndexRebuilding
	}
	return context.Cause(s.WatchDisk())
}

// WatchDisk returns a context that ends once this node's disk hangs.
func (s *Store) WatchDisk() context.Context { return s.cluster.local.WatchDisk() }

// CheckHealth is CheckReadiness, and also fails while this node cannot store replicas. Such a node still serves
// clients, through the disks of the others.
func (s *Store) CheckHealth() error {
	if err := s.CheckReadiness(); err != nil {
		return err
	}
	return s.cluster.local.WriteFailure()
}

// LacksSpaceForUpdates reports whether this node has recently found too few nodes with space for a plan or bundle.
func (s *Store) LacksSpaceForUpdates() bool {
	refusalTime := s.updateRefusalTime.Load()
	return refusalTime != nil && time.Since(*refusalTime) < spaceShortagePeriod
}

func (s *Store) runWriteProbeLoop() {
	for notify.Sleep(s.lifetime, writeProbeInterval) == nil {
		s.cluster.local.ProbeWrites()
	}
}
