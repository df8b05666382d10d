package cluster

import (
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// partitionedTransport fails the requests to one endpoint.
type partitionedTransport struct {
	http.Transport
	endpoint string
}

func (p *partitionedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == strings.TrimPrefix(p.endpoint, "http://") {
		return nil, net.ErrClosed
	}
	return p.Transport.RoundTrip(request)
}

func TestThirdNodeRelaysARecoveryOverABrokenLink(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.waitUntilEqual()
	c.stopMembers(2) // It has the oldest log.
	c.execute(0, clientv3.OpPut("key", "value"))
	c.stopAll()

	for index := range 2 {
		c.configs[index].Transport = &partitionedTransport{endpoint: c.configs[1-index].Self.Endpoint}
	}
	c.startStopped()
	for index := range c.members {
		require.Equal(t, map[string]string{"key": "value"}, c.readAll(index))
	}
}

func TestRelayedRequestOfAReplacedMachineIsRefused(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.stopAll()
	members := c.serveIdleMembers(1, 2)
	request := relayedRequest{TargetName: "b", Caller: callerInfo{Node: c.configs[0].Self}}
	state, err := members[1].serveRelay(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, "b", state.Node.Name)

	replacement := c.configs[0].Self
	replacement.KeyNumber++
	members[0].SetNodes([]metadata.Node{replacement, c.configs[1].Self, c.configs[2].Self})
	_, err = members[1].serveRelay(t.Context(), request)
	require.ErrorContains(t, err, "removed or replaced")
}

func TestVoterWithoutALeaderRejoinsOnlyIfItReachesTheLeader(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.waitUntilEqual()
	c.stopBackgroundTasks()
	member, instance := c.members[2], c.members[2].instance.Load()
	for _, other := range c.members[:2] {
		other.instance.Load().getTransport().Get(instance.MemberID()).(rafthttp.Pausable).Pause()
	}
	require.Eventually(t, func() bool { return !instance.hasLeader() }, testTimeout, stepInterval)
	advanceAfterTimeout := func() error {
		startTime := time.Now().Add(-time.Hour)
		return member.advanceMembership(t.Context(), &stallTimers{withoutLeader: leaderTimer{stallTimer: stallTimer{startTime, 100}, probeTime: startTime}})
	}

	member.config.TLS = startTestCluster(t, 1).configs[0].TLS // Each new connection to a Raft port fails.
	require.Eventually(t, func() bool {
		err := advanceAfterTimeout()
		return member.instance.Load() != instance || (err != nil && strings.Contains(err.Error(), "cannot reach their Raft leader"))
	}, testTimeout, stepInterval)
	require.True(t, member.instance.Load() == instance, "the member has given up its vote")

	member.config.TLS = c.configs[2].TLS
	require.Eventually(t, func() bool { _ = advanceAfterTimeout(); return member.instance.Load() != instance }, testTimeout, stepInterval)
}

func TestLeaderYieldsToANodeThatKeepsReachingMoreNodes(t *testing.T) {
	t.Parallel()
	type statusMap = map[string]protocol.MetadataStatus
	complete := protocol.MetadataStatus{Checksum: "0", ReachedCount: 3}
	slow := protocol.MetadataStatus{Checksum: "0", ReachedCount: 3, CommitDuration: slowCommitDuration}
	partitioned, healed := statusMap{"a": {ReachedCount: 2}, "c": complete}, statusMap{"a": complete, "b": complete, "c": complete}
	findSuccessors := func(comparisons ...statusMap) (names []string) {
		var counts connectivityCounts
		for _, statuses := range comparisons {
			names = counts.listBetterConnectedNodes(statuses, "a")
		}
		return names
	}

	require.Equal(t, []string{"c"}, findSuccessors(partitioned, partitioned, partitioned))
	require.Empty(t, findSuccessors(partitioned, partitioned, healed, partitioned, partitioned))
	withoutRaftLink := statusMap{"a": {ReachedCount: 2}, "b": {Checksum: "0", ReachedCount: 2}, "c": complete}
	require.Equal(t, []string{"c"}, findSuccessors(withoutRaftLink, withoutRaftLink, withoutRaftLink))
	withSlowNode, withNodeDown := statusMap{"a": {ReachedCount: 2}, "c": slow}, statusMap{"a": {ReachedCount: 2}, "c": {Checksum: "0", ReachedCount: 2}}
	require.Empty(t, findSuccessors(withSlowNode, withSlowNode, withSlowNode))
	require.Empty(t, findSuccessors(withNodeDown, withNodeDown, withNodeDown))
}

func TestLeaderOfAGenerationWithoutAMajorityHandsOver(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.waitUntilEqual()
	c.stopBackgroundTasks()
	var leader *etcdInstance
	require.Eventually(t, func() bool {
		for _, member := range c.members {
			if member.IsLeader() {
				leader = member.instance.Load()
			}
		}
		return leader != nil
	}, testTimeout, stepInterval)

	leader.isEstablished.Store(false)
	var timer establishmentTimer
	require.Eventually(t, func() bool {
		timer.rotateLeadership(t.Context(), leader)
		timer.startTime = timer.startTime.Add(-stallTimeout)
		return leader.hasLeader() && leader.Leader() != leader.MemberID()
	}, testTimeout, stepInterval)
}
