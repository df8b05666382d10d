package fault

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/fault/workload"
)

const (
	// maxTriggerDelay is how long a fault waits for its phase before it starts in any phase.
	maxTriggerDelay = 15 * time.Second
	anyPushPhase    = "push 0: not synchronized"
)

// runRegistryFaults injects one fault after another until load ends. Most start in a drawn phase of a push;
// the others do not wait, so they also hit a cluster that is still recovering. A second node loses its disk
// only after the first is repaired, which is the fault model of Durable push. Damage can stay unnoticed, so only
// one node of a run gets any.
func (r *run) runRegistryFaults(ctx, load context.Context) error {
	random := workload.NewRandom(r.Seed, "registry-faults")
	var lastDiskLoss *machine
	return workload.RepeatUntilDone(load, random, r.schedule.getMaxFaultGap(), func() error {
		drawn := r.schedule.drawInjection(random, r.schedule.registryActions)
		phase, nodeIndex := workload.PushPhase(random.IntN(int(workload.PushPhaseCount)+1)), random.IntN(len(r.nodes))
		if actions[drawn.operation.Fault.Action].needsFilesystem() {
			nodeIndex, drawn.waitForRepair = r.getFaultyDiskIndex(), r.registry.WaitUntilHealthy
		}
		drawn.auditStorage = r.registry.AuditStorage
		isDiskLoss := actions[drawn.operation.Fault.Action].IsDiskLoss
		isSecondDiskLoss := isDiskLoss && lastDiskLoss != nil && lastDiskLoss != r.nodes[nodeIndex]
		// A node that is still starting may have to wait for a zone that fails meanwhile, which would block the audit.
		isZoneLoss := isDiskLoss && actions[drawn.operation.Fault.Action].affectsZone
		if isSecondDiskLoss || isZoneLoss || r.schedule.stallLimit > 0 {
			if err := r.registry.WaitUntilHealthy(ctx); err != nil {
				return err
			}
		}
		if isDiskLoss {
			lastDiskLoss = r.nodes[nodeIndex]
		}
		// With this gap, an operation that overlaps two faults has exceeded the limit because of the first.
		_ = notify.Sleep(load, r.schedule.stallLimit)
		drawn.operation.Fault.Phase = r.waitForPushPhase(load, phase)
		if load.Err() != nil {
			return nil
		}
		return r.injectFault(ctx, drawn, r.nodes, nodeIndex)
	})
}

// getFaultyDiskIndex returns the node whose disk may fail while the state of the others is unknown.
func (r *run) getFaultyDiskIndex() int {
	return workload.NewRandom(r.Seed, "faulty-disk").IntN(cmp.Or(r.schedule.nodeCount, defaultNodeCount))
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
	return anyPushPhase
}

// runNodeFaults injects bursts of faults into one node, whatever the state of the others, so they interrupt
// elections, rejoins and quorum recoveries. Only one node of a run loses its disk.
func (r *run) runNodeFaults(ctx, load context.Context, nodeIndex int) error {
	random := workload.NewRandom(r.Seed, r.nodes[nodeIndex].Name+"-faults")
	actionNames := slices.DeleteFunc(slices.Clone(r.schedule.nodeActions), func(name string) bool { return actions[name].IsDiskLoss && nodeIndex != r.getFaultyDiskIndex() })
	return workload.RepeatUntilDone(load, random, 8*time.Second, func() error {
		for range 1 + random.IntN(3) {
			drawn := r.schedule.drawInjection(random, actionNames)
			drawn.duration, drawn.operation.Fault.Phase = drawn.duration/3, anyPushPhase
			if err := r.injectFault(ctx, drawn, r.nodes, nodeIndex); err != nil {
				return err
			}
			_ = notify.Sleep(load, workload.DrawDuration(random, time.Second))
		}
		return nil
	})
}
