package site

import (
	"cmp"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// maxSiteManifestCount leaves room among the bases of a plan for updates that finish before a collection.
	maxSiteManifestCount = protocol.MaxPlanBases - 4
	// maxDeltaBaseCount limits the complete bases of a request that needs them only for diffs and deltas.
	maxDeltaBaseCount = 4
	// maxCancelledUpdateCount limits the paused or cancelled updates whose plans a robot keeps.
	maxCancelledUpdateCount = 8
)

// CountExcessManifests returns how many older images view[0] should evict, so that one plan request can name
// all the manifests of the site.
func (v View) CountExcessManifests() int {
	return max(len(v.listManifests())-maxSiteManifestCount, 0)
}

// ShouldCollect reports whether view[0] collects its store after an update. It leaves that to another update that has
// all its segments: a collection would block that one, and take its new files for unreferenced content.
func (v View) ShouldCollect() bool {
	return !slices.ContainsFunc(v[0].Requests, func(request Request) bool {
		return request.Failure == "" && slices.ContainsFunc(v.ListPlans(request.Target.Manifest), func(plan Plan) bool {
			return plan.IsComplete && plan.Mode != protocol.PlanManifestOnly && !slices.Contains(request.ExhaustedPlans, plan.ID)
		})
	})
}

// listManifests returns the distinct manifests that members hold with all their files.
func (v View) listManifests() []object.Digest {
	var set orderedSet
	for _, member := range v {
		set.addDigests(member.Manifests...)
	}
	return set.digests
}

// ShouldCancelUpdate reports whether view[0], which is installing the manifest current, switches at once
// when its tag names the manifest latest. A started update is finished first, so that frequent builds cannot
// starve a slow site, unless a stall is particular to it, or the site already holds latest, or the leader says so.
func (v View) ShouldCancelUpdate(current, latest object.Digest) bool {
	stall, isStalled := v.FindStall(current)
	if current == latest {
		return stall.IsPermanent // The registry may supply the manifest under the later version.
	}
	hasFailed := slices.ContainsFunc(v[:1].ListRequests(current), func(request Request) bool { return request.Failure != "" })
	isStarted := v.HasManifest(current) || len(v.ListPlans(current)) > 0
	leader, _ := v.FindLeader()
	isStalledByError := isStalled && !stall.IsHold && !stall.IsOutage
	return v.HasManifest(latest) || slices.Contains(leader.Lease.AcceptedManifests, latest) || slices.Contains(leader.Lease.ObsoleteManifests, current) ||
		!isStarted || isStalledByError || hasFailed
}

// HasSkippedImage reports whether the site lacks image, and a robot of the platform of view[0] has a later one of its tag.
func (v View) HasSkippedImage(image Image) bool {
	return !v.HasManifest(image.Manifest) && slices.ContainsFunc(v, func(member Member) bool {
		return member.Agent.Platform == v[0].Agent.Platform && slices.ContainsFunc(member.Images, func(other Image) bool {
			return other.Status.Reference == image.Status.Reference && other.Status.Sequence > image.Status.Sequence
		})
	})
}

// ListUsablePlans returns the IDs of the plans for manifest that are complete or being downloaded.
func (v View) ListUsablePlans(manifest object.Digest) []object.Digest {
	downloaded, _ := v.FindDownload(manifest)
	var planIDs []object.Digest
	for _, plan := range v.ListPlans(manifest) {
		if plan.IsComplete || plan.ID == downloaded {
			planIDs = append(planIDs, plan.ID)
		}
	}
	return planIDs
}

// ShouldAbandonPlan reports whether view[0] stops waiting for the segments of a plan, because no robot stores all of
// them and a peer has the files, or the leader has replaced the plan. A change of leader does not interrupt decoding.
func (v View) ShouldAbandonPlan(manifest, planID object.Digest) bool {
	if slices.ContainsFunc(v, func(member Member) bool { return member.HasCompletePlan(planID) }) {
		return false
	}
	downloaded, isDownloaded := v.FindDownload(manifest)
	leader, _ := v.FindLeader()
	isDownloadedByOtherPlan := isDownloaded && downloaded != planID
	return v.HasManifest(manifest) || isDownloadedByOtherPlan || slices.Contains(leader.Lease.DroppedPlans, Download{manifest, planID})
}

// HasAllFiles reports whether a member holds manifest, or the leader's search has found each of its files at the site.
func (v View) HasAllFiles(manifest object.Digest) bool {
	leader, _ := v.FindLeader()
	return v.HasManifest(manifest) || slices.Contains(leader.Lease.FoundManifests, manifest)
}

// HasBaseImages reports whether m holds each base image of plan, other than its target.
func (m Member) HasBaseImages(plan protocol.Plan) bool {
	return !slices.ContainsFunc(plan.ListImageBases(), func(base object.Digest) bool { return base != plan.Manifest && !m.HasManifest(base) })
}

// lacksBase reports whether plan has a base that no member lists, such as an unfinished image.
func (v View) lacksBase(plan protocol.Plan) bool {
	return slices.ContainsFunc(plan.Bases, func(base object.Digest) bool { return base != plan.Manifest && !v.HasManifest(base) })
}

// IsPlanUnopened reports whether the leader has yet to obtain the inputs of a plan, or a base that no member lists.
func (v View) IsPlanUnopened(planID object.Digest) bool {
	leader, _ := v.FindLeader()
	return slices.Contains(leader.Lease.UnopenedPlans, planID)
}

// MayRegainBases reports whether the leader has yet to restore bases of plan. An attempt that starts now and lacks content does not
// exhaust the plan: if the leader cannot restore them, it replaces the plan itself.
func (v View) MayRegainBases(plan protocol.Plan) bool {
	downloaded, _ := v.FindDownload(plan.Manifest)
	return v.lacksBase(plan) && (downloaded != plan.ID || v.IsPlanUnopened(plan.ID))
}

// IsPlanExhausted reports whether no robot can complete manifest with the plan.
func (v View) IsPlanExhausted(manifest, planID object.Digest) bool {
	return !slices.ContainsFunc(v.ListRequests(manifest), func(request Request) bool {
		return request.Failure == "" && !slices.Contains(request.ExhaustedPlans, planID)
	})
}

// ListBases returns the manifests that the site holds, the ready images of repository first. isExhaustive
// reports that they describe all of the site's content.
func (v View) ListBases(repository string) (bases []object.Digest, isExhaustive bool) {
	var set orderedSet
	for _, member := range v {
		for _, image := range member.Images {
			if image.Status.Reference.Repository == repository && !member.IsDistrusted {
				set.addDigests(image.Manifest)
			}
		}
	}
	isExhaustive = len(v.listPartialBases(object.Digest{})) == 0
	for _, member := range v {
		isExhaustive = isExhaustive && !member.HasUnreferencedContent
		set.addDigests(member.Manifests...)
	}
	if len(set.digests) > protocol.MaxPlanBases {
		return set.digests[:protocol.MaxPlanBases], false
	}
	return set.digests, isExhaustive
}

// HasReadyImage reports whether one of manifests is a member's ready image of repository.
func (v View) HasReadyImage(repository string, manifests []object.Digest) bool {
	isMatch := func(image Image) bool {
		return image.Status.Reference.Repository == repository && slices.Contains(manifests, image.Manifest)
	}
	return slices.ContainsFunc(v, func(member Member) bool { return slices.ContainsFunc(member.Images, isMatch) })
}

// listPreviousImages returns the ready images of the repository of target on the robots that request it, newest first.
func (v View) listPreviousImages(target Target) (manifests []object.Digest) {
	for index, member := range v {
		for _, manifest := range member.Manifests {
			isPrevious := func(image Image) bool {
				return image.Manifest == manifest && image.Status.Reference.Repository == target.Repository
			}
			if slices.ContainsFunc(member.Images, isPrevious) && len(v[index:index+1].ListRequests(target.Manifest)) > 0 {
				manifests = append(manifests, manifest)
			}
		}
	}
	return manifests
}

// ListDeltaBases returns preferred, the images that are most likely to precede target, and some damaged
// manifests: their other files are still bases.
func (v View) ListDeltaBases(target Target, preferred []object.Digest) []object.Digest {
	var set, likely orderedSet
	complete, _ := v.ListBases(target.Repository)
	likely.addDigests(slices.Concat(v.listPreviousImages(target), complete)...)
	set.addDigests(preferred...)
	set.addDigests(likely.digests[:min(len(likely.digests), maxDeltaBaseCount)]...)
	maxCount := max(len(set.digests), maxDeltaBaseCount) + maxDeltaBaseCount
	for rank := range maxDeltaBaseCount {
		for _, member := range v {
			if rank < len(member.DamagedManifests) && member.DamagedManifests[rank] != target.Manifest {
				set.addDigests(member.DamagedManifests[rank])
			}
		}
	}
	return set.digests[:min(len(set.digests), maxCount, protocol.MaxPlanBases)]
}

// ListSuspectObjects returns the objects that members cannot obtain for manifests that view[0] lists as complete.
func (v View) ListSuspectObjects() (digests []object.Digest) {
	for _, member := range v {
		for _, request := range member.Requests {
			if !request.MissingObject.IsZero() && v[0].HasManifest(request.Target.Manifest) {
				digests = append(digests, request.MissingObject)
			}
		}
	}
	return digests
}

// ListCommonCodecs returns the codecs that every member decodes, so that any of them can take over.
func (v View) ListCommonCodecs() []uint8 {
	return slices.DeleteFunc(slices.Clone(v[0].Codecs), func(codec uint8) bool {
		return slices.ContainsFunc(v, func(member Member) bool { return !slices.Contains(member.Codecs, codec) })
	})
}

// ListCancelledPlans returns the plans of view[0] for manifests that no member holds or requests, newest first.
func (v View) ListCancelledPlans() []Plan {
	plans := slices.DeleteFunc(slices.Clone(v[0].Plans), func(plan Plan) bool { return v.HasManifest(plan.Manifest) || len(v.ListRequests(plan.Manifest)) > 0 })
	return sortNewestFirst(plans)
}

func sortNewestFirst(plans []Plan) []Plan {
	slices.SortStableFunc(plans, func(left, right Plan) int { return cmp.Compare(right.Sequence, left.Sequence) })
	return plans
}

// isFinishedPlan reports whether view[0] has no further use for plan, because the site holds its image. If only a peer does, and
// view[0] may have files outside of its images, only the plan could name those files as bases once that peer has left.
func (v View) isFinishedPlan(plan Plan) bool {
	mayHaveUnnamedFiles := v[0].HasUnreferencedContent || len(v[0].Requests) > 0
	return v[0].HasManifest(plan.Manifest) || (v.HasManifest(plan.Manifest) && !mayHaveUnnamedFiles)
}

// ListEvictablePlans returns the plans that view[0] deletes when it lacks disk space: the cancelled ones, those whose images the
// site holds, and those that it stores only as a replica of a peer's.
func (v View) ListEvictablePlans() []Plan {
	plans := v.ListCancelledPlans()
	for _, plan := range v[0].Plans {
		isReplica := v[0].Lease.Role != RoleLeader && len(v[:1].ListRequests(plan.Manifest)) == 0 &&
			slices.ContainsFunc(v[1:], func(peer Member) bool {
				return peer.hasPlanFor(plan.Manifest) && View{peer}.NeedsDownload(plan.Manifest)
			})
		if isReplica || v.HasManifest(plan.Manifest) {
			plans = append(plans, plan)
		}
	}
	return plans
}

// NeedsDownload reports whether no member holds manifest, and one has a request for it that has not failed.
func (v View) NeedsDownload(manifest object.Digest) bool {
	return !v.HasManifest(manifest) && len(v.listRequestedTargets(manifest)) > 0
}

// ListObsoletePlans returns the plans that view[0] deletes once a download is finished. The started plans of the latest
// cancelled updates are kept, for resumption and for the files that they share with later versions.
func (v View) ListObsoletePlans() []Plan {
	// Only the leader learns of every request at once, so the others keep what it keeps.
	leader, _ := v.FindLeader()
	unrequested := slices.DeleteFunc(slices.Clone(v[0].Plans), func(plan Plan) bool {
		isKept := leader.Name != v[0].Name && slices.ContainsFunc(leader.Plans, func(other Plan) bool { return other.ID == plan.ID })
		return isKept || len(v.ListRequests(plan.Manifest)) > 0
	})
	if !slices.ContainsFunc(unrequested, v.isFinishedPlan) {
		return nil
	}
	if len(listMissingTargets(v)) > 0 {
		return slices.DeleteFunc(unrequested, func(plan Plan) bool { return !v.isFinishedPlan(plan) })
	}

	var kept orderedSet
	unfinished := slices.DeleteFunc(slices.Clone(v[0].Plans), func(plan Plan) bool { return v.isFinishedPlan(plan) || len(v.ListRequests(plan.Manifest)) > 0 })
	for _, plan := range sortNewestFirst(unfinished) {
		if plan.Sequence != 0 && len(kept.digests) < maxCancelledUpdateCount {
			kept.addDigests(plan.Manifest)
		}
	}
	return slices.DeleteFunc(unrequested, func(plan Plan) bool { return kept.isListed[plan.Manifest] })
}

// MayHoldPages reports whether a member may hold the pages of manifest. If not, no peer needs to be queried.
func (v View) MayHoldPages(manifest object.Digest) bool {
	leader, _ := v.FindLeader()
	return slices.ContainsFunc(leader.Lease.DroppedPlans, func(dropped Download) bool { return dropped.Manifest == manifest }) ||
		slices.Contains(leader.Lease.FoundManifests, manifest) ||
		slices.ContainsFunc(v, func(member Member) bool { return member.HasUnreferencedContent || member.HasManifest(manifest) }) ||
		slices.ContainsFunc(v.ListPlans(manifest), func(plan Plan) bool { return plan.Mode == protocol.PlanContentOnly })
}
