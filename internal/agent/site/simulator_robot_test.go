package site_test

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

type robot struct {
	name string
	// process is nil while the robot is off.
	*process
	disk
	faultEndTime time.Duration
	// baseCopyDuration is what remains of the time that the robot needs, as leader, to copy the base image from its peers.
	baseCopyDuration time.Duration
	faultState
	delayState
}

// process is the part of a robot that a crash loses.
type process struct {
	machine   *site.Machine
	startTime time.Duration
	published site.Member
	view      site.View
	// installations is that of the latest decision.
	installations map[object.Digest]site.Installation
	// contacts has the latest state from each robot.
	contacts []contact
	// describedParts has, by plan, one bit for each part whose descriptor the registry has supplied.
	describedParts map[plan]uint
	// inbox has the events that a paused process has not handled yet.
	inbox []func()
	// isRequesting reports a running lease request, and session is nil unless one was granted.
	isRequesting bool
	session      *session
	// baseCopies has the OpenPlan actions that wait for baseCopyDuration.
	baseCopies []site.Action
	// leaderDownloads is the latest nonempty LeaseState.Downloads of a leader.
	leaderDownloads []site.Download
	// takeoverBases is the result of listTakeoverBases at the start of the latest lease request.
	takeoverBases []int
}

type contact struct {
	member      site.Member
	disk        disk
	contactTime time.Duration
}

func (r *robot) isRunning() bool { return r.process != nil && !r.isPaused }

// canReach reports whether r can open a LAN connection to other.
func (r *robot) canReach(other *robot) bool {
	return other == r || other.isRunning() && other.lanSide == r.lanSide && !other.hasFirewall
}

func (s *simulation) stepRobot(r *robot) {
	if s.now >= r.faultEndTime && (r.process == nil || r.faultState != faultState{}) {
		s.endFault(r)
	}
	if !r.isRunning() {
		return
	}

	r.handleInbox()
	s.exchangeWithPeers(r)
	if s.now >= r.syncTime {
		r.synced = r.stored
	}
	s.installImages(r)
	s.continueBaseCopies(r)

	input := site.Input{View: s.buildView(r), RoundTrip: s.measuredRoundTrip, PathBytes: s.pathBytes}
	if s.isNodeLimiting {
		input.NodeLimitedBytes = int64(s.crossed.countSegments()) * segmentSize
	}
	if r.machine.IsLeader() {
		input.Plans, input.PeerSegments = s.describePlans(r), s.listPeerSegments(r)
	}
	for _, action := range s.stepMachine(r, input) {
		s.performAction(r, action)
	}
}

func (r *robot) handleInbox() {
	for ; len(r.inbox) > 0; r.inbox = r.inbox[1:] {
		r.inbox[0]()
	}
}

func (s *simulation) stepMachine(r *robot, input site.Input) []site.Action {
	decision := r.machine.Step(s.now-r.startTime, input)
	if *hasTrace && (decision.Lease.Role != r.published.Lease.Role || decision.StallReason != r.published.StallReason) {
		s.tracef("%s has role %d, and stall reason %q", r.name, decision.Lease.Role, decision.StallReason)
	}
	if leader, _ := input.View.FindLeader(); len(leader.Lease.Downloads) > 0 {
		r.leaderDownloads = leader.Lease.Downloads
	}
	if decision.Lease.Role == site.RoleChallenger && r.published.Lease.Role != site.RoleChallenger {
		r.takeoverBases = s.listTakeoverBases(r)
	}
	r.view, r.published, r.installations = input.View, input.View[0], decision.Installations

	s.maintainSession(r, decision)
	return decision.Actions
}

func (s *simulation) endFault(r *robot) {
	s.recordDisturbance()
	s.hasRegrouped = s.now > tickDuration
	s.tracef("the fault of %s ends", r.name)
	if r.lanSide != 0 || r.hasFirewall {
		s.splitEndTime = s.now
	}
	if r.faultState = (faultState{}); r.process == nil {
		r.process = &process{startTime: s.now, contacts: make([]contact, len(s.robots)), describedParts: map[plan]uint{}}
		r.machine = site.NewMachine(site.Config{HolderTimeout: s.holderTimeout, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0))})
		for _, index := range r.pending {
			r.machine.AddRequest(getTarget(index))
		}
	}
}

// deliver runs handle in the current process of r, after delay, unless that process has ended by then.
func (s *simulation) deliver(r *robot, delay time.Duration, handle func(now time.Duration)) {
	receiver := r.process
	s.schedule(delay, func() {
		if receiver != nil {
			receiver.inbox = append(receiver.inbox, func() { handle(s.now - receiver.startTime) })
		}
	})
}

// exchangeWithPeers copies states, plans and segments from the reachable robots.
func (s *simulation) exchangeWithPeers(r *robot) {
	for index, other := range s.robots {
		peer := &r.contacts[index]
		if other == r || !r.canReach(other) || other.published.Name == "" {
			continue
		}
		if s.now >= r.stateTime || !s.isLive(peer) {
			peer.member, peer.disk = other.published, other.disk
		}
		if peer.contactTime = s.now; r.isDiskFull || s.now < r.copyTime {
			continue
		}

		for _, download := range other.published.Lease.Downloads {
			r.addPlan(decodePlan(download.Plan))
		}
		files := other.listCompleteFiles()
		for _, stored := range r.plans {
			if slices.Contains(other.plans, stored) {
				files |= stored.files
			}
		}
		r.stored = r.stored.add(s.limitCopyRate(r, other, other.stored.intersect(newContent(files))))
	}
}

// limitCopyRate returns the offered segments that r receives from sender in this tick.
func (s *simulation) limitCopyRate(r, sender *robot, offered content) (received content) {
	interval := max(r.lanSegmentInterval, sender.lanSegmentInterval)
	if interval == 0 {
		return offered
	}

	for file, segments := range offered.subtract(r.stored) {
		if segments != 0 && s.now%interval == 0 {
			received[file] = segments & -segments
			break
		}
	}
	return received
}

func (s *simulation) isLive(peer *contact) bool {
	return peer.contactTime != 0 && s.now < peer.contactTime+detectionLatency
}

// listOutdatedImages returns the latest version of each tag that is not ready on r.
func (s *simulation) listOutdatedImages(r *robot) (outdated []int) {
	for index := range images {
		isLatest := index+1 == len(images) || images[index+1].repository != images[index].repository || s.now < s.releaseTimes[index+1]
		if s.now >= s.releaseTimes[index] && isLatest && !slices.Contains(r.ready, index) {
			outdated = append(outdated, index)
		}
	}
	return outdated
}

// installImages finishes the updates whose files r stores, and follows the tags.
func (s *simulation) installImages(r *robot) {
	outdated := s.listOutdatedImages(r)
	if len(outdated) == 0 && len(r.pending) == 0 {
		return
	}

	r.pending = slices.DeleteFunc(slices.Clone(r.pending), func(current int) bool {
		isEnded := s.attemptInstallation(r, current) || r.view != nil && slices.ContainsFunc(outdated, func(latest int) bool {
			return images[latest].repository == images[current].repository && r.view.ShouldCancelUpdate(getTarget(current).Manifest, getTarget(latest).Manifest)
		})
		if isEnded {
			r.machine.RemoveRequest(getTarget(current).Manifest)
		}
		return isEnded
	})
	for _, latest := range s.listOutdatedImages(r) {
		isPulled := r == s.robots[0] && s.now >= s.pullTime && !slices.Contains(r.pending, latest)
		if isPulled || !slices.ContainsFunc(r.pending, func(current int) bool { return images[current].repository == images[latest].repository }) {
			r.pending = append(r.pending, latest)
			r.machine.AddRequest(getTarget(latest))
		}
	}
}

// attemptInstallation performs one tick of the running site.Installation of an image, if there is one.
func (s *simulation) attemptInstallation(r *robot, index int) (isReady bool) {
	manifest := getTarget(index).Manifest
	attempt, isRunning := r.installations[manifest]
	if !isRunning {
		return false
	}

	files := newContent(images[index].files)
	result := site.Result{ID: attempt.ID, Outcome: site.ContentMissing, ExhaustedPlans: s.listExhaustedPlans(r, index)}
	isDecodable := func(planID object.Digest) bool { return !slices.Contains(result.ExhaustedPlans, planID) }
	switch {
	case files.subtract(r.synced) == content{}:
		r.ready = slices.Insert(slices.Clone(r.ready), 0, index)
		return true
	case r.isDiskFull:
		result.Outcome, result.Failure = site.RobotFailed, "the disk is full"
	case slices.ContainsFunc(r.view.ListUsablePlans(manifest), isDecodable) || images[index].files&^s.findSiteFiles(r) == 0:
		r.machine.HandleDecodingStart(manifest)
		return false
	}
	r.machine.HandleResult(s.now-r.startTime, result)
	return false
}

func (s *simulation) buildView(r *robot) site.View {
	self := site.Member{Name: r.name, FollowedTags: followedTags}
	if r.isDiskFull {
		self.DiskFailure = "the disk is full"
	}
	for _, index := range r.ready {
		self.Manifests = append(self.Manifests, getTarget(index).Manifest)
		if index == r.ready[0] || images[index].repository != "app" {
			self.Images = append(self.Images, site.Image{Manifest: getTarget(index).Manifest})
		}
	}
	for _, stored := range r.plans {
		if !slices.Contains(r.ready, stored.image) {
			isComplete := newContent(stored.files).subtract(r.stored) == content{}
			self.Plans = append(self.Plans, site.Plan{ID: stored.getID(), Manifest: getTarget(stored.image).Manifest, IsComplete: isComplete})
		}
	}
	for _, index := range r.pending {
		if index == firstImage && s.now >= s.releaseTimes[secondImage] || index == secondImage && slices.Contains(r.plans, testPlan) {
			self.Successors = []site.Successor{{Predecessor: getTarget(firstImage).Manifest, Target: getTarget(secondImage)}}
		}
	}

	view := append(make(site.View, 0, len(s.robots)), self)
	for index := range r.contacts {
		if peer := &r.contacts[index]; s.isLive(peer) {
			view = append(view, peer.member)
			view[len(view)-1].IsSuspect = s.now >= peer.contactTime+suspicionLatency
		}
	}
	return view
}

// listExhaustedPlans returns the complete plans of an image whose other files no reachable robot supplies.
func (s *simulation) listExhaustedPlans(r *robot, index int) (planIDs []object.Digest) {
	for _, stored := range r.plans {
		if stored.image != index || newContent(stored.files).subtract(r.stored) != (content{}) {
			continue
		}
		isPremature := stored.listInputs() != 0 && r.view.MayRegainBases(stored.describe())
		if !isPremature && s.listAbsentFiles(r, images[index].files&^stored.files) != 0 {
			planIDs = append(planIDs, stored.getID())
		}
	}
	return planIDs
}

func (s *simulation) listAbsentFiles(r *robot, files fileSet) fileSet {
	return files &^ s.findSiteFiles(r)
}

func (s *simulation) findSiteFiles(r *robot) (files fileSet) {
	for _, other := range s.robots {
		if r.canReach(other) {
			files |= other.listCompleteFiles()
		}
	}
	return files
}

func (s *simulation) describePlans(r *robot) map[object.Digest]site.PlanState {
	plans := map[object.Digest]site.PlanState{}
	for _, stored := range r.plans {
		state := site.PlanState{Plan: stored.describe(), PartSizes: stored.listPartSizes(), PartIDs: []uint64{0}}
		for index, file := range stored.listFiles() {
			state.PartIDs = append(state.PartIDs, uint64(file)+1)
			if r.stored[file] == 0 && r.describedParts[stored]>>(1+index)&1 == 0 {
				state.PartSizes[1+index], state.PartIDs[1+index] = -1, 0
			}
		}

		state.Copies = map[string]site.Copy{r.name: {Present: stored.convertContent(r.stored), Synced: stored.convertContent(r.synced)}}
		for index := range r.contacts {
			if peer := &r.contacts[index]; s.isLive(peer) && slices.Contains(peer.disk.plans, stored) {
				state.Copies[peer.member.Name] = site.Copy{
					Present: stored.convertContent(peer.disk.stored), Synced: stored.convertContent(peer.disk.synced), HasWriteFailure: peer.member.IsStalled(),
				}
			}
		}
		plans[stored.getID()] = state
	}
	return plans
}

func (s *simulation) listPeerSegments(r *robot) map[object.Digest]protocol.SegmentSet {
	segments := map[object.Digest]protocol.SegmentSet{}
	for index := range r.contacts {
		peer := &r.contacts[index]
		for _, stored := range peer.disk.plans {
			if s.isLive(peer) && !slices.Contains(r.plans, stored) {
				segments[stored.getID()] = segments[stored.getID()].Union(stored.convertContent(peer.disk.stored))
			}
		}
	}
	return segments
}

func (s *simulation) performAction(r *robot, action site.Action) {
	s.tracef("%s starts %T %v", r.name, action.Operation, describeOperation(action))
	result := site.Result{ID: action.ID}
	switch operation := action.Operation.(type) {
	case site.CheckRegistry:
		s.callRegistry(r, result, handshakeLatency, func(*site.Result) {})
	case site.SearchSite:
		s.searchSite(r, operation, result)
	case site.CreatePlan:
		s.requestPlan(r, operation.Request, result)
	case site.ReviewPlan:
		s.callWithEpoch(r, result, operation.Request.Epoch, 2*oneWayLatency, func(result *site.Result) { result.ShouldReplace = shouldReplace(operation.Request) })
	case site.CopyPlan:
		s.copyPlan(r, decodePlan(operation.Plan), result)
	case site.DecodeInputs:
		s.decodeInputs(r, decodePlan(operation.Plan), result)
	case site.OpenPlan:
		if !s.startBaseCopy(r, action) {
			s.openPlan(r, decodePlan(operation.Plan), result)
		}
	case site.FetchDescriptor:
		s.callWithEpoch(r, result, operation.Epoch, 0, func(*site.Result) { r.describedParts[decodePlan(operation.Plan)] |= 1 << operation.Index })
	case site.Credit:
		s.startCredit(r, operation, result)
	case site.WithdrawCredit:
		s.withdrawCredit(r, operation.ID)
	case site.DiscardPlan:
		r.plans = slices.DeleteFunc(slices.Clone(r.plans), func(stored plan) bool { return stored.getID() == operation.Plan })
	}
}

func describeOperation(action site.Action) any {
	if credit, isCredit := action.Operation.(site.Credit); isCredit {
		return []any{credit.Plan[:7], credit.Segments}
	}
	return action.Manifest[:7]
}

func (s *simulation) deliverResult(r *robot, delay time.Duration, result site.Result) {
	s.deliver(r, delay, func(now time.Duration) { r.machine.HandleResult(now, result) })
}

func (s *simulation) searchSite(r *robot, operation site.SearchSite, result site.Result) {
	result.Request, result.Request.Bases = operation.Request, nil
	result.Request.Excluded = protocol.IndexSet{uint32(s.findSiteFiles(r))}
	for _, other := range s.robots {
		if r.canReach(other) {
			result.SearchedPeers = append(result.SearchedPeers, other.name)
			result.Request.Bases = append(result.Request.Bases, other.published.Manifests...)
		}
	}
	if newContent(images[getImageIndex(operation.Request.Manifest)].files&^s.findSiteFiles(r)).subtract(r.stored) == (content{}) {
		result.Outcome = site.NothingMissing
	}
	s.deliverResult(r, 0, result)
}

func (s *simulation) requestPlan(r *robot, request protocol.PlanRequest, result site.Result) {
	s.callWithEpoch(r, result, request.Epoch, s.drawDuration(s.maxPlanningDelay), func(result *site.Result) {
		created := computePlan(request)
		r.addPlan(created)
		if result.Plan = created.getID(); created.describe().OutputSize <= request.InlineBytes && s.random.IntN(2) == 0 {
			result.InlineBytes, r.stored = created.describe().OutputSize, r.stored.add(newContent(created.files))
			for _, file := range created.listFiles() {
				for index := range fileSegmentCounts[file] {
					var segment content
					segment[file] = 1 << index
					s.countCrossing(r, created.image, segment)
				}
			}
		}
	})
}

func computePlan(request protocol.PlanRequest) plan {
	created := plan{image: getImageIndex(request.Manifest)}
	var excluded fileSet
	for _, base := range request.Bases {
		index := getImageIndex(base)
		if excluded |= images[index].files; images[index].repository == images[created.image].repository {
			created.base = max(created.base, index)
		}
	}
	if request.Mode == protocol.PlanContentOnly {
		excluded = fileSet(request.Excluded[0])
	}
	created.files = images[created.image].files &^ excluded

	// Like a delta, a started file is finished in the plan that has most of it.
	var segmentCounts [len(fileSegmentCounts)]int
	for _, claim := range request.Claims {
		segments := decodePlan(claim.Plan).selectContent(claim.ListSegments())
		for _, file := range (plan{files: created.files &^ listLostFiles(request)}).listFiles() {
			if count := bits.OnesCount64(segments[file]); count > segmentCounts[file] {
				segmentCounts[file], created.sources[file] = count, claim.Plan
			}
		}
	}
	if created.describe().OutputSize <= maxSharedSegments*segmentSize {
		created.sources = plan{}.sources
	}
	created.files &^= created.listInputs()

	if !request.Current.IsZero() && decodePlan(request.Current).countCost(request) <= created.countCost(request)+maxSharedSegments {
		return decodePlan(request.Current)
	}
	return created
}

// countCost returns the segments of p and of its inputs that request does not claim.
func (p plan) countCost(request protocol.PlanRequest) int {
	segmentCount := newContent(p.files).subtract(findClaimedContent(request, p.getID())).countSegments()
	for file, source := range p.sources {
		if !source.IsZero() && findClaim(request, source).Plan == source {
			segmentCount += newContent(1 << file).subtract(findClaimedContent(request, source)).countSegments()
		}
	}
	return segmentCount
}

func shouldReplace(request protocol.PlanRequest) bool {
	return computePlan(request).getID() != request.Current
}

func findClaimedContent(request protocol.PlanRequest, planID object.Digest) content {
	return decodePlan(planID).selectContent(findClaim(request, planID).ListSegments())
}

func findClaim(request protocol.PlanRequest, planID object.Digest) protocol.Claim {
	for _, claim := range request.Claims {
		if claim.Plan == planID {
			return claim
		}
	}
	return protocol.Claim{}
}

// listLostFiles decodes the results of decodeInputs.
func listLostFiles(request protocol.PlanRequest) (files fileSet) {
	for _, lost := range request.LostInputs {
		files |= fileSet(lost[0])
	}
	return files
}

func (s *simulation) copyPlan(r *robot, copied plan, result site.Result) {
	store := func(result *site.Result) {
		if r.isDiskFull {
			result.Outcome = site.DiskFull
		} else {
			r.addPlan(copied)
		}
	}
	if slices.ContainsFunc(s.robots, func(other *robot) bool { return r.canReach(other) && slices.Contains(other.plans, copied) }) {
		store(&result)
		s.deliverResult(r, 0, result)
	} else {
		s.callWithEpoch(r, result, r.published.Lease.Epoch, 0, store)
	}
}

func (s *simulation) decodeInputs(r *robot, opened plan, result site.Result) {
	lost := s.listAbsentFiles(r, opened.listInputs())
	if r.stored = r.stored.add(newContent(opened.listInputs() &^ lost)); lost != 0 {
		result.LostInputs = protocol.IndexSet{uint32(lost)}
	}
	s.deliverResult(r, 0, result)
}

func (s *simulation) openPlan(r *robot, opened plan, result site.Result) {
	isStored := slices.ContainsFunc(s.robots, func(other *robot) bool { return r.canReach(other) && slices.Contains(other.plans, opened) })
	switch {
	case r.isDiskFull:
		result.Outcome = site.DiskFull
	case !isStored:
		result.Outcome = site.ContentMissing
	default:
		bases := images[opened.image].files &^ opened.files &^ opened.listInputs()
		if r.addPlan(opened); s.listAbsentFiles(r, bases) == 0 {
			r.stored = r.stored.add(newContent(bases))
		} else {
			result.Outcome = site.ContentMissing
		}
	}
	s.deliverResult(r, 0, result)
}
