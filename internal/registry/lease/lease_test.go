package lease_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func enrollRobot(cluster *servertest.Cluster, name string) *client.Client {
	enrollment := cluster.EnrollRobot("warehouse", name)
	return cluster.NewClient(enrollment.Token)
}

func TestSilentHolderLosesLeaseAndItsEpochIsRefused(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	holder, challenger := enrollRobot(cluster, "holder"), enrollRobot(cluster, "challenger")
	first, err := holder.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	expectedTransfers := []protocol.Transfer{{Holders: []string{"holder"}}}
	require.NoError(t, first.Send(protocol.LeaderMessage{Transfers: &protocol.TransferUpdate{ID: 9, Transfers: expectedTransfers}}))
	message, err := first.Receive()
	require.NoError(t, err)
	require.EqualValues(t, 9, message.TransfersSaved)

	second, err := challenger.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	require.Equal(t, expectedTransfers, second.Decision.Transfers)
	grant, err := second.Decision.Grant.Verify(servertest.CallRoute(t, challenger, protocol.GetTrust, protocol.Empty{}))
	require.NoError(t, err)
	require.Equal(t, protocol.LeaseGrant{Site: "warehouse", Leader: "challenger", Epoch: first.Decision.Epoch + 1}, grant)

	for message.Decision == nil {
		message, err = first.Receive()
		require.NoError(t, err)
	}
	require.False(t, message.Decision.IsGranted)
	err = servertest.ReadFirstSegment(t, holder, protocol.PartRequest{Epoch: first.Decision.Epoch})
	require.True(t, protocol.HasCode(err, protocol.CodeStaleEpoch), err)
	err = servertest.ReadFirstSegment(t, challenger, protocol.PartRequest{Epoch: second.Decision.Epoch})
	require.True(t, protocol.HasCode(err, protocol.CodeNotFound), err)
}

// answerProbes makes the leader of session reply with followers until the session ends.
func answerProbes(session *client.Session, followers ...string) {
	for message, err := session.Receive(); err == nil; message, err = session.Receive() {
		if message.Probe != 0 {
			_ = session.Send(protocol.LeaderMessage{ProbeReply: &protocol.ProbeReply{ID: message.Probe, Followers: followers}}) // Receive reports a failure.
		}
	}
}

func TestOnlyALargerGroupOrAnIsolatedRobotGetsALease(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	leader, err := enrollRobot(cluster, "leader").OpenSession(t.Context(), protocol.LeaseRequest{Addresses: []string{"a:1", "b:1"}})
	require.NoError(t, err)
	go answerProbes(leader, "follower")
	challenger := enrollRobot(cluster, "challenger")
	requestLease := func(request protocol.LeaseRequest) protocol.LeaseDecision {
		session, err := challenger.OpenSession(t.Context(), request)
		require.NoError(t, err)
		return session.Decision
	}

	require.Equal(t, protocol.LeaseDecision{Epoch: 1, Leader: "leader", LeaderAddresses: []string{"a:1", "b:1"}}, requestLease(protocol.LeaseRequest{Peers: []string{"a"}}))
	isolated := requestLease(protocol.LeaseRequest{IsIsolated: true})
	require.True(t, isolated.IsGranted && isolated.IsIsolated)
	larger := requestLease(protocol.LeaseRequest{Peers: []string{"a", "b"}})
	require.True(t, larger.IsGranted && !larger.IsIsolated)
}

func TestEarlierSessionOfTheHolderCannotReplaceTransfers(t *testing.T) {
	t.Parallel()
	holder := enrollRobot(servertest.Start(t, 1), "holder")
	earlier, err := holder.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	reconnection := protocol.LeaseRequest{Epoch: earlier.Decision.Epoch}
	continued, err := holder.OpenSession(t.Context(), reconnection)
	require.True(t, continued.Decision.IsContinued)
	require.NoError(t, err)
	update := protocol.TransferUpdate{ID: 1, Transfers: []protocol.Transfer{{Holders: []string{"outdated"}}}}
	_ = earlier.Send(protocol.LeaderMessage{Transfers: &update}) // It fails if the registry has already ended the session.
	for message, err := earlier.Receive(); err == nil; message, err = earlier.Receive() {
		require.Zero(t, message.TransfersSaved)
		require.Nil(t, message.Decision, "the robot keeps its lease")
	}
	latest, err := holder.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	require.Empty(t, latest.Decision.Transfers)
	require.Equal(t, earlier.Decision.Epoch+1, latest.Decision.Epoch, "a restarted agent does not know what it has requested")
}

func TestCheckReturnsTheRevocationsThatAFollowerLacks(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	follower := enrollRobot(cluster, "follower")
	enrollRobot(cluster, "leader")
	servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.RevokeRobot, protocol.RobotRequest{Site: "warehouse", Robot: "leader"})

	update := servertest.CallRoute(t, follower, protocol.CheckLeaseService, protocol.LeaseCheckRequest{})
	list, err := update.Revocations.Verify(servertest.CallRoute(t, follower, protocol.GetTrust, protocol.Empty{}))
	require.NoError(t, err)
	require.Len(t, list.Keys, 1)
}
