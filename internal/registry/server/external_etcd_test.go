package server_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/testenv"
)

// hangFilter reports whether an etcd endpoint holds a request, or the response of a stream, for which request is nil.
type hangFilter func(endpoint string, request any) bool

func (isHung hangFilter) waitWhileHung(ctx context.Context, request any) {
	connection, _ := peer.FromContext(ctx)
	for isHung != nil && isHung("http://"+connection.LocalAddr.String(), request) && ctx.Err() == nil {
		_ = notify.Sleep(ctx, 10*time.Millisecond)
	}
}

type filteredStream struct {
	grpc.ServerStream
	filter hangFilter
}

func (s filteredStream) SendMsg(message any) error {
	s.filter.waitWhileHung(s.Context(), nil)
	return s.ServerStream.SendMsg(message)
}

// startExternalEtcd returns one etcd with two endpoints. filter may be nil.
func startExternalEtcd(t *testing.T, filter hangFilter) *server.ExternalEtcd {
	config := embed.NewConfig()
	config.Dir, config.LogLevel = filepath.Join(t.TempDir(), "etcd"), "panic"
	config.ListenPeerUrls, config.ListenClientUrls = nil, []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}, {Scheme: "http", Host: "127.0.0.2:0"}}
	config.EnableGRPCGateway = false
	config.GRPCAdditionalServerOptions = []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			filter.waitWhileHung(ctx, request)
			return handle(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			return handle(service, filteredStream{ServerStream: stream, filter: filter})
		}),
	}
	etcd, err := embed.StartEtcd(config)
	require.NoError(t, err)
	t.Cleanup(etcd.Close)

	external := &server.ExternalEtcd{}
	for _, listener := range etcd.Clients {
		external.Endpoints = append(external.Endpoints, "http://"+listener.Addr().String())
	}
	return external
}

func startWithExternalEtcd(t *testing.T, nodeCount int, filter hangFilter) *servertest.Cluster {
	external, cluster := startExternalEtcd(t, filter), servertest.New(t, nodeCount)
	for index := range cluster.Configs {
		cluster.Configs[index].ExternalEtcd = external
	}
	cluster.StartStoppedNodes()
	return cluster
}

func TestNodesShareExternalEtcd(t *testing.T) {
	t.Parallel()
	cluster := startWithExternalEtcd(t, 3, nil)
	registry := createTag(t, cluster)
	cluster.StopNode(0)
	require.EqualValues(t, 2, advanceTag(t, registry))
	require.NoDirExists(t, filepath.Join(cluster.DataDirectories[1], "etcd"))
}

func TestRemovedNodeRefusesRequestsOnExternalEtcd(t *testing.T) {
	t.Parallel()
	cluster := startWithExternalEtcd(t, 3, nil)
	require.NoError(t, cluster.Nodes[0].Metadata.UpdateNodes(t.Context(), func(nodes []metadata.Node) ([]metadata.Node, error) { return nodes[:2], nil }))
	pool := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: cluster.Roots}}
	defer pool.CloseIdleConnections()
	testenv.WaitUntil(t, func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Endpoints[2]+"/readyz", nil)
		require.NoError(t, err)
		response, err := pool.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode == http.StatusServiceUnavailable
	})
}

func TestNodeMovesOnExternalEtcdOnlyAfterItHasStopped(t *testing.T) {
	t.Parallel()
	cluster, moved := startWithExternalEtcd(t, 1, nil), servertest.New(t, 1)
	config := cluster.Configs[0]
	config.Nodes, config.Listen = moved.Configs[0].Nodes, moved.Configs[0].Listen
	moved.Configs[0] = config
	var err error
	moved.Nodes[0], err = server.Start(t.Context(), config, moved.DataDirectories[0], slog.New(slog.DiscardHandler))
	defer moved.StopNode(0)
	require.ErrorContains(t, err, "another node with the name node1")

	cluster.StopNode(0)
	moved.StartStoppedNodes()
}

// Both machines have valid certificates for the name, so the second one counts as a move of the first.
func TestKnownIssueOldMachineLocksOutARestartingNodeOfItsName(t *testing.T) {
	t.Parallel()
	cluster, old := startWithExternalEtcd(t, 1, nil), servertest.New(t, 1)
	config := cluster.Configs[0]
	config.Nodes, config.Listen = old.Configs[0].Nodes, old.Configs[0].Listen
	old.Configs[0] = config
	cluster.StopNode(0)
	old.StartStoppedNodes()

	var err error
	cluster.Nodes[0], err = server.Start(t.Context(), cluster.Configs[0], cluster.DataDirectories[0], slog.New(slog.DiscardHandler))
	testenv.ExpectFailure(t, err == nil, err)
}

func TestWatchesLeaveAHungMemberOfExternalEtcd(t *testing.T) {
	t.Parallel()
	var hungEndpoint atomic.Value
	cluster := startWithExternalEtcd(t, 1, func(endpoint string, _ any) bool { return endpoint == hungEndpoint.Load() })
	defer hungEndpoint.Store("")
	table := metadata.NewTable[int](cluster.Nodes[0].Metadata, "test")
	var mirrors []*metadata.Mirror[int]
	for index := range 8 {
		mirror, err := metadata.NewMirror(t.Context(), table)
		require.NoError(t, err)
		mirrors = append(mirrors, mirror)
		for range index { // The calls alternate between the endpoints.
			_, err := table.Get(t.Context(), "key")
			require.NoError(t, err)
		}
	}

	hungEndpoint.Store(cluster.Configs[0].ExternalEtcd.Endpoints[0])
	revision, err := table.CompareAndPut(t.Context(), "key", 0, 1)
	require.NoError(t, err)
	for _, mirror := range mirrors {
		require.NoError(t, mirror.WaitForRevision(t.Context(), revision))
	}
}

func TestNodeWithoutExternalEtcdRefusesRequests(t *testing.T) {
	t.Parallel()
	var isHung atomic.Bool
	cluster := startWithExternalEtcd(t, 1, func(string, any) bool { return isHung.Load() })
	defer isHung.Store(false)
	readRevision := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := cluster.Nodes[0].Metadata.ReadRevision(ctx)
		return err
	}

	isHung.Store(true)
	testenv.WaitUntil(t, func() bool { return errors.Is(readRevision(), metadata.ErrUnavailable) })
	isHung.Store(false)
	testenv.WaitUntil(t, func() bool { return readRevision() == nil })
}

func TestStatusWithAQuorumHasTheCurrentNodes(t *testing.T) {
	t.Parallel()
	var hangEnd atomic.Int64
	cluster := startWithExternalEtcd(t, 4, func(_ string, request any) bool {
		read, _ := request.(*etcdserverpb.RangeRequest)
		return bytes.HasSuffix(read.GetKey(), []byte("/tables/nodes/")) && time.Now().UnixNano() < hangEnd.Load()
	})
	registry := cluster.NewClient(cluster.AdminToken)
	servertest.CallRoute(t, registry, protocol.DrainNode, protocol.DrainNodeRequest{Name: "node1", IsDraining: true})

	hangEnd.Store(time.Now().Add(3 * time.Second).UnixNano())
	status := servertest.CallRoute(t, registry, protocol.GetClusterStatus, protocol.Empty{})
	require.True(t, status.HasQuorum)
	require.True(t, status.Nodes[0].IsDraining)
}

// replaceConfigurations gives the nodes of cluster the configurations of "init --keys-from".
func replaceConfigurations(t *testing.T, cluster *servertest.Cluster) server.ClusterDirectory {
	replacement := server.ClusterDirectory(t.TempDir())
	require.NoError(t, replacement.InitializeFrom(cluster.Directory, cluster.Configs[0].Nodes, nil))
	for index, previous := range cluster.Configs {
		config, err := server.LoadConfig(replacement.ConfigPath(previous.Name))
		require.NoError(t, err)
		config.ExternalEtcd = previous.ExternalEtcd
		cluster.Configs[index] = config
	}
	return replacement
}

func requireTagCount(t *testing.T, cluster *servertest.Cluster, expected int) {
	t.Helper()
	cluster.StartStoppedNodes()
	for _, node := range cluster.Nodes {
		tags, err := node.Metadata.ListTags(t.Context(), "")
		require.NoError(t, err)
		require.Len(t, tags, expected)
	}
}

func TestExternalEtcdKeepsMetadataForAMoveButNotForARestore(t *testing.T) {
	t.Parallel()
	cluster := startWithExternalEtcd(t, 1, nil)
	restartNode := func(hasNewConfiguration, hasEmptyDisk bool, expectedTagCount int) {
		cluster.StopNode(0)
		if hasNewConfiguration {
			replaceConfigurations(t, cluster)
		}
		if hasEmptyDisk {
			cluster.DataDirectories[0] += "-replaced"
		}
		requireTagCount(t, cluster, expectedTagCount)
	}
	for range 2 {
		createTag(t, cluster)
		restartNode(true, false, 1)
		restartNode(false, true, 1)
		restartNode(true, false, 1)
		restartNode(true, true, 0)
	}
}

func TestEmptyNodeWithANewInstanceIDJoinsItsRunningPeers(t *testing.T) {
	t.Parallel()
	cluster := startWithExternalEtcd(t, 3, nil)
	createTag(t, cluster)
	cluster.StopNode(2)
	replaceConfigurations(t, cluster)
	cluster.DataDirectories[2] += "-replaced"
	requireTagCount(t, cluster, 1)
}

func TestEmptyNodeWithANewInstanceIDWaitsForItsPeers(t *testing.T) {
	t.Parallel()
	cluster := startWithExternalEtcd(t, 3, nil)
	createTag(t, cluster)
	stopNodes(cluster, 0, 1, 2)
	replaceConfigurations(t, cluster)
	cluster.DataDirectories[2] += "-replaced"

	requireWaitingStart(t, cluster, 2)
	requireTagCount(t, cluster, 1)
}

func TestRefusedStartKeepsTheInstanceIDOfThePacks(t *testing.T) {
	t.Parallel()
	cluster := startWithExternalEtcd(t, 1, nil)
	createTag(t, cluster)
	writer := cluster.Nodes[0].Packs.NewWriter()
	_, err := writer.PutObject(t.Context(), bytes.NewReader([]byte("content")))
	require.NoError(t, errors.Join(err, writer.Commit(t.Context())))
	cluster.StopNode(0)
	replaceConfigurations(t, cluster)
	usedDirectory := cluster.DataDirectories[0]
	cluster.DataDirectories[0] += "-unmounted"
	requireTagCount(t, cluster, 0)
	cluster.StopNode(0)

	cluster.Nodes[0], err = server.Start(t.Context(), cluster.Configs[0], usedDirectory, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "packs")
	cluster.DataDirectories[0] = usedDirectory
	replaceConfigurations(t, cluster)
	requireTagCount(t, cluster, 1)
}
