package servertest

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/transport"
)

// Edge is an edge of a Cluster that stops when the test ends. It is not in Cluster.Endpoints.
type Edge struct {
	Config        server.Config
	Endpoint      string
	DataDirectory string

	cluster *Cluster
	// node is nil while the edge is stopped.
	node *server.EdgeNode
}

// AddEdge adds an edge to the running cluster, and returns once it serves.
func (c *Cluster) AddEdge(name string) *Edge {
	c.t.Helper()
	admin, address := c.NewClient(c.AdminToken), server.NodeAddress{Name: name, Address: FindFreeAddress(c.t), Role: protocol.RoleEdge}
	request, err := c.Directory.WriteAddedNode(CallRoute(c.t, admin, protocol.GetClusterStatus, protocol.Empty{}), address)
	require.NoError(c.t, err)
	CallRoute(c.t, admin, protocol.AddNode, request)

	edge := &Edge{Endpoint: address.Endpoint(), DataDirectory: c.t.TempDir(), cluster: c}
	edge.Config, err = server.LoadConfig(c.Directory.ConfigPath(name))
	require.NoError(c.t, err)
	c.t.Cleanup(edge.Stop)
	edge.Start()
	return edge
}

// Start starts a stopped edge, and returns once it serves.
func (e *Edge) Start() {
	t := e.cluster.t
	t.Helper()
	var err error
	e.node, err = server.StartEdge(t.Context(), e.Config, e.DataDirectory, slog.New(slog.NewTextHandler(t.Output(), nil)))
	require.NoError(t, err)

	tlsConfig := transport.NewTLSConfig()
	tlsConfig.RootCAs = e.cluster.Roots
	pool := transport.NewTransport(tlsConfig)
	defer pool.CloseIdleConnections()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, err := server.GetReadiness.Invoke(t.Context(), pool, e.Endpoint, protocol.Empty{})
		require.NoError(collector, err)
	}, startTimeout, 10*time.Millisecond)
}

// Stop stops the edge if it is running. Its data directory remains.
func (e *Edge) Stop() {
	if node := e.node; node != nil {
		e.node = nil
		require.NoError(e.cluster.t, node.Close())
		waitForForks()
	}
}

// NewClient returns a client that uses only the edge and closes when the test ends.
func (e *Edge) NewClient(t testing.TB, token string) *client.Client {
	t.Helper()
	registry, err := client.New(client.Config{Endpoints: []string{e.Endpoint}, Token: token, Roots: e.cluster.Roots})
	require.NoError(t, err)
	t.Cleanup(registry.Close)
	return registry
}
