package lease

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// loadFirstSegments spends the standing credit on the start of a plan of which no part has been pushed, or returns nil. The
// uplink would otherwise be idle until the first credit, and its rate unverified.
func (s *session) loadFirstSegments(ctx context.Context, response protocol.PlanResponse) *protocol.FirstSegments {
	mayHaveChannel := s.caller.Edge.RoundTrip >= transport.MinUplinkRoundTrip || transport.GetSocket(ctx).HasReachableChannel()
	if !mayHaveChannel || len(response.Bundles) == 0 || !s.offer.hasSingleTarget() { // Another target may need the credit.
		return nil
	}
	if s.getPolicy().MaxMeteredBytes != 0 { // The leader may hold the plan.
		return nil
	}
	var describedBytes int64
	descriptors := make([]protocol.Descriptor, len(response.Bundles))
	for index, signed := range response.Bundles {
		descriptors[index], _ = signed.DecodeUnverified() // This process has just encoded it.
		describedBytes += descriptors[index].Part.Size
	}

	first := descriptors[0]
	byteCount := min(first.Part.Size, protocol.MaxInlineBytes)
	if first.Index != 1 || !s.offer.takeBytes(byteCount) {
		return nil
	}
	segments := &protocol.FirstSegments{Part: first.Part.Digest, FollowingBytes: describedBytes - byteCount}
	if s.caller.Edge.AcceptsPartReferences {
		segments.Plan = first.Plan
		return segments
	}
	part, err := s.service.planner.OpenPart(ctx, protocol.PartRequest{Epoch: s.granted.Epoch, Part: first.Part.Digest, Plan: first.Plan, Index: first.Index})
	if err == nil {
		segments.Content, err = part.ReadInlineBytes(ctx)
	}
	if err != nil {
		return nil // The leader's credit gets the error.
	}
	return segments
}
