package server_test

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/fault/damage"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// It is not parallel, because a fork in another test could deadlock on the filesystem that this process serves.
func TestNodeWithoutAnIndexIsNotReadyAndSaysWhy(t *testing.T) {
	testenv.RequireRoot(t)
	cluster := servertest.New(t, 1)
	require.NoError(t, os.MkdirAll(cluster.DataDirectories[0], 0o700))
	filesystem, err := damage.Mount(t.TempDir(), filepath.Join(cluster.DataDirectories[0], "packs"))
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.StopNode(0)
		require.NoError(t, filesystem.Unmount())
	})
	filesystem.StartFailing(damage.Access{Operation: damage.Write, Kind: damage.GetKind("index/v1/MANIFEST-000001")})
	cluster.StartStoppedNodes()

	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: cluster.Roots}, DisableKeepAlives: true}}
	isReady := func() bool {
		response, err := client.Get(cluster.Endpoints[0] + "/readyz")
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	}
	getStorageError := func() string {
		return servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.GetClusterStatus, protocol.Empty{}).Nodes[0].StorageError
	}
	require.False(t, isReady())
	require.Contains(t, getStorageError(), "the pack index")

	filesystem.StopFailing()
	testenv.WaitUntil(t, isReady)
	require.Empty(t, getStorageError())
}
