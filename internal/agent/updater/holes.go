package updater

import (
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/sparse"
)

const (
	// holeRequestTimeout is short because the request delays the report of a shortage. The registry finishes a longer
	// measurement for the next request.
	holeRequestTimeout = 5 * time.Second
	holeRetryInterval  = 5 * time.Minute
)

// holeMeasurement is the latest answer to protocol.MeasureHoles. A failed request is not repeated before retryTime.
type holeMeasurement struct {
	planID    object.Digest
	sizes     map[int]int64
	retryTime time.Time
}

func (m holeMeasurement) completePlan(plan protocol.Plan) protocol.Plan {
	if plan.ID == m.planID {
		plan.HoleSizes = m.sizes
	}
	return plan
}

// requestHoleSizes reports whether the plan of i.shortage has holes that were unknown, as in a plan of release 2. Only a
// leader may ask the registry. Its peers learn the holes from its copies of the files.
func (i *installation) requestHoleSizes(ctx context.Context) bool {
	lease := i.coordinator.Snapshot().View[0].Lease
	if i.shortage == nil || lease.Role != site.RoleLeader || lease.IsDisconnected || time.Now().Before(i.holes.retryTime) {
		return false
	}
	plan := i.shortage.usage.source.Plan()
	if len(plan.HoleSizes) > 0 || plan.OutputSize < sparse.MinMeasuredSize || plan.ID == i.holes.planID {
		return false
	}

	ctx, cancel := context.WithTimeout(ctx, holeRequestTimeout)
	defer cancel()
	sizes, err := client.Call(ctx, i.config.Registry, protocol.MeasureHoles, protocol.DescriptorRequest{Epoch: lease.Epoch, Plan: plan.ID})
	if err != nil {
		i.config.Logger.Debug("measure holes", "plan", plan.ID, "error", err)
		i.holes.retryTime = time.Now().Add(holeRetryInterval)
		return false
	}
	i.holes = holeMeasurement{planID: plan.ID, sizes: sizes}
	return len(sizes) > 0
}
