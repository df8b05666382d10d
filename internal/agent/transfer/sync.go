package transfer

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"time"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	syncConcurrency = 8
	// writeRetryDelay is the pause after this robot's disk failed a write or a sync.
	writeRetryDelay = 2 * time.Second
)

// syncPolicy starts a sync after delay, or as soon as segmentCount segments are unsynced.
type syncPolicy struct {
	delay        time.Duration
	segmentCount int
}

var (
	// promptSync applies to the origin and its children, for whose syncs the download window waits.
	promptSync = syncPolicy{0, 1}
	lazySync   = syncPolicy{time.Second, 512}
)

// syncBatch is what was written since the last sync began.
type syncBatch struct {
	paths        map[string]bool // files and directories
	segments     map[*part]*bitset.BitSet
	segmentCount int
}

func newSyncBatch() syncBatch {
	return syncBatch{paths: map[string]bool{}, segments: map[*part]*bitset.BitSet{}}
}

// addSegmentLocked records a segment that is verified and written.
func (s *Store) addSegmentLocked(p *part, index int) {
	if p.synced.None() {
		s.unsynced.paths[s.partDirectory] = true
	}
	if s.unsynced.segments[p] == nil {
		s.unsynced.segments[p], s.unsynced.paths[p.path] = &bitset.BitSet{}, true
	}
	p.present.Set(uint(index))
	s.unsynced.segments[p].Set(uint(index))
	s.unsynced.segmentCount++
}

// syncBatches syncs one batch at a time until ctx ends. A segment's plan and descriptor are in its batch or
// an earlier one, so a synced segment is usable after power loss.
func (s *Store) syncBatches(ctx context.Context) {
	for needsRewrite := true; s.waitForBatch(ctx) == nil; { // The previous process may have had a failed sync.
		var err error
		if needsRewrite {
			err = s.rewriteLogs()
		}

		s.mutex.Lock()
		batch := s.unsynced
		s.unsynced = newSyncBatch()
		s.mutex.Unlock()

		if err = errors.Join(err, batch.syncFiles()); err != nil && batch.segmentCount > 0 {
			s.retainBatch(batch)
			s.recordStorageFailure(err) // A leader would request the segments again as soon as they are missing.
		} else if err != nil {
			s.detectReadFailure()
		}
		s.finishBatch(batch, err)
		if needsRewrite = err != nil; needsRewrite {
			s.logger.Warn("sync transfers", "error", err)
			_ = notify.Sleep(ctx, writeRetryDelay) // waitForBatch reports the end of ctx.
		}
	}
}

// rewriteLogs writes all logs again, with the same bytes. After a failed sync, Linux marks the pages clean although the
// disk lacks them, so a second sync alone would succeed and store nothing.
func (s *Store) rewriteLogs() (err error) {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	for _, t := range s.List() {
		err = errors.Join(err, writeFileAt(t.logPath, t.logContent, 0))
	}
	return err
}

// waitForBatch returns when a sync is due.
func (s *Store) waitForBatch(ctx context.Context) error {
	policy := lazySync
	if err := s.localChanged.WaitUntil(ctx, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		policy = s.selectSyncPolicyLocked()
		return len(s.unsynced.paths) > 0
	}); err != nil {
		return err
	}
	delay, cancel := context.WithTimeout(ctx, policy.delay)
	defer cancel()
	_ = s.localChanged.WaitUntil(delay, func() bool { // The timeout also makes the sync due.
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.unsynced.segmentCount >= policy.segmentCount
	})
	return ctx.Err()
}

// selectSyncPolicyLocked returns lazySync if this robot is only a distant descendant of origins.
func (s *Store) selectSyncPolicyLocked() syncPolicy {
	policy := promptSync
	for _, t := range s.transfers {
		switch {
		case t.tree.origin == "":
		case t.isOrigin || t.tree.parent == t.tree.origin:
			return promptSync
		default:
			policy = lazySync
		}
	}
	return policy
}

// syncFiles issues its calls concurrently, so that they share journal commits.
func (b syncBatch) syncFiles() error {
	var group errgroup.Group
	group.SetLimit(syncConcurrency)
	for path := range b.paths {
		group.Go(func() error {
			// SyncDirectory is fsync, which applies to files too. Remove may have deleted the file.
			if err := durable.SyncDirectory(path); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

// finishBatch marks the segments of batch as synced. After an error they become missing instead, because the
// kernel may have dropped their pages.
func (s *Store) finishBatch(batch syncBatch, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.notifyLocalChange()
	for p, segments := range batch.segments {
		if err != nil {
			p.present.InPlaceDifference(segments)
		}
		p.synced.InPlaceUnion(segments)
		p.synced.InPlaceIntersection(p.present)
	}
	if err == nil {
		s.syncedSegmentCount += batch.segmentCount
		return
	}
	maps.Copy(s.unsynced.paths, batch.paths)
	for _, t := range s.transfers {
		t.writeFailure = time.Now()
	}
}
