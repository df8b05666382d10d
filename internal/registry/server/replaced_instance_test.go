package server_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
	"github.com/wisp-registry/wisp/internal/registry/cluster"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/testenv"
)

// startWithBackup returns a cluster with an external etcd and stableTag, and its backup.
func startWithBackup(t *testing.T, nodeCount int) (*servertest.Cluster, backup.Directory) {
	cluster, directory := startWithExternalEtcd(t, nodeCount, nil), backup.Directory(t.TempDir())
	image, node := gctest.NewImage(t, []byte("{}"), []byte("content")), cluster.Nodes[0]
	require.NoError(t, image.Push(t.Context(), ingest.New(node.Metadata, node.Packs), node.Packs, stableTag))
	_, err := directory.CreateSnapshot(t.Context(), cluster.NewClient(cluster.AdminToken))
	require.NoError(t, err)
	return cluster, directory
}

// startReplacement returns an empty cluster of one node with the keys and the etcd of previous, at another address.
func startReplacement(t *testing.T, previous *servertest.Cluster) *servertest.Cluster {
	cluster := servertest.New(t, 1)
	cluster.Directory, cluster.Roots, cluster.Configs[0].ExternalEtcd = previous.Directory, previous.Roots, previous.Configs[0].ExternalEtcd
	var err error
	cluster.AdminToken, err = replaceConfigurations(t, cluster).ReadAdminToken()
	require.NoError(t, err)
	cluster.StartStoppedNodes()
	return cluster
}

func restoreBackup(t *testing.T, cluster *servertest.Cluster, directory backup.Directory) error {
	_, err := directory.Restore(t.Context(), cluster.NewClientConfig(cluster.AdminToken), backup.RestoreOptions{})
	return err
}

func requireWaitingStart(t *testing.T, cluster *servertest.Cluster, index int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var err error
	cluster.Nodes[index], err = server.Start(ctx, cluster.Configs[index], cluster.DataDirectories[index], slog.New(slog.DiscardHandler))
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func connectToEtcd(t *testing.T, cluster *servertest.Cluster) (etcd *clientv3.Client, keyPrefix string) {
	etcd, err := clientv3.New(clientv3.Config{Endpoints: cluster.Configs[0].ExternalEtcd.Endpoints, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = etcd.Close() })
	return etcd, "/wisp/v1/" + cluster.Configs[0].ClusterID + "/"
}

func TestReplacedNodeDoesNotStartOnExternalEtcd(t *testing.T) {
	t.Parallel()
	original, directory := startWithBackup(t, 3)
	stopNodes(original, 0, 1, 2)
	first := startReplacement(t, original)
	require.NoError(t, restoreBackup(t, first, directory))
	requireWaitingStart(t, original, 2)

	first.StopNode(0)
	require.NoError(t, restoreBackup(t, startReplacement(t, original), directory))
	requireWaitingStart(t, first, 0)
}

func TestRestoreFencesARunningNodeUntilTheOperatorSelectsIt(t *testing.T) {
	t.Parallel()
	original, directory := startWithBackup(t, 1)
	store, replacement := original.Nodes[0].Metadata, startReplacement(t, original)
	require.ErrorContains(t, restoreBackup(t, replacement, directory), "node1 of the previous cluster is running")

	// The replacement cannot reach the node at this address.
	require.NoError(t, store.UpdateNodes(t.Context(), func(nodes []metadata.Node) ([]metadata.Node, error) {
		nodes[0].Endpoint = "https://" + nodes[0].RaftAddress
		return nodes, nil
	}))
	require.NoError(t, restoreBackup(t, replacement, directory))
	_, err := store.Resolve(t.Context(), stableTag)
	require.ErrorIs(t, err, metadata.ErrUnavailable)
	table := metadata.NewTable[int](store, "test")
	_, err = table.CompareAndPut(t.Context(), "key", 0, 1)
	etcd, keyPrefix := connectToEtcd(t, original)
	require.ErrorContains(t, err, "etcdctl put "+keyPrefix+"current-instance "+keyPrefix)

	_, err = etcd.Put(t.Context(), keyPrefix+"current-instance", keyPrefix)
	require.NoError(t, err)
	_, err = table.CompareAndPut(t.Context(), "key", 0, 1)
	require.NoError(t, err)
	require.EqualValues(t, 2, advanceTag(t, original.NewClient(original.AdminToken)))
	_, err = replacement.Nodes[0].Metadata.Resolve(t.Context(), stableTag)
	require.ErrorIs(t, err, metadata.ErrUnavailable)
}

func TestRestoreIsRefusedBesideARunningClusterThatWasNeverRestored(t *testing.T) {
	t.Parallel()
	original, directory := startWithBackup(t, 1)
	original.StopNode(0)
	running, replacement := startReplacement(t, original), startReplacement(t, original)
	require.ErrorContains(t, restoreBackup(t, replacement, directory), "is running at "+running.Endpoints[0])
	running.StopNode(0)
	require.NoError(t, restoreBackup(t, replacement, directory))
}

func TestMoveDoesNotSelectReplacedMetadata(t *testing.T) {
	t.Parallel()
	cluster, directory := startWithBackup(t, 3)
	stopNodes(cluster, 0, 1, 2)
	var err error
	cluster.AdminToken, err = replaceConfigurations(t, cluster).ReadAdminToken()
	require.NoError(t, err)
	for index := range cluster.DataDirectories {
		cluster.DataDirectories[index] += "-restored"
	}
	cluster.StartStoppedNodes()
	require.NoError(t, restoreBackup(t, cluster, directory))
	sequence := advanceTag(t, cluster.NewClient(cluster.AdminToken))
	stopNodes(cluster, 0, 1, 2)

	replaceConfigurations(t, cluster)
	require.NoError(t, os.Remove(filepath.Join(cluster.DataDirectories[0], "etcd-instance")))
	requireWaitingStart(t, cluster, 0)
	cluster.StartStoppedNodes()
	require.Equal(t, sequence+1, advanceTag(t, cluster.NewClient(cluster.AdminToken)))
}

func TestConfigurationWithoutInstanceIDReplacesTheSavedOne(t *testing.T) {
	t.Parallel()
	cluster := servertest.New(t, 1)
	cluster.Configs[0].ExternalEtcd = startExternalEtcd(t, nil)
	defer cluster.StopNode(0)
	original := cluster.Configs[0]
	replaceConfigurations(t, cluster)
	cluster.StartStoppedNodes()
	cluster.StopNode(0)
	cluster.Configs[0] = original
	cluster.StartStoppedNodes()
	createTag(t, cluster)
	cluster.StopNode(0)

	replaceConfigurations(t, cluster)
	requireTagCount(t, cluster, 1)
}

// newServeCommand returns the command that runs the only node of cluster with executable.
func newServeCommand(t *testing.T, cluster *servertest.Cluster, executable string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	return exec.CommandContext(ctx, executable, "registry", "serve", "--config", cluster.Directory.ConfigPath("node1"), "--data-dir", cluster.DataDirectories[0])
}

func TestRestoreDisablesAnUnreachableNodeOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for name, buildRelease := range map[string]func(testing.TB) string{"release 1": testenv.BuildRelease1, "release 2": testenv.BuildRelease2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			executable := buildRelease(t)
			original, directory := startWithBackup(t, 1)
			original.StopNode(0)
			original.Configs[0].ExternalEtcd, original.DataDirectories[0] = startExternalEtcd(t, nil), t.TempDir()
			defer original.StopNode(0)
			config, err := os.ReadFile(original.Directory.ConfigPath("node1"))
			require.NoError(t, err)
			config = fmt.Appendf(config, "[external_etcd]\nendpoints = [%q]\n", original.Configs[0].ExternalEtcd.Endpoints[0])
			require.NoError(t, os.WriteFile(original.Directory.ConfigPath("node1"), config, 0o600))

			node := newServeCommand(t, original, executable)
			log, err := os.Create(filepath.Join(t.TempDir(), "log"))
			require.NoError(t, err)
			defer log.Close()
			node.Stderr = log
			require.NoError(t, node.Start())
			killNode := func() { _, _ = node.Process.Kill(), node.Wait() }
			defer killNode()
			listTokens := func(token string) error {
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second) // A disabled node refuses the request after 15 s.
				defer cancel()
				_, err := client.Call(ctx, original.NewClient(token), protocol.ListTokens, protocol.Empty{})
				return err
			}
			testenv.WaitUntil(t, func() bool { return listTokens(original.AdminToken) == nil })
			token := original.CreateToken(protocol.ScopeAdmin, "")
			testenv.WaitUntil(t, func() bool { return listTokens(token) == nil })

			require.NoError(t, node.Process.Signal(syscall.SIGSTOP))
			replacement := startReplacement(t, original)
			require.NoError(t, restoreBackup(t, replacement, directory))
			require.NoError(t, node.Process.Signal(syscall.SIGCONT))
			require.ErrorIs(t, listTokens(token), context.DeadlineExceeded)
			testenv.WaitUntil(t, func() bool { // Both mirrors have stopped.
				output, _ := os.ReadFile(log.Name())
				return strings.Contains(string(output), "tokens/replaced-by-restore") && strings.Contains(string(output), "tags/replaced-by-restore")
			})
			killNode()
			requireRefusedStart := func() {
				original.DataDirectories[0] = t.TempDir()
				output, err := newServeCommand(t, original, executable).CombinedOutput()
				require.Error(t, err)
				require.Contains(t, string(output), "replaced-by-restore")
			}
			requireRefusedStart()

			etcd, keyPrefix := connectToEtcd(t, original)
			_, err = etcd.Put(t.Context(), keyPrefix+"current-instance", keyPrefix)
			require.NoError(t, err)
			original.StartStoppedNodes()
			servertest.CallRoute(t, original.NewClient(token), protocol.ListTokens, protocol.Empty{})

			original.StopNode(0)
			_, err = etcd.Put(t.Context(), keyPrefix+"current-instance", keyPrefix+replacement.Configs[0].InstanceID+"/")
			require.NoError(t, err)
			advanceTag(t, replacement.NewClient(replacement.AdminToken))
			requireRefusedStart()
		})
	}
}

func TestStoreWithoutAFenceReadsNoTagsAfterARestore(t *testing.T) {
	t.Parallel()
	original, directory := startWithBackup(t, 1)
	original.StopNode(0)
	config := original.Configs[0]
	backend, err := cluster.ConnectExternal(config.ExternalEtcd.Endpoints, cluster.TLSFiles{})
	require.NoError(t, err)
	defer backend.Close()
	// Like that of release 2, this store has no fence.
	store, err := metadata.Open(t.Context(), backend, metadata.Options{Signer: protocol.Signer{ClusterID: config.ClusterID}, NodeName: config.Name, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer store.Close()

	require.NoError(t, restoreBackup(t, startReplacement(t, original), directory))
	_, err = store.ListTags(t.Context(), "")
	require.ErrorContains(t, err, "tables/tags/replaced-by-restore")
}
