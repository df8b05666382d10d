package server_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// BenchmarkRestart measures the time until stopped nodes of a cluster of 3 serve again.
func BenchmarkRestart(b *testing.B) {
	for _, megabyteCount := range []int{0, 200} {
		for _, indexes := range [][]int{{0}, {0, 1, 2}} {
			b.Run(fmt.Sprintf("%dMB/%d-nodes", megabyteCount, len(indexes)), func(b *testing.B) {
				cluster := servertest.Start(b, 3)
				table := metadata.NewTable[[]byte](cluster.Nodes[0].Metadata, "padding")
				for index := range megabyteCount {
					_, err := table.CompareAndPut(b.Context(), strconv.Itoa(index), 0, make([]byte, 1e6))
					require.NoError(b, err)
				}
				for b.Loop() {
					b.StopTimer()
					stopNodes(cluster, indexes...)
					b.StartTimer()
					cluster.StartStoppedNodes()
				}
			})
		}
	}
}
