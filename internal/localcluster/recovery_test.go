package localcluster_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/lab/fault/disk"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var crashRoundCount = flag.Int("crash-rounds", 2, "rounds of four crashes in the tests of recovery")

func createPullToken(ctx context.Context, registry *client.Client) (protocol.TokenInfo, error) {
	request := protocol.CreateTokenRequest{Hash: protocol.HashToken(protocol.GenerateToken()), Scope: protocol.ScopePull}
	return client.Call(ctx, registry, protocol.CreateToken, request)
}

// startTokenWriter creates tokens until stop is called, which returns the IDs of those that were acknowledged.
func startTokenWriter(t *testing.T, registry *client.Client) (stop func() []string) {
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	var acknowledged []string
	writer.Go(func() {
		for ctx.Err() == nil {
			if info, err := createPullToken(ctx, registry); err == nil {
				acknowledged = append(acknowledged, info.ID)
			}
		}
	})
	return func() []string { cancel(); writer.Wait(); return acknowledged }
}

// Each round swaps one disk for an older or empty one, and kills random sets of nodes again while they start.
func TestCommitsSurviveCrashesDuringRecovery(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3, 5} {
		t.Run(strconv.Itoa(nodeCount), func(t *testing.T) {
			t.Parallel()
			runCrashRounds(t, t.TempDir(), nodeCount, func(crashIndex int, nodes []*localcluster.Node) {
				if crashIndex == 0 && nodeCount > 1 {
					swapDisk(t, nodes[0].DataDirectory)
				}
			})
		})
	}
}

func TestCommitsSurvivePowerLossDuringRecovery(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(strconv.Itoa(nodeCount), func(t *testing.T) {
			t.Parallel()
			directory, disks := t.TempDir(), map[string]*disk.Disk{}
			for index := range nodeCount {
				name := "node" + strconv.Itoa(index+1)
				disks[name] = mountDisk(t, filepath.Join(directory, name))
			}
			runCrashRounds(t, directory, nodeCount, func(_ int, nodes []*localcluster.Node) {
				for _, node := range nodes {
					require.NoError(t, disks[node.Name].DropUnsyncedWrites())
				}
			})
		})
	}
}

func mountDisk(t *testing.T, mountPoint string) *disk.Disk {
	testenv.RequireRoot(t)
	filesystem, err := disk.Create(mountPoint)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, filesystem.Close()) })
	return filesystem
}

// diskFault is applied to the nodes that one crash has killed.
type diskFault func(crashIndex int, nodes []*localcluster.Node)

func runCrashRounds(t *testing.T, directory string, nodeCount int, damageDisks diskFault) {
	local, err := localcluster.Start(t.Context(), localcluster.Options{Executable: testenv.BuildWisp(t), Directory: directory, NodeCount: nodeCount})
	require.NoError(t, err)
	local.Stop()
	cluster := &clusterProcess{Description: local.Description, t: t}
	processes := make([]*exec.Cmd, nodeCount)
	for index, node := range cluster.Nodes {
		processes[index] = startProcess(t, node.Command...)
	}
	registry := cluster.newClient()
	cluster.waitUntilHealthy()
	firstToken, err := createPullToken(t.Context(), registry) // Every attempt of the writer may coincide with a crash.
	require.NoError(t, err)
	stopWriter := startTokenWriter(t, registry)
	random := rand.New(rand.NewPCG(1, uint64(nodeCount)))
	for range *crashRoundCount {
		cluster.waitUntilHealthy()
		runCrashRound(t, random, cluster.Nodes, processes, damageDisks)
	}
	cluster.waitUntilHealthy()
	requireTokens(t, registry, append(stopWriter(), firstToken.ID))
}

func runCrashRound(t *testing.T, random *rand.Rand, nodes []*localcluster.Node, processes []*exec.Cmd, damageDisks diskFault) {
	const crashCount = 4
	for crashIndex := range crashCount {
		indexes := random.Perm(len(nodes))[:1+random.IntN(len(nodes))]
		var killed []*localcluster.Node
		for _, index := range indexes {
			killed = append(killed, nodes[index])
			require.NoError(t, processes[index].Process.Kill())
			require.ErrorContains(t, processes[index].Wait(), "killed", "the node exited by itself")
		}
		damageDisks(crashIndex, killed)
		for _, index := range indexes {
			processes[index] = startProcess(t, nodes[index].Command...)
		}
		time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond) // Selects the point of the next crash.
	}
}

// swapDisk replaces directory with what it held at the previous call, which at first is nothing.
func swapDisk(t *testing.T, directory string) {
	require.NoError(t, os.MkdirAll(directory+".old", 0o700))
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, directory, unix.AT_FDCWD, directory+".old", unix.RENAME_EXCHANGE))
}

func requireTokens(t *testing.T, registry *client.Client, expected []string) {
	tokens, err := client.Call(t.Context(), registry, protocol.ListTokens, protocol.Empty{})
	require.NoError(t, err)
	isStored := map[string]bool{}
	for _, token := range tokens {
		isStored[token.ID] = true
	}
	require.NotEmpty(t, expected)
	for _, id := range expected {
		require.True(t, isStored[id], "acknowledged token %s is lost", id)
	}
	t.Logf("%d acknowledged writes", len(expected))
}
