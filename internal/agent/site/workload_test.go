package site_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var workloadPlatforms = []string{"linux/amd64", "linux/arm64"}

// workload is a simulation of plain use: tags that share files, edits, rollbacks, pauses and robots in shifts. Its plans
// have bundles and deltas, and it counts every requested segment that the site had, or that no robot needs.
type workload struct {
	*simulation
	planner
	members      []*workloadRobot
	tags         []*workloadTag
	lastSequence uint64
	lastFileName int
	credits      []*workloadCredit
	// requestCounts has how often each segment of a file name has been requested without a base.
	requestCounts      map[[2]int]int
	cancelledSequences map[uint64]bool
	shiftCount         int
	// A cancelled update or a shift may waste one bundle: its other files are finished too, or else the start of a file is
	// repeated. bundleWasteCount counts the segments that this could explain, and fileWasteCount the others.
	fileWasteCount, bundleWasteCount int
}

type release struct {
	sequence uint64
	builds   map[string]*build
}

type workloadTag struct {
	reference        protocol.Reference
	latest, previous release
	rollbackSequence uint64
	// files are those of the latest push.
	files []buildFile
}

type workloadCredit struct {
	receiver *workloadRobot
	bundle   *encodedBundle
	segments protocol.SegmentRange
	result   site.Result
}

// newWorkload returns an idle site whose robots follow nothing yet.
func newWorkload(seed uint64, robotCount int) *workload {
	w := &workload{
		simulation: newSimulation(seed, robotCount, site.DefaultHolderTimeout), requestCounts: map[[2]int]int{}, cancelledSequences: map[uint64]bool{},
		planner: planner{map[object.Digest]*build{}, map[object.Digest]*buildPlan{}, map[string]*encodedBundle{}},
	}
	w.maxPlanningDelay = w.drawDuration(time.Second)
	for _, reference := range []protocol.Reference{{Repository: "app", Tag: "stable"}, {Repository: "app", Tag: "canary"}, {Repository: "maps", Tag: "stable"}} {
		tag := &workloadTag{reference: reference}
		w.pushFiles(tag)
		w.tags, tag.previous = append(w.tags, tag), tag.latest
	}
	for _, r := range w.robots {
		w.members = append(w.members, &workloadRobot{
			robot: r, platform: workloadPlatforms[0], files: map[buildFile]bool{}, segments: map[*encodedBundle]uint64{},
			searchResults: map[object.Digest]map[buildFile]bool{},
		})
	}
	return w
}

func (r *workloadRobot) addTags(tags ...*workloadTag) {
	for _, tag := range tags {
		r.tags, r.images = append(r.tags, &followedTag{workloadTag: tag, ready: tag.latest}), append(r.images, r.getBuild(tag.latest).Manifest)
	}
}

func (w *workload) generateFiles(count, size int) (files []buildFile) {
	for range count {
		w.lastFileName++
		files = append(files, buildFile{name: w.lastFileName, size: size})
	}
	return files
}

// editFiles returns files with a new revision of every one whose index is a multiple of stride.
func (w *workload) editFiles(files []buildFile, stride int) []buildFile {
	files = slices.Clone(files)
	for index := 0; index < len(files); index += stride {
		files[index].revision = int(w.lastSequence)
	}
	return files
}

// pushFiles releases files for all platforms.
func (w *workload) pushFiles(tag *workloadTag, files ...[]buildFile) {
	builds := map[string]*build{}
	tag.files = slices.Concat(files...)
	for _, platform := range workloadPlatforms {
		builds[platform] = w.addBuild(tag.reference.Repository, platform, tag.files)
	}
	w.moveTag(tag, builds)
}

func (w *workload) moveTag(tag *workloadTag, builds map[string]*build) {
	w.lastSequence++
	tag.previous, tag.latest = tag.latest, release{w.lastSequence, builds}
	w.tracef("%s moves to %.4s and %.4s", tag.reference, builds[workloadPlatforms[0]].Manifest.Hex(), builds[workloadPlatforms[1]].Manifest.Hex())
}

// revertTag is a rollback or a pause, or else the end of that pause.
func (w *workload) revertTag(tag *workloadTag) {
	isPaused := tag.rollbackSequence == tag.latest.sequence
	if w.moveTag(tag, tag.previous.builds); !isPaused {
		tag.rollbackSequence = tag.latest.sequence
	}
}

// switchOff allows exactly the segments in flight to be requested again.
func (w *workload) switchOff(r *workloadRobot, duration time.Duration) {
	w.tracef("%s is switched off", r.name)
	w.injectFault(crash, []*robot{r.robot}, func() time.Duration { return duration })
	w.shiftCount++
	w.credits = slices.DeleteFunc(w.credits, func(credit *workloadCredit) bool {
		if credit.receiver == r {
			credit.visitSegments(func(file buildFile, offset int) { w.requestCounts[[2]int{file.name, offset}]-- })
		}
		return credit.receiver == r
	})
}

// visitSegments visits the remaining segments of c, except deltas.
func (c *workloadCredit) visitSegments(visit func(file buildFile, offset int)) {
	index := -c.segments.FirstSegment
	for _, next := range c.bundle.pieces {
		for offset := range next.length {
			if index++; next.base.size == 0 && index > 0 && index <= c.segments.SegmentCount {
				visit(next.file, next.offset+offset)
			}
		}
	}
}

// holdsSegment reports whether r stores the segment at offset of any revision of file.
func (r *workloadRobot) holdsSegment(file buildFile, offset int) bool {
	for stored, segments := range r.segments {
		for _, next := range stored.pieces {
			if index := offset - next.offset; next.file.resembles(file) && next.base.size == 0 && index >= 0 && index < next.length && segments>>index&1 != 0 {
				return true
			}
			segments >>= next.length
		}
	}
	for stored := range r.files {
		if stored.resembles(file) {
			return true
		}
	}
	return false
}

// hasRequestedFile reports whether a running robot is installing a matching file, or does so next.
func (w *workload) hasRequestedFile(isMatch func(buildFile) bool) bool {
	return slices.ContainsFunc(w.listRunningMembers(), func(r *workloadRobot) bool {
		return slices.ContainsFunc(r.tags, func(tag *followedTag) bool {
			return tag.ready.sequence < tag.latest.sequence && slices.ContainsFunc(r.getBuild(tag.latest).files, isMatch) ||
				tag.pending.sequence != 0 && slices.ContainsFunc(r.getBuild(tag.pending).files, isMatch)
		})
	})
}

// hasConcurrentRevision reports whether file is small, and a robot is installing another revision of it. Neither update
// waits for the other, because the registry compares only large files for resemblance.
func (w *workload) hasConcurrentRevision(file buildFile) bool {
	return file.size <= smallFileSize && w.hasRequestedFile(func(other buildFile) bool { return other.resembles(file) && other != file })
}

// isOnlyOnAbsentRobot leaves the waits for holders to the checker of the fault simulation.
func (w *workload) isOnlyOnAbsentRobot(file buildFile, offset int) bool {
	isHolder := func(r *workloadRobot) bool { return r.holdsSegment(file, offset) }
	return slices.ContainsFunc(w.members, isHolder) && !slices.ContainsFunc(w.listRunningMembers(), isHolder)
}

func (w *workload) queueCredit(r *workloadRobot, credit site.Credit, result site.Result) {
	queued := &workloadCredit{r, w.plans[credit.Plan].bundles[credit.Segments.Part-1], credit.Segments, result}
	w.credits = append(w.credits, queued)
	w.registry.record = w.registry.record.AddSender(w.registry.process)
	w.registry.sent[credit.Plan] = w.registry.sent[credit.Plan].Union(protocol.NewSegmentSet(credit.Segments, int64(queued.bundle.size)*segmentSize))
	queued.visitSegments(func(file buildFile, offset int) {
		key := [2]int{file.name, offset}
		isRepeated := w.requestCounts[key] > 0 && !w.isOnlyOnAbsentRobot(file, offset) && !w.hasConcurrentRevision(file)
		if w.requestCounts[key]++; !isRepeated && w.hasRequestedFile(file.resembles) {
			return
		}
		if w.tracef("plan %.4s wastes a segment of a file of size %d; repeated: %t", credit.Plan.Hex(), file.size, isRepeated); len(queued.bundle.pieces) == 1 && offset >= maxBundleSize {
			w.fileWasteCount++
		} else {
			w.bundleWasteCount++
		}
	})
}

func (w *workload) runTick() {
	w.runDueEvents()
	for count := 0; count < 2*segmentsPerTick && len(w.credits) > 0; count++ {
		credit := w.credits[0]
		credit.receiver.segments[credit.bundle] |= 1 << credit.segments.FirstSegment
		credit.segments.FirstSegment++
		if credit.segments.SegmentCount--; credit.segments.SegmentCount == 0 {
			w.credits = w.credits[1:]
			w.deliverResult(credit.receiver.robot, 0, credit.result)
		}
	}
	for _, index := range w.random.Perm(len(w.members)) {
		w.stepMember(w.members[index])
	}
}

func (w *workload) runFor(duration time.Duration) {
	for endTime := w.now + duration; w.now < endTime; {
		w.runTick()
	}
}

// finishUpdates runs until every robot is up to date, and returns an error if that has cost too much.
func (w *workload) finishUpdates() error {
	isOutdated := func(r *workloadRobot) bool {
		return slices.ContainsFunc(r.tags, func(tag *followedTag) bool { return tag.ready.sequence < tag.latest.sequence })
	}
	for w.activityTime = w.now; slices.ContainsFunc(w.members, isOutdated); w.runTick() {
		if len(w.credits) > 0 || len(w.listRunningMembers()) < len(w.members) {
			w.activityTime = w.now
		}
		if w.now > w.activityTime+3*maxIdleDuration || w.now > time.Hour {
			return fmt.Errorf("at %s, a robot lacks an image, and the uplink has been idle since %s", w.now, w.activityTime)
		}
	}

	sharedCount, interruptionCount := int(w.lastSequence)*maxSharedSegments, len(w.cancelledSequences)+w.shiftCount
	if w.fileWasteCount > sharedCount || w.bundleWasteCount > sharedCount+interruptionCount*maxBundleSize {
		return fmt.Errorf("%d segments within large files and %d others were repeated or not needed, after %d interruptions",
			w.fileWasteCount, w.bundleWasteCount, interruptionCount)
	}
	return nil
}

func (w *workload) runRandomReleases() error {
	for _, r := range w.members {
		r.platform = workloadPlatforms[w.random.IntN(4)/3]
		for _, index := range w.random.Perm(len(w.tags))[:1+w.random.IntN(len(w.tags))] {
			r.addTags(w.tags[index])
		}
	}

	eventKindCount := 6 + w.random.IntN(3) // Two thirds of the sites work in shifts.
	for range 12 {
		switch tag, kind := w.tags[w.random.IntN(len(w.tags))], w.random.IntN(eventKindCount); {
		case kind < 4:
			w.pushFiles(tag, w.drawFiles(tag))
		case kind < 6:
			w.revertTag(tag)
		default:
			w.switchOff(w.members[w.random.IntN(len(w.members))], time.Second+w.drawDuration(maxFaultDuration))
		}
		w.runFor(w.drawDuration(time.Second << w.random.IntN(6)))
	}
	return w.finishUpdates()
}

// drawFiles returns the next build of tag: some files of its last one or of another tag, perhaps edited, and new ones.
func (w *workload) drawFiles(tag *workloadTag) []buildFile {
	if w.random.IntN(3) == 0 {
		tag = w.tags[w.random.IntN(len(w.tags))]
	}
	keptShare := w.random.Float64() * 2
	files := slices.DeleteFunc(slices.Clone(tag.files), func(buildFile) bool { return w.random.Float64() > keptShare })
	if stride := w.random.IntN(4); stride > 0 {
		files = w.editFiles(files, stride)
	}
	added := slices.Concat(w.generateFiles(w.random.IntN(3), 40+w.random.IntN(200)), w.generateFiles(w.random.IntN(2)*w.random.IntN(120), smallFileSize))
	return slices.Insert(files, w.random.IntN(len(files)+1), added...)
}
