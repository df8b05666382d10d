package site_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSimulatedLimitedPlanDownloadsItsUnsharedFilesWithoutItsHolder(t *testing.T) {
	t.Parallel()
	for name, resumeDelay := range map[string]time.Duration{"other update runs": 8 * time.Second, "other update has finished": 50 * time.Second} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(3) {
				w := newWorkload(seed, 2)
				stable, canary, maps, leader, holder := w.tags[0], w.tags[1], w.tags[2], w.members[0], w.members[1]
				leader.addTags(stable, canary, maps)
				holder.addTags(stable)
				canary.reference.Repository = "video"
				shared, unshared, laterShared := w.generateFiles(1, 192), w.generateFiles(1, 640), w.generateFiles(1, 640)
				w.pushFiles(stable, w.generateFiles(1, 624), shared, unshared, laterShared)
				w.runFor(8 * time.Second)
				w.switchOff(leader, 20*time.Second)
				w.runFor(15 * time.Second)
				w.revertTag(stable)
				w.runFor(4 * time.Second)
				w.switchOff(holder, 4*time.Minute)
				w.runFor(20 * time.Second)

				w.pushFiles(maps, shared, w.generateFiles(1, 200))
				w.runFor(resumeDelay)
				require.Equal(t, 1, w.requestCounts[[2]int{shared[0].name, 0}], "seed %d", seed)
				w.revertTag(stable)
				w.runFor(10 * time.Second)
				w.pushFiles(canary, laterShared)
				w.runFor(2 * time.Minute)
				require.Nil(t, holder.process)
				require.Equal(t, 1, w.requestCounts[[2]int{unshared[0].name, unshared[0].size - 1}], "seed %d", seed)
				require.NoError(t, w.finishUpdates(), "seed %d", seed)
				require.Zero(t, w.fileWasteCount+w.bundleWasteCount, "seed %d", seed)
			}
		})
	}
}

// pauseWithoutHolder pushes files to the first tag, after a file of which only the second robot gets the rest. It pauses that
// update, and switches that robot off.
func (w *workload) pauseWithoutHolder(files ...[]buildFile) {
	stable, leader, holder := w.tags[0], w.members[0], w.members[1]
	leader.addTags(w.tags...)
	holder.addTags(stable)
	w.pushFiles(stable, w.generateFiles(1, 624), slices.Concat(files...))
	w.runFor(8 * time.Second)
	w.switchOff(leader, 20*time.Second)
	w.runFor(15 * time.Second)
	w.revertTag(stable)
	w.runFor(4 * time.Second)
	w.switchOff(holder, 4*time.Minute)
	w.runFor(20 * time.Second)
}

func TestSimulatedUnsentFileOfTwoPlansCrossesOnceWithoutTheirHolder(t *testing.T) {
	t.Parallel()
	const stable, maps = 0, 2
	for name, revertedTags := range map[string][]int{
		"other update is paused first": {maps, stable},
		"other update is paused later": {stable, maps},
		"other update is resumed too":  {maps, stable, maps},
		"updates alternate":            {maps, stable, maps, stable, maps, stable},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4) {
				w := newWorkload(seed, 2)
				shared, unsent := w.generateFiles(1, 192), w.generateFiles(2, 320)
				w.pauseWithoutHolder(shared, unsent)

				w.pushFiles(w.tags[maps], shared, w.generateFiles(1, 200), unsent)
				w.runFor(8 * time.Second)
				require.Equal(t, 1, w.requestCounts[[2]int{shared[0].name, 0}], "seed %d", seed)
				for _, index := range revertedTags {
					w.revertTag(w.tags[index])
					w.runFor(w.drawDuration(12 * time.Second))
				}
				w.runFor(108 * time.Second)
				require.Nil(t, w.members[1].process)
				for _, file := range unsent {
					require.Equal(t, 1, w.requestCounts[[2]int{file.name, 0}], "seed %d", seed)
				}
				require.NoError(t, w.finishUpdates(), "seed %d", seed)
				require.Zero(t, w.fileWasteCount+w.bundleWasteCount, "seed %d", seed)
			}
		})
	}
}

func TestSimulatedUpdatesThatResumeTogetherRepeatNoStartedFile(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := newWorkload(seed, 1)
		stable, maps, shared := w.tags[0], w.tags[2], w.generateFiles(1, 320)
		w.members[0].addTags(stable, maps)
		pauseUpdate := func(tag *workloadTag, files ...[]buildFile) {
			w.pushFiles(tag, files...)
			w.runFor(10 * time.Second)
			w.revertTag(tag)
			w.runFor(4 * time.Second)
		}
		pauseUpdate(maps, w.generateFiles(1, 640), shared)
		pauseUpdate(stable, shared, w.generateFiles(1, 320))

		w.revertTag(stable)
		w.revertTag(maps)
		require.NoError(t, w.finishUpdates(), "seed %d", seed)
		require.Zero(t, w.fileWasteCount+w.bundleWasteCount, "seed %d", seed)
	}
}

func TestSimulatedReviewKeepsTheNextUnsharedFileOfALimitedPlan(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w := newWorkload(seed, 2)
		shared, unsent, laterShared := w.generateFiles(1, 192), w.generateFiles(1, 1280), w.generateFiles(1, 64)
		w.pauseWithoutHolder(shared, unsent, laterShared)

		w.pushFiles(w.tags[2], shared, w.generateFiles(1, 960))
		w.runFor(4 * time.Second)
		w.revertTag(w.tags[0])
		w.runFor(40 * time.Second)
		// This image starts a review while the second update still has the whole uplink.
		w.tags[1].reference.Repository = "video"
		w.pushFiles(w.tags[1], laterShared)
		w.runFor(170 * time.Second)
		require.Nil(t, w.members[1].process)
		require.Equal(t, 1, w.requestCounts[[2]int{unsent[0].name, unsent[0].size - 1}], "seed %d", seed)
		require.NoError(t, w.finishUpdates(), "seed %d", seed)
	}
}

func TestSimulatedUnsentFileInASharedBundleDoesNotWaitForAHolder(t *testing.T) {
	t.Parallel()
	w := newWorkload(0, 2)
	shared, bundled := w.generateFiles(1, 192), w.generateFiles(2, maxBundleSize/2)
	w.pauseWithoutHolder(shared, bundled)

	w.pushFiles(w.tags[2], shared, bundled[:1])
	w.runFor(30 * time.Second)
	require.Equal(t, 1, w.requestCounts[[2]int{bundled[0].name, 0}])
	w.revertTag(w.tags[0])
	w.runFor(2 * time.Minute)
	require.Nil(t, w.members[1].process)
	require.Equal(t, 1, w.requestCounts[[2]int{bundled[1].name, 0}])
	require.NoError(t, w.finishUpdates())
	require.Zero(t, w.fileWasteCount+w.bundleWasteCount)
}
