package planner

import (
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	maxInlineBundleCount = 16
	// inlineTimeout limits the wait for the encoder, which only shows whether a plan is small.
	inlineTimeout = 2 * time.Second
	// maxCompressionRatio is more than files without a base achieve. A plan with more of those is not waited for.
	maxCompressionRatio = 16
)

// CreatePlan answers a plan request of the caller in ctx.
func (s *Service) CreatePlan(ctx context.Context, request protocol.PlanRequest) (protocol.PlanResponse, error) {
	return addRepair(s, s.createPlan)(ctx, request)
}

// readSmallPlan returns the descriptors of all bundles and the content of all parts, or nothing if they exceed maxBytes
// or are not available soon. The client then requests them, and gets any error.
func (s *Service) readSmallPlan(ctx context.Context, stored *storedPlan, maxBytes int64) ([]protocol.Signed[protocol.Descriptor], [][]byte) {
	maxBytes = min(maxBytes, protocol.MaxInlineBytes)
	if maxBytes <= 0 {
		return nil, nil
	}
	if len(stored.Bundles) > maxInlineBundleCount || stored.countBytesWithoutBase() > maxCompressionRatio*maxBytes {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, inlineTimeout)
	defer cancel()

	recipe, err := s.loadObject(ctx, stored.Recipe)
	if maxBytes -= int64(len(recipe)); err != nil || maxBytes < 0 {
		return nil, nil
	}

	var descriptors []protocol.Signed[protocol.Descriptor]
	parts := [][]byte{recipe}
	for index := 1; index <= len(stored.Bundles); index++ {
		result, err := s.getArtifact(ctx, stored.newBundleJob(index))
		if maxBytes -= result.Part.Size; err != nil || maxBytes < 0 {
			return nil, nil
		}
		descriptor, descriptorErr := s.signDescriptor(ctx, result, stored.Plan.ID, index)
		content, contentErr := s.loadObject(ctx, result.Part.Digest)
		if descriptorErr != nil || contentErr != nil {
			return nil, nil
		}
		descriptors, parts = append(descriptors, descriptor), append(parts, content)
	}
	return descriptors, parts
}

func (p *storedPlan) countBytesWithoutBase() (byteCount int64) {
	for _, spec := range p.Bundles {
		for _, item := range spec.Items {
			if !item.HasBase() {
				byteCount += item.ContentSize()
			}
		}
	}
	return byteCount
}
