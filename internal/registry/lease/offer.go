package lease

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/batch"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/delivery"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/transport"
)

// These limits let a node announce a tag to at least 320 sites a second for each core, even if all wait for their plans.
const releasesPerCore, maxReleaseDuration = 64, 200 * time.Millisecond

// releaseLimiter shares the process's cores among the sessions that one move of a tag wakes.
var releaseLimiter = batch.NewLimiter(releasesPerCore, maxReleaseDuration)

// standingOffer is what remains of a session's protocol.PlanOffer.
type standingOffer struct {
	mutex sync.Mutex
	protocol.PlanOffer
	// allTargets includes the predicted targets, and those that have been taken.
	allTargets []protocol.OfferedTarget
}

// Planner is what a session needs to answer an offer.
type Planner interface {
	// StreamPlan leaves the checks of the request's epoch and version to its caller. It may pass parts to sendParts instead of returning them.
	StreamPlan(ctx context.Context, request protocol.PlanRequest, sendParts func([][]byte)) (protocol.PlanResponse, error)
	OpenPart(ctx context.Context, request protocol.PartRequest) (delivery.Part, error)
}

// SetPlanner must be called before serving.
func (s *Service) SetPlanner(planner Planner) {
	s.planner = planner
}

func (o *standingOffer) replaceOffer(offer *protocol.PlanOffer) error {
	if offer == nil {
		return nil
	}
	allTargets := slices.Concat(offer.Targets, offer.PredictedTargets)
	if len(allTargets) > protocol.MaxOfferedTargets || len(offer.Bases) > protocol.MaxPlanBases {
		return protocol.Errorf(protocol.CodeInvalid, "an offer has %d targets and %d bases; the limits are %d and %d",
			len(allTargets), len(offer.Bases), protocol.MaxOfferedTargets, protocol.MaxPlanBases)
	}

	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.PlanOffer, o.allTargets = *offer, allTargets
	return nil
}

func (o *standingOffer) hasSingleTarget() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.allTargets) == 1
}

// takeRequests returns a request for each manifest of a tag that the site lacks, and removes those targets.
func (o *standingOffer) takeRequests(record protocol.TagRecord, version *manifest.Version) (requests []protocol.PlanRequest) {
	o.mutex.Lock()
	defer o.mutex.Unlock()

	o.Targets = slices.DeleteFunc(o.Targets, func(target protocol.OfferedTarget) bool {
		if target.Reference != record.Reference() || o.hasOnlyOverriddenFollowers(target, record) {
			return false
		}
		root, err := version.SelectPlatform(target.Platform)
		if err != nil || slices.Contains(o.Bases, root) {
			return false
		}
		if !slices.ContainsFunc(requests, func(request protocol.PlanRequest) bool { return request.Manifest == root }) {
			requests = append(requests, protocol.PlanRequest{
				Repository: record.Repository, Version: record.Version, Manifest: root, Bases: o.Bases, Codecs: o.Codecs, InlineBytes: o.InlineBytes,
			})
		}
		return true
	})
	return requests
}

// hasOnlyOverriddenFollowers reports whether no robot is expected to install the version of record. The caller holds the mutex.
func (o *standingOffer) hasOnlyOverriddenFollowers(target protocol.OfferedTarget, record protocol.TagRecord) bool {
	index := slices.Index(o.allTargets, target)
	if record.Robots == nil || index >= len(o.FollowerCounts) {
		return false
	}
	overriddenCount := 0
	for _, override := range *record.Robots {
		if len(override.Version) > 0 {
			overriddenCount += len(override.Keys)
		}
	}
	return overriddenCount >= o.FollowerCounts[index]
}

// takeBytes deducts byteCount from the credit, or reports that too little remains.
func (o *standingOffer) takeBytes(byteCount int64) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if byteCount > o.InlineBytes {
		return false
	}
	o.InlineBytes -= byteCount
	return true
}

// sendRelease sends a tag record, and then the plans that the offer asks for. ctx has the pinned revision of
// metadata.TagStore.NewTagCheck, so a move that follows a takeover yields no plan. push_model_test.go has the model.
func (s *session) sendRelease(ctx context.Context, record protocol.TagRecord, resolution protocol.Resolution) error {
	release, err := releaseLimiter.AcquireSlot(ctx)
	if err != nil {
		return err
	}
	var pushes sync.WaitGroup
	defer func() { go func() { pushes.Wait(); release() }() }()

	var requests []protocol.PlanRequest
	if version, err := manifest.DecodeVersion(resolution.Version); err == nil { // Robots report a version that they cannot decode.
		requests = s.offer.takeRequests(record, version)
	}

	if len(requests) > 0 && !s.service.mirror.Get(s.leaseKey).Value.HasRunningTransfer() {
		transport.GetSocket(ctx).RestartAfterIdle()
	}

	promised := make([]object.Digest, len(requests))
	for index, request := range requests {
		promised[index] = request.Manifest
	}
	if err := s.sendTag(ctx, protocol.RegistryMessage{Tag: &resolution, PromisedManifests: promised}); err != nil {
		return err
	}

	for _, request := range requests {
		pushes.Go(func() { s.pushPlan(ctx, request) })
	}
	return nil
}

func (s *session) pushPlan(ctx context.Context, request protocol.PlanRequest) {
	request.Epoch, request.InlineBytes = s.granted.Epoch, min(request.InlineBytes, protocol.MaxInlineBytes)
	pushed := protocol.PushedPlan{Manifest: request.Manifest, BasesHash: protocol.HashBases(request.Bases)}
	var hasEarlyParts bool
	sendParts := func(parts [][]byte) {
		hasEarlyParts = true
		if s.offer.takeBytes(protocol.PlanResponse{Parts: parts}.CountInlineBytes()) {
			early := protocol.PushedPlan{Manifest: request.Manifest, EarlyParts: parts}
			transport.GetSocket(ctx).PushPlanParts(&early)
			_ = s.sendMessage(ctx, protocol.RegistryMessage{Plan: &early}) // It fails only if the session has ended.
		}
	}

	var response protocol.PlanResponse
	err := s.service.CheckEpoch(ctx, request.Epoch)
	if ctx = kv.WithoutPinnedRevision(ctx); err == nil { // The planner reads what other nodes write for its request.
		response, err = s.service.planner.StreamPlan(ctx, request, sendParts)
	}
	if err == nil { // The leader's own request gets the error.
		if !s.offer.takeBytes(response.CountInlineBytes()) {
			response.Parts = nil
		}
		if pushed.Response = &response; len(response.Parts) == 0 && !hasEarlyParts {
			pushed.FirstSegments = s.loadFirstSegments(ctx, response)
		}
		if s.caller.Edge.AcceptsPartReferences {
			replacePartsWithReferences(&pushed)
		}
		transport.GetSocket(ctx).PushPlanParts(&pushed)
	}
	_ = s.sendMessage(ctx, protocol.RegistryMessage{Plan: &pushed}) // It fails only if the session has ended.
}
