package server_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// BenchmarkRestart measures the time until stopped nodes of a cluster of 3 serve again. A record has 800 bytes.
func BenchmarkRestart(b *testing.B) {
	for _, recordCount := range []int{0, 200_000} {
		for _, indexes := range [][]int{{0}, {0, 1, 2}} {
			b.Run(fmt.Sprintf("%d-records/%d-nodes", recordCount, len(indexes)), func(b *testing.B) {
				cluster := servertest.Start(b, 3)
				table := kv.NewTable[[]byte](cluster.Nodes[0].Metadata.KV, "padding")
				for index := 0; index < recordCount; {
					var transaction kv.Transaction
					for ; len(transaction.Then) < 100; index++ {
						transaction.Then = append(transaction.Then, table.Put(strconv.Itoa(index), make([]byte, 800)))
					}
					_, err := cluster.Nodes[0].Metadata.KV.Commit(b.Context(), transaction)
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
