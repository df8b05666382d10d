package gc_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

const (
	testRepository = "robot/app"
	fileSize       = 100_000
)

type fixture struct {
	*servertest.Cluster
	t     *testing.T
	admin *client.Client
}

func newFixture(t *testing.T, nodeCount int) fixture {
	t.Parallel()
	return wrapCluster(t, servertest.Start(t, nodeCount))
}

func wrapCluster(t *testing.T, cluster *servertest.Cluster) fixture {
	return fixture{cluster, t, cluster.NewClient(cluster.AdminToken)}
}

func callRoute[Request, Response any](f fixture, route protocol.Route[Request, Response], request Request) Response {
	f.t.Helper()
	return servertest.CallRoute(f.t, f.admin, route, request)
}

// newImage returns an image with one file of fileSize bytes for each of seeds.
func (f fixture) newImage(seeds ...int) gctest.Image {
	var contents [][]byte
	for _, seed := range seeds {
		contents = append(contents, testenv.GenerateContent(seed, fileSize))
	}
	return gctest.NewImage(f.t, nil, contents...)
}

func (f fixture) tryPush(image gctest.Image, target protocol.Reference) error {
	node := f.Nodes[0]
	return image.Push(f.t.Context(), ingest.New(node.Metadata, node.Packs), node.Packs, target)
}

// pushImage commits image to testRepository without a tag.
func (f fixture) pushImage(image gctest.Image) gctest.Image {
	f.t.Helper()
	f.retryOperation(func() error { return f.tryPush(image, image.Reference(testRepository)) })
	return image
}

// retryOperation repeats a direct call to a node after protocol.CodeUnavailable, as a client does. On a loaded machine,
// pings and leader elections can time out at any moment.
func (f fixture) retryOperation(operation func() error) {
	f.t.Helper()
	var err error
	testenv.WaitUntil(f.t, func() bool {
		err = operation()
		return !protocol.HasCode(err, protocol.CodeUnavailable)
	})
	require.NoError(f.t, err)
}

func (f fixture) deleteImage(image gctest.Image) {
	f.t.Helper()
	callRoute(f, protocol.DeleteImage, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: image.Reference(testRepository)})
}

func (f fixture) collectGarbage() protocol.CollectionReport {
	f.t.Helper()
	return callRoute(f, protocol.CollectGarbage, protocol.CollectionRequest{})
}

func (f fixture) requireIntact(expectedVersionCount int) {
	f.t.Helper()
	report := callRoute(f, protocol.CheckStorage, protocol.Empty{})
	require.Empty(f.t, report.DamagedVersions)
	require.Empty(f.t, report.DamagedBlobs)
	require.Equal(f.t, expectedVersionCount, report.VersionCount)
}

func (f fixture) listReplicaFiles() (paths []string) {
	for _, directory := range f.DataDirectories {
		matches, err := filepath.Glob(filepath.Join(directory, "packs/replicas/*"))
		require.NoError(f.t, err)
		paths = append(paths, matches...)
	}
	return paths
}

func (f fixture) measureReplicaBytes() (total int64) {
	for _, path := range f.listReplicaFiles() {
		if info, err := os.Stat(path); err == nil {
			total += info.Size()
		}
	}
	return total
}

func (f fixture) waitForReplication() {
	f.t.Helper()
	testenv.WaitUntil(f.t, func() bool {
		summary, err := f.Nodes[0].Packs.SummarizeReplication(f.t.Context())
		return err == nil && summary.UnderReplicatedCount == 0
	})
}
