package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/lab/fault/workload"
)

// membershipActions lose no disk, because a drain can leave a pack with only two replicas.
var membershipActions = []string{"kill", "restart", "pause", "power-loss", "partition", "disconnect"}

// runMembershipOperator adds and removes one node after another.
func (r *run) runMembershipOperator(ctx, load context.Context) error {
	random, nodeCount := workload.NewRandom(r.Seed, "membership"), len(r.nodes)
	return workload.RepeatUntilDone(load, random, time.Second, func() error {
		nodeCount++
		process, err := r.testbed.AddNode(ctx, fmt.Sprintf("node%d", nodeCount))
		if err != nil {
			return err
		}
		added, err := r.addMachine(process, false)
		if err != nil {
			return err
		}
		return r.joinAndRemoveNode(ctx, added, random)
	})
}

// joinAndRemoveNode moves the packs of another node to added and back. A fault overlaps the join and each drain.
func (r *run) joinAndRemoveNode(ctx context.Context, added *machine, random *rand.Rand) error {
	members, drained := append(slices.Clone(r.nodes), added), drawElement(random, r.nodes)
	bindCommand := func(arguments ...string) func(context.Context) error {
		return func(ctx context.Context) error { return r.registry.WaitForCommand(ctx, arguments...) }
	}
	addFault := func(step func(context.Context) error) func(context.Context) error {
		return func(ctx context.Context) error {
			var group errgroup.Group
			group.Go(func() error { return step(ctx) })
			drawn := r.schedule.drawInjection(random, membershipActions)
			drawn.operation.Fault.Phase = anyPushPhase
			if err := errors.Join(r.injectFault(ctx, drawn, members, random.IntN(len(members))), group.Wait()); err != nil {
				return err
			}
			return r.registry.WaitUntilHealthy(ctx)
		}
	}
	return runSteps(ctx, added.restartDaemon, addFault(r.registry.WaitUntilHealthy),
		addFault(bindCommand("cluster", "drain", drained.Name)), bindCommand("cluster", "drain", drained.Name, "--cancel"),
		addFault(bindCommand("cluster", "drain", added.Name)), bindCommand("cluster", "drain", added.Name),
		added.Stop, bindCommand("cluster", "remove", added.Name), r.registry.WaitUntilHealthy)
}
