package planner

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// WaitForUploadPlans returns once the plans that PrecomputeUpload has started are complete or have failed.
func (s *Service) WaitForUploadPlans(ctx context.Context) error {
	if err := s.precomputation.uploadSlots.Acquire(ctx, maxUploadCount); err != nil {
		return err
	}
	s.precomputation.uploadSlots.Release(maxUploadCount)
	return nil
}

// WaitForUploadedFiles returns once the work that CompareUpload has started is complete, except for its bundles.
func (s *Service) WaitForUploadedFiles(ctx context.Context) error {
	if err := s.precomputation.comparisonSlots.Acquire(ctx, maxUploadCount); err != nil {
		return err
	}
	s.precomputation.comparisonSlots.Release(maxUploadCount)
	return nil
}

// PrecomputeTags is precomputeTags.
func (s *Service) PrecomputeTags(ctx context.Context, events []protocol.TagEvent) {
	s.precomputeTags(ctx, events)
}

// ComputePlanLocally runs the job for request as one that has reached this node, whatever the caches hold.
func (s *Service) ComputePlanLocally(ctx context.Context, request protocol.PlanRequest) error {
	planJob, err := s.newPlanJob(ctx, request)
	if err == nil {
		_, err = s.computeLocally(ctx, planJob)
	}
	return err
}
