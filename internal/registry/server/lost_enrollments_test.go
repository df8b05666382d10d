package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// loseEnrollments calls enroll, and then resets all robots and tokens as a forced quorum may.
func loseEnrollments(t *testing.T, cluster *servertest.Cluster, enroll func()) {
	store := cluster.Nodes[0].Metadata
	revision, err := store.KV.ReadRevision(t.Context())
	require.NoError(t, err)
	enroll()
	var reset kv.Transaction
	for _, name := range []string{"robots", "tokens", "site-access"} {
		table := kv.NewTable[any](store.KV, name)
		records, _, err := table.List(t.Context(), "")
		require.NoError(t, err)
		for _, record := range records {
			saved, err := table.Get(kv.AtRevision(t.Context(), revision), record.Key)
			require.NoError(t, err)
			if saved.Exists() {
				reset.Then = append(reset.Then, table.Put(saved.Key, saved.Value))
			} else {
				reset.Then = append(reset.Then, table.Delete(saved.Key))
			}
		}
	}
	_, err = store.KV.Commit(t.Context(), reset)
	require.NoError(t, err)
	floor, err := store.Counters.GetCounterFloor(t.Context())
	require.NoError(t, err)
	require.NoError(t, store.Counters.AdvanceCounters(t.Context(), floor+1000))
}

func TestRobotWithLostEnrollmentCanBeRevokedByName(t *testing.T) {
	t.Parallel()
	for _, hasEarlierKey := range []bool{false, true} {
		cluster, key := servertest.Start(t, 1), generateKey(t)
		depot, request := newEnroller(t, cluster, "depot"), protocol.EnrollRequest{Robot: "picker", IsNewStore: true, StoreLocation: object.Digest{1}}
		if hasEarlierKey {
			depot.enrollRobot(generateKey(t), request)
		}
		var enrollment protocol.Enrollment
		loseEnrollments(t, cluster, func() { enrollment = depot.enrollRobot(key, request) })

		_, err := revokePicker(t, cluster)
		require.Equal(t, hasEarlierKey, err == nil, "error: %v", err)
		require.ErrorContains(t, renewIdentity(t, cluster, key, enrollment), "is revoked")
		require.NoError(t, cluster.Nodes[0].Metadata.Robots.SyncRobots(t.Context()))
		list, err := cluster.Nodes[0].Metadata.Trust.GetTrustUpdate("depot").Revocations.Verify(enrollment.Trust)
		require.NoError(t, err)
		require.Contains(t, list.Keys, object.ComputeDigest(protocol.EncodeRobotKey(key)))

		key = generateKey(t)
		require.NoError(t, renewIdentity(t, cluster, key, newEnroller(t, cluster, "depot").enrollRobot(key, request)))
	}
}

func revokePicker(t *testing.T, cluster *servertest.Cluster) ([]protocol.TokenInfo, error) {
	return client.Call(t.Context(), cluster.NewClient(cluster.AdminToken), protocol.RevokeRobot, protocol.RobotRequest{Site: "depot", Robot: "picker"})
}

func TestNameRevocationOutlastsLaterLossAndExcludesNoReplacement(t *testing.T) {
	t.Parallel()
	cluster, stolenKey, replacementKey := servertest.Start(t, 1), generateKey(t), generateKey(t)
	request := protocol.EnrollRequest{Robot: "picker"}
	var stolen, replacement protocol.Enrollment
	loseEnrollments(t, cluster, func() { stolen = newEnroller(t, cluster, "depot").enrollRobot(stolenKey, request) })
	_, err := revokePicker(t, cluster)
	require.ErrorContains(t, err, "not found")
	loseEnrollments(t, cluster, func() { replacement = newEnroller(t, cluster, "depot").enrollRobot(replacementKey, request) })

	require.ErrorContains(t, renewIdentity(t, cluster, stolenKey, stolen), "is revoked")
	require.NoError(t, renewIdentity(t, cluster, replacementKey, replacement))
}

func TestRevocationOfLostReplacementRevokesSiteTokensOnce(t *testing.T) {
	t.Parallel()
	cluster, request := servertest.Start(t, 1), protocol.EnrollRequest{Robot: "picker"}
	newEnroller(t, cluster, "depot").enrollRobot(generateKey(t), request)
	_, err := revokePicker(t, cluster)
	require.NoError(t, err)
	depot := newEnroller(t, cluster, "depot")
	loseEnrollments(t, cluster, func() { depot.enrollRobot(generateKey(t), request) })

	for _, isRevocationExpected := range []bool{true, false} {
		token := cluster.CreateToken(protocol.ScopeSite, "depot")
		_, err = revokePicker(t, cluster)
		require.NoError(t, err)
		require.NoError(t, cluster.Nodes[0].Metadata.Robots.SyncRobots(t.Context()))
		_, err = cluster.Nodes[0].Metadata.Tokens.AuthenticateToken(t.Context(), token)
		require.Equal(t, isRevocationExpected, err != nil, "error: %v", err)
	}
}
