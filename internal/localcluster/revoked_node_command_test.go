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

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

func TestCommandsSendNoTokenToAReplacedMachine(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	cluster, directory := startCluster(t, root, "--nodes", "1"), server.ClusterDirectory(filepath.Join(root, "config"))
	replaced := loadNodeCredentials(t, directory, "node1")

	// One user replaces the node, and runs no further command. The other runs one afterwards.
	replacingUser, otherUser := []string{"XDG_CONFIG_HOME=" + t.TempDir()}, []string{"XDG_CONFIG_HOME=" + t.TempDir()}
	cluster.environment = replacingUser
	cluster.requireSuccess("cluster", "replace", "node1", "--cluster-dir", string(directory))
	cluster.environment = otherUser
	cluster.stopAllNodes()
	cluster.startAllNodes()
	cluster.requireSuccess("tag", "list")
	cluster.stopAllNodes()

	startRefusedMachine(t, cluster.Nodes[0].Endpoint, replaced)
	for _, cluster.environment = range [][]string{replacingUser, otherUser} {
		cluster.requireFailure("was removed from the registry", "tag", "list")
	}
}

func TestRobotsAndCommandsRefuseARemovedNodeOfRelease3(t *testing.T) {
	t.Parallel()
	cluster, backupDirectory := startReleaseCluster(t, testenv.BuildRelease3(t), 3), t.TempDir()
	directory := server.ClusterDirectory(filepath.Dir(cluster.CAFile))
	removed, removedCredentials := cluster.Nodes[0], loadNodeCredentials(t, directory, "node1")
	cluster.executable = ""
	for _, node := range cluster.Nodes {
		cluster.upgradeNode(node)
	}
	robot := cluster.startSiteOnFirstNode(testenv.BuildWisp(t))[0]
	cluster.requireSuccess("backup", "create", backupDirectory)
	cluster.addNode(directory, "added")
	cluster.removeFirstNode()
	waitForImage(cluster.pushFile("two", "app:stable"), robot)
	stopProcess(t, robot.command)

	// These requests have no token.
	startRefusedMachine(t, removed.Endpoint, removedCredentials, protocol.ReturnRevocations.Path, protocol.ClassifyCredential.Path)
	robot.setEndpoints(removed)
	require.NotEmpty(t, robot.runUntilLogLine("was removed from the registry"))
	cluster.environment = []string{"XDG_CONFIG_HOME=" + t.TempDir()}
	cluster.requireSuccess("tag", "list", "--registry", removed.Endpoint+","+cluster.Nodes[0].Endpoint)

	// The snapshot precedes the removal, and the restored node has the name of the removed one.
	for _, node := range cluster.Nodes[1:] {
		cluster.stopNode(node)
	}
	cluster.Nodes = cluster.Nodes[:1]
	cluster.Nodes[0].Name = removed.Name
	_, err := cluster.restoreWithKeysFrom(string(directory), backupDirectory)
	require.NoError(t, err)
	robot.setEndpoints(removed, cluster.Nodes[0])
	robot.startAgent()
	waitForImage(cluster.pushFile("three", "app:stable"), robot)
}

func TestListWithTheSharedKeyCannotPreventTheRotation(t *testing.T) {
	t.Parallel()
	cluster := startReleaseCluster(t, testenv.BuildRelease3(t), 1)
	directory := server.ClusterDirectory(filepath.Dir(cluster.CAFile))
	cluster.executable = ""
	cluster.upgradeNode(cluster.Nodes[0])
	robot := cluster.startSiteOnFirstNode(testenv.BuildWisp(t))[0]
	list := protocol.Sign(loadNodeCredentials(t, directory, "node1").Signer, protocol.RevocationList{Site: "depot", CounterFloor: 1, CertificateNumbers: []int{1, 2, 1000}})
	_, err := client.Call(t.Context(), cluster.newClient(), protocol.ReturnRevocations, []protocol.Signed[protocol.RevocationList]{list})
	require.NoError(t, err)
	status, err := client.Call(t.Context(), cluster.newClient(), protocol.GetClusterStatus, protocol.Empty{})
	require.NoError(t, err)
	require.Zero(t, status.MaxKeyNumber)
	waitForImage(cluster.pushFile("two", "app:stable"), robot)
}

func loadNodeCredentials(t *testing.T, directory server.ClusterDirectory, name string) *credentials.Node {
	config, err := server.LoadConfig(directory.ConfigPath(name))
	require.NoError(t, err)
	node, err := credentials.LoadNode(filepath.Dir(directory.ConfigPath(name)), config.ClusterID)
	require.NoError(t, err)
	return node
}

// startRefusedMachine serves endpoint with the certificate of node, and fails the test at a request for any but allowedPaths.
func startRefusedMachine(t *testing.T, endpoint string, node *credentials.Node, allowedPaths ...string) {
	listener, err := net.Listen("tcp", strings.TrimPrefix(endpoint, "https://"))
	require.NoError(t, err)
	machine := &httptest.Server{Listener: listener, TLS: node.NewServerTLSConfig(), EnableHTTP2: true, Config: &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if isFromNode := len(request.TLS.VerifiedChains) > 0; !isFromNode || len(allowedPaths) == 0 { // Nodes probe a removed one until it answers.
				assert.Contains(t, allowedPaths, request.URL.Path, "the removed machine has received a request")
			}
			writer.WriteHeader(http.StatusServiceUnavailable)
		}), ErrorLog: log.New(io.Discard, "", 0),
	}}
	machine.StartTLS()
	t.Cleanup(machine.Close)
}
