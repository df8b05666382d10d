package packstore

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/fault/damage"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// moveToFaultyDisk restarts the node's store on a filesystem whose accesses can fail.
func (n *testNode) moveToFaultyDisk(t *testing.T) *damage.Filesystem {
	testenv.RequireRoot(t)
	n.stopStore(t)
	mountPoint := filepath.Join(t.TempDir(), "disk")
	filesystem, err := damage.Mount(n.config.Directory, mountPoint)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, filesystem.Unmount()) })

	n.config.Directory = mountPoint
	n.startStore(t)
	return filesystem
}

func (n *testNode) waitUntilReadable(t *testing.T, content []byte) {
	testenv.WaitUntil(t, func() bool {
		_, err := object.ReadAll(t.Context(), n, object.ComputeDigest(content), object.MaxSize)
		return err == nil && n.CheckReadiness() == nil
	})
}

func TestIndexRecoversFromFailingAccesses(t *testing.T) {
	t.Parallel()
	for _, operation := range []damage.Operation{damage.Read, damage.Write, damage.Sync} {
		for _, name := range []string{"000001.sst", "MANIFEST-000001", "marker.manifest.000001.MANIFEST-000001", "temporary.000001.dbtmp", "."} {
			t.Run(fmt.Sprint(operation, " ", name), func(t *testing.T) {
				t.Parallel()
				nodes, digests := startClusterWithPack(t)
				node := nodes[0]
				filesystem := node.moveToFaultyDisk(t)
				filesystem.StartFailing(damage.Access{Operation: operation, Kind: damage.GetKind(filepath.Join("index/v1", name))})

				// Closing writes a table, and opening writes the other files.
				node.commitObjects(t, []byte("later"))
				node.router.Store(nil)
				_ = node.Close() // It may report the fault.
				node.startStore(t)
				if missing, err := node.FindMissing(t.Context(), digests); err == nil {
					require.Empty(t, missing)
				} else {
					require.ErrorContains(t, err, "pack index")
				}

				filesystem.StopFailing()
				node.waitUntilReadable(t, testContent)
				node.requireObjects(t, testContent, []byte("later"))
			})
		}
	}
}

func TestUnreadableIndexTableIsReplacedWhileTheNodeRuns(t *testing.T) {
	t.Parallel()
	nodes, _ := startClusterWithPack(t)
	filesystem := nodes[0].moveToFaultyDisk(t)
	tables := nodes[0].listFiles(t, "index/v1/*.sst")
	require.NotEmpty(t, tables)
	filesystem.StartFailing(damage.Access{Operation: damage.Read, Kind: damage.GetKind("index/v1/000001.sst")})
	nodes[0].stopStore(t)
	nodes[0].startStore(t)

	nodes[0].waitUntilReadable(t, testContent)
	require.Positive(t, filesystem.StopFailing())
	require.Empty(t, nodes[0].listFiles(t, "index/v1.*"))
}

func TestCorruptionOfAnyFileIsRepaired(t *testing.T) {
	t.Parallel()
	for name, corrupt := range map[string]damage.Corruption{"bit flip": damage.FlipBits, "truncation": damage.TruncateFile, "removal": damage.RemoveFile} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes, digests := startClusterWithPack(t)
			node, random := nodes[0], rand.New(rand.NewPCG(1, 2))
			for fileIndex := range 30 {
				node.stopStore(t)
				var paths []string
				for _, path := range append(node.listFiles(t, "index/v1/*"), append(listReplicaFiles(t, node), node.listFiles(t, historyFileName)...)...) {
					if info, err := os.Stat(path); err == nil && (info.Size() > 0 || name == "removal") {
						paths = append(paths, path)
					}
				}
				path := paths[fileIndex%len(paths)]
				require.NoError(t, corrupt(path, random))

				node.startStore(t)
				node.waitUntilReadable(t, testContent)
				node.requireMissing(t, digests)
				_, unchecked, err := node.VerifyReplicas(t.Context())
				require.NoError(t, err)
				require.Empty(t, unchecked, path)
				testenv.WaitUntil(t, func() bool { return node.ScanPacks(t.Context()) == nil && node.getSummary(t).UnderReplicatedCount == 0 })
				require.NoError(t, node.ScanPacks(t.Context()))
			}
		})
	}
}

func TestUnwritableNodeGivesUpItsReplicasUntilItCanWrite(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 4)
	temporaryDirectory := filepath.Join(nodes[0].config.Directory, "temporary")
	require.NoError(t, os.Remove(temporaryDirectory))
	require.NoError(t, os.WriteFile(temporaryDirectory, nil, 0o600))
	for _, content := range generateContents(testPackCount, 100) {
		nodes[1].commitObjects(t, content)
	}

	startMaintenance(nodes...)
	nodes[1].waitForReplication(t)
	require.ErrorContains(t, nodes[0].CheckHealth(), "the disk stores no replicas")
	require.NoError(t, nodes[0].CheckReadiness())

	// Once all tables are indexed, a pass of the unwritable node reads nothing.
	for _, node := range nodes {
		node.requireMissing(t, nil)
	}
	var readCount atomic.Int64
	for _, node := range nodes[1:] {
		node.interceptRequests(func(request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/read") {
				readCount.Add(1)
			}
		})
	}
	require.Error(t, nodes[0].fetchReplica(t.Context(), nodes[0].listPacks(t)[0]))
	require.Zero(t, readCount.Load())

	require.NoError(t, os.Remove(temporaryDirectory))
	testenv.WaitUntil(t, func() bool { return nodes[0].CheckHealth() == nil && len(listReplicaFiles(t, nodes[0])) > 0 })
}

func TestTemporaryReadErrorLosesNoReplica(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1)[0]
	digests := node.commitObjects(t, testContent)
	filesystem := node.moveToFaultyDisk(t)
	node.requireObjects(t, testContent)
	filesystem.StartFailing(damage.Access{Operation: damage.Read, Kind: damage.GetKind("replicas/" + filepath.Base(listReplicaFiles(t, node)[0]))})

	_, err := node.OpenObject(t.Context(), digests[0])
	require.Error(t, err)
	require.False(t, IsDataLoss(err))
	damagedCount, _, err := node.VerifyReplicas(t.Context())
	require.NoError(t, err)
	require.Equal(t, 1, damagedCount)
	require.Error(t, node.ScanPacks(t.Context()))

	filesystem.StopFailing()
	require.NoError(t, node.ScanPacks(t.Context()))
	node.requireObjects(t, testContent)
	node.requireMissing(t, digests)
}

func TestVerificationNamesTheNodesThatItCouldNotCheck(t *testing.T) {
	t.Parallel()
	nodes, _ := startClusterWithPack(t)
	nodes[0].corruptFiles(t, "replicas/*")
	path := listReplicaFiles(t, nodes[1])[0]
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Symlink(path, path))
	nodes[2].stopStore(t)

	damagedCount, unchecked, err := nodes[0].VerifyReplicas(t.Context())
	require.NoError(t, err)
	require.Equal(t, 1, damagedCount)
	require.Len(t, unchecked, 2)
	require.Contains(t, unchecked[0].Error, "too many levels of symbolic links")
	require.False(t, unchecked[0].IsUnreachable)
	require.True(t, unchecked[1].IsUnreachable)
}

func TestUnreadableOnlyReplicaIsDataLossOnlyWhereThatIsAccepted(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1)[0]
	digest := node.commitObjects(t, testContent)[0]
	path, err := filepath.Rel(node.config.Directory, listReplicaFiles(t, node)[0])
	require.NoError(t, err)
	filesystem := node.moveToFaultyDisk(t)
	node.waitUntilReadable(t, testContent)
	filesystem.StartFailing(damage.Access{Operation: damage.Read, Kind: damage.GetKind(path)})
	filesystem.DropCache()
	_, _, err = node.VerifyReplicas(t.Context())
	require.NoError(t, err)

	_, err = object.ReadAll(t.Context(), node, digest, object.MaxSize)
	require.True(t, protocol.HasCode(err, protocol.CodeUnavailable), err)
	_, err = object.ReadAll(AcceptDiskErrors(t.Context()), node, digest, object.MaxSize)
	require.True(t, IsDataLoss(err), err)

	filesystem.StopFailing()
	node.waitUntilReadable(t, testContent)
}
