package site

import (
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// A claim lists the segments of an unfinished plan that reach the site in any case. Each plan request names all claims, so
// the registry sends no byte that they yield. A plan can therefore be replaced at any time without losing what has arrived.

// maxSharedBytes is how much two plans may have in common. Avoiding less would delay a small update by round trips.
const maxSharedBytes = 64 << 10

// recipeSegments is part 0 of any plan.
var recipeSegments = protocol.NewPartSet(0, 1)

// claimSet has the segments of each claim, by plan ID.
type claimSet map[object.Digest]protocol.SegmentSet

func newClaimSet(claims []protocol.Claim) claimSet {
	set := claimSet{}
	for _, claim := range claims {
		set[claim.Plan] = claim.ListSegments()
	}
	return set
}

func (s claimSet) addSegments(planID object.Digest, segments protocol.SegmentSet) {
	s[planID] = s[planID].Union(segments)
}

// listClaims returns the claims for a plan request of requester, in a stable order. They omit what only the current plan
// of requester has scheduled.
func (l *leader) listClaims(requester *download) []protocol.Claim {
	var claims, emptyClaims []protocol.Claim
	for _, planID := range slices.SortedFunc(maps.Keys(l.indexUnfinishedPlans()), object.Digest.Compare) {
		if slices.Contains(requester.exhaustedPlans, planID) {
			continue
		}
		claim := protocol.Claim{Plan: planID, IsRecent: l.isRecentBuild(planID, requester)}
		if slices.Contains(requester.unavailablePlans, planID) {
			claim.Received = l.plans[planID].Copies[l.view[0].Name].Present
		} else {
			claim.Received, claim.Scheduled = l.listReceivedSegments(planID, requester), l.listScheduledSegments(planID, requester)
		}

		claim.Received = claim.Received.Difference(recipeSegments)
		claim.Scheduled = claim.Scheduled.Difference(claim.Received).Difference(recipeSegments)
		if !claim.ListSegments().IsEmpty() || l.hasDependentPlan(planID) {
			claims = append(claims, claim)
		} else {
			emptyClaims = append(emptyClaims, claim)
		}
	}
	return l.selectClaims(requester, claims, emptyClaims)
}

// selectClaims returns those of claims that are no aliases, followed by the empty ones if they may be sources.
func (l *leader) selectClaims(requester *download, claims, emptyClaims []protocol.Claim) (selected []protocol.Claim) {
	for _, claim := range claims {
		if claim.Plan != requester.planID && l.isAliasOfRecordedClaims(claim, claims) && !l.mayHaveDependentPlan(claim.Plan) {
			emptyClaims = append(emptyClaims, protocol.Claim{Plan: claim.Plan})
		} else {
			selected = append(selected, claim)
		}
	}
	if slices.ContainsFunc(selected, l.hasUnknownSources) {
		selected = append(selected, emptyClaims...)
	}
	return selected[:min(len(selected), protocol.MaxClaims)]
}

// hasUnknownSources reports whether only other robots store the plan of claim, so that any plan may be one of its sources.
func (l *leader) hasUnknownSources(claim protocol.Claim) bool {
	_, isStored := l.plans[claim.Plan]
	return !isStored
}

// isAliasOfRecordedClaims reports whether the plan of claim has no record, and only the segments that it shares with recorded plans
// among claims. It has no holders, so inputs from it would be lost with this robot, and with them the rest of their files.
func (l *leader) isAliasOfRecordedClaims(claim protocol.Claim, claims []protocol.Claim) bool {
	state, isStored := l.plans[claim.Plan]
	if _, isRecorded := findRecord(l.transfers, claim.Plan); isRecorded || !isStored || !claim.Scheduled.IsEmpty() {
		return false
	}
	own := claim.Received
	for _, other := range claims {
		if _, isRecorded := findRecord(l.transfers, other.Plan); isRecorded {
			own = own.Difference(state.listSharedParts(l.plans[other.Plan]))
		}
	}
	return own.IsEmpty()
}

// listSharedParts returns the parts of s that other has too.
func (s PlanState) listSharedParts(other PlanState) (parts protocol.SegmentSet) {
	for index, partID := range s.PartIDs {
		if partID != 0 && slices.Contains(other.PartIDs, partID) {
			parts = parts.Union(protocol.NewPartSet(index, index+1))
		}
	}
	return parts
}

// hasDependentPlan reports whether a stored plan takes inputs from the given one. Without a claim for it, even an empty one,
// the registry assumes that the site has decoded those inputs and deleted their source.
func (l *leader) hasDependentPlan(planID object.Digest) bool {
	for _, state := range l.plans {
		if slices.ContainsFunc(state.Plan.Inputs.Sources, func(source protocol.InputSource) bool { return source.Plan == planID }) {
			return true
		}
	}
	return false
}

// mayHaveDependentPlan is hasDependentPlan, and also counts the plans that the registry is still computing against a claim for planID.
func (l *leader) mayHaveDependentPlan(planID object.Digest) bool {
	for _, action := range l.pending {
		if creation, isCreation := action.operation.(CreatePlan); isCreation && !newClaimSet(creation.Request.Claims)[planID].IsEmpty() {
			return true
		}
	}
	return l.hasDependentPlan(planID)
}

// indexUnfinishedPlans returns the IDs of the recorded and stored plans for manifests that no member holds.
func (l *leader) indexUnfinishedPlans() map[object.Digest]bool {
	isUnfinished := map[object.Digest]bool{}
	for _, record := range l.transfers {
		if !record.Plan.IsZero() {
			isUnfinished[record.Plan] = true
		}
	}
	for index := range l.view {
		for _, plan := range l.view[index].Plans {
			isUnfinished[plan.ID] = !l.view.HasManifest(plan.Manifest)
		}
	}
	for planID, state := range l.plans {
		isUnfinished[planID] = !l.view.HasManifest(state.Plan.Manifest)
	}
	maps.DeleteFunc(isUnfinished, func(_ object.Digest, isKept bool) bool { return !isKept })
	return isUnfinished
}

// listReceivedSegments returns the segments of a plan that a robot stores, that are on their way, or for whose absent
// holders requester would wait. A repair waits for none.
func (l *leader) listReceivedSegments(planID object.Digest, requester *download) protocol.SegmentSet {
	segments := l.plans[planID].listStoredSegments().Union(l.peerSegments[planID])

	var withheld protocol.SegmentSet
	if owner := l.findOwner(planID); owner != nil && owner.progress != nil {
		if segments = segments.Union(owner.progress.inFlight); !owner.progress.ignoresHolders {
			withheld = owner.progress.withheld
		}
	} else if record, found := findRecord(l.transfers, planID); found && len(l.listAbsentHolders(record)) > 0 {
		withheld = record.Sent
	}

	if l.view.isDamaged(requester.target.Manifest) {
		return segments
	}
	return segments.Union(withheld)
}

// listScheduledSegments returns the segments of a plan that the site requests whichever plan requester has. It omits the
// inputs that a review may still drop, so that two downloads cannot make each other keep them.
func (l *leader) listScheduledSegments(planID object.Digest, requester *download) (segments protocol.SegmentSet) {
	if planID == requester.planID {
		return nil
	}
	for _, d := range l.downloads {
		switch {
		case d == requester || !d.isAdmitted():
		case d.planID == planID:
			return d.progress.state.getAllSegments()
		case d.progress.sourceState == sourcesChecked:
			segments = segments.Union(d.listInputSegments(planID))
		}
	}
	return segments
}

// isRecentBuild returns the value of protocol.Claim.IsRecent. The series of a plan without a record is unknown.
func (l *leader) isRecentBuild(planID object.Digest, requester *download) bool {
	if owner := l.findOwner(planID); owner != nil && owner.isWhollyNeeded() {
		return owner.target.Repository == requester.target.Repository
	}
	record, found := findRecord(l.transfers, planID)
	return found && requester.target.mayShareFiles(record)
}

// findOwner returns the download whose current plan has the given ID, or nil. A plan has at most one owner.
func (l *leader) findOwner(planID object.Digest) *download {
	for _, d := range l.downloads {
		if d.planID == planID {
			return d
		}
	}
	return nil
}

// hasNewClaim reports whether claims have segments that the plan of d may repeat.
func (l *leader) hasNewClaim(d *download, claims []protocol.Claim) bool {
	return slices.ContainsFunc(claims, func(claim protocol.Claim) bool {
		added := claim.ListSegments().Difference(d.knownClaims[claim.Plan]).Difference(d.progress.findSourceSegments(claim.Plan))
		if claim.Plan == d.planID || added.IsEmpty() {
			return false
		}
		state, isStored := l.plans[claim.Plan]
		if !isStored {
			return true
		}
		return !state.isSmall() && !added.Difference(l.listAliasedParts(state).Difference(claim.Scheduled)).IsEmpty()
	})
}

// listAliasedParts returns the parts of state that an admitted plan has too. Plans share the storage of identical bundles,
// so those parts grow while that plan runs.
func (l *leader) listAliasedParts(state PlanState) (parts protocol.SegmentSet) {
	for _, d := range l.downloads {
		if d.isAdmitted() && d.planID != state.Plan.ID {
			parts = parts.Union(state.listSharedParts(d.progress.state))
		}
	}
	return parts
}

// hasWithdrawnClaim reports whether the plan of d has inputs that were claimed when it was requested, and that the site
// would now download only for d.
func (l *leader) hasWithdrawnClaim(d *download, claims []protocol.Claim) bool {
	current := newClaimSet(claims)
	return slices.ContainsFunc(l.listPendingInputs(d), func(source protocol.InputSource) bool {
		return !source.Segments.Intersection(d.knownClaims[source.Plan]).Difference(current[source.Plan]).IsEmpty()
	})
}
