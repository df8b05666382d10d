package packstore

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/transport"
)

// testNode is a Store behind a loopback HTTP/2 server. The nodes of a test share one etcd member.
type testNode struct {
	*Store
	config  Config
	backend kv.Backend
	router  atomic.Pointer[access.Router]
	// interceptor, if set, runs before each request is served.
	interceptor atomic.Pointer[func(*http.Request)]
	isPaused    atomic.Bool
}

// nodesByAddress maps the listen address of each server to its *testNode.
var nodesByAddress sync.Map

// pingTransport answers pings in memory unless the node is paused. On a loaded machine, a real ping of a healthy node
// can time out. That cancels replica writes, which no repair completes in a test that does not start maintenance.
type pingTransport struct{ http.RoundTripper }

func (p pingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	value, _ := nodesByAddress.Load(request.URL.Host)
	switch node, found := value.(*testNode); {
	case !found || node.isPaused.Load() || !strings.HasSuffix(request.URL.Path, "/ping"):
		return p.RoundTripper.RoundTrip(request)
	case node.router.Load() == nil:
		return nil, http.ErrServerClosed
	default:
		return httptest.NewRecorder().Result(), nil
	}
}

func startCluster(t testing.TB, nodeCount int) []*testNode {
	backend := metadatatest.StartBackend(t)
	nodes := make([]*testNode, nodeCount)
	for index := range nodes {
		nodes[index] = addNode(t, backend, index)
	}
	for _, node := range nodes {
		node.startStore(t)
	}
	return nodes
}

// addNode adds a member whose store is not started.
func addNode(t testing.TB, backend kv.Backend, index int) *testNode {
	node, name := &testNode{backend: backend}, fmt.Sprintf("node%d", index)
	node.config = Config{
		Directory: t.TempDir(),
		NodeName:  name,
		Metadata:  metadatatest.OpenStore(t, backend, name),
		Logger:    slog.New(slog.DiscardHandler),
	}
	server := httptest.NewUnstartedServer(nil)
	server.Config, server.EnableHTTP2 = transport.NewServer(node, nil), true
	server.StartTLS()
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	node.config.Transport = pingTransport{transport.NewTransport(server.Client().Transport.(*http.Transport).TLSClientConfig)}
	nodesByAddress.Store(server.Listener.Addr().String(), node)
	_, err := node.config.Metadata.Nodes.Table().CompareAndPut(t.Context(), name, 0, metadata.Node{Name: name, Endpoint: server.URL})
	require.NoError(t, err)
	return node
}

func (n *testNode) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if intercept := n.interceptor.Load(); intercept != nil {
		(*intercept)(request)
	}
	router := n.router.Load()
	if router == nil {
		panic(http.ErrAbortHandler)
	}
	router.ServeHTTP(writer, request)
}

func (n *testNode) startStore(t testing.TB) {
	store, err := Open(t.Context(), n.config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	router := access.NewRouter(func(*http.Request) (access.Principal, error) {
		return access.Principal{Scope: protocol.ScopeNode}, nil
	})
	store.RegisterRoutes(router)
	n.Store = store
	n.router.Store(router)
}

func (n *testNode) stopStore(t testing.TB) {
	n.router.Store(nil)
	require.NoError(t, n.Close())
}

func (n *testNode) interceptRequests(intercept func(*http.Request)) { n.interceptor.Store(&intercept) }

// pauseServer makes the node accept requests and never answer them.
func (n *testNode) pauseServer() {
	n.isPaused.Store(true)
	n.interceptRequests(func(request *http.Request) {
		<-request.Context().Done()
		panic(http.ErrAbortHandler)
	})
}

func (n *testNode) resumeServer() {
	n.interceptor.Store(nil)
	n.isPaused.Store(false)
}

func (n *testNode) listFiles(t testing.TB, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(n.config.Directory, pattern))
	require.NoError(t, err)
	return paths
}

func (n *testNode) deleteFiles(t testing.TB, pattern string) {
	for _, path := range n.listFiles(t, pattern) {
		require.NoError(t, os.RemoveAll(path))
	}
}

// corruptFiles inverts one byte near the start of each matching file: in a pack, inside the first chunk.
func (n *testNode) corruptFiles(t testing.TB, pattern string) {
	paths := n.listFiles(t, pattern)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[20] ^= 0xff
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

func (n *testNode) commitObjects(t testing.TB, contents ...[]byte) (digests []object.Digest) {
	t.Helper()
	writer := n.NewWriter()
	defer writer.Close()
	for _, content := range contents {
		info, err := writer.PutObject(t.Context(), bytes.NewReader(content))
		require.NoError(t, err)
		digests = append(digests, info.Digest)
	}
	require.NoError(t, writer.Commit(t.Context()))
	return digests
}

func (n *testNode) requireObjects(t testing.TB, contents ...[]byte) {
	t.Helper()
	for _, expected := range contents {
		actual, err := object.ReadAll(t.Context(), n, object.ComputeDigest(expected), object.MaxSize)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	}
}

// requireMissing checks that FindMissing and Confirm both report exactly expected among digests.
func (n *testNode) requireMissing(t testing.TB, digests []object.Digest, expected ...object.Digest) {
	t.Helper()
	actual, err := n.FindMissing(t.Context(), digests)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	confirmation, err := n.Confirm(t.Context(), digests)
	require.NoError(t, err)
	require.Equal(t, expected, confirmation.Missing)
}

func (n *testNode) listPacks(t testing.TB) []catalog.Record {
	require.NoError(t, n.catalog.Sync(t.Context()))
	return n.catalog.List()
}

func (n *testNode) condemnPacks(t testing.TB, records ...catalog.Record) {
	require.NoError(t, n.catalog.Condemn(t.Context(), catalog.ListIDs(records)))
}

func (n *testNode) getSummary(t testing.TB) ReplicationSummary {
	summary, err := n.SummarizeReplication(t.Context())
	require.NoError(t, err)
	return summary
}

func (n *testNode) waitForReplication(t testing.TB) {
	testenv.WaitUntil(t, func() bool { return n.getSummary(t).UnderReplicatedCount == 0 })
}

// completeReplication is waitForReplication for nodes that run no maintenance. A background write is attempted only
// once, so it runs a repair pass if one failed.
func completeReplication(t testing.TB, nodes []*testNode) {
	for _, node := range nodes {
		require.NoError(t, node.backgroundBytes.Acquire(t.Context(), maxBackgroundBytes))
		node.backgroundBytes.Release(maxBackgroundBytes)
	}
	if nodes[0].getSummary(t).UnderReplicatedCount > 0 {
		for _, node := range nodes {
			require.NoError(t, node.ScanPacks(t.Context()))
		}
	}
	nodes[0].waitForReplication(t)
}
