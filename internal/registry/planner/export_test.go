package planner

import "context"

// WaitForUploadPlans returns once the plans that PrecomputeUpload has started are complete or have failed.
func (s *Service) WaitForUploadPlans(ctx context.Context) error {
	if err := s.precomputation.uploadSlots.Acquire(ctx, maxUploadCount); err != nil {
		return err
	}
	s.precomputation.uploadSlots.Release(maxUploadCount)
	return nil
}
