package localcluster_test

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/relay"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// restoreAndRelayNewerKeys returns a cluster that was restored with keysDirectory. A follower without an uplink has then
// relayed a later retirement to a leader that runs leaderExecutable, and that leader has reported both.
func restoreAndRelayNewerKeys(t *testing.T, leaderExecutable string) (_ *clusterProcess, keysDirectory string) {
	directory, backupDirectory, outdatedKeys := t.TempDir(), t.TempDir(), t.TempDir()
	cluster, keysDirectory := startCluster(t, directory, "--nodes", "1"), filepath.Join(directory, "config")
	cluster.requireSuccess("keys", "rotate", "--cluster-dir", keysDirectory)
	cluster.stopAllNodes()
	cluster.startAllNodes()
	siteToken := cluster.requireSuccess("token", "create", "--site", "depot")
	leader := cluster.newRobot("leader", siteToken, cluster.joinEndpoints())
	leader.arguments[0] = leaderExecutable
	leader.startAgent()
	waitForImage(cluster.pushFile("one", "app:stable"), leader)
	follower := cluster.startRobot("follower", siteToken, leader)
	waitForPeerCount(1, leader, follower)
	cluster.requireSuccess("rollout", "wait", "app:stable")
	cluster.requireSuccess("backup", "create", backupDirectory)
	require.NoError(t, os.CopyFS(outdatedKeys, os.DirFS(keysDirectory)))

	stopProcess(t, leader.command)
	cluster.requireSuccess("keys", "retire", "--cluster-dir", keysDirectory)
	cluster.stopAllNodes()
	cluster.startAllNodes()
	waitForImage(cluster.pushFile("two", "app:stable"), follower)
	stopProcess(t, follower.command)

	require.NoError(t, os.RemoveAll(keysDirectory))
	require.NoError(t, os.CopyFS(keysDirectory, os.DirFS(outdatedKeys)))
	cluster.restoreOnEmptyDisk(backupDirectory)
	leader.startAgent()
	cluster.requireSuccess("rollout", "wait", "app:stable", "--percent", "50")
	closedEndpoint, err := relay.Listen(t.Context(), "127.0.0.1:0", func(connection net.Conn) { _ = connection.Close() })
	require.NoError(t, err)
	follower.arguments[slices.Index(follower.arguments, "--registry")+1] = closedEndpoint
	follower.startAgent(leader)
	cluster.requireSuccess("rollout", "wait", "app:stable", "--timeout", "1m")
	return cluster, keysDirectory
}

func TestLeaderProvesTheKeysThatAFollowerRelays(t *testing.T) {
	t.Parallel()
	cluster, keysDirectory := restoreAndRelayNewerKeys(t, testenv.BuildWisp(t))
	waitForRefusedRotation(t, cluster, keysDirectory)
}

func TestRotationAfterARestoreWaitsForASiteWithALeaderOfRelease3(t *testing.T) {
	t.Parallel()
	cluster, keysDirectory := restoreAndRelayNewerKeys(t, testenv.BuildRelease3(t))
	cluster.requireFailure("upgrade its agent", "keys", "rotate", "--cluster-dir", keysDirectory)
}
