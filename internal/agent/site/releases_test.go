package site_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestSimulatedReleasesCostOnlyTheirMissingBytes(t *testing.T) {
	t.Parallel()
	runSchedules(t, func(seed uint64) error { return newWorkload(seed, 1+int(seed%4)).runRandomReleases() })
}

func TestSimulatedDownloadsDoNotReuseEachOtherWithoutEnd(t *testing.T) {
	t.Parallel()
	require.NoError(t, newWorkload(14979, 4).runRandomReleases())
}

// releaseSequences run on three robots that follow stable and maps. Only the last one follows canary.
var releaseSequences = map[string]func(w *workload, stable, canary, maps *workloadTag){
	"skipped build with an edited file": func(w *workload, stable, _, _ *workloadTag) {
		library, model := w.generateFiles(1, 100), w.generateFiles(1, 600)
		w.pushFiles(stable, library, model)
		w.runFor(12 * time.Second)
		w.pushFiles(stable, library, w.editFiles(model, 1))
		w.runFor(12 * time.Second)
		w.pushFiles(stable, stable.files, w.generateFiles(1, 10))
	},
	"concurrent tags after a rollback": func(w *workload, stable, _, maps *workloadTag) {
		tool, model := w.generateFiles(1, 40), w.generateFiles(1, 400)
		w.pushFiles(stable, tool, w.generateFiles(1, 300))
		w.runFor(5 * time.Second)
		w.revertTag(stable)
		w.runFor(5 * time.Second)
		w.pushFiles(stable, w.editFiles(tool, 1), model)
		w.runFor(w.drawDuration(time.Second))
		w.pushFiles(maps, model)
	},
	"few files of a rolled-back or superseded build": func(w *workload, stable, _, _ *workloadTag) {
		w.pushFiles(stable, w.generateFiles(300, smallFileSize))
		w.runFor(4 * time.Second)
		if w.random.IntN(2) == 0 {
			w.revertTag(stable)
			w.runFor(5 * time.Second)
		}
		w.pushFiles(stable, slices.DeleteFunc(slices.Clone(stable.files), func(file buildFile) bool { return file.name%60 != 15 }))
	},
	"edited small files of a rolled-back build": func(w *workload, stable, _, _ *workloadTag) {
		w.pushFiles(stable, w.generateFiles(300, smallFileSize))
		w.runFor(25 * time.Second)
		w.revertTag(stable)
		w.runFor(5 * time.Second)
		files := stable.files
		if hasHotfix := w.random.IntN(2) == 0; hasHotfix {
			w.pushFiles(stable, w.generateFiles(1, 1))
			w.runFor(10 * time.Second)
		}
		w.pushFiles(stable, w.editFiles(files, 1))
	},
	"new leader that has missed the rolled-back build": func(w *workload, stable, _, _ *workloadTag) {
		w.switchOff(w.members[0], 40*time.Second)
		w.pushFiles(stable, w.generateFiles(300, smallFileSize))
		w.runFor(30 * time.Second)
		w.revertTag(stable)
		w.runFor(5 * time.Second)
		w.switchOff(w.members[1], 20*time.Second)
		w.switchOff(w.members[2], 20*time.Second)
		w.runFor(30 * time.Second)
		w.pushFiles(stable, w.editFiles(stable.files, 1))
	},
	"other updates during a pause": func(w *workload, stable, canary, maps *workloadTag) {
		shared := w.generateFiles(1, 100)
		w.pushFiles(stable, w.generateFiles(1, 600), shared)
		w.runFor(20 * time.Second)
		w.revertTag(stable)
		for _, tag := range []*workloadTag{maps, canary, maps, maps} {
			w.pushFiles(tag, shared, w.generateFiles(1, 1))
			w.runFor(15 * time.Second)
		}
		w.revertTag(stable)
	},
	"robot returns to its own download": func(w *workload, stable, canary, _ *workloadTag) {
		fix := w.generateFiles(1, 1+w.random.IntN(30))
		w.switchOff(w.members[0], 30*time.Second)
		w.switchOff(w.members[1], 30*time.Second)
		w.pushFiles(canary, fix, w.generateFiles(1, 450))
		w.runFor(25 * time.Second)
		w.switchOff(w.members[2], site.DefaultHolderTimeout+time.Minute)
		w.runFor(site.DefaultHolderTimeout + 30*time.Second)
		w.pushFiles(stable, fix)
	},
	"robot returns with a rolled-back download whose record has expired": func(w *workload, stable, _, _ *workloadTag) {
		w.switchOff(w.members[0], 40*time.Second)
		w.switchOff(w.members[1], 40*time.Second)
		w.pushFiles(stable, w.generateFiles(1, 900))
		w.runFor(30 * time.Second)
		w.revertTag(stable)
		w.runFor(5 * time.Second)
		w.switchOff(w.members[2], site.DefaultHolderTimeout+time.Minute)
		w.runFor(site.DefaultHolderTimeout + 70*time.Second)
		w.pushFiles(stable, w.editFiles(stable.files, 1))
	},
	"robot returns to an abandoned build": func(w *workload, stable, _, _ *workloadTag) {
		w.pushFiles(stable, w.generateFiles(1, 500))
		w.runFor(4 * time.Second)
		w.switchOff(w.members[2], 45*time.Second)
		w.runFor(15 * time.Second)
		for range 4 {
			w.pushFiles(stable, w.generateFiles(1, 1))
			w.runFor(6 * time.Second)
		}
		w.pushFiles(stable, w.generateFiles(1, 900))
	},
	"bases arrive for the inputs that two updates take from a stopped plan": func(w *workload, stable, canary, maps *workloadTag) {
		shared := w.generateFiles(600, smallFileSize)
		w.pushFiles(canary, shared)
		w.runFor(4 * time.Second)
		w.pushFiles(stable, shared, w.generateFiles(1, 1))
		w.pushFiles(maps, shared)
		w.runFor(4 * time.Second)
		w.revertTag(canary)
		w.runFor(4 * time.Second)
		w.pushFiles(canary, w.editFiles(shared[450:], 1))
	},
	"a concurrent update finishes with other revisions of small files": func(w *workload, stable, canary, _ *workloadTag) {
		w.maxPlanningDelay = 2 * time.Second
		files := w.generateFiles(100, smallFileSize)
		w.pushFiles(stable, files)
		w.pushFiles(canary, w.editFiles(files, 1), w.generateFiles(1, 100))
	},
	"peers return with most files": func(w *workload, stable, _, _ *workloadTag) {
		w.switchOff(w.members[2], 70*time.Second)
		w.pushFiles(stable, w.generateFiles(1, 300), w.generateFiles(50, 7))
		w.runFor(time.Minute)
		w.switchOff(w.members[0], site.DefaultHolderTimeout+20*time.Second)
		w.switchOff(w.members[1], site.DefaultHolderTimeout+20*time.Second)
		w.pushFiles(stable, w.editFiles(stable.files, 100))
	},
}

func TestSimulatedReleaseSequencesCostOnlyTheirMissingBytes(t *testing.T) {
	t.Parallel()
	for name, runSequence := range releaseSequences {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(8) {
				w := newWorkload(seed, 3)
				for _, r := range w.members {
					r.addTags(w.tags[0], w.tags[2])
				}
				w.members[2].addTags(w.tags[1])
				w.runFor(15 * time.Second)
				runSequence(w, w.tags[0], w.tags[1], w.tags[2])
				require.NoError(t, w.finishUpdates(), "seed %d", seed)
			}
		})
	}
}

func TestSimulatedStoppedPlansRepeatNoPartOfAFile(t *testing.T) {
	t.Parallel()
	for description, seeds := range map[string][]uint64{
		"a plan that never ran has the first bundles of another":     {3335, 5829, 8783, 11766, 12138, 13174},
		"a file ends in a bundle with complete files":                {2125, 4048},
		"a small delta yields the base of a large file":              {1902, 10814},
		"only an absent robot has the rest of a stopped plan":        {6245},
		"a robot returns with a plan that has no record":             {20626, 45633, 46999},
		"a limited plan is about to download the file":               {32724},
		"a stopped plan only lists a resumed plan's started file":    {21491, 25306, 32233, 57283, 58490, 59790},
		"three or more builds overlap":                               {21671, 30089, 32369},
		"a successor's started plan is accepted before its review":   {420183},
		"two downloads keep each other's inputs scheduled":           {100570, 108310, 109429},
		"only a deleted plan could name a follower's files as bases": {101969, 103514},
		"an input needs unclaimed segments of a third plan":          {108795},
		"a plan without segments is the source of a received delta":  {509592},
		"a plan is cancelled while a request claims it":              {687338},
		"a plan that has only inputs yields bases":                   {690919},
		"only a peer stores a delta and its empty source":            {1400111},
		"a tag returns to a manifest that another tag requests":      {701481},
		"two downloads keep inputs for which bases have arrived":     {1116538},
		"a concurrent update finishes with bases for small files":    {1239314},
		"only the leader stores a source that has never run":         {1311983},
	} {
		for _, seed := range seeds {
			assert.NoError(t, newWorkload(seed, 1+int(seed%4)).runRandomReleases(), "%s, seed %d", description, seed)
		}
	}
}

// A robot has copied a file for an unfinished update. Only an image of an absent robot names that file.
func TestSimulatedCopiedFileOfAnAbsentRobotsImageIsABase(t *testing.T) {
	t.Parallel()
	t.Run("file of an unfinished image", func(t *testing.T) {
		w := newWorkload(0, 2)
		stable, canary, maps, leader, holder := w.tags[0], w.tags[1], w.tags[2], w.members[0], w.members[1]
		holder.platform = workloadPlatforms[1]
		leader.addTags(stable, maps)
		holder.addTags(canary)
		copied := w.generateFiles(1, 200)
		w.pushFiles(canary, copied)
		require.NoError(t, w.finishUpdates())
		w.pushFiles(stable, copied, w.generateFiles(1, 900))
		w.runFor(5 * time.Second)
		require.True(t, leader.files[copied[0]])

		w.switchOff(holder, time.Minute)
		w.pushFiles(maps, w.editFiles(copied, 1))
		require.NoError(t, w.finishUpdates())
	})
	for name, seed := range map[string]uint64{
		"base that the leader has staged": 681558, "file that a successor has copied": 702685,
		"base from another repository": 801402, "base on a former leader": 811163,
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, newWorkload(seed, 1+int(seed%4)).runRandomReleases())
		})
	}
}

func TestKnownIssueConcurrentUpdatesRepeatASmallSharedFile(t *testing.T) {
	t.Parallel()
	w := newWorkload(0, 1)
	stable, maps := w.tags[0], w.tags[2]
	w.members[0].addTags(stable, maps)
	shared := w.generateFiles(1, 1)
	w.pushFiles(stable, shared, w.generateFiles(1, 1))
	w.pushFiles(maps, shared, w.generateFiles(1, 1))
	require.NoError(t, w.finishUpdates())
	requestCount := w.requestCounts[[2]int{shared[0].name, 0}]
	testenv.ExpectFailure(t, requestCount <= 1, "the shared file was requested", requestCount, "times")
}

func TestSimulatedSmallUpdateCopiesNoCancelledPlanFromPeers(t *testing.T) {
	t.Parallel()
	w := newWorkload(0, 2)
	stable, leader, peer := w.tags[0], w.members[0], w.members[1]
	leader.addTags(stable)
	peer.addTags(stable)
	w.switchOff(leader, 35*time.Second)
	w.pushFiles(stable, w.generateFiles(300, smallFileSize))
	w.runFor(25 * time.Second)
	w.revertTag(stable)
	w.runFor(5 * time.Second)
	w.switchOff(peer, 20*time.Second)
	w.runFor(30 * time.Second)
	cancelled := peer.storedPlans[0].ID

	w.pushFiles(stable, w.generateFiles(1, 7))
	require.NoError(t, w.finishUpdates())
	require.True(t, leader.machine.IsLeader())
	require.False(t, leader.hasPlan(cancelled))
}
