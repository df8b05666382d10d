package server_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/transport"
)

var stableTag = protocol.Reference{Repository: "app", Tag: "stable"}

// createTag creates stableTag at sequence 1 and returns an admin client.
func createTag(t testing.TB, cluster *servertest.Cluster) *client.Client {
	_, err := cluster.Nodes[0].Metadata.Versions.CommitVersion(t.Context(), metadata.VersionCommit{RequestID: "push", Repository: "app", Tag: "stable", Content: []byte("version")})
	require.NoError(t, err)
	return cluster.NewClient(cluster.AdminToken)
}

func advanceTag(t *testing.T, registry *client.Client) uint64 {
	t.Helper()
	return servertest.CallRoute(t, registry, protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: stableTag, Target: stableTag}).Sequence
}

func TestTagsWorkWithAnyOneNodeDown(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		t.Run(strconv.Itoa(nodeCount), func(t *testing.T) {
			t.Parallel()
			cluster := servertest.Start(t, nodeCount)
			registry := createTag(t, cluster)
			for index := range nodeCount {
				cluster.StopNode(index)
				require.EqualValues(t, index+2, advanceTag(t, registry))
				cluster.StartStoppedNodes()
			}
		})
	}
}

func TestUnfinishedHandshakesDelayNoOtherClient(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	for range 100 {
		// The client receives the node's certificate and then stays silent.
		received := make(chan error, 2)
		dialer := tls.Dialer{Config: transport.SetPeerVerifier(transport.NewTLSConfig(), func([]*x509.Certificate) error {
			received <- nil
			<-t.Context().Done()
			return t.Context().Err()
		})}
		go func() {
			_, err := dialer.DialContext(t.Context(), "tcp", strings.TrimPrefix(cluster.Endpoints[0], "https://"))
			received <- err
		}()
		require.NoError(t, <-received)
	}
	require.EqualValues(t, 2, advanceTag(t, createTag(t, cluster)))
}

func TestMetadataSurvivesEmptyingEveryDiskInTurn(t *testing.T) {
	t.Parallel()
	for nodeCount, rounds := range map[int][][]int{3: {{0}, {1}, {2}}, 5: {{0, 1}, {2, 3}, {4}}} {
		t.Run(strconv.Itoa(nodeCount), func(t *testing.T) {
			t.Parallel()
			cluster := servertest.Start(t, nodeCount)
			registry := createTag(t, cluster)
			for roundIndex, nodeIndexes := range rounds {
				for _, index := range nodeIndexes {
					cluster.StopNode(index)
					require.NoError(t, os.RemoveAll(cluster.DataDirectories[index]))
				}
				cluster.StartStoppedNodes()
				require.EqualValues(t, roundIndex+2, advanceTag(t, registry))
			}
		})
	}
}

func TestRequestsAreRefusedWithoutQuorum(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	registry := createTag(t, cluster)
	cluster.StopNode(1)
	cluster.StopNode(2)
	_, err := cluster.Nodes[0].Metadata.Tags.Resolve(t.Context(), stableTag)
	requireCode(t, protocol.CodeUnavailable, err)
	require.ErrorContains(t, err, "no quorum")
	status := servertest.CallRoute(t, registry, protocol.GetClusterStatus, protocol.Empty{})
	require.False(t, status.HasQuorum)
	require.Equal(t, protocol.NodeNoQuorum, status.Nodes[0].State)
	require.Equal(t, protocol.NodeUnreachable, status.Nodes[1].State)

	cluster.StartStoppedNodes()
	require.EqualValues(t, 2, advanceTag(t, registry))
}

func TestEmptyMajorityDoesNotBootstrap(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	cluster.StopNode(1)
	cluster.StopNode(2)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	results := make(chan error, 2)
	for _, config := range cluster.Configs[1:] {
		go func() {
			_, err := server.Start(ctx, config, t.TempDir(), slog.New(slog.DiscardHandler))
			results <- err
		}()
	}
	require.ErrorIs(t, <-results, context.DeadlineExceeded)
	require.ErrorIs(t, <-results, context.DeadlineExceeded)
}

func TestDataDirectoryBelongsToOneNode(t *testing.T) {
	t.Parallel()
	cluster, otherCluster := servertest.Start(t, 1), servertest.New(t, 1)
	_, err := server.Start(t.Context(), cluster.Configs[0], cluster.DataDirectories[0], slog.Default())
	require.ErrorContains(t, err, "in use by another process")
	cluster.StopNode(0)
	_, err = server.Start(t.Context(), otherCluster.Configs[0], cluster.DataDirectories[0], slog.Default())
	require.ErrorContains(t, err, "expected identity")
}

// BenchmarkResolve measures authenticated linearizable tag reads over TLS against 3 nodes.
func BenchmarkResolve(b *testing.B) {
	cluster := servertest.Start(b, 3)
	registry := createTag(b, cluster)
	b.Run("sequential", func(b *testing.B) {
		for b.Loop() {
			servertest.CallRoute(b, registry, protocol.Resolve, stableTag)
		}
	})
	b.Run("parallel", func(b *testing.B) {
		b.SetParallelism(4)
		b.RunParallel(func(iterations *testing.PB) {
			for iterations.Next() {
				servertest.CallRoute(b, registry, protocol.Resolve, stableTag)
			}
		})
	})
}
