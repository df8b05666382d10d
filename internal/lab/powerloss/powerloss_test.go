package powerloss_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

var (
	cutCount    = flag.Int("cuts", 4, "minimum number of power losses inside activations and binary switches")
	robotCount  = flag.Int("robots", 4, "number of robots, which run concurrently and share -cuts")
	siteSize    = flag.Int("site-size", 3, "number of robots at each site; the last site has the remainder")
	seed        = flag.Uint64("seed", 1, "seed of the updates, and of the target phase and delay of each power loss")
	hookTimeout = flag.Duration("hook-timeout", 0, "--hook-timeout of the agents; 0 keeps the default and omits the updates that fail by timeout")
	executable  = flag.String("wisp", "", "path of the wisp binary (default: built from the working tree)")
)

const (
	// maxCutsPerUpdate is below the three interruptions that make a correct version fail.
	maxCutsPerUpdate = 2
	// uninterruptedFraction of the updates have no power loss, so that one container runs throughout.
	uninterruptedFraction = 0.15
	minCutDelay           = 100 * time.Microsecond
	maxCutDelay           = 500 * time.Millisecond
)

// updateKinds lists the versions that are published together. The first fastKindCount need no timeout to fail.
var updateKinds = [][]defect{
	{correctRelease}, {failingHook}, {correctBinary}, {exitingBinary}, {failingHook, correctBinary}, {correctRelease, invalidBinary},
	{failingCheck}, {hangingBinary},
}

const fastKindCount = 6

// counters is safe for concurrent use.
type counters struct {
	mutex  sync.Mutex
	values map[string]int
}

func (c *counters) incrementCounter(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.values[name]++
}

func TestPowerLossesLeaveACompleteReleaseAndAWorkingAgent(t *testing.T) {
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "runc")
	if *executable == "" {
		*executable = testenv.BuildWisp(t)
	}
	bed, err := testbed.Start(t.Context(), testbed.Config{Executable: *executable, Directory: t.TempDir(), NodeCount: 1, Seed: *seed})
	require.NoError(t, err)
	defer func() { require.NoError(t, bed.Close()) }()

	counts := &counters{values: map[string]int{}}
	var site *testbed.Site
	var robots []*robot
	for index := range *robotCount {
		if index%*siteSize == 0 {
			site, err = bed.AddSite(bed.Context(), fmt.Sprint("site", index), link.UplinkConfig{}, link.LANConfig{})
			require.NoError(t, err)
		}
		robots = append(robots, newRobot(t, bed, site, index, counts))
		defer robots[index].removeRobot(t) // It outlives its subtest, because its peers may wait for it.
	}

	var group sync.WaitGroup
	for index, r := range robots { // Unlike t.Parallel, this does not depend on the number of cores.
		group.Go(func() {
			t.Run(fmt.Sprint("robot", index), func(t *testing.T) {
				r.startFirstRelease(t)
				r.runUpdates(index)
			})
		})
	}
	group.Wait()

	for _, name := range slices.Sorted(maps.Keys(counts.values)) {
		t.Logf("%4d %s", counts.values[name], name)
	}
}

// runUpdates continues until the robot has had its share of -cuts. Each kind of update is the first of some robot.
func (r *robot) runUpdates(index int) {
	kinds := updateKinds
	if *hookTimeout == 0 {
		kinds = kinds[:fastKindCount]
	}
	random := rand.New(rand.NewPCG(*seed, uint64(index)))

	kind := kinds[index%len(kinds)]
	for r.activationCutCount**robotCount < *cutCount {
		r.runUpdate(kind, random)
		kind = kinds[random.IntN(len(kinds))]
	}
}

// runUpdate publishes a version for each element of kind, interrupts their activation and verifies the result.
func (r *robot) runUpdate(kind []defect, random *rand.Rand) {
	var versions []*version
	for _, defect := range kind {
		versions = append(versions, r.pushVersion(defect))
	}
	for _, v := range versions {
		r.publishVersion(v)
	}

	isInterrupted := false
	for _, c := range r.drawCuts(versions, random) {
		if r.waitForPhase(c.version, c.target) == phaseFinished && c.target != phaseFinished {
			break
		}
		time.Sleep(c.delay)

		isInterrupted = true
		r.cutPower()
		r.countCut(c.version)
		r.verifyDisk()
		r.startContainer()
		r.startAgent()
	}

	for _, v := range versions {
		r.waitForPhase(v, phaseFinished)
	}
	r.verifyResult(versions)
	for _, v := range versions {
		r.counts.incrementCounter("updates: " + string(v.defect))
		if v.isAgent() && !isInterrupted {
			r.counts.incrementCounter("self-updates under one running container: " + string(v.defect))
		}
	}
}

// cut is a power loss at delay after version has reached target.
type cut struct {
	version *version
	target  phase
	delay   time.Duration
}

// drawCuts draws delays log-uniformly, because phases last from a millisecond to many seconds. Until a power loss has
// hit an activation, it aims only at activations, which keeps a short run short.
func (r *robot) drawCuts(versions []*version, random *rand.Rand) []cut {
	cuts := make([]cut, 1+random.IntN(maxCutsPerUpdate))
	for index := range cuts {
		v := versions[random.IntN(len(versions))]
		phases := v.listPhases()
		if r.activationCutCount > 0 {
			phases = append(phases, phaseDownload, phaseFinished)
		}
		delay := float64(minCutDelay) * math.Pow(float64(maxCutDelay/minCutDelay), random.Float64())
		cuts[index] = cut{version: v, target: phases[random.IntN(len(phases))], delay: time.Duration(delay)}
	}
	if r.activationCutCount > 0 && random.Float64() < uninterruptedFraction {
		return nil
	}

	slices.SortFunc(cuts, func(a, b cut) int { return cmp.Compare(a.target, b.target) })
	return cuts
}

// countCut attributes a power loss to the phase of v that the disk has kept.
func (r *robot) countCut(v *version) {
	actual := v.computePhase(r.listReferences()[v.reference].Pointer, r.readSelection())
	r.t.Logf("power loss: %s, %s", v.defect, actual)

	subject := "release"
	if v.isAgent() {
		subject = "self-update"
	}
	r.counts.incrementCounter(fmt.Sprintf("power losses: %s, %s", subject, actual))
	if actual != phaseDownload && actual != phaseFinished {
		r.activationCutCount++
		r.counts.incrementCounter("power losses inside activations and binary switches")
	}
}

// readFile fails t on any error.
func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}
