package planner

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// A site that has measured a fast uplink continues with a variant of its plan. The bundles that it has begun keep their
// encoding, and robots share their storage between the two. See journal/deferred-bundles.md.

// minRestDivisor gives the fraction of a plan's rest from which modelled bundles take longer than all others on a fast uplink.
const minRestDivisor = 16

// findQuickVariant returns the variant of plain with the quick encoding for each bundle that no claim of request has begun. It
// returns nil if request.Current is no variant of plain, or if the claims of other plans yield inputs.
func (s *Service) findQuickVariant(ctx context.Context, plain *storedPlan, site siteContent, request protocol.PlanRequest) (*planVariant, error) {
	_, hasCurrentClaim := site.findClaim(request.Current)
	if !slices.ContainsFunc(plain.Bundles, bundle.Spec.IsDeferred) || (!request.Current.IsZero() && !hasCurrentClaim) {
		return nil, nil
	}

	variant, largestCounts := plain.newVariant(choiceQuick), make([]int, len(plain.Bundles))
	var otherClaims []protocol.Claim
	for _, claim := range request.Claims {
		claimed, err := s.loadVisiblePlan(ctx, claim.Plan)
		if isPlanLost(err) || (err == nil && claimed.getParent().Plan.ID != plain.Plan.ID) {
			if claim.Plan == request.Current {
				return nil, nil
			}
			otherClaims = append(otherClaims, claim)
			continue
		} else if err != nil {
			return nil, err
		}

		for index, count := range countClaimedSegments(claimed, claim.ListSegments()) {
			if count <= largestCounts[index] {
				continue
			}
			largestCounts[index], variant.Choices[index] = count, claimed.getChoice(index+1)
			if variant.Choices[index] == choiceFirstReady {
				variant.Round = claimed.Variant.Round
			}
		}
	}
	if inputs, err := s.selectInputs(ctx, plain, site, otherClaims); err != nil || len(inputs) > 0 {
		return nil, err
	}
	return &variant, nil
}

// getParent returns p, unless that is a variant.
func (p *storedPlan) getParent() *storedPlan {
	if p.parent != nil {
		return p.parent
	}
	return p
}

// hasMuchLeft reports whether deferred bundles with choice are a large part of what site has not begun of current.
func hasMuchLeft(current *storedPlan, site siteContent, choice bundleChoice) bool {
	claim, _ := site.findClaim(current.Plan.ID)
	var chosenSize, restSize int64
	for index, claimedCount := range countClaimedSegments(current, claim.ListSegments()) {
		if spec := current.Bundles[index]; claimedCount == 0 {
			if restSize += spec.WorkSize; spec.IsDeferred() && current.getChoice(index+1) == choice {
				chosenSize += spec.WorkSize
			}
		}
	}
	return chosenSize > restSize/minRestDivisor
}

// isCoveredVariant reports whether claim names another variant of the parent of current, and only segments that site has of current
// too. current may be nil. Inputs from such a claim save nothing, and the deltas against them take minutes to compute.
func (s *Service) isCoveredVariant(ctx context.Context, site siteContent, current *storedPlan, claim protocol.Claim) bool {
	if current == nil {
		return false
	}
	claimed, err := s.loadVisiblePlan(ctx, claim.Plan) // selectInputs reports a transient error.
	if err != nil || claimed.getParent().Plan.ID != current.getParent().Plan.ID {
		return false
	}
	currentClaim, _ := site.findClaim(current.Plan.ID)
	currentCounts := countClaimedSegments(current, currentClaim.ListSegments())
	for index, count := range countClaimedSegments(claimed, claim.ListSegments()) {
		if count > currentCounts[index] {
			return false
		}
	}
	return true
}
