package packstore

import (
	"fmt"
	"go/build"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// readGoDistribution returns real software: the sources and binaries of the Go installation.
func readGoDistribution(b *testing.B) (contents [][]byte) {
	root := os.DirFS(build.Default.GOROOT)
	require.NoError(b, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := fs.ReadFile(root, path)
		contents = append(contents, content)
		return err
	}))
	return contents
}

func generateContents(count, size int) (contents [][]byte) {
	for seed := range count {
		contents = append(contents, testenv.GenerateContent(seed, size))
	}
	return contents
}

// BenchmarkThroughput writes and reads from one goroutine. All 3 nodes share the machine and its disk.
func BenchmarkThroughput(b *testing.B) {
	for name, contents := range map[string][][]byte{
		"software":     readGoDistribution(b),
		"random64KiB":  generateContents(4096, 64<<10),
		"random256MiB": generateContents(1, 256<<20),
	} {
		var totalSize int64
		for _, content := range contents {
			totalSize += int64(len(content))
		}
		b.Run("write/"+name, func(b *testing.B) {
			node := startCluster(b, 3)[0]
			b.SetBytes(totalSize)
			for b.Loop() {
				node.commitObjects(b, contents...)
			}
			node.waitForReplication(b)
			b.ReportMetric(float64(node.getSummary(b).PackBytes)/float64(totalSize)/float64(b.N), "stored/input")
		})
		b.Run("read/"+name, func(b *testing.B) {
			nodes := startCluster(b, 3)
			nodes[0].commitObjects(b, contents...)
			b.SetBytes(totalSize)
			for b.Loop() {
				nodes[1].requireObjects(b, contents...)
			}
		})
	}
}

func BenchmarkSmallCommit(b *testing.B) {
	nodes := startCluster(b, 3)
	for seed := 0; b.Loop(); seed++ {
		content := testenv.GenerateContent(seed, 64<<10)
		nodes[0].commitObjects(b, content)
		nodes[1].requireObjects(b, content)
	}
}

func BenchmarkLookup(b *testing.B) {
	for _, objectCount := range []int{180_000, 1_800_000} {
		b.Run(fmt.Sprint(objectCount), func(b *testing.B) {
			nodes := startCluster(b, 3)
			digests := nodes[0].commitObjects(b, generateContents(objectCount, 64)...)
			nodes[1].requireMissing(b, digests)
			b.Run("FindMissing", func(b *testing.B) {
				for b.Loop() {
					missing, err := nodes[1].FindMissing(b.Context(), digests)
					require.NoError(b, err)
					require.Empty(b, missing)
				}
			})
			b.Run("Confirm", func(b *testing.B) {
				for b.Loop() {
					confirmation, err := nodes[1].Confirm(b.Context(), digests)
					require.NoError(b, err)
					require.Empty(b, confirmation.Missing)
				}
			})
		})
	}
}
