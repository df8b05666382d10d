// Package servertest runs registry clusters inside a test process, on real loopback sockets and disks.
package servertest

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/transport"
)

const startTimeout = 2 * time.Minute

// Cluster is a registry that stops when the test ends. Call its methods from the test's goroutine.
type Cluster struct {
	Directory  server.ClusterDirectory
	AdminToken string
	Roots      *x509.CertPool
	// The slices have one element per node. An element of Nodes is nil while that node is stopped.
	Endpoints       []string
	DataDirectories []string
	Configs         []server.Config
	Nodes           []*server.Node

	t testing.TB
}

// Start returns a cluster in which all nodes are serving.
func Start(t testing.TB, nodeCount int) *Cluster {
	t.Helper()
	c := New(t, nodeCount)
	c.StartStoppedNodes()
	return c
}

// New returns a cluster in which no node has been started.
func New(t testing.TB, nodeCount int) *Cluster {
	t.Helper()
	c := &Cluster{t: t, Directory: server.ClusterDirectory(t.TempDir()), Nodes: make([]*server.Node, nodeCount)}
	require.NoError(t, c.Directory.InitializeOnLoopback(nodeCount))
	authority, err := os.ReadFile(c.Directory.CAPath())
	require.NoError(t, err)
	c.Roots, err = transport.ParseAuthorities(authority)
	require.NoError(t, err)
	c.AdminToken, err = c.Directory.ReadAdminToken()
	require.NoError(t, err)
	nodes, err := c.Directory.ListLoopbackNodes()
	require.NoError(t, err)
	for index, node := range nodes {
		config, err := server.LoadConfig(c.Directory.ConfigPath(node.Name))
		require.NoError(t, err)
		config.MarkerDirectories = []string{filepath.Dir(c.Directory.ConfigPath(node.Name))}
		c.Configs, c.Endpoints = append(c.Configs, config), append(c.Endpoints, node.Endpoint())
		c.DataDirectories = append(c.DataDirectories, filepath.Join(t.TempDir(), node.Name))
		t.Cleanup(func() { c.StopNode(index) })
	}
	return c
}

// FindFreeAddress returns a loopback address that stays free while no process listens on it. The kernel can give a
// port that it chose for a closed listener to any other socket.
func FindFreeAddress(t testing.TB) string {
	addresses, err := server.FindFreeAddresses(1)
	require.NoError(t, err)
	return addresses[0]
}

// StartStoppedNodes starts every stopped node and waits until all are serving.
func (c *Cluster) StartStoppedNodes() {
	c.t.Helper()
	var indexes []int
	for index, node := range c.Nodes {
		if node == nil {
			indexes = append(indexes, index)
		}
	}
	c.LaunchNodes(indexes...)()
}

// LaunchNodes starts stopped nodes in the background. The returned function waits until they are serving.
func (c *Cluster) LaunchNodes(indexes ...int) (waitUntilServing func()) {
	ctx, cancel := context.WithTimeout(c.t.Context(), startTimeout)
	starts, ctx := errgroup.WithContext(ctx)
	logger := slog.New(slog.NewTextHandler(c.t.Output(), nil))
	for _, index := range indexes {
		starts.Go(func() (err error) {
			c.Nodes[index], err = server.Start(ctx, c.Configs[index], c.DataDirectories[index], logger)
			return err
		})
	}
	// If the test fails meanwhile, the nodes must stop before their directories are removed, at which etcd panics.
	c.t.Cleanup(func() { _ = starts.Wait() })
	return func() {
		c.t.Helper()
		defer cancel()
		require.NoError(c.t, starts.Wait())
	}
}

// StartEmpty starts all nodes, which must be stopped and have empty data directories, as a new cluster.
func (c *Cluster) StartEmpty() {
	c.t.Helper()
	indexes := make([]int, len(c.Nodes))
	for index := range indexes {
		indexes[index] = index
	}
	waitUntilServing := c.LaunchNodes(indexes...)
	require.EventuallyWithT(c.t, func(t *assert.CollectT) { // It fails until all nodes listen.
		_, err := server.StartEmpty(c.t.Context(), c.Configs[0])
		require.NoError(t, err)
	}, startTimeout, 10*time.Millisecond)
	waitUntilServing()
}

// StopNode stops a node if it is running. Its data directory remains.
func (c *Cluster) StopNode(index int) {
	c.t.Helper()
	if node := c.Nodes[index]; node != nil {
		c.Nodes[index] = nil
		require.NoError(c.t, node.Close())
		waitForForks()
	}
}

// waitForForks waits for the children of parallel tests, which hold copies of closed listeners until their exec.
func waitForForks() {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
}

// NewClientConfig returns the settings of a client that uses all nodes.
func (c *Cluster) NewClientConfig(token string) client.Config {
	return client.Config{Endpoints: c.Endpoints, Token: token, Roots: c.Roots}
}

// NewClient returns a client that uses all nodes and closes when the test ends.
func (c *Cluster) NewClient(token string) *client.Client {
	c.t.Helper()
	registry, err := client.New(c.NewClientConfig(token))
	require.NoError(c.t, err)
	c.t.Cleanup(registry.Close)
	return registry
}

// CreateToken returns a new token. site is empty unless scope is protocol.ScopeSite.
func (c *Cluster) CreateToken(scope protocol.Scope, site string) string {
	c.t.Helper()
	return c.CreateLimitedToken(protocol.CreateTokenRequest{Scope: scope, Site: site})
}

// CreateLimitedToken returns a new token with the fields of request.
func (c *Cluster) CreateLimitedToken(request protocol.CreateTokenRequest) string {
	c.t.Helper()
	token := protocol.GenerateToken()
	request.Hash = protocol.HashToken(token)
	CallRoute(c.t, c.NewClient(c.AdminToken), protocol.CreateToken, request)
	return token
}

// CallRoute requires that a call of route succeeds, and returns its response.
func CallRoute[Request, Response any](t testing.TB, registry *client.Client, route protocol.Route[Request, Response], request Request) Response {
	t.Helper()
	response, err := client.Call(t.Context(), registry, route, request)
	require.NoError(t, err)
	return response
}

// EnrollRobot enrolls a robot with a new key and a new site token.
func (c *Cluster) EnrollRobot(site, name string) protocol.Enrollment {
	c.t.Helper()
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(c.t, err)
	token := c.CreateToken(protocol.ScopeSite, site)
	return CallRoute(c.t, c.NewClient(token), protocol.Enroll, protocol.EnrollRequest{Robot: name}.Sign(key, token))
}
