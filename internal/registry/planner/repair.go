package planner

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// lostObjectError reports that no node has an intact copy of an object of an artifact.
type lostObjectError struct {
	digest object.Digest
	error
}

func (e lostObjectError) Unwrap() error { return e.error }

// addRepair returns a handler that repeats handle after it has repaired each artifact that handle finds lost.
// Artifacts can be computed again, so their damage must not stall a site until the next collection.
func addRepair[Request, Response any](s *Service, handle func(context.Context, Request) (Response, error)) func(context.Context, Request) (Response, error) {
	return func(ctx context.Context, request Request) (Response, error) {
		for isRepaired := map[object.Digest]bool{}; ; {
			response, err := handle(ctx, request)
			lost, isLost := errors.AsType[lostObjectError](err)
			if !isLost || isRepaired[lost.digest] {
				return response, err
			}

			isRepaired[lost.digest] = true
			if err := s.repairArtifacts(ctx, lost.digest); err != nil {
				return response, err
			}
		}
	}
}

// repairArtifacts deletes the records that have the object lost, and encodes a bundle among them again, which
// normally yields the same bytes. The next request for a deleted plan computes it.
func (s *Service) repairArtifacts(ctx context.Context, lost object.Digest) error {
	bundleJob, err := s.deleteLostRecords(ctx, lost)
	if err == nil && bundleJob != nil {
		_, err = s.getArtifact(ctx, *bundleJob)
	}
	return err
}

// deleteLostRecords returns the job of one deleted bundle, or nil.
func (s *Service) deleteLostRecords(ctx context.Context, lost object.Digest) (bundleJob *job, err error) {
	// Any client can name an absent object, and each one costs a listing.
	if err := s.repairSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.repairSlot.Release(1)

	records, _, err := s.artifactTable.List(ctx, "")
	damaged := slices.DeleteFunc(slices.Clone(records), func(record kv.Record[artifact]) bool {
		return !slices.Contains(listArtifactObjects(record), lost)
	})
	// Another request may have repaired the object before the listing.
	if err != nil || len(damaged) == 0 || s.config.Packs.VerifyObject(ctx, lost) == nil {
		return nil, err
	}
	s.config.Logger.Warn("cached part is lost, and is computed again", "object", lost)
	if err := s.deleteRecords(ctx, damaged); err != nil {
		return nil, err
	}

	err = s.visitPlans(ctx, records, nil, func(stored *storedPlan) {
		for index, key := range stored.bundleKeys {
			if key.Hex() == damaged[0].Key {
				bundleJob = new(stored.newBundleJob(index + 1))
			}
		}
	})
	return bundleJob, err
}
