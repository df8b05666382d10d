package edge

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

func TestEdgeAdoptsNoRemovedOrReplacedCaller(t *testing.T) {
	t.Parallel()
	listed, removed := metadata.Node{Name: "a", Endpoint: "a", KeyNumber: 3}, metadata.Node{Name: "b", Endpoint: "b", KeyNumber: 5} // A poll of these endpoints dials nothing.
	config := Config{TLS: &tls.Config{}, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	startSet := func() *coreSet {
		ctx, cancel := context.WithCancel(t.Context())
		set := startCoreSet(ctx, config, 1)
		t.Cleanup(func() { cancel(); set.waitForPolls() })
		return set
	}
	previous := startSet()
	previous.replaceNodes(metadata.Topology{listed, removed})
	previous.replaceNodes(metadata.Topology{listed})
	previous.saveNodes()

	for caller, expected := range map[metadata.Node]bool{
		removed: false,
		{Name: "a", Endpoint: "new", KeyNumber: 2}:                          false,
		{Name: "a", Endpoint: "new", KeyNumber: 3}:                          true,
		{Name: "c", Endpoint: "new", KeyNumber: 6}:                          true,
		{Name: "c", Endpoint: "new", KeyNumber: 6, Role: protocol.RoleEdge}: false,
	} {
		restarted := startSet()
		restarted.adoptNode(caller)
		require.Equal(t, expected, slices.Contains(restarted.listNodes(), caller), "%+v", caller)
	}
}

func TestStalledConnectionLimitsTheSegmentsOfLaterOnes(t *testing.T) {
	t.Parallel()
	node := httptest.NewTLSServer(http.NotFoundHandler())
	t.Cleanup(node.Close)
	for _, isNodeSilent := range []bool{false, true} {
		limit := &segmentLimit{logger: slog.New(slog.DiscardHandler), closeIdleConnections: func() {}}
		dialNode := func(core *upstream) (connection *observedConnection, isLimited bool) {
			dialed, err := core.dialNode(t.Context(), "tcp", node.Listener.Addr().String(), node.Client().Transport.(*http.Transport).TLSClientConfig)
			require.NoError(t, err)
			connection = dialed.(*tls.Conn).NetConn().(*observedConnection)
			t.Cleanup(func() { _ = connection.Conn.Close() })
			info, err := transport.ReadTCPInfo(connection.Conn.(*net.TCPConn))
			require.NoError(t, err)
			return connection, info.Snd_mss <= transport.SafeSegmentSize
		}
		core, other := newUpstream(metadata.Node{}, &tls.Config{}, 1, limit), newUpstream(metadata.Node{}, &tls.Config{}, 1, limit)
		stalled, isLimited := dialNode(core)
		require.False(t, isLimited)

		stalled.readTime.Add(-int64(pingTimeout))
		core.readTime.Store(int64(map[bool]time.Duration{true: -pingTimeout, false: time.Hour}[isNodeSilent]))
		require.NoError(t, stalled.Close())
		_, isLimited = dialNode(other)
		require.Equal(t, !isNodeSilent, isLimited)
	}
}

func TestOnlyAPolledKeyNumberIsAMinimum(t *testing.T) {
	t.Parallel()
	config := Config{TLS: &tls.Config{}, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Nodes: metadata.Topology{{Name: "a", Endpoint: "new", KeyNumber: 11}}}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	first := startCoreSet(ctx, config, 1)
	defer first.waitForPolls()
	require.Equal(t, metadata.Topology{{Name: "a", Endpoint: "new"}}, first.listNodes())

	first.replaceNodes(metadata.Topology{{Name: "a", Endpoint: "old", KeyNumber: 3}})
	first.saveNodes()
	restarted := startCoreSet(ctx, config, 1)
	defer restarted.waitForPolls()
	require.Equal(t, metadata.Topology{{Name: "a", Endpoint: "old", KeyNumber: 3}, {Name: "a", Endpoint: "new", KeyNumber: 3}}, restarted.listNodes())
}
