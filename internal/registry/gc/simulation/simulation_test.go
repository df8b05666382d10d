// Package simulation runs the production metadata, pack store, push and collection code of several nodes in
// virtual time. Only etcd, the network and the digest index are models. A seed determines the workload, the
// faults and the delay of every message.
package simulation

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

var (
	firstSeed     = flag.Uint64("first-seed", 0, "seed of the first schedule")
	scheduleCount = flag.Uint64("schedules", 200, "number of schedules")
	printsTraces  = flag.Bool("trace", false, "log the metadata writes of every schedule")

	repositories = [...]string{"first", "second"}
	// totals count successful operations, to show that the schedules exercise the protocol.
	totals struct{ pushCount, collectionCount, removedPackCount, deletedVersionCount, restartCount atomic.Int64 }
)

// One seed in zoneSchedulePeriod also runs with zones. The period has no factor in common with the seed's other choices.
const zoneSchedulePeriod = 7

func TestSchedulesKeepEveryCommittedObject(t *testing.T) {
	// On one thread, goroutines that become runnable at the same virtual time rarely change their order.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	// The shared zstd coders contain channels, which must be created outside any bubble.
	zeros := make([]byte, pack.ChunkSize+1)
	_, err := pack.Entry{Digest: object.ComputeDigest(zeros[:100]), Size: 100}.DecodeChunk(pack.EncodeChunk(zeros[:100]))
	require.NoError(t, err)
	small := newWorkload(t, [3][]byte{testenv.GenerateContent(1, 100), testenv.GenerateContent(2, 200), testenv.GenerateContent(3, 300)})
	chunked := newWorkload(t, [3][]byte{testenv.GenerateContent(1, 100), testenv.GenerateContent(2, 200), zeros})
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		images := small
		if seed%25 == 0 {
			images = chunked
		}
		synctest.Test(t, func(t *testing.T) { runSchedule(t, seed, images, "") })
		if seed%zoneSchedulePeriod == 0 {
			zones := zoneLayouts[seed/zoneSchedulePeriod%uint64(len(zoneLayouts))]
			synctest.Test(t, func(t *testing.T) { runSchedule(t, seed, images, zones) })
		}
	}
	t.Logf("%d schedules: %d pushes, %d collections, %d removed packs, %d versions deleted by retention, %d restarts", *scheduleCount,
		totals.pushCount.Load(), totals.collectionCount.Load(), totals.removedPackCount.Load(), totals.deletedVersionCount.Load(), totals.restartCount.Load())
}

// runSchedule takes one of zoneLayouts, or "" for a cluster without zones.
func runSchedule(t *testing.T, seed uint64, images *workload, zones string) {
	// Shared reads outlive their callers until their own timeout, and the bubble must outlive them.
	t.Cleanup(func() { time.Sleep(time.Minute) })
	nodeCount, faultAction := 3+int(seed%2), injectFault
	if zones != "" {
		nodeCount, faultAction = len(zones), injectZoneFault
	}
	s := newSimulation(t, seed, images, nodeCount, zones)
	_, err := kv.NewTable[int](s.nodes[0].Load().metadata.KV, "format").Update(t.Context(), "version", func(int) int { return metadata.FormatVersion })
	require.NoError(t, err)
	_, err = s.nodes[0].Load().collector.SetPolicy(t.Context(), protocol.RetentionPolicy{Pattern: "*", KeepLast: uint32(seed / 2 % 2)})
	require.NoError(t, err)
	s.summarizeOnEachNode()

	var ctx context.Context
	ctx, s.stopActors = context.WithTimeout(t.Context(), 10*time.Minute)
	defer s.stopActors()
	s.hasFaults.Store(true)
	var actors sync.WaitGroup
	for index, act := range []action{pushVersion, pushVersion, moveTag, collectGarbage, collectGarbage, repairPacks, repairPacks, faultAction} {
		actors.Go(func() { s.runActor(ctx, rand.New(rand.NewPCG(seed, uint64(index))), act) })
	}
	actors.Wait()
	s.hasFaults.Store(false)
	if !t.Failed() {
		require.NoError(t, ctx.Err(), "seed %d: the actors did not finish", seed)
		s.requireConvergence()
	}
	if *printsTraces {
		t.Log(seed, s.trace)
	}
}

// action is one operation through a node. It may fail, because the invariants must hold regardless.
type action func(ctx context.Context, n *node, random *rand.Rand)

func (s *simulation) runActor(ctx context.Context, random *rand.Rand, act action) {
	for range 3 {
		time.Sleep(drawDuration(random, 500*time.Millisecond))
		timeout := time.Hour
		if isCrash := random.IntN(8) == 0; isCrash {
			timeout = drawDuration(random, 500*time.Millisecond)
		}
		actionContext, cancel := context.WithTimeout(ctx, timeout)
		n := s.nodes[random.IntN(len(s.nodes))].Load()
		context.AfterFunc(n.lifetime, cancel)
		act(actionContext, n, random)
		cancel()
	}
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func (s *simulation) drawVersion(random *rand.Rand) (gctest.Image, protocol.Reference) {
	image := s.workload.images[random.IntN(len(s.workload.images))]
	return image, image.Reference(repositories[0])
}

func drawTag(random *rand.Rand) protocol.Reference {
	return protocol.Reference{Repository: repositories[random.IntN(len(repositories))], Tag: "stable"}
}

func pushVersion(ctx context.Context, n *node, random *rand.Rand) {
	image, target := n.simulation.drawVersion(random)
	if random.IntN(3) == 0 {
		target = drawTag(random)
	}
	// One barrier for all requests of the push permits older reads than those of the server, which has one for each.
	if len(n.simulation.zonesByNode) > 0 {
		var endBarrier func()
		ctx, endBarrier = n.metadata.KV.WithBarrier(ctx)
		defer endBarrier()
	}
	if image.Push(ctx, n.ingest, n.packs, target) == nil {
		totals.pushCount.Add(1)
	}
}

// moveTag tags an existing version, which races with its deletion by retention.
func moveTag(ctx context.Context, n *node, random *rand.Rand) {
	time.Sleep(drawDuration(random, 500*time.Millisecond))
	if versions, _, _ := n.metadata.Versions.Table().List(ctx, ""); len(versions) > 0 {
		source := versions[random.IntN(len(versions))].Value.Reference()
		_, _ = n.metadata.Tags.SetTag(ctx, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: source, Target: drawTag(random)})
	}
}

func collectGarbage(ctx context.Context, n *node, random *rand.Rand) {
	if report, err := n.collector.CollectGarbage(ctx, protocol.CollectionRequest{MinGarbagePercent: random.IntN(2) * 30}); err == nil {
		if s := n.simulation; report.DamagedPackCount > 0 && !s.hasCorruptedReads.Load() {
			s.t.Errorf("seed %d: a collection reported %d intact packs as damaged", s.seed, report.DamagedPackCount)
		}
		totals.collectionCount.Add(1)
		totals.removedPackCount.Add(int64(report.RemovedPackCount))
		totals.deletedVersionCount.Add(int64(len(report.DeletedVersions)))
	}
}

func repairPacks(ctx context.Context, n *node, _ *rand.Rand) { _ = n.packs.ScanPacks(ctx) }

func injectFault(ctx context.Context, n *node, random *rand.Rand) {
	enableFault := func(isEnabled *atomic.Bool) {
		isEnabled.Store(true)
		time.Sleep(drawDuration(random, time.Second))
		isEnabled.Store(false)
	}
	// Half of the schedules have no restarts, which would displace other faults. 20 is the period of the seed's other choices.
	kindCount := 6 + 3*int(n.simulation.seed/20%2)
	switch random.IntN(kindCount) {
	case 0:
		n.eraseDisk()
	case 1, 2:
		enableFault(&n.isIsolated)
	case 3:
		n.simulation.hasCorruptedReads.Store(true)
		enableFault(&n.simulation.corruptsReads)
	case 6, 7:
		n.losePower(random)
	case 8:
		n.rollBackDisk(random)
	default:
		_, _ = n.metadata.Nodes.Table().Update(ctx, "node0", func(member metadata.Node) metadata.Node {
			member.IsDraining = !member.IsDraining
			return member
		})
	}
}

// eraseDisk deletes all replicas of the node, unless the schedule has already lost a disk.
func (n *node) eraseDisk() {
	if s := n.simulation; s.reserveDiskLoss() {
		for _, path := range s.listReplicaFiles(n.name) {
			_ = os.Remove(path) // Orphan cleanup may have been faster.
		}
	}
}

// reserveDiskLoss returns true once in a schedule.
func (s *simulation) reserveDiskLoss() (isFirst bool) {
	s.etcd.mutex.Lock()
	defer s.etcd.mutex.Unlock()
	isFirst, s.lostDiskCount = s.lostDiskCount == 0, 1
	return isFirst
}

func (s *simulation) listReplicaFiles(nodePattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(s.directory, nodePattern, "replicas", "*")) // The pattern is valid.
	return paths
}

// summarizeOnEachNode also brings the mirrors of all nodes up to date.
func (s *simulation) summarizeOnEachNode() (underReplicatedCount, packCount int) {
	for _, n := range s.listNodes() {
		summary, err := n.packs.SummarizeReplication(s.lifetime)
		require.NoError(s.t, err, "seed %d", s.seed)
		underReplicatedCount, packCount = summary.UnderReplicatedCount, summary.PackCount
	}
	return underReplicatedCount, packCount
}

// requireConvergence checks that, without faults, collection frees all garbage and repair restores all replicas.
func (s *simulation) requireConvergence() {
	t, ctx, first := s.t, s.lifetime, s.nodes[0].Load()
	for s.delayedMessageCount.Load() > 0 {
		time.Sleep(time.Second)
	}
	_, err := first.collector.CollectGarbage(ctx, protocol.CollectionRequest{})
	require.False(t, packstore.IsDataLoss(err), "%s with seed %d: %v", violationPrefix, s.seed, err)
	require.NoError(t, err, "seed %d", s.seed)
	remaining, err := first.collector.CollectGarbage(ctx, protocol.CollectionRequest{IsDryRun: true})
	require.NoError(t, err, "seed %d", s.seed)
	require.Zero(t, remaining.RemovedPackCount, "seed %d", s.seed)
	s.summarizeOnEachNode()
	for _, n := range slices.Repeat(s.listNodes(), 3) { // The passes copy, unlist and delete replicas.
		require.NoError(t, n.packs.ScanPacks(ctx), "seed %d", s.seed)
	}
	underReplicatedCount, packCount := s.summarizeOnEachNode()
	require.Zero(t, underReplicatedCount, "seed %d", s.seed)
	require.LessOrEqual(t, len(s.listReplicaFiles("*")), 3*packCount, "seed %d", s.seed)
	check, err := first.collector.CheckStorage(ctx, protocol.Empty{})
	require.NoError(t, err, "seed %d", s.seed)
	require.Empty(t, check.DamagedVersions, "%s with seed %d", violationPrefix, s.seed)
}
