package localcluster_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

// startLoad repeats pushes, promotions and pulls until stop is called, which fails the test if any of them failed.
func (c *clusterProcess) startLoad() (stop func()) {
	store := c.t.TempDir()
	return c.repeatConcurrently(append(c.prepareWrites(), func(int) error {
		_, err := c.runWisp("pull", "load:build", "--data-dir", store)
		return err
	})...)
}

// prepareWrites returns a push and a promotion for repeatConcurrently.
func (c *clusterProcess) prepareWrites() []func(round int) error {
	source := c.t.TempDir()
	c.pushFile("load", "load:build")
	return []func(int) error{func(round int) error {
		if err := os.WriteFile(filepath.Join(source, "file"), []byte(strconv.Itoa(round)), 0o600); err != nil {
			return err
		}
		_, err := c.runWisp("push", "rootfs:"+source, "load:build")
		return err
	}, func(int) error {
		_, err := c.runWisp("tag", "set", "load:build", "load:stable")
		return err
	}}
}

func (c *clusterProcess) repeatConcurrently(operations ...func(round int) error) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var group errgroup.Group
	roundCounts := make([]int, len(operations))
	for index, operation := range operations {
		group.Go(func() (err error) {
			for ; err == nil && ctx.Err() == nil; roundCounts[index]++ {
				err = operation(roundCounts[index])
			}
			return err
		})
	}
	return func() {
		cancel()
		require.NoError(c.t, group.Wait())
		c.t.Log("rounds of each concurrent operation:", roundCounts)
	}
}

func (c *clusterProcess) stopNode(node *localcluster.Node) {
	require.NoError(c.t, syscall.Kill(node.PID, syscall.SIGTERM))
	require.Eventually(c.t, func() bool {
		_, _ = syscall.Wait4(node.PID, nil, syscall.WNOHANG, nil) // Fails unless the test started the process.
		return !isRunning(node.PID)
	}, waitTimeout, pollInterval)
}

func (c *clusterProcess) startNode(node *localcluster.Node) {
	node.PID = startProcess(c.t, node.Command...).Process.Pid
}

func (c *clusterProcess) stopAllNodes() {
	for _, node := range c.Nodes {
		c.stopNode(node)
	}
}

func (c *clusterProcess) startAllNodes() {
	for _, node := range c.Nodes {
		c.startNode(node)
	}
	c.waitUntilHealthy()
}

func (c *clusterProcess) restartEachNode() {
	for _, node := range c.Nodes {
		c.stopNode(node)
		c.startNode(node)
		c.waitUntilHealthy()
	}
}

func (c *clusterProcess) waitForFailure(expected string, arguments ...string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		_, err := c.runWisp(arguments...)
		require.ErrorContains(t, err, expected)
	}, waitTimeout, pollInterval)
}

func (c *clusterProcess) addNode(directory server.ClusterDirectory, name string, flags ...string) {
	addresses, err := server.FindFreeAddresses(2)
	require.NoError(c.t, err)
	c.requireSuccess(append([]string{"cluster", "add", fmt.Sprintf("%s=%s,%s", name, addresses[0], addresses[1]), "--cluster-dir", string(directory)}, flags...)...)
	node := &localcluster.Node{
		Name: name, Endpoint: "https://" + addresses[0],
		Command: []string{testenv.BuildWisp(c.t), "registry", "serve", "--config", directory.ConfigPath(name), "--data-dir", c.t.TempDir()},
	}
	c.startNode(node)
	c.Nodes = append(c.Nodes, node)
	c.waitUntilHealthy()
}

func TestRollingRestartFailsNoOperation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	stopLoad := cluster.startLoad()
	cluster.restartEachNode()
	stopLoad()
	cluster.requireSuccess("fsck")
}

func TestEveryNodeIsReplaced(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	cluster, directory := startCluster(t, root), server.ClusterDirectory(filepath.Join(root, "config"))
	expected := cluster.pushFile("one", "app:stable")
	cluster.requireFailure("add a node first", "cluster", "drain", "node1")
	cluster.requireFailure(`"node1" is used twice`, "cluster", "add", "node1=127.0.0.1:1", "--cluster-dir", string(directory))
	cluster.requireFailure(`node "node9" not found`, "cluster", "remove", "node9")
	for index := range 3 {
		cluster.addNode(directory, "added"+strconv.Itoa(index))
		previous, isFailed := cluster.Nodes[0], index == 1
		cluster.Nodes = cluster.Nodes[1:]
		stopLoad := cluster.startLoad()
		if isFailed {
			cluster.stopNode(previous)
		}
		cluster.requireFailure("is not draining", "cluster", "remove", previous.Name)
		cluster.requireSuccess("cluster", "drain", previous.Name)
		cluster.requireSuccess("cluster", "remove", previous.Name)
		cluster.waitUntilHealthy()
		stopLoad()
	}

	// Two removed nodes still run. A recovery neither needs nor admits them.
	cluster.stopAllNodes()
	cluster.startAllNodes()
	var status protocol.ClusterStatus
	require.NoError(t, json.Unmarshal([]byte(cluster.requireSuccess("cluster", "status", "--json")), &status))
	require.Len(t, status.Nodes, 3)
	cluster.requireSuccess("fsck")
	cluster.stopNode(cluster.Nodes[0])
	require.Equal(t, expected, cluster.runTagCommand("pull", "app:stable", "--data-dir", t.TempDir()))
}

func TestNodeRecoversFromFullDisk(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	filesystem := mountDisk(t, filepath.Join(root, "node1"))
	cluster := startCluster(t, root, "--nodes", "1")
	expected := cluster.pushFile("one", "app:stable")

	require.NoError(t, filesystem.ConsumeFreeSpace())
	stopWriter := startTokenWriter(t, cluster.newClient())
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		log, err := os.ReadFile(cluster.Nodes[0].LogFile)
		require.NoError(t, err)
		require.Regexp(t, `(?s)restarting the node.*no space left on device`, string(log))
	}, waitTimeout, pollInterval)
	require.NoError(t, filesystem.ReleaseSpace())

	cluster.waitUntilHealthy()
	lastToken, err := createPullToken(t.Context(), cluster.newClient()) // The writer may still be in its backoff.
	require.NoError(t, err)
	requireTokens(t, cluster.newClient(), append(stopWriter(), lastToken.ID))
	require.Equal(t, expected.Sequence+1, cluster.pushFile("two", "app:stable").Sequence)
	cluster.requireSuccess("fsck")
}
