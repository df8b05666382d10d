package coordinator

import (
	"context"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// pushedPlans holds the plans that the registry has promised in the current session, until a download takes them.
type pushedPlans struct {
	changed notify.Signal

	mutex sync.Mutex
	// promises is in order of arrival.
	promises []*promise
}

type promise struct {
	manifest   object.Digest
	isSettled  bool
	plan       protocol.PushedPlan
	earlyParts [][]byte
}

func (p *pushedPlans) handleMessage(message protocol.RegistryMessage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, manifest := range message.PromisedManifests {
		p.promises = append(p.promises[max(0, len(p.promises)-protocol.MaxOfferedTargets):], &promise{manifest: manifest})
	}

	for _, waiting := range p.promises {
		if message.Plan != nil && waiting.manifest == message.Plan.Manifest && !waiting.isSettled {
			waiting.isSettled, waiting.plan = len(message.Plan.EarlyParts) == 0, *message.Plan
			waiting.earlyParts = append(waiting.earlyParts, message.Plan.EarlyParts...)
			p.changed.Broadcast()
		}
	}
}

func (p *pushedPlans) endSession() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.promises = nil
	p.changed.Broadcast()
}

// takeSettled removes the promise for manifest if it is settled, or reports that the caller must wait for it.
func (p *pushedPlans) takeSettled(manifest object.Digest) (settled *promise, isPending bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.promises, func(other *promise) bool { return other.manifest == manifest })
	if index < 0 || !p.promises[index].isSettled {
		return nil, index >= 0
	}

	settled = p.promises[index]
	p.promises = slices.Delete(p.promises, index, index+1)
	return settled, false
}

// WaitForPushedPlan returns the plan that the registry has sent, or promised, for the manifest of request. It is not usable
// if there is none, or if the site has claims or other images than it has offered, and some parts are still to come.
func (c *Coordinator) WaitForPushedPlan(ctx context.Context, request protocol.PlanRequest) (response protocol.PlanResponse, isUsable bool) {
	var settled *promise
	_ = c.pushed.changed.WaitUntil(ctx, func() (isDone bool) { // The caller's own request reports the end of ctx.
		var isPending bool
		settled, isPending = c.pushed.takeSettled(request.Manifest)
		return !isPending
	})
	if settled == nil || settled.plan.Response == nil {
		return response, false
	}

	response = *settled.plan.Response
	response.Parts = slices.Concat(settled.earlyParts, response.Parts)
	plan, _ := response.Plan.DecodeUnverified() // The caller verifies the plan.
	isExact := request.Mode == protocol.PlanComplete && len(request.Claims) == 0 && request.Current.IsZero() && settled.plan.BasesHash == protocol.HashBases(request.Bases)
	return response, isExact || len(response.Parts) == plan.PartCount
}
