package fault

import (
	"context"
	"errors"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/fault/workload"
)

// runCommitRaces slows one node after another, and races the commits on it with a collection on another node.
func (r *run) runCommitRaces(ctx, load context.Context) error {
	race, err := r.registry.NewCommitRace(ctx)
	if err != nil {
		return err
	}
	random := workload.NewRandom(r.Seed, "commit-races")
	nodeIndex := random.IntN(len(r.nodes))
	return workload.RepeatUntilDone(load, random, 100*time.Millisecond, func() error {
		nodeIndex = (nodeIndex + 1) % len(r.nodes)
		pushWithDelay := func(ctx context.Context) error {
			drawn := r.schedule.drawInjection(random, []string{"delay"})
			drawn.duration, drawn.operation.Fault.Phase = workload.RecoveryTimeout, anyPushPhase
			faultContext, endFault := context.WithCancel(ctx)
			faultErrors := make(chan error, 1)
			go func() { faultErrors <- r.injectFault(faultContext, drawn, r.nodes, nodeIndex) }()
			err := race.PushAndCollect(ctx, nodeIndex, endFault)
			endFault()
			if faultErr := <-faultErrors; !errors.Is(faultErr, context.Canceled) {
				err = errors.Join(err, faultErr)
			}
			return err
		}
		return runSteps(ctx, race.DeleteVersions, pushWithDelay, race.AuditVersions)
	})
}
