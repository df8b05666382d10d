package activation

import (
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// Actions are what the activation of one reference does. Its commands are as in Options.
type Actions struct {
	ReadyHook, ActivationHook, HealthCheck string
	// PrepareFiles and PublishFiles are both nil, or both precede ActivationHook. Only PublishFiles, which is quick after
	// PrepareFiles, needs the update lock and the permission to restart. The step waits for the success of PrepareFiles.
	PrepareFiles, PublishFiles func(context.Context, store.Image) error
}

// affectsApplication reports whether PhaseApplying changes what a running application sees.
func (a Actions) affectsApplication() bool { return a.ActivationHook != "" || a.PublishFiles != nil }

// getActions returns the entry of ReferenceActions, or else the application's commands.
func (o Options) getActions(reference string) Actions {
	if actions, found := o.ReferenceActions[reference]; found {
		return actions
	}
	return Actions{ReadyHook: o.ReadyHook, ActivationHook: o.ActivationHook, HealthCheck: o.HealthCheck}
}

// listActions returns the application's commands, and all of ReferenceActions.
func (o Options) listActions() []Actions {
	return append(slices.Collect(maps.Values(o.ReferenceActions)), o.getActions(""))
}

func (o Options) hasHealthCheck() bool {
	return slices.ContainsFunc(o.listActions(), func(actions Actions) bool { return actions.HealthCheck != "" })
}
