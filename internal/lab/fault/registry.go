package fault

import (
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/fault/workload"
	"github.com/wisp-registry/wisp/internal/notify"
)

// maxTriggerDelay is how long a fault waits for its phase before it starts in any phase.
const maxTriggerDelay = 15 * time.Second

// runRegistryFaults injects one fault after another until load ends. Most start in a drawn phase of a push;
// the others do not wait, so they also hit a cluster that is still recovering. A disk is lost only when the
// previous loss has been repaired, which is the fault model of Durable push.
func (r *run) runRegistryFaults(ctx, load context.Context) error {
	random := workload.NewRandom(r.Seed, "registry-faults")
	return workload.RepeatUntilDone(load, random, 2*time.Second, func() error {
		drawn := r.schedule.drawInjection(random, r.schedule.registryActions)
		phase, nodeIndex := workload.PushPhase(random.IntN(int(workload.PushPhaseCount)+1)), random.IntN(len(r.nodes))
		if actions[drawn.operation.Fault.Action].IsDiskLoss || r.schedule.stallLimit > 0 {
			if err := r.registry.WaitUntilHealthy(ctx); err != nil {
				return err
			}
		}
		// An operation that overlaps two faults has therefore exceeded the limit because of the first.
		_ = notify.Sleep(load, r.schedule.stallLimit)
		drawn.operation.Fault.Phase = r.waitForPushPhase(load, phase)
		if load.Err() != nil {
			return nil
		}
		return r.injectFault(ctx, drawn, r.nodes, nodeIndex)
	})
}

// waitForPushPhase returns the name of phase when a push enters it.
func (r *run) waitForPushPhase(load context.Context, phase workload.PushPhase) string {
	if phase < workload.PushPhaseCount {
		select {
		case <-r.registry.Pushes.WatchPhase(phase):
			return phase.String()
		case <-time.After(maxTriggerDelay):
		case <-load.Done():
		}
	}
	return "push: any"
}
