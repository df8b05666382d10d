package standby

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

func createNodes(nodeCount int) (nodes metadata.Topology) {
	for index := range nodeCount {
		nodes = append(nodes, metadata.Node{Name: strconv.Itoa(index), Endpoint: strconv.Itoa(index)})
	}
	return nodes
}

func TestStandbyCountFollowsTheToleratedFailures(t *testing.T) {
	t.Parallel()
	service := &Service{config: Config{NodeName: "0"}}
	for nodeCount, expected := range map[int]int{1: 1, 3: 1, 4: 1, 5: 2, 9: 2} {
		nodes := createNodes(nodeCount)
		service.nodes.Store(&nodes)
		require.Equal(t, placement{standbyCount: expected}, service.getPlacement())
		nodes[0].Zone = "a"
		require.Equal(t, placement{zone: "a", standbyCount: 1}, service.getPlacement())
	}
}

func TestOnlyNodeWithMajorityConfirmsFailure(t *testing.T) {
	t.Parallel()
	for answeringCount, expected := range map[int]bool{1: false, 2: false, 3: true} {
		log, nodes, pingTime := newFailureLog(), createNodes(5), time.Now()
		for index, node := range nodes {
			log.recordAnswer(node.Endpoint, pingTime.Add(-time.Millisecond))
			if index < answeringCount {
				log.recordAnswer(node.Endpoint, pingTime.Add(time.Millisecond))
			}
		}
		require.True(t, log.recordFailure("4", pingTime, nodes))
		require.False(t, log.recordFailure("4", pingTime, nodes))
		alerts, _ := log.listAlerts(0)
		require.Equal(t, []protocol.NodeAlert{{Endpoint: "4", IsConfirmed: expected}}, alerts)
	}
}

func TestSessionsReturnSlowlyAndStop(t *testing.T) {
	t.Parallel()
	counts, state, startTime := map[string]int64{"a": 1000, "b": 1000, "c": 1000}, newBalancer(), time.Now()
	runInterval := func(now time.Time) (moveCount int) {
		observed := maps.Clone(counts)
		destinations := state.listDestinations(observed, func(string) time.Time { return time.Time{} }, now)
		for source, ownCount := range observed {
			for _, destination := range planMoves(ownCount, observed, destinations) {
				counts[source]--
				counts[destination]++
				moveCount++
			}
		}
		return moveCount
	}
	runInterval(startTime.Add(-time.Hour))
	counts["d"], counts["e"] = 0, 0

	var moveCounts []int
	for elapsed := time.Duration(0); elapsed < 3*time.Minute; elapsed += balanceInterval {
		moveCounts = append(moveCounts, runInterval(startTime.Add(elapsed)))
	}
	require.Zero(t, slices.Max(moveCounts[:minServingTime/balanceInterval]))
	require.LessOrEqual(t, slices.Max(moveCounts), 120)
	require.Zero(t, moveCounts[len(moveCounts)-1])
	for _, count := range counts {
		require.InDelta(t, 600, count, 60)
	}

	counts["a"], counts["d"] = 1200, 0
	require.Zero(t, runInterval(startTime.Add(maxServingTime)))
	require.Empty(t, planMoves(1, map[string]int64{"a": 1, "b": 0, "c": 0}, []string{"b", "c"}))
}
