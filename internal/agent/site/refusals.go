package site

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

// requestedTarget is one target of one robot's Request. The registry may refuse a manifest under one repository or version,
// and supply it under another.
type requestedTarget struct {
	robotName string
	requestID uint64
	target    Target
}

// refusals limits a refusal of the registry to the requests that it answers.
type refusals struct {
	// attemptedTargets had the target of the download when its latest job started.
	attemptedTargets, refusedTargets []requestedTarget
}

func (v View) listRequestedTargets(manifest object.Digest) (targets []requestedTarget) {
	for index := range v {
		for _, request := range v[index].Requests {
			if request.Target.Manifest != manifest || request.Failure != "" {
				continue
			}
			for _, target := range append([]Target{request.Target}, request.QueuedTargets...) {
				targets = append(targets, requestedTarget{v[index].Name, request.ID, target})
			}
		}
	}
	return targets
}

// selectTarget gives d a requested target that the registry has not refused, and ends a permanent stall if there is one.
func (l *leader) selectTarget(d *download) {
	requested := l.view.listRequestedTargets(d.target.Manifest)
	candidates := slices.DeleteFunc(slices.Clone(requested), func(other requestedTarget) bool { return slices.Contains(d.refusedTargets, other) })
	if len(candidates) == 0 && l.isDue(max(d.retryTime, d.nextJobTime)) {
		candidates, d.refusedTargets = requested, nil
	}
	if len(candidates) == 0 {
		return
	}
	if d.stall.IsPermanent {
		d.stall, d.retryTime, d.nextJobTime = Stall{}, 0, 0
	}
	if d.hasJob {
		return
	}

	if !slices.ContainsFunc(candidates, func(other requestedTarget) bool { return other.target == d.target }) {
		d.target = candidates[0].target
	}
	d.attemptedTargets = slices.DeleteFunc(candidates, func(other requestedTarget) bool { return other.target != d.target })
	d.refusedTargets = slices.DeleteFunc(d.refusedTargets, func(other requestedTarget) bool { return !slices.Contains(requested, other) })
}

// recordRefusal returns the value of Stall.RefusedRequestIDs.
func (r *refusals) recordRefusal() map[string]uint64 {
	r.refusedTargets, r.attemptedTargets = append(r.refusedTargets, r.attemptedTargets...), nil
	requestIDs := map[string]uint64{}
	for _, refused := range r.refusedTargets {
		requestIDs[refused.robotName] = refused.requestID
	}
	return requestIDs
}

// GetRequestID returns the Request.ID of view[0] for manifest, or zero.
func (v View) GetRequestID(manifest object.Digest) uint64 {
	for _, request := range v[:1].ListRequests(manifest) {
		return request.ID
	}
	return 0
}

// FindStallAfter is FindStall, but omits a refusal unless it answers a request of view[0] after the one with earlierRequestID.
// A stall that is not permanent answers no particular request.
func (v View) FindStallAfter(manifest object.Digest, earlierRequestID uint64) (Stall, bool) {
	stall, found := v.FindStall(manifest)
	requestID := v.GetRequestID(manifest)
	isRequestRefused := requestID > earlierRequestID && stall.RefusedRequestIDs[v[0].Name] == requestID
	return stall, found && (len(stall.RefusedRequestIDs) == 0 || isRequestRefused)
}
