package edge

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// pushedPartTimeout limits how long a miss of the cache delays a session's later messages, which may include a probe. It is a variable for tests.
var pushedPartTimeout = 500 * time.Millisecond

// loadPushedParts replaces the references of plan with their content. It omits what it cannot read in time, which the leader then
// requests like any other part.
func (s *segmentSource) loadPushedParts(ctx context.Context, plan *protocol.PushedPlan) {
	ctx, cancel := context.WithTimeout(ctx, pushedPartTimeout)
	defer cancel()

	if first := plan.FirstSegments; first != nil && !first.Plan.IsZero() {
		plan.FirstSegments = nil
		if transport.GetSocket(ctx).HasReachableChannel() {
			if content, err := s.readPartStart(ctx, protocol.PartRequest{Part: first.Part, Plan: first.Plan, Index: 1}); err == nil {
				plan.FirstSegments = &protocol.FirstSegments{Part: first.Part, Content: content, FollowingBytes: first.FollowingBytes}
			}
		}
	}

	references := plan.PartReferences
	if plan.PartReferences = nil; len(references) == 0 || plan.Response == nil {
		return
	}
	parts := make([][]byte, len(references))
	var reads errgroup.Group
	for index, reference := range references {
		reads.Go(func() (err error) {
			parts[index], err = s.readPartStart(ctx, reference)
			return err
		})
	}
	if reads.Wait() == nil {
		plan.Response.Parts = parts
	}
}

func (s *segmentSource) readPartStart(ctx context.Context, request protocol.PartRequest) ([]byte, error) {
	part, err := s.openPart(ctx, request)
	if err != nil {
		return nil, err
	}
	return part.ReadInlineBytes(ctx)
}
