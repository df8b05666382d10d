package localcluster_test

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/localcluster"
)

// startExternalEtcd returns the endpoint of an etcd with one member.
func startExternalEtcd(t *testing.T) string {
	config := embed.NewConfig()
	config.Dir, config.LogLevel, config.EnableGRPCGateway = filepath.Join(t.TempDir(), "etcd"), "panic", false
	config.ListenPeerUrls, config.ListenClientUrls = nil, []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	etcd, err := embed.StartEtcd(config)
	require.NoError(t, err)
	t.Cleanup(etcd.Close)
	return "http://" + etcd.Clients[0].Addr().String()
}

func getConfigPath(node *localcluster.Node) string {
	return node.Command[slices.Index(node.Command, "--config")+1]
}

// The steps are those of docs/upgrading.md.
func TestClusterWithAnExternalEtcdMigratesByABackup(t *testing.T) {
	t.Parallel()
	endpoint := startExternalEtcd(t)
	cluster, backupDirectory := startReleaseCluster(t, testenv.BuildRelease3(t), 3), t.TempDir()
	cluster.stopAllNodes()
	embeddedConfigs := map[string][]byte{}
	for _, node := range cluster.Nodes {
		config, err := os.ReadFile(getConfigPath(node))
		require.NoError(t, errors.Join(err, os.RemoveAll(node.DataDirectory)))
		embeddedConfigs[node.Name] = config
		require.NoError(t, os.WriteFile(getConfigPath(node), fmt.Appendf(nil, "%s\n[external_etcd]\nendpoints = [%q]\n", config, endpoint), 0o600))
	}
	cluster.startAllNodes()
	require.NoDirExists(t, filepath.Join(cluster.Nodes[0].DataDirectory, "etcd"))

	first := cluster.pushFile("one", "app:stable")
	robot := cluster.newRobot("picker", cluster.requireSuccess("token", "create", "--site", "depot"), cluster.joinEndpoints())
	robot.arguments[0] = cluster.executable
	robot.startAgent()
	waitForImage(first, robot)
	cluster.requireSuccess("rollout", "pin", "app:stable", "app:stable", "--site", "depot")
	second := cluster.pushFile("two", "app:stable")
	cluster.requireSuccess("backup", "create", backupDirectory)
	cluster.stopAllNodes()

	output, err := exec.CommandContext(t.Context(), testenv.BuildWisp(t), cluster.Nodes[0].Command[1:]...).CombinedOutput()
	require.Error(t, err)
	require.Regexp(t, `external_etcd is no longer supported.*wisp backup create.*restore`, string(output))
	require.NoDirExists(t, filepath.Join(cluster.Nodes[0].DataDirectory, "etcd"))

	for _, node := range cluster.Nodes {
		node.Command[0] = testenv.BuildWisp(t)
		require.NoError(t, errors.Join(os.WriteFile(getConfigPath(node), embeddedConfigs[node.Name], 0o600), os.RemoveAll(node.DataDirectory)))
	}
	cluster.executable = ""
	cluster.startEmpty()
	cluster.requireSuccess("backup", "restore", backupDirectory)
	cluster.requireSuccess("backup", "confirm")
	cluster.requireSuccess("token", "confirm", "--all")

	cluster.requireSuccess("fsck")
	restored := cluster.runTagCommand("pull", "app:stable", "--data-dir", t.TempDir())
	require.Equal(t, second.Digest, restored.Digest)
	require.Greater(t, restored.Sequence, second.Sequence)
	status := robot.waitForStatus(func(status robotStatus) bool { return status.Images[0].Sequence >= restored.Sequence })
	require.Equal(t, first.Digest, status.Images[0].Digest)
	cluster.requireSuccess("rollout", "unpin", "app:stable", "--site", "depot")
	robot.waitForDigest(second.Digest)
}
