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
	require.Equal(t, protocol.LeaseDecision{IsGranted: true, Epoch: first.Decision.Epoch + 1, Holder: "challenger", Transfers: expectedTransfers}, second.Decision)

	for message.Decision == nil {
		message, err = first.Receive()
		require.NoError(t, err)
	}
	require.False(t, message.Decision.IsGranted)
	_, err = client.Call(t.Context(), holder, protocol.ReadPart, protocol.PartRequest{Epoch: first.Decision.Epoch})
	require.True(t, protocol.HasCode(err, protocol.CodeStaleEpoch), err)
	_, err = client.Call(t.Context(), challenger, protocol.ReadPart, protocol.PartRequest{Epoch: second.Decision.Epoch})
	require.True(t, protocol.HasCode(err, protocol.CodeNotFound), err)
}

func TestProbeNamesTheHoldersThatTheChallengerReaches(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	leader, err := enrollRobot(cluster, "leader").OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	transfers := []protocol.Transfer{{Holders: []string{"absent", "challenger", "peer"}}}
	require.NoError(t, leader.Send(protocol.LeaderMessage{Transfers: &protocol.TransferUpdate{ID: 1, Transfers: transfers}}))
	message, err := leader.Receive()
	require.NoError(t, err)
	require.EqualValues(t, 1, message.TransfersSaved)

	_, err = enrollRobot(cluster, "challenger").OpenSession(t.Context(), protocol.LeaseRequest{Peers: []string{"peer"}})
	for err == nil && message.Probe == 0 {
		message, err = leader.Receive()
	}
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"challenger", "peer"}, message.LiveHolders)
}

func TestEarlierSessionOfTheHolderCannotReplaceTransfers(t *testing.T) {
	t.Parallel()
	holder := enrollRobot(servertest.Start(t, 1), "holder")
	earlier, err := holder.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	_, err = holder.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	update := protocol.TransferUpdate{ID: 1, Transfers: []protocol.Transfer{{Holders: []string{"outdated"}}}}
	_ = earlier.Send(protocol.LeaderMessage{Transfers: &update}) // It fails if the registry has already ended the session.
	for message, err := earlier.Receive(); err == nil; message, err = earlier.Receive() {
		require.Zero(t, message.TransfersSaved)
		require.Nil(t, message.Decision, "the robot keeps its lease")
	}
	latest, err := holder.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	require.Equal(t, earlier.Decision, latest.Decision)
}
