package cluster

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func beginAttempt(t *testing.T, member *Member) error {
	_, cancel, err := member.BeginAttempt(t.Context(), 0)
	if err == nil {
		cancel()
	}
	return err
}

func TestLeaderWithASlowDiskTransfersLeadership(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	index := slices.IndexFunc(c.members, (*Member).IsLeader)
	slow := c.members[index]

	// Commits hang, as they do on a slow disk.
	transaction := slow.instance.Load().Backend().BatchTx()
	transaction.LockOutsideApply()
	resume := sync.OnceFunc(transaction.Unlock)
	defer resume()
	var period context.Context
	require.Eventually(t, func() bool {
		// One slow sample makes an idle member probe its disk. A probe that ended just before the lock may overwrite it.
		slow.instance.Load().disk.durations.Store(&[diskSampleCount]time.Duration{time.Second})
		period = slow.WatchSpeed()
		return period.Err() != nil && !slow.IsLeader()
	}, testTimeout, stepInterval)
	require.ErrorContains(t, context.Cause(period), "disk is slow")
	c.execute((index+1)%3, clientv3.OpPut("key", "value"))

	// The member still accepts requests, for callers that cannot use another node.
	require.Eventually(t, func() bool { return beginAttempt(t, slow) == nil && slow.WatchSpeed().Err() != nil }, testTimeout, stepInterval)

	resume()
	require.Eventually(t, func() bool { return slow.WatchSpeed().Err() == nil }, testTimeout, stepInterval)
}

type delayingTransport struct {
	http.Transport
	isDelayed atomic.Bool
}

func (d *delayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if d.isDelayed.Load() {
		time.Sleep(500 * time.Millisecond)
	}
	return d.Transport.RoundTrip(request)
}

func TestLeaderWithASlowLinkTransfersLeadership(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, func(config *Config) { config.Transport = &delayingTransport{} })
	slow := c.members[slices.IndexFunc(c.members, (*Member).IsLeader)]
	link := slow.config.Transport.(*delayingTransport)

	link.isDelayed.Store(true)
	require.Eventually(t, func() bool { return slow.WatchSpeed().Err() != nil && !slow.IsLeader() }, testTimeout, stepInterval)

	link.isDelayed.Store(false)
	require.Eventually(t, func() bool { return slow.WatchSpeed().Err() == nil }, testTimeout, stepInterval)
}

func TestDiskIsSlowOnlyBesideAFastServingMajority(t *testing.T) {
	t.Parallel()
	isSlow := func(durations ...time.Duration) bool {
		statuses := map[string]protocol.MetadataStatus{}
		for index, duration := range durations {
			statuses[string(rune('a'+index))] = protocol.MetadataStatus{Checksum: "checksum", CommitDuration: duration * time.Millisecond}
		}
		return len(listFasterNodes(statuses, "a", 3)) > 0
	}

	require.True(t, isSlow(900, 5, 5))
	require.False(t, isSlow(900, 5), "the slow node is needed")
	require.False(t, isSlow(900, 5, 700), "two disks are busy")
	require.False(t, isSlow(100, 1, 1))
}

func TestLeadershipDoesNotMoveToADiskThatWasRecentlySlow(t *testing.T) {
	t.Parallel()
	var disk diskMonitor
	disk.measureCommit(func() { time.Sleep(slowCommitDuration) })
	disk.durations.Store(&[diskSampleCount]time.Duration{})
	statuses := map[string]protocol.MetadataStatus{
		"a": {Checksum: "checksum", CommitDuration: time.Second},
		"b": {Checksum: "checksum"},
		"c": {Checksum: "checksum", HasRecentSlowCommit: disk.hasRecentSlowCommit()},
	}
	require.Empty(t, listFasterNodes(statuses, "a", 3))

	disk.slowCommitTime.Store(new(time.Now().Add(-slowCommitRetention)))
	require.False(t, disk.hasRecentSlowCommit())
}

// A member hears its leader before it can answer, as it does at the end of a partition.
func TestMemberRefusesUntilItCanRead(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	index := (slices.IndexFunc(c.members, (*Member).IsLeader) + 1) % 3
	member, instance := c.members[index], c.members[index].instance.Load()

	for _, peer := range instance.Cluster().Members() {
		if peer.ID != instance.MemberID() {
			instance.CutPeer(peer.ID)
		}
	}
	c.execute((index+1)%3, clientv3.OpPut("key", "value"))
	require.Eventually(t, func() bool { return beginAttempt(t, member) != nil }, testTimeout, stepInterval)

	transaction := instance.Backend().BatchTx()
	transaction.LockOutsideApply()
	resume := sync.OnceFunc(transaction.Unlock)
	defer resume()
	for _, peer := range instance.Cluster().Members() {
		if peer.ID != instance.MemberID() {
			instance.MendPeer(peer.ID)
		}
	}
	require.Eventually(t, instance.isServing, testTimeout, stepInterval)
	require.Never(t, func() bool { return beginAttempt(t, member) == nil }, time.Second, stepInterval)

	resume()
	require.Eventually(t, func() bool { return beginAttempt(t, member) == nil }, testTimeout, stepInterval)
}
