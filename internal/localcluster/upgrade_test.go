package localcluster_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// runForSupportedReleases runs test with the binary of each release that may run beside this build.
func runForSupportedReleases(t *testing.T, test func(t *testing.T, previous string)) {
	t.Parallel()
	for name, buildRelease := range map[string]func(testing.TB) string{"release 3": testenv.BuildRelease3, "release 4": testenv.BuildRelease4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, buildRelease(t))
		})
	}
}

func TestRollingUpgradeKeepsServing(t *testing.T) { runForSupportedReleases(t, testRollingUpgrade) }

// The earlier command pushes, pulls, and moves and reads tags through all nodes throughout.
func testRollingUpgrade(t *testing.T, previous string) {
	cluster := startReleaseCluster(t, previous, 3)

	cluster.pushFile("one", "app:stable")
	expected := cluster.pushFile("two", "app:stable")
	cluster.requireSuccess("token", "create", "--site", "depot")
	listRecords := func() (outputs []string) {
		for _, query := range [][]string{{"tag", "history", "app:stable"}, {"image", "list", "app"}, {"token", "list"}} {
			outputs = append(outputs, cluster.requireSuccess(append(query, "--json")...))
		}
		return outputs
	}
	expectedRecords := listRecords()

	pullThrough := func(executable string, node *localcluster.Node) error {
		client := &clusterProcess{Description: cluster.Description, t: t, executable: executable}
		_, err := client.runWisp("pull", "app:stable", "--data-dir", t.TempDir(), "--registry", node.Endpoint)
		return err
	}

	stopLoad := cluster.startLoad()
	for _, node := range cluster.Nodes {
		require.NoError(t, pullThrough(previous, node))
		cluster.upgradeNode(node)
		require.NoError(t, pullThrough(testenv.BuildWisp(t), node))
		require.NoError(t, pullThrough(previous, node))
	}
	stopLoad()
	require.Equal(t, expectedRecords, listRecords())

	cluster.executable = ""
	cluster.requireSuccess("fsck")
	require.Equal(t, expected, cluster.runTagCommand("pull", "app:stable", "--data-dir", t.TempDir()))
	var status protocol.ClusterStatus
	require.NoError(t, json.Unmarshal([]byte(cluster.requireSuccess("cluster", "status", "--json")), &status))
	for _, node := range status.Nodes {
		require.NotEmpty(t, node.Metadata.Checksum)
		require.Empty(t, node.Metadata.LastDamage)
	}
}
