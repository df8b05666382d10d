package site_test

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// workloadRobot does what packages updater and transfer do. Its disk loses nothing, and its LAN has no delay.
type workloadRobot struct {
	*robot
	platform string
	tags     []*followedTag
	// images is newest first. files has their files, and those of unfinished updates until a collection.
	images               []object.Digest
	files                map[buildFile]bool
	hasUnreferencedFiles bool
	partialImages        []object.Digest
	storedPlans          []site.Plan
	// segments has one bit for each stored segment of a bundle whose descriptor is stored.
	segments map[*encodedBundle]uint64
	// prefixLengths has the decoded segments of incomplete inputs, until a restart or a collection.
	prefixLengths map[buildFile]int
	// searchResults has, by manifest, the files that the latest search has found.
	searchResults map[object.Digest]map[buildFile]bool
}

type followedTag struct {
	*workloadTag
	ready, pending release
	successor      site.Successor
}

func (r *workloadRobot) getBuild(version release) *build { return version.builds[r.platform] }

func (r *workloadRobot) describeImage(tag *followedTag, version release) site.Image {
	return site.Image{Status: protocol.ImageStatus{Reference: tag.reference, Sequence: version.sequence}, Manifest: r.getBuild(version).Manifest}
}

func (r *workloadRobot) hasPlan(planID object.Digest) bool {
	return slices.ContainsFunc(r.storedPlans, func(stored site.Plan) bool { return stored.ID == planID })
}

func (r *workloadRobot) listPresentSegments(stored *buildPlan) protocol.SegmentSet {
	present := protocol.NewPartSet(0, 1)
	for index, next := range stored.bundles {
		present = addSegmentBits(present, index+1, next.size, r.segments[next])
	}
	return present
}

func (w *workload) storePlan(r *workloadRobot, added *buildPlan) {
	if !r.hasPlan(added.ID) {
		r.storedPlans = append(r.storedPlans, site.Plan{ID: added.ID, Manifest: added.Manifest, Mode: added.Mode, Sequence: int64(w.now)})
	}
}

func (w *workload) removePlan(r *workloadRobot, planID object.Digest) {
	r.storedPlans = slices.DeleteFunc(r.storedPlans, func(stored site.Plan) bool { return stored.ID == planID })
	maps.DeleteFunc(r.segments, func(next *encodedBundle, _ uint64) bool {
		return !slices.ContainsFunc(r.storedPlans, func(stored site.Plan) bool { return slices.Contains(w.plans[stored.ID].bundles, next) })
	})
}

func (w *workload) stepMember(r *workloadRobot) {
	if r.process == nil {
		if w.now < r.faultEndTime {
			return
		}
		w.endFault(r.robot)
		r.prefixLengths = map[buildFile]int{}
		for _, tag := range r.tags {
			if tag.pending.sequence != 0 {
				r.machine.AddRequest(r.getBuild(tag.pending).Target)
			}
		}
	}
	r.handleInbox()
	w.copyPlans(r)
	if r.view != nil {
		for _, obsolete := range r.view.ListObsoletePlans() {
			w.removePlan(r, obsolete.ID)
		}
		for _, tag := range r.tags {
			w.followTag(r, tag)
		}
	}

	input := site.Input{View: w.buildMemberView(r)}
	if r.machine.IsLeader() {
		input.Plans, input.PeerSegments = w.describeStoredPlans(r), w.listSegmentsOfPeers(r)
	}
	for _, action := range w.stepMachine(r.robot, input) {
		w.performMemberAction(r, action)
	}
}

func (w *workload) listRunningMembers() []*workloadRobot {
	return slices.DeleteFunc(slices.Clone(w.members), func(r *workloadRobot) bool { return r.process == nil || r.view == nil })
}

func (w *workload) isAtSite(file buildFile) bool {
	return slices.ContainsFunc(w.members, func(r *workloadRobot) bool { return r.process != nil && r.files[file] })
}

func (w *workload) copyPlans(r *workloadRobot) {
	for _, other := range w.listRunningMembers() {
		for _, download := range other.published.Lease.Downloads {
			if other.hasPlan(download.Plan) {
				w.storePlan(r, w.plans[download.Plan])
			}
		}
		for _, stored := range r.storedPlans {
			for _, next := range w.plans[stored.ID].bundles {
				if segments, isDescribed := other.segments[next]; isDescribed && other.hasPlan(stored.ID) {
					r.segments[next] |= segments
				}
			}
		}
	}
}

func (w *workload) hasInput(input claimedFile) bool {
	return input.length == 0 || w.isAtSite(input.file) ||
		slices.ContainsFunc(w.members, func(r *workloadRobot) bool { return r.process != nil && r.prefixLengths[input.file] >= input.length })
}

func (w *workload) canDecode(decoded *buildPlan, file buildFile) bool {
	base, isDelta := decoded.bases[file]
	return (!isDelta || w.isAtSite(base)) && w.hasInput(decoded.inputs[file.name])
}

// decodePlan stores the files whose bundles r has, and whose bases the site has.
func (w *workload) decodePlan(r *workloadRobot, decoded *buildPlan) {
	present := r.listPresentSegments(decoded)
	for _, file := range decoded.files {
		if !r.files[file] && decoded.parts[file].Difference(present).IsEmpty() && w.canDecode(decoded, file) {
			r.files[file] = true
		}
	}
}

// decodePrefixes is decodePlan for each bundle up to its first missing segment.
func (w *workload) decodePrefixes(r *workloadRobot, decoded *buildPlan) {
	lengths := map[buildFile]int{}
	for _, input := range decoded.inputs {
		lengths[input.file] = input.length
	}
	for _, next := range decoded.bundles {
		count := bits.TrailingZeros64(^r.segments[next])
		for _, item := range next.pieces {
			length := 0
			if item.base.size == 0 {
				length, count = max(0, min(item.length, count)), count-item.length
			} else if count == next.size {
				length = item.length
			}
			if length == 0 || item.offset > lengths[item.file] || !w.canDecode(decoded, item.file) {
				continue
			}
			if lengths[item.file] = item.offset + length; lengths[item.file] == item.file.size {
				r.files[item.file] = true
			} else {
				r.prefixLengths[item.file] = max(r.prefixLengths[item.file], lengths[item.file])
			}
		}
	}
}

// decodeInputFiles returns the names of the inputs of opened that it cannot obtain.
func (w *workload) decodeInputFiles(r *workloadRobot, opened *buildPlan) (lostNames protocol.IndexSet) {
	for _, name := range slices.Sorted(maps.Keys(opened.inputs)) {
		input := opened.inputs[name]
		for _, source := range input.sources {
			if !w.hasInput(input) && r.hasPlan(source.Plan) {
				w.decodePrefixes(r, w.plans[source.Plan])
			}
		}
		switch {
		case w.isAtSite(input.file):
			r.files[input.file] = true
		case w.hasInput(input):
			r.prefixLengths[input.file] = max(r.prefixLengths[input.file], input.length)
		default:
			lostNames = append(lostNames, uint32(name))
		}
	}
	return lostNames
}

func (w *workload) followTag(r *workloadRobot, tag *followedTag) {
	latest := r.getBuild(tag.latest)
	if current := r.getBuild(tag.pending); current != nil {
		isAbandoned := tag.rollbackSequence > tag.pending.sequence || r.view.HasSkippedImage(r.describeImage(tag, tag.pending))
		switch {
		case w.installBuild(r, current):
			tag.ready, tag.successor = tag.pending, site.Successor{}
		case isAbandoned && current != latest || r.view.ShouldCancelUpdate(current.Manifest, latest.Manifest):
			w.tracef("%s cancels %.4s", r.name, current.Manifest.Hex())
			r.hasUnreferencedFiles, w.cancelledSequences[tag.pending.sequence] = true, true
		default:
			if tag.latest.sequence > tag.pending.sequence {
				tag.successor = site.Successor{Predecessor: current.Manifest, Target: latest.Target}
			}
			return
		}
		r.machine.RemoveRequest(current.Manifest)
		if tag.pending = (release{}); current == r.getBuild(tag.ready) {
			w.collectFiles(r)
		}
	}
	if tag.successor.Target != latest.Target { // The updater withdraws it even if another tag has requested that manifest.
		tag.successor = site.Successor{}
	}
	if tag.ready.sequence < tag.latest.sequence && r.machine.AddRequest(latest.Target) {
		tag.pending = tag.latest
	}
}

// collectFiles deletes the files of no image, unless an update may use them.
func (w *workload) collectFiles(r *workloadRobot) {
	isMissing := func(request site.Request) bool { return !slices.Contains(r.images, request.Target.Manifest) }
	if slices.ContainsFunc(r.view, func(member site.Member) bool { return slices.ContainsFunc(member.Requests, isMissing) }) {
		return
	}
	r.files, r.hasUnreferencedFiles, r.partialImages = map[buildFile]bool{}, false, nil
	clear(r.prefixLengths)
	for _, manifest := range r.images {
		for _, file := range w.builds[manifest].files {
			r.files[file] = true
		}
	}
}

// installBuild performs one tick of the running site.Installation of target, if there is one.
func (w *workload) installBuild(r *workloadRobot, target *build) (isReady bool) {
	attempt, isRunning := r.installations[target.Manifest]
	if !isRunning {
		return false
	}

	planIDs := r.view.ListUsablePlans(target.Manifest)
	for _, planID := range planIDs {
		w.storePlan(r, w.plans[planID])
		w.addPartialBases(r, w.plans[planID])
		w.decodePlan(r, w.plans[planID])
	}
	isReady = true
	for _, file := range target.files {
		if !r.files[file] && w.isAtSite(file) {
			r.files[file] = true
			r.addPartialImages(w.listCopiedImages(r, target, file)...)
		}
		isReady = isReady && r.files[file]
	}

	if isReady && !slices.Contains(r.images, target.Manifest) {
		w.tracef("%s has %.4s", r.name, target.Manifest.Hex())
		r.images = slices.Concat([]object.Digest{target.Manifest}, r.images)
		r.addPartialImages()
	} else if !isReady && !slices.ContainsFunc(planIDs, func(planID object.Digest) bool { return !r.view[0].HasCompletePlan(planID) }) {
		planIDs = slices.DeleteFunc(planIDs, func(planID object.Digest) bool { return r.view.MayRegainBases(w.plans[planID].Plan) })
		r.machine.HandleResult(w.now-r.startTime, site.Result{ID: attempt.ID, Outcome: site.ContentMissing, ExhaustedPlans: planIDs})
	}
	return isReady
}

// listCopiedImages returns the manifest from which r learns that target has file: target itself if the site has its pages, or else
// a base of a PlanComplete. It returns none for a file that only a plan yields.
func (w *workload) listCopiedImages(r *workloadRobot, target *build, file buildFile) []object.Digest {
	isContentOnly := func(plan site.Plan) bool { return plan.Mode == protocol.PlanContentOnly }
	if r.view.HasManifest(target.Manifest) || slices.ContainsFunc(r.view.ListPlans(target.Manifest), isContentOnly) {
		return []object.Digest{target.Manifest}
	}
	bases, _ := r.view.ListBases(target.Repository)
	if index := slices.IndexFunc(bases, func(base object.Digest) bool { return slices.Contains(w.builds[base].files, file) }); index >= 0 {
		return bases[index : index+1]
	}
	return nil
}

// addPartialBases adds the images among the bases of opened. The target of a PlanContentOnly is one of them.
func (w *workload) addPartialBases(r *workloadRobot, opened *buildPlan) {
	r.addPartialImages(slices.DeleteFunc(slices.Clone(opened.Bases), func(base object.Digest) bool { return w.builds[base] == nil })...)
	if opened.Mode == protocol.PlanContentOnly {
		r.addPartialImages(opened.Manifest)
	}
}

// addPartialImages also removes the images that r holds.
func (r *workloadRobot) addPartialImages(manifests ...object.Digest) {
	added := slices.DeleteFunc(slices.Clone(manifests), func(manifest object.Digest) bool { return slices.Contains(r.partialImages, manifest) })
	partial := slices.DeleteFunc(slices.Concat(added, r.partialImages), func(manifest object.Digest) bool { return slices.Contains(r.images, manifest) })
	r.partialImages = partial[:min(len(partial), site.MaxPartialManifestCount)]
}

func (w *workload) buildMemberView(r *workloadRobot) site.View {
	self := site.Member{
		Name: r.name, Manifests: r.images, PartialManifests: r.partialImages, HasUnreferencedContent: r.hasUnreferencedFiles,
		Agent: protocol.AgentInfo{Platform: r.platform},
	}
	for _, tag := range r.tags {
		self.FollowedTags, self.Images = append(self.FollowedTags, tag.reference), append(self.Images, r.describeImage(tag, tag.ready))
		if tag.successor != (site.Successor{}) {
			self.Successors = append(self.Successors, tag.successor)
		}
	}
	for _, stored := range r.storedPlans {
		bundles := w.plans[stored.ID].bundles
		stored.IsComplete = !slices.ContainsFunc(bundles, func(next *encodedBundle) bool { return r.segments[next] != 1<<next.size-1 })
		if !slices.ContainsFunc(bundles, func(next *encodedBundle) bool { return r.segments[next] != 0 }) {
			stored.Sequence = 0
		}
		self.Plans = append(self.Plans, stored)
	}

	view := site.View{self}
	for _, other := range w.listRunningMembers() {
		if other != r {
			view = append(view, other.published)
		}
	}
	return view
}

func (w *workload) describeStoredPlans(r *workloadRobot) map[object.Digest]site.PlanState {
	states := map[object.Digest]site.PlanState{}
	for _, stored := range r.storedPlans {
		described := w.plans[stored.ID]
		state := site.PlanState{Plan: described.Plan, PartSizes: make([]int64, 1+len(described.bundles)), Copies: map[string]site.Copy{}}
		state.PartIDs = make([]uint64, len(state.PartSizes))
		for index, next := range described.bundles {
			state.PartSizes[index+1] = -1
			if _, isDescribed := r.segments[next]; isDescribed {
				state.PartSizes[index+1], state.PartIDs[index+1] = int64(next.size)*segmentSize, next.id
			}
		}
		for _, other := range w.listRunningMembers() {
			if other.hasPlan(stored.ID) {
				present := other.listPresentSegments(described)
				state.Copies[other.name] = site.Copy{Present: present, Synced: present}
			}
		}
		states[stored.ID] = state
	}
	return states
}

func (w *workload) listSegmentsOfPeers(r *workloadRobot) map[object.Digest]protocol.SegmentSet {
	segments := map[object.Digest]protocol.SegmentSet{}
	for _, other := range w.listRunningMembers() {
		for _, stored := range other.storedPlans {
			if !r.hasPlan(stored.ID) {
				segments[stored.ID] = segments[stored.ID].Union(other.listPresentSegments(w.plans[stored.ID]))
			}
		}
	}
	return segments
}

func (w *workload) performMemberAction(r *workloadRobot, action site.Action) {
	w.tracef("%s starts %T %.4s", r.name, action.Operation, action.Manifest.Hex())
	result := site.Result{ID: action.ID}
	callRegistry := func(answer func(*site.Result)) {
		w.callWithEpoch(r.robot, result, r.published.Lease.Epoch, w.drawDuration(w.maxPlanningDelay), answer)
	}

	switch operation := action.Operation.(type) {
	case site.SearchSite:
		w.searchFiles(r, operation, result)
	case site.CreatePlan:
		callRegistry(func(result *site.Result) {
			var found map[buildFile]bool
			if operation.Request.Mode == protocol.PlanContentOnly {
				found = r.searchResults[action.Manifest]
			}
			created := w.createPlan(operation.Request, found)
			w.tracef("plan %.4s of %.4s has %d files in %d bundles, and %d inputs from %s",
				created.ID.Hex(), created.Manifest.Hex(), len(created.files), len(created.bundles), len(created.inputs), created.describeSources())
			if operation.Request.AllowsEstimate && created.ID != operation.Request.Current && len(created.inputs) > maxEstimateInputCount {
				result.Estimate = created.BuildEstimate(created.OutputSize)
				return
			}
			w.storePlan(r, created)
			result.Plan = created.ID
		})
	case site.ReviewPlan:
		callRegistry(func(result *site.Result) {
			request := operation.Request
			if result.ShouldReplace = w.createPlan(request, nil).ID != request.Current; !result.ShouldReplace && len(operation.PartialBases) > 0 {
				request.Mode, request.Bases = protocol.PlanContentOnly, slices.Concat(request.Bases, operation.PartialBases)
				result.ShouldReplace = w.createPlan(request, w.listSiteFiles()).ID != request.Current
			}
		})
	case site.CopyPlan:
		w.storePlan(r, w.plans[operation.Plan])
		w.deliverResult(r.robot, 0, result)
	case site.DecodeInputs:
		result.LostInputs = w.decodeInputFiles(r, w.plans[operation.Plan])
		w.tracef("%d inputs are lost", len(result.LostInputs))
		w.deliverResult(r.robot, 0, result)
	case site.OpenPlan:
		w.openStoredPlan(r, w.plans[operation.Plan], result)
	case site.FetchDescriptor:
		callRegistry(func(*site.Result) { r.segments[w.plans[operation.Plan].bundles[operation.Index-1]] |= 0 })
	case site.Credit:
		w.queueCredit(r, operation, result)
	case site.DiscardPlan:
		w.removePlan(r, operation.Plan)
	}
}

func (w *workload) listSiteFiles() map[buildFile]bool {
	files := map[buildFile]bool{}
	for _, member := range w.listRunningMembers() {
		maps.Copy(files, member.files)
	}
	return files
}

func (w *workload) searchFiles(r *workloadRobot, operation site.SearchSite, result site.Result) {
	for _, planID := range operation.DroppedPlans {
		w.decodePlan(r, w.plans[planID])
	}
	found := w.listSiteFiles()
	for _, other := range w.listRunningMembers() {
		result.SearchedPeers = append(result.SearchedPeers, other.name)
	}

	result.Request, r.searchResults[operation.Request.Manifest] = operation.Request, found
	result.Request.Bases = slices.Concat(operation.Request.Bases, operation.ManifestBases, operation.PartialBases)
	if !slices.ContainsFunc(w.builds[operation.Request.Manifest].files, func(file buildFile) bool { return !found[file] }) {
		result.Outcome = site.NothingMissing
	}
	w.deliverResult(r.robot, 0, result)
}

func (w *workload) openStoredPlan(r *workloadRobot, opened *buildPlan, result site.Result) {
	w.storePlan(r, opened)
	w.addPartialBases(r, opened)
	for _, base := range opened.bases {
		if w.isAtSite(base) {
			r.files[base] = true
		} else {
			result.Outcome = site.ContentMissing
		}
	}
	w.deliverResult(r.robot, 0, result)
}
