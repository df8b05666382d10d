package activation

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// listInstanceReplacements returns a step for each reference whose repaired image has damaged instances for which its hook has not run,
// also in a container runtime's copy.
func (s *Supervisor) listInstanceReplacements(ctx context.Context, statuses map[string]store.ReferenceStatus) (steps []func(context.Context) error) {
	var damaged []store.DamagedInstance
	if s.ListDamagedInstances != nil {
		damaged = s.ListDamagedInstances(ctx)
	}
	for _, reference := range s.Followed {
		name := reference.String()
		status := statuses[name]
		instances := slices.DeleteFunc(slices.Clone(damaged), func(instance store.DamagedInstance) bool {
			return instance.IsRestartRequested || instance.Manifest != status.Active.Manifest
		})
		if (len(instances) > 0 || status.IsHookRequested) && status.CanRepeatHook() && s.getActions(name).ActivationHook != "" && s.StepFuncs[name] == nil {
			steps = append(steps, func(ctx context.Context) error { return s.replaceInstances(ctx, status, instances) })
		}
	}
	return steps
}

// replaceInstances makes the activation hook due, but only once that may run. Until then the phase and its failures stay, so the
// health check is repeated, and an instance that ends needs no hook.
func (s *Supervisor) replaceInstances(ctx context.Context, status store.ReferenceStatus, instances []store.DamagedInstance) error {
	if err := s.verifyImage(ctx, status.Active); err != nil {
		return err
	}
	if _, err := s.satisfyConditions(ctx, status.Active, status.HookConditions); err != nil {
		return err
	}
	for _, instance := range instances { // This comes first, because the hook would otherwise repeat without end on a failure.
		if err := s.Store.MarkRestartRequested(instance); err != nil {
			return err
		}
	}
	return s.recordResult(ctx, func() error { return s.Store.RestartSteps(status.Activation) })
}
