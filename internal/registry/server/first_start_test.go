package server_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/transport"
)

// replaceDataDirectories stops all nodes, gives them empty data directories, and returns the previous ones.
func replaceDataDirectories(t *testing.T, cluster *servertest.Cluster) (previous []string) {
	for index := range cluster.Nodes {
		cluster.StopNode(index)
		previous = append(previous, cluster.DataDirectories[index])
		cluster.DataDirectories[index] = t.TempDir()
	}
	return previous
}

// launchWaitingNodes starts nodes that must not serve, and returns a function that stops them.
func launchWaitingNodes(t *testing.T, cluster *servertest.Cluster, nodeCount int) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var starts sync.WaitGroup
	for index := range nodeCount {
		starts.Go(func() {
			node, err := server.Start(ctx, cluster.Configs[index], cluster.DataDirectories[index], slog.New(slog.DiscardHandler))
			if !assert.ErrorIs(t, err, context.Canceled, "node %d has served", index) && node != nil {
				assert.NoError(t, node.Close())
			}
		})
	}
	stop = func() { cancel(); starts.Wait() }
	t.Cleanup(stop)
	return stop
}

// requireRefusalOfEmptyStart starts all nodes, and stops them once each has told a client why it does not serve.
func requireRefusalOfEmptyStart(t *testing.T, cluster *servertest.Cluster) {
	defer launchWaitingNodes(t, cluster, len(cluster.Nodes))()
	waitForEmptyStartRefusals(t, cluster)
}

func waitForEmptyStartRefusals(t *testing.T, cluster *servertest.Cluster) {
	tlsConfig := transport.NewTLSConfig()
	tlsConfig.RootCAs = cluster.Roots
	roundTripper := transport.NewTransport(tlsConfig)
	defer roundTripper.CloseIdleConnections()
	for _, endpoint := range cluster.Endpoints {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			_, err := server.GetReadiness.Invoke(t.Context(), roundTripper, endpoint, protocol.Empty{})
			require.ErrorContains(collector, err, "wisp registry start-empty")
		}, time.Minute, 10*time.Millisecond)
	}
}

func removeNodeFiles(t *testing.T, cluster *servertest.Cluster, index int, pattern string) {
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(cluster.Directory.ConfigPath(cluster.Configs[index].Name)), pattern))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.NoError(t, os.Remove(paths[0]))
}

func editPermit(t *testing.T, configPath string, edit func(string) string) {
	path := filepath.Join(filepath.Dir(configPath), "first-start-permit")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(edit(string(content))), 0o644))
}

func copyDirectory(t *testing.T, source string) string {
	directory := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(directory, os.DirFS(source)))
	return directory
}

// useNodeDirectory makes the node of index start from directory, and with no marker elsewhere.
func useNodeDirectory(t *testing.T, cluster *servertest.Cluster, index int, directory string) {
	config, err := server.LoadConfig(filepath.Join(directory, "config.toml"))
	require.NoError(t, err)
	config.MarkerDirectories, config.Listen, config.RaftListen = []string{t.TempDir()}, cluster.Configs[index].Listen, cluster.Configs[index].RaftListen
	cluster.Configs[index] = config
}

func deployCopy(t *testing.T, cluster *servertest.Cluster, index int, source string) {
	useNodeDirectory(t, cluster, index, copyDirectory(t, source))
}

func TestCopiesOfAPermitFormOneClusterBesideTheirOriginal(t *testing.T) {
	t.Parallel()
	cluster := servertest.New(t, 1)
	pristine := copyDirectory(t, filepath.Dir(cluster.Directory.ConfigPath("node1")))
	editPermit(t, filepath.Join(pristine, "config.toml"), func(text string) string { return "# Managed\r\n" + strings.TrimSpace(text) })
	deployCopy(t, cluster, 0, pristine)
	cluster.StartStoppedNodes()

	replaceDataDirectories(t, cluster)
	deployCopy(t, cluster, 0, pristine)
	requireRefusalOfEmptyStart(t, cluster)
}

func TestCopiesOnOtherMachinesNeedTheOperatorForEachEmptyStart(t *testing.T) {
	t.Parallel()
	cluster := servertest.New(t, 3)
	pristine := copyDirectory(t, string(cluster.Directory))
	for index := range cluster.Configs {
		removeNodeFiles(t, cluster, index, "first-start-permit")
	}
	for range 2 {
		for index, config := range cluster.Configs {
			deployCopy(t, cluster, index, filepath.Join(pristine, config.Name))
		}
		requireRefusalOfEmptyStart(t, cluster)
		cluster.StartEmpty()
		replaceDataDirectories(t, cluster)
	}
}

func TestTruncatedPermitFormsNoCluster(t *testing.T) {
	t.Parallel()
	cluster := servertest.New(t, 1)
	editPermit(t, cluster.Directory.ConfigPath("node1"), func(text string) string { return text[:len(text)-3] })
	requireRefusalOfEmptyStart(t, cluster)
}

func TestOneUsedPermitProtectsTheCluster(t *testing.T) {
	t.Parallel()
	cluster := servertest.New(t, 3)
	editPermit(t, cluster.Directory.ConfigPath("node3"), func(string) string { return "" })
	requireRefusalOfEmptyStart(t, cluster)
}

func TestFormerMembersFormNoNewCluster(t *testing.T) {
	t.Parallel()
	changes := map[string]func(t *testing.T, cluster *servertest.Cluster, index int, pristine string){
		"unchanged directories": func(*testing.T, *servertest.Cluster, int, string) {},
		"directories of release 3": func(t *testing.T, cluster *servertest.Cluster, index int, _ string) {
			removeNodeFiles(t, cluster, index, "first-start-*.used")
			removeNodeFiles(t, cluster, index, "first-start-permit")
		},
		"new copies of the directories, and no marker": func(t *testing.T, cluster *servertest.Cluster, index int, pristine string) {
			removeNodeFiles(t, cluster, index, "first-start-*.used")
			deployCopy(t, cluster, index, filepath.Join(pristine, cluster.Configs[index].Name))
		},
		"permits that a deployment has put back, and no marker": func(t *testing.T, cluster *servertest.Cluster, index int, pristine string) {
			name := cluster.Configs[index].Name
			removeNodeFiles(t, cluster, index, "first-start-*.used")
			require.NoError(t, os.Rename(filepath.Join(pristine, name, "first-start-permit"), filepath.Join(string(cluster.Directory), name, "first-start-permit")))
		},
	}
	for name, change := range changes {
		for _, nodeCount := range []int{1, 3} {
			t.Run(fmt.Sprint(name, " of ", nodeCount), func(t *testing.T) {
				t.Parallel()
				cluster := servertest.New(t, nodeCount)
				pristine := copyDirectory(t, string(cluster.Directory))
				cluster.StartStoppedNodes()
				token := cluster.CreateToken(protocol.ScopePull, "")
				mounted := replaceDataDirectories(t, cluster)
				for index := range nodeCount {
					change(t, cluster, index, pristine)
				}
				requireRefusalOfEmptyStart(t, cluster)

				cluster.DataDirectories = mounted
				cluster.StartStoppedNodes()
				servertest.CallRoute(t, cluster.NewClient(token), protocol.GetTrust, protocol.Empty{})
			})
		}
	}
}

func TestEmptyStartAppliesOnce(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	cluster.CreateToken(protocol.ScopePull, "")
	replaceDataDirectories(t, cluster)
	cluster.StartEmpty()
	require.Len(t, servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.ListTokens, protocol.Empty{}), 1)

	replaceDataDirectories(t, cluster)
	requireRefusalOfEmptyStart(t, cluster)
}

func TestEmptyStartNeedsAllNodesWithoutMetadata(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	requireFailure := func(expected string) {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			_, err := server.StartEmpty(t.Context(), cluster.Configs[0])
			require.ErrorContains(collector, err, expected)
		}, time.Minute, 10*time.Millisecond)
	}
	requireFailure("has metadata")

	mounted := replaceDataDirectories(t, cluster)
	stop := launchWaitingNodes(t, cluster, 2)
	requireFailure("no answer from node3")
	stop()

	cluster.DataDirectories[2] = mounted[2]
	launchWaitingNodes(t, cluster, 3)
	requireFailure("node node3 has metadata")
}

func TestEmptyStartIsRefusedIfTheConfigurationsListDifferentNodes(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 5)
	replaceDataDirectories(t, cluster)
	for index := range 3 { // As if "wisp cluster add" had added the others.
		cluster.Configs[index].Nodes = cluster.Configs[index].Nodes[:3]
	}
	launchWaitingNodes(t, cluster, 5)
	waitForEmptyStartRefusals(t, cluster)

	for _, index := range []int{0, 4} {
		_, err := server.StartEmpty(t.Context(), cluster.Configs[index])
		require.ErrorContains(t, err, "configuration lists")
		require.ErrorContains(t, err, "--keys-from")
	}
}

func TestMarkerIsNeverInsideTheDataDirectory(t *testing.T) {
	t.Parallel()
	cluster, markerDirectory := servertest.New(t, 1), t.TempDir()
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(cluster.DataDirectories[0], link))
	cluster.Configs[0].MarkerDirectories = []string{filepath.Join(link, "markers"), markerDirectory}
	cluster.StartStoppedNodes()

	entries, err := os.ReadDir(markerDirectory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	replaceDataDirectories(t, cluster)
	requireRefusalOfEmptyStart(t, cluster)
}

func TestMarkerInTheHomeDirectoryOutlastsARolledBackOriginal(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	cluster := servertest.New(t, 1)
	var unused string
	editPermit(t, cluster.Directory.ConfigPath("node1"), func(text string) string { unused = text; return text })
	cluster.Configs[0].MarkerDirectories = nil
	cluster.StartStoppedNodes()
	replaceDataDirectories(t, cluster)
	removeNodeFiles(t, cluster, 0, "first-start-*.used")
	editPermit(t, cluster.Directory.ConfigPath("node1"), func(string) string { return unused })
	requireRefusalOfEmptyStart(t, cluster)
}

func TestMovedNodesWithoutTheirDisksAcceptNoVersion(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	mounted, moved := replaceDataDirectories(t, cluster), server.ClusterDirectory(t.TempDir())
	require.NoError(t, moved.InitializeFrom(cluster.Directory, cluster.Configs[0].Nodes, nil))
	for index, previous := range cluster.Configs {
		editPermit(t, moved.ConfigPath(previous.Name), strings.TrimSpace)
		config, err := server.LoadConfig(moved.ConfigPath(previous.Name))
		require.NoError(t, err)
		config.MarkerDirectories = previous.MarkerDirectories
		cluster.Configs[index] = config
	}
	tokenFile, err := os.ReadFile(moved.AdminTokenPath())
	require.NoError(t, err)
	commitVersion := func(index int) error {
		commit := metadata.VersionCommit{RequestID: protocol.GenerateRequestID(), Repository: "app", Content: []byte{1}}
		_, err := cluster.Nodes[index].Metadata.Versions.CommitVersion(t.Context(), commit)
		return err
	}

	cluster.StartStoppedNodes()
	for index := range cluster.Nodes {
		require.ErrorContains(t, commitVersion(index), "disks mounted")
	}
	isRestoreAwaited := func() bool {
		admin := cluster.NewClient(strings.TrimSpace(string(tokenFile)))
		return servertest.CallRoute(t, admin, protocol.GetClusterStatus, protocol.Empty{}).IsRestoreAwaited
	}
	require.True(t, isRestoreAwaited())
	nodeNames, err := server.StartEmpty(t.Context(), cluster.Configs[0])
	require.NoError(t, err)
	require.Equal(t, []string{"node1", "node2", "node3"}, nodeNames)
	require.NoError(t, commitVersion(1))
	require.False(t, isRestoreAwaited())

	replaceDataDirectories(t, cluster)
	cluster.DataDirectories = mounted
	cluster.StartStoppedNodes()
	require.NoError(t, commitVersion(2))
}

func TestMarkerThatIsMissingWithTheDataDoesNotRenewThePermit(t *testing.T) {
	t.Parallel()
	cluster := servertest.New(t, 1)
	cluster.Configs[0].MarkerDirectories = []string{t.TempDir()}
	cluster.StartStoppedNodes()

	replaceDataDirectories(t, cluster)
	cluster.Configs[0].MarkerDirectories = []string{t.TempDir()}
	requireRefusalOfEmptyStart(t, cluster)
}

func TestPermitCountsOnlyIfItsUseCannotVanishWithoutIt(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	mountOverlay := func(t *testing.T, directory string) {
		options := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s", directory, filepath.Join(directory, "..", "upper"), filepath.Join(directory, "..", "work"))
		require.NoError(t, unix.Mount("overlay", directory, "overlay", 0, options))
		t.Cleanup(func() { assert.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	}
	for name, test := range map[string]struct {
		mount                          func(t *testing.T, directory string)
		isWrittenAfterMount, isHonored bool
	}{
		"read-only directory": {mount: func(t *testing.T, directory string) {
			require.NoError(t, unix.Mount(directory, directory, "", unix.MS_BIND, ""))
			t.Cleanup(func() { assert.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
			require.NoError(t, unix.Mount("", directory, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
		}},
		"permit in a container's image":     {mount: mountOverlay},
		"permit in a container's own layer": {mount: mountOverlay, isWrittenAfterMount: true, isHonored: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, root := servertest.New(t, 1), testenv.CreateLoopFilesystem(t, "16M", "-I", "256").MountPoint
			mountPoint := filepath.Join(root, "machine")
			directory := filepath.Join(mountPoint, "node")
			require.NoError(t, errors.Join(os.Mkdir(mountPoint, 0o700), os.Mkdir(filepath.Join(root, "upper"), 0o700), os.Mkdir(filepath.Join(root, "work"), 0o700)))
			if test.isWrittenAfterMount {
				test.mount(t, mountPoint)
			}
			require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(cluster.Directory.ConfigPath("node1")))))
			require.NoError(t, server.WriteOriginalPermit(filepath.Join(directory, "first-start-permit"), "Permit "+rand.Text()+".\n"))
			if !test.isWrittenAfterMount {
				require.NoError(t, os.Chtimes(filepath.Join(directory, "first-start-permit"), time.Time{}, time.Now().Add(-time.Hour)))
				test.mount(t, mountPoint)
			}
			useNodeDirectory(t, cluster, 0, directory)

			if test.isHonored {
				cluster.StartStoppedNodes()
				cluster.StopNode(0)
			} else {
				requireRefusalOfEmptyStart(t, cluster)
			}
		})
	}
}
