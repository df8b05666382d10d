package fault

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/lab/fault/workload"
)

// runEdgeFaults injects one fault after another into the edges, whatever the state of the core nodes. An edge that is
// partitioned from the other nodes keeps its sites' connections.
func (r *run) runEdgeFaults(ctx, load context.Context) error {
	random := workload.NewRandom(r.Seed, "edge-faults")
	return workload.RepeatUntilDone(load, random, r.schedule.getMaxFaultGap(), func() error {
		drawn := r.schedule.drawInjection(random, r.schedule.edgeActions)
		drawn.operation.Fault.Phase = anyPushPhase
		return r.injectFault(ctx, drawn, slices.Concat(r.edges, r.nodes), random.IntN(len(r.edges)))
	})
}
