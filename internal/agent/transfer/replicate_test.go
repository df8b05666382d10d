package transfer

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/peer/peertest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

type testRobot struct{ *Store }

func startMesh(t testing.TB, robot string) (mesh *peer.Mesh, stop func()) {
	return peertest.Start(t, peertest.NewConfig(t, "cluster", t.Name(), robot))
}

// startRobots returns robots that are not connected yet.
func startRobots(t testing.TB, count int) (robots []testRobot, meshes []*peer.Mesh) {
	for index := range count {
		directory := t.TempDir()
		mesh, _ := startMesh(t, fmt.Sprintf("robot-%02d", index))
		store := Open(Config{Directory: directory, Trust: testTrust, Mesh: mesh})
		peertest.RunInBackground(t, store.Run)
		robots, meshes = append(robots, testRobot{store}), append(meshes, mesh)
	}
	return robots, meshes
}

func (r testRobot) waitForTransfer(t testing.TB, plan testPlan) *Transfer {
	testenv.WaitUntil(t, func() bool { return r.FindTransfer(plan.id) != nil })
	return r.FindTransfer(plan.id)
}

func (r testRobot) startDownload(t testing.TB, plan testPlan) *Transfer {
	transfer := plan.addTo(t, r.Store)
	r.SetOrigins(plan.id)
	return transfer
}

// startFaultyPeer announces every part of plan and answers requests for items with handle.
func startFaultyPeer(t testing.TB, name string, plan testPlan, handle func(context.Context, itemsRequest, *protocol.ResponseStream) error) *peer.Mesh {
	mesh, _ := startMesh(t, name)
	peer.HandleStream(mesh, itemsRoute, handle)
	fullInventory := inventory{Described: protocol.NewFullSegmentSet(), Present: protocol.NewFullSegmentSet()}
	mesh.SetState(stateTopic, protocol.Marshal([]announcement{{Plan: plan.id, inventory: fullInventory}}))
	return mesh
}

func TestEveryRobotReceivesTheOriginsTransfer(t *testing.T) {
	t.Parallel()
	robots, meshes := startRobots(t, 8)
	peertest.Connect(t, meshes...)
	plan := newTestPlan("plan", 300, 40*segmentSize+5, 0, 9*segmentSize)
	origin := robots[5].startDownload(t, plan)
	plan.putMissing(t, origin)
	for _, robot := range robots {
		plan.requireContent(t, robot.waitForTransfer(t, plan))
	}
	for _, mesh := range meshes {
		waitForCopy(t, origin, mesh.Name(), origin.Progress().LocalBytes, false)
	}

	// A robot that removes the transfer does not adopt it again.
	require.NoError(t, robots[0].Remove(plan.id))
	testenv.WaitUntil(t, func() bool { return len(robots[5].DescribePlans()[plan.id].Copies) == len(robots)-1 })
	nextPlan := newTestPlan("next", 1)
	robots[5].startDownload(t, nextPlan)
	robots[0].waitForTransfer(t, nextPlan)
	require.Len(t, robots[0].List(), 1)
}

func TestSmallPlanArrivesWithItsParts(t *testing.T) {
	t.Parallel()
	robots, meshes := startRobots(t, 1)
	plan := newTestPlan("plan", 300, segmentSize+5)
	plan.putMissing(t, robots[0].startDownload(t, plan))
	mesh, _ := startMesh(t, "follower")
	follower := Open(Config{Directory: t.TempDir(), Trust: testTrust, Mesh: mesh}) // It does not run, and so requests no items.
	peertest.Connect(t, meshes[0], mesh)

	testenv.WaitUntil(t, func() bool {
		_, err := follower.Fetch(t.Context(), plan.id)
		return err == nil
	})
	require.True(t, follower.FindTransfer(plan.id).Progress().IsComplete)
}

func TestSuccessorDownloadsOnlyWhatNoLiveRobotHolds(t *testing.T) {
	t.Parallel()
	robots, meshes := startRobots(t, 3)
	plan := newTestPlan("plan", 20*segmentSize)
	plan.putSegments(t, plan.addTo(t, robots[0].Store), 0, Range{0, 5})
	plan.putSegments(t, plan.addTo(t, robots[1].Store), 0, Range{3, 4}, Range{9, 2})
	peertest.Connect(t, meshes...)

	successor, err := robots[2].Fetch(t.Context(), plan.id)
	require.NoError(t, err)
	require.NoError(t, successor.PutDescriptor(0, plan.descriptors[0]))
	testenv.WaitUntil(t, func() bool { return successor.Progress().LocalBytes == 9*segmentSize })
	require.Equal(t, []Range{{7, 2}, {11, 9}}, successor.findMissing(0))
	robots[2].SetOrigins(plan.id)
	plan.putMissing(t, successor)
	for _, robot := range robots {
		plan.requireContent(t, robot.FindTransfer(plan.id))
	}
}

func TestCopyOfAPeerLastsAsLongAsItsMembership(t *testing.T) {
	t.Parallel()
	robots, meshes := startRobots(t, 1)
	other, stopOther := startMesh(t, "other")
	peertest.Connect(t, meshes[0], other)
	plan := newTestPlan("plan", 10*segmentSize)
	origin := robots[0].startDownload(t, plan)
	plan.putSegments(t, origin, 0, Range{0, 6})
	peer.HandleStream(other, itemsRoute, waitForCancellation)
	other.SetState(stateTopic, protocol.Marshal([]announcement{{Plan: plan.id, inventory: inventory{Present: protocol.SegmentSet{0, 8}, Synced: protocol.SegmentSet{0, 4}}}}))
	waitForCopy(t, origin, "other", 4*segmentSize, false)
	require.Equal(t, []Range{{8, 2}}, origin.findMissing(0))

	stopOther()
	testenv.WaitUntil(t, func() bool { return slices.Equal([]Range{{6, 4}}, origin.findMissing(0)) })
}

func TestFailingPeerIsUnresponsiveAndACorruptOneHasNoCopy(t *testing.T) {
	t.Parallel()
	robots, meshes := startRobots(t, 1)
	plan := newTestPlan("plan", segmentSize)
	plan.putMissing(t, plan.addTo(t, robots[0].Store))
	peertest.Connect(t, meshes[0], startFaultyPeer(t, "holder", plan, waitForCancellation))

	meshes[0].RecordFetch("holder", peer.ErrStalled)
	require.True(t, robots[0].DescribePlans()[plan.id].Copies["holder"].IsUnresponsive)
	meshes[0].RecordFetch("holder", object.ErrCorrupt)
	require.NotContains(t, robots[0].DescribePlans()[plan.id].Copies, "holder")
}

func waitForCancellation(ctx context.Context, _ itemsRequest, _ *protocol.ResponseStream) error {
	<-ctx.Done()
	return ctx.Err()
}

func sendCorruptSegment(_ context.Context, _ itemsRequest, output *protocol.ResponseStream) error {
	return output.SendFrame(make([]byte, segmentSize))
}

func TestFaultyParentsAreBypassed(t *testing.T) {
	t.Parallel()
	robots, meshes := startRobots(t, 10)
	plan := newTestPlan("plan", 30*segmentSize)
	plan.putMissing(t, robots[0].startDownload(t, plan))
	// These names sort first, so they are all the children of the origin.
	idle, _ := startMesh(t, "idle")
	peertest.Connect(t, append(meshes, idle, startFaultyPeer(t, "hung", plan, waitForCancellation), startFaultyPeer(t, "corrupt", plan, sendCorruptSegment))...)
	for _, robot := range robots {
		plan.requireContent(t, robot.waitForTransfer(t, plan))
	}
}

func TestSegmentsOfACorruptPeerAreMissing(t *testing.T) {
	t.Parallel()
	robots, meshes := startRobots(t, 1)
	plan := newTestPlan("plan", 4*segmentSize)
	transfer := plan.addTo(t, robots[0].Store)
	peertest.Connect(t, meshes[0], startFaultyPeer(t, "corrupt", plan, sendCorruptSegment))
	testenv.WaitUntil(t, func() bool { return slices.Equal([]Range{{0, 4}}, transfer.findMissing(0)) })
}

func TestCorruptStoredSegmentIsRepairedFromAPeer(t *testing.T) {
	t.Parallel()
	robots, meshes := startRobots(t, 2)
	plan := newTestPlan("plan", 4*segmentSize)
	for _, robot := range robots {
		plan.putMissing(t, plan.addTo(t, robot.Store))
	}
	damaged := robots[0].FindTransfer(plan.id)
	require.NoError(t, writeFileAt(damaged.parts[0].path, []byte("corrupt"), segmentSize))
	_, isHeld := damaged.readItem(item{Segment: 1}, make([]byte, segmentSize))
	require.False(t, isHeld)
	require.Equal(t, []Range{{1, 1}}, damaged.findMissing(0))
	peertest.Connect(t, meshes...)
	plan.requireContent(t, damaged)
}

func TestPeerThatCannotWriteAnnouncesThatAndRecovers(t *testing.T) {
	t.Parallel()
	robots, meshes := startRobots(t, 2)
	require.NoError(t, os.Remove(robots[1].partDirectory))
	plan := newTestPlan("plan", 4*segmentSize)
	origin, failing := robots[0].startDownload(t, plan), plan.addTo(t, robots[1].Store)
	peertest.Connect(t, meshes...)
	waitForCopy(t, origin, meshes[1].Name(), 0, false)
	plan.putMissing(t, origin)
	waitForCopy(t, origin, meshes[1].Name(), 0, true)

	require.NoError(t, os.Mkdir(robots[1].partDirectory, 0o700))
	plan.requireContent(t, failing)
}

func TestTreeGivesEachRobotOneParent(t *testing.T) {
	t.Parallel()
	names := []string{"a", "b", "c", "d", "e", "f", "g", "h", "i"}
	parents, expectedParents := map[string]string{}, map[string]string{"e": ""}
	for index, name := range names {
		position := computeTreePosition(name, "e", slices.Delete(slices.Clone(names), index, index+1))
		require.LessOrEqual(t, len(position.children), treeFanout)
		parents[name] = position.parent
		for _, child := range position.children {
			expectedParents[child] = name
		}
	}
	require.Equal(t, expectedParents, parents)
}

func TestSourcesAreTheParentThenPeersThenTheOrigin(t *testing.T) {
	t.Parallel()
	var replicas []replica
	for _, name := range []string{"parent", "peer", "origin"} {
		replicas = append(replicas, replica{&peer.Member{Name: name}, &announcement{inventory: inventory{Present: protocol.NewPartSet(0, 1)}}})
	}
	tree := treePosition{origin: "origin", parent: "parent", rank: 10}
	require.Equal(t, []peer.Source{
		{Member: replicas[0].Member}, {Member: replicas[1].Member, Delay: peerDelay}, {Member: replicas[2].Member, Delay: 2 * time.Second, IsFallback: true},
	}, tree.listSources(replicas, item{}))
	require.Empty(t, tree.listSources(replicas, item{Part: 1}))
}

// BenchmarkReplication downloads at a fixed rate, and reports how many copies the origin sends and how
// long after the origin the last robot is complete.
func BenchmarkReplication(b *testing.B) {
	for _, parameters := range []struct {
		robotCount, segmentCount int
		bitsPerSecond            float64
	}{{30, 64, 2e6}, {30, 96, 5e6}, {30, 512, 1e10}, {2, 4096, 1e10}} {
		b.Run(fmt.Sprintf("robots=%d,Mbps=%.0f", parameters.robotCount, parameters.bitsPerSecond/1e6), func(b *testing.B) {
			robots, meshes := startRobots(b, parameters.robotCount)
			peertest.Connect(b, meshes...)
			b.SetBytes(int64(parameters.segmentCount) * segmentSize)
			for iteration := 0; b.Loop(); iteration++ {
				b.StopTimer()
				plan := newTestPlan(fmt.Sprint(iteration), slices.Repeat([]int{32*segmentSize - iteration}, parameters.segmentCount/32)...)
				b.StartTimer()
				measureDownload(b, robots, plan, rate.NewLimiter(rate.Limit(parameters.bitsPerSecond/8), segmentSize))
			}
		})
	}
}

func measureDownload(b *testing.B, robots []testRobot, plan testPlan, uplink *rate.Limiter) {
	origin := robots[0].startDownload(b, plan)
	for index := range 32 * len(plan.contents) {
		require.NoError(b, uplink.WaitN(b.Context(), segmentSize))
		plan.putSegments(b, origin, index/32, Range{index % 32, 1})
	}
	end := time.Now()
	for _, robot := range robots {
		transfer := robot.waitForTransfer(b, plan)
		testenv.WaitUntil(b, func() bool { return transfer.Progress().IsComplete })
	}
	progress := origin.Progress()
	b.ReportMetric(time.Since(end).Seconds(), "lag-s")
	b.ReportMetric(float64(progress.ServedBytes)/float64(progress.LocalBytes), "origin-copies")
}
