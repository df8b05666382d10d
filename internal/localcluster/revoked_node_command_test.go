package localcluster_test

import (
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

func TestCommandsSendNoTokenToAReplacedMachine(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	cluster, directory := startCluster(t, root, "--nodes", "1"), server.ClusterDirectory(filepath.Join(root, "config"))
	config, err := server.LoadConfig(directory.ConfigPath("node1"))
	require.NoError(t, err)
	replaced, err := credentials.LoadNode(filepath.Dir(directory.ConfigPath("node1")), config.ClusterID)
	require.NoError(t, err)

	// One user replaces the node, and runs no further command. The other runs one afterwards.
	replacingUser, otherUser := []string{"XDG_CONFIG_HOME=" + t.TempDir()}, []string{"XDG_CONFIG_HOME=" + t.TempDir()}
	cluster.environment = replacingUser
	cluster.requireSuccess("cluster", "replace", "node1", "--cluster-dir", string(directory))
	cluster.environment = otherUser
	cluster.stopAllNodes()
	cluster.startAllNodes()
	cluster.requireSuccess("tag", "list")
	cluster.stopAllNodes()

	listener, err := net.Listen("tcp", strings.TrimPrefix(cluster.Nodes[0].Endpoint, "https://"))
	require.NoError(t, err)
	machine := &httptest.Server{Listener: listener, TLS: replaced.NewServerTLSConfig(), EnableHTTP2: true, Config: &http.Server{
		Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			assert.Fail(t, "the replaced machine has received a request")
		}), ErrorLog: log.New(io.Discard, "", 0),
	}}
	machine.StartTLS()
	defer machine.Close()
	for _, cluster.environment = range [][]string{replacingUser, otherUser} {
		cluster.requireFailure("was removed from the registry", "tag", "list")
	}
}
