package packstore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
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

// nodeVerification is one node's result. It keeps the count also if some replicas could not be checked.
type nodeVerification struct {
	DamagedCount int    `cbor:"1,keyasint"`
	Failure      string `cbor:"2,keyasint,omitempty"`
}

type replicaCheck struct {
	damagedCount int
	unchecked    protocol.UncheckedNode
	// isAborted reports that the node failed as a whole, not on single replicas.
	isAborted bool
}

func (s *Store) verifyNode(ctx context.Context, name string, records []catalog.Record) (result replicaCheck) {
	result.unchecked.Name = name
	for batch := range slices.Chunk(records, maxPacksPerVerification) {
		response, err := s.calls.verifyReplicas.invokeOnNode(ctx, s.cluster, name, catalog.ListIDs(batch))
		if err != nil {
			result.unchecked.IsUnreachable = result.unchecked.Error == "" && (!isRefusal(err) || protocol.HasCode(err, protocol.CodeUnavailable))
			result.unchecked.Error = cmp.Or(result.unchecked.Error, err.Error())
			result.isAborted = true
			break
		}
		result.damagedCount += response.DamagedCount
		result.unchecked.Error = cmp.Or(result.unchecked.Error, response.Failure)
	}
	return result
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
		_, err = s.verifyPack(file.PackID)
		failure = cmp.Or(failure, err)
		size := s.catalog.GetPack(file.PackID).Value.Summary.Size
		if err := notify.Sleep(ctx, time.Duration(size)*time.Second/scrubBytesPerSecond); err != nil {
			return err
		}
	}
	return failure
}

func (s *Store) verifyLocalReplicas(ctx context.Context, packIDs []uuid.UUID) (result nodeVerification, _ error) {
	for _, packID := range packIDs {
		if ctx.Err() != nil {
			break
		}
		damagedCount, err := s.verifyPack(packID)
		if result.DamagedCount += damagedCount; errors.Is(err, replica.ErrDiskHung) {
			return result, err
		} else if err != nil {
			result.Failure = cmp.Or(result.Failure, err.Error())
		}
	}
	return result, ctx.Err()
}

// verifyPack verifies this node's replicas of a pack, and schedules the repair of damaged and absent ones.
func (s *Store) verifyPack(packID uuid.UUID) (damagedCount int, failure error) {
	record := s.catalog.GetPack(packID)
	for _, listed := range record.Value.Replicas {
		if listed.Node != s.cluster.localName {
			continue
		}

		file := record.Value.GetFile(listed)
		switch damage, err := s.cluster.local.VerifyFile(file, record.Value.Summary); {
		case damage != nil:
			s.logger.Error("replica is corrupt or unreadable", "file", file.Name(), "error", damage)
			s.repairKeys.addKey(record.Key)
			damagedCount++
		case errors.Is(err, fs.ErrNotExist):
			s.repairKeys.addKey(record.Key)
		default:
			failure = cmp.Or(failure, err)
		}
	}
	return damagedCount, failure
}

// requestVerification asks, in the background, the node of a replica that failed a read to verify it.
func (s *Store) requestVerification(record catalog.Record, suspected catalog.Replica) {
	if _, isRequested := s.suspectedReplicas.LoadOrStore(suspected.ID, nil); isRequested {
		return
	}
	s.startTask(func() {
		defer s.suspectedReplicas.Delete(suspected.ID)
		if result := s.verifyNode(s.lifetime, suspected.Node, []catalog.Record{record}); result.unchecked.Error != "" {
			s.logger.Warn("verifying a replica failed", "pack", record.Key, "error", result.unchecked.Error)
		}
		_ = notify.Sleep(s.lifetime, suspicionPeriod) // It fails only when the store closes.
	})
}
