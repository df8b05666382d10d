package packstore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

const (
	// scrubPeriod is the time after which a replica is verified again.
	scrubPeriod         = 7 * 24 * time.Hour
	scrubInterval       = time.Hour
	scrubBytesPerSecond = 32 << 20
	// suspicionPeriod is the minimum time between two verifications of one replica that failed reads request.
	suspicionPeriod         = 10 * time.Second
	maxPacksPerVerification = 256
)

// VerifyReplicas makes every reachable node verify all its replicas now. It returns the number of corrupt
// replicas, which repair then replaces.
func (s *Store) VerifyReplicas(ctx context.Context) (corruptCount int, err error) {
	records, err := s.ListPacks(ctx)
	for batch := range slices.Chunk(records, maxPacksPerVerification) {
		for _, count := range s.calls.verifyReplicas.invokeOnAllNodes(ctx, s.cluster, catalog.ListIDs(batch)) {
			corruptCount += count
		}
	}
	return corruptCount, cmp.Or(err, ctx.Err())
}

func (s *Store) runScrubLoop() {
	for err := s.lifetime.Err(); err == nil; err = notify.Sleep(s.lifetime, scrubInterval) {
		if err := s.scrubReplicas(s.lifetime); err != nil && s.lifetime.Err() == nil {
			s.logger.Warn("scrubbing is incomplete", "error", err)
		}
	}
}

// scrubReplicas verifies, at scrubBytesPerSecond, the local replicas that were not verified within scrubPeriod.
func (s *Store) scrubReplicas(ctx context.Context) error {
	files, failure := s.cluster.local.ListFiles()
	for _, file := range files {
		verificationTime, err := s.cluster.local.GetVerificationTime(file)
		if err == nil && time.Since(verificationTime).Abs() < scrubPeriod {
			continue
		}
		_, err = s.verifyLocalReplicas(ctx, []uuid.UUID{file.PackID})
		failure = cmp.Or(failure, err)
		size := s.catalog.GetPack(file.PackID).Value.Summary.Size
		if err := notify.Sleep(ctx, time.Duration(size)*time.Second/scrubBytesPerSecond); err != nil {
			return err
		}
	}
	return failure
}

// verifyLocalReplicas verifies this node's replicas of packIDs, and schedules the repair of corrupt ones.
func (s *Store) verifyLocalReplicas(_ context.Context, packIDs []uuid.UUID) (corruptCount int, failure error) {
	for _, packID := range packIDs {
		record := s.catalog.GetPack(packID)
		for _, listed := range record.Value.Replicas {
			if listed.Node != s.cluster.localName {
				continue
			}
			isCorrupt, err := s.cluster.local.VerifyFile(record.Value.GetFile(listed), record.Value.Summary)
			if isCorrupt {
				s.logger.Error("replica is corrupt", "file", record.Value.GetFile(listed).Name())
				s.repairKeys.addKey(record.Key)
				corruptCount++
			}
			if !errors.Is(err, fs.ErrNotExist) {
				failure = cmp.Or(failure, err)
			}
		}
	}
	return corruptCount, failure
}

// requestVerification asks, in the background, the node of a replica that failed a read to verify it.
func (s *Store) requestVerification(packID uuid.UUID, suspected catalog.Replica) {
	if _, isRequested := s.suspectedReplicas.LoadOrStore(suspected.ID, nil); isRequested {
		return
	}
	s.startTask(func() {
		defer s.suspectedReplicas.Delete(suspected.ID)
		if _, err := s.calls.verifyReplicas.invokeOnNode(s.lifetime, s.cluster, suspected.Node, []uuid.UUID{packID}); err != nil {
			s.logger.Warn("verifying a replica failed", "pack", packID, "error", err)
		}
		_ = notify.Sleep(s.lifetime, suspicionPeriod) // It fails only when the store closes.
	})
}
