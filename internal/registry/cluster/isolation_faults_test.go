package cluster

import (
	"context"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// formPairWithout makes the member at index form a pair without the named node.
func (c *testCluster) formPairWithout(index int, name string) {
	member := c.members[index]
	require.Eventually(c.t, func() bool { return member.formPair(c.t.Context(), member.instance.Load(), name) == nil }, testTimeout, stepInterval)
}

// setListedNodes gives each running member the nodes at indexes as the cluster's list.
func (c *testCluster) setListedNodes(indexes ...int) {
	var nodes []metadata.Node
	for _, index := range indexes {
		nodes = append(nodes, c.configs[index].Self)
	}
	for _, member := range c.members {
		if member != nil {
			member.SetNodes(nodes)
		}
	}
}

// startPairWithSpareNodes returns the pair a and b of the nodes a, b and c. The other nodes are stopped and not listed.
func startPairWithSpareNodes(t *testing.T, nodeCount int) *testCluster {
	c := startTestCluster(t, nodeCount)
	c.waitUntilEqual()
	for index := nodeCount - 1; index >= pairedNodeCount; index-- {
		c.stopMembers(index)
		require.NoError(t, c.members[0].EvictMember(t.Context(), c.configs[index].Self.Name))
		c.configs[index].Directory = t.TempDir()
	}
	c.setListedNodes(0, 1, 2)
	c.stopMembers(2)
	c.formPairWithout(0, "c")
	return c
}

func TestPairFormsAfterTheIsolatedNodeIsReplaced(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		silentIndex, partnerIndex int
		isEvicted                 bool
	}{
		"without the new node":         {3, 1, false},
		"without the evicted new node": {3, 1, true},
		"with the new node":            {1, 3, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startPairWithSpareNodes(t, 4)
			c.setListedNodes(0, 1, 3)
			require.NoError(t, c.startMembers(testTimeout, 3))
			c.setListedNodes(0, 1, 3)

			silentName := c.configs[test.silentIndex].Self.Name
			c.stopMembers(test.silentIndex)
			if test.isEvicted {
				require.NoError(t, c.members[0].EvictMember(t.Context(), silentName))
			}
			c.formPairWithout(0, silentName)
			c.execute(0, clientv3.OpPut("key", "value"))
			c.stopAll()
			require.NoError(t, c.startMembers(testTimeout, 0, test.partnerIndex))
			require.Equal(t, map[string]string{"key": "value"}, c.readAll(0))
		})
	}
}

func TestFormerPairRecoversWithAddedNodes(t *testing.T) {
	t.Parallel()
	c := startPairWithSpareNodes(t, 5)
	c.setListedNodes(0, 1, 3, 4)
	require.NoError(t, c.startMembers(testTimeout, 3, 4))
	c.setListedNodes(0, 1, 3, 4)
	c.execute(0, clientv3.OpPut("key", "value"))

	c.stopMembers(3, 4)
	require.NoError(t, c.startMembers(testTimeout, 3, 4))
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(3))
}

func TestSnapshotFromTheLeaderIncreasesThePauseCount(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.waitUntilEqual()
	c.stopBackgroundTasks()
	leader, request := c.members[0].instance.Load(), c.buildIsolationRequest()
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), quorumTimeout)
		defer cancel()
		return leader.MoveLeader(ctx, leader.Lead(), uint64(leader.MemberID())) == nil
	}, testTimeout, stepInterval)
	initial, err := c.members[1].isolateMember(t.Context(), request)
	require.NoError(t, err)

	// Nodes a and c compact the entries that b lacks.
	const keyCount = 2 * int(etcdserver.DefaultSnapshotCatchUpEntries)
	sender := leader.getTransport().Get(c.members[1].instance.Load().MemberID()).(rafthttp.Pausable)
	sender.Pause()
	var writes errgroup.Group
	writes.SetLimit(200)
	for index := range keyCount {
		writes.Go(func() error { c.execute(0, clientv3.OpPut(strconv.Itoa(index), "value")); return nil })
	}
	require.NoError(t, writes.Wait())
	sender.Resume()

	request.Index = leader.CommittedIndex()
	require.Eventually(t, func() bool {
		result, err := c.members[1].isolateMember(t.Context(), request)
		return err == nil && result.PauseCount > initial.PauseCount
	}, testTimeout, stepInterval)

	c.formPairWithout(0, "c")
	c.stopAll()
	require.NoError(t, os.RemoveAll(c.configs[0].Directory))
	require.NoError(t, c.startMembers(testTimeout, 0, 1))
	require.Len(t, c.readAll(0), keyCount)
}

// fenceDelayingTransport holds each fence for endpoint, once that is set, until released is closed.
type fenceDelayingTransport struct {
	http.Transport
	endpoint atomic.Pointer[string]
	released chan struct{}
}

func (f *fenceDelayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	endpoint, url := f.endpoint.Load(), request.URL.String()
	if endpoint != nil && strings.HasPrefix(url, *endpoint+"/") && strings.HasSuffix(url, fenceMember.Path) {
		<-f.released
	}
	return f.Transport.RoundTrip(request)
}

// Node a answers the fence of b, rejoins, and forms a pair with b before b has fenced itself. A generation from those
// reports would not wait for a, whose pair could then recover without that generation's writes.
func TestRejoinDuringAFenceDiscardsTheReports(t *testing.T) {
	t.Parallel()
	transport := &fenceDelayingTransport{released: make(chan struct{})}
	c := startTestCluster(t, 3, func(config *Config) {
		if config.Self.Name == "b" {
			config.Transport = transport
		}
	})
	c.waitUntilEqual()
	sender, previous := c.members[1], c.members[0].instance.Load()
	sender.stop()
	sender.background.Wait()
	var states []memberState
	require.Eventually(t, func() bool {
		states = sender.queryStatesUntil(t.Context(), func([]memberState) bool { return false })
		return len(states) == 3 && includesServingNode(states)
	}, testTimeout, stepInterval)

	rule, result := sender.getRecoveryRule(), make(chan error, 1)
	transport.endpoint.Store(&c.configs[2].Self.Endpoint)
	sender.mutex.Lock()
	releaseFences := sync.OnceFunc(func() { sender.mutex.Unlock(); close(transport.released) })
	defer releaseFences()
	go func() { result <- sender.fenceAndStart(t.Context(), rule, states) }()
	require.Eventually(t, func() bool {
		instance := c.members[0].instance.Load()
		return instance != previous && instance.isServing()
	}, testTimeout, stepInterval)
	c.members[2].stop()
	c.members[2].background.Wait()
	c.formPairWithout(1, "c")
	c.stopMembers(0)

	releaseFences()
	require.ErrorIs(t, <-result, errSuperseded)
}

// Several tasks may form the same pair, so one of them can propose the third member's removal again as a node stops.
func TestRepeatedRemovalInTheLogKeepsThePair(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, excludeQuickly)
	removedID := c.members[2].instance.Load().MemberID()
	c.stopMembers(2)
	c.waitForPair()
	c.execute(0, clientv3.OpPut("key", "value"))

	leaderIndex := 0
	if c.members[1].IsLeader() {
		leaderIndex = 1
	}
	instance := c.members[leaderIndex].instance.Load()
	c.stopMembers(1 - leaderIndex)
	require.Error(t, changeMembership(t.Context(), instance, instance.RemoveMember, uint64(removedID)))

	require.NoError(t, c.startMembers(testTimeout, 1-leaderIndex))
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(1-leaderIndex))
}
