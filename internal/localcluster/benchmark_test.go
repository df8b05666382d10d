package localcluster_test

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// BenchmarkLeaderFailure measures a write through a surviving node, sent just after the Raft leader fails.
func BenchmarkLeaderFailure(b *testing.B) {
	for name, signal := range map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP} {
		b.Run(name, func(b *testing.B) {
			reportStalls(b, func(cluster *localcluster.Cluster) time.Duration { return measureStall(b, cluster, signal) })
		})
	}
}

// BenchmarkOverlappingRestarts restarts a second node while the first one rejoins, and measures the time until it serves.
func BenchmarkOverlappingRestarts(b *testing.B) {
	const maxOffset = 150 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 1))
	restartNode := func(ctx context.Context, node *localcluster.Node) error {
		require.NoError(b, syscall.Kill(node.PID, syscall.SIGKILL))
		node.Stop()
		return node.Start(ctx)
	}
	reportStalls(b, func(cluster *localcluster.Cluster) time.Duration {
		order := random.Perm(len(cluster.Nodes))
		ctx, cancel := context.WithTimeout(b.Context(), time.Duration(random.Int64N(int64(maxOffset))))
		defer cancel()
		if err := restartNode(ctx, cluster.Nodes[order[0]]); err != nil {
			require.ErrorIs(b, err, context.DeadlineExceeded) // The process continues.
		}
		startTime := time.Now()
		require.NoError(b, restartNode(b.Context(), cluster.Nodes[order[1]]))
		return time.Since(startTime)
	})
}

func reportStalls(b *testing.B, injectFault func(*localcluster.Cluster) (stall time.Duration)) {
	cluster, err := localcluster.Start(b.Context(), localcluster.Options{
		Executable: testenv.BuildWisp(b), Directory: b.TempDir(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(b, err)
	defer cluster.Stop()
	var stalls []float64
	for b.Loop() {
		stalls = append(stalls, injectFault(cluster).Seconds())
	}
	slices.Sort(stalls)
	b.ReportMetric(stalls[len(stalls)/2], "median-stall-s")
	b.ReportMetric(slices.Max(stalls), "max-stall-s")
}

func measureStall(b *testing.B, cluster *localcluster.Cluster, signal syscall.Signal) time.Duration {
	config := cluster.ClientConfig
	status := callRoute(b, config, protocol.GetClusterStatus, protocol.Empty{})
	index := slices.IndexFunc(status.Nodes, func(node protocol.NodeStatus) bool { return node.IsLeader })
	config.Endpoints = slices.Delete(slices.Clone(config.Endpoints), index, index+1)
	require.NoError(b, syscall.Kill(cluster.Nodes[index].PID, signal))
	startTime := time.Now()
	callRoute(b, config, protocol.CreateToken, protocol.CreateTokenRequest{Hash: protocol.HashToken(protocol.GenerateToken()), Scope: protocol.ScopePull})
	stall := time.Since(startTime)
	cluster.Nodes[index].Stop()
	require.NoError(b, cluster.Nodes[index].Start(b.Context()))
	return stall
}

func callRoute[Request, Response any](b *testing.B, config client.Config, route protocol.Route[Request, Response], request Request) Response {
	registry, err := client.New(config)
	require.NoError(b, err)
	defer registry.Close()
	return servertest.CallRoute(b, registry, route, request)
}
