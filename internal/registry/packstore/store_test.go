package packstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

func TestObjectsAreImmediatelyReadableThroughEveryNode(t *testing.T) {
	t.Parallel()
	sizes := []int64{0, 1, 5000, pack.ChunkSize - 1, pack.ChunkSize, pack.ChunkSize + 1, 2 * pack.ChunkSize, targetPackSize + 12345}
	var contents [][]byte
	for seed, size := range sizes {
		contents = append(contents, testenv.GenerateContent(seed, int(size)))
	}
	for _, nodeCount := range []int{1, 2, 5} {
		t.Run(fmt.Sprintf("%d nodes", nodeCount), func(t *testing.T) {
			nodes := startCluster(t, nodeCount)
			digests := nodes[nodeCount-1].commitObjects(t, contents...)
			for _, node := range nodes {
				node.requireObjects(t, contents...)
			}
			confirmation, err := nodes[0].Confirm(t.Context(), digests)
			require.NoError(t, err)
			require.Empty(t, confirmation.Missing)
			require.Zero(t, confirmation.Generation)
			require.Equal(t, sizes, confirmation.Sizes)

			completeReplication(t, nodes)
			fileCount := 0
			for _, node := range nodes {
				fileCount += len(node.listFiles(t, "replicas/*"))
			}
			require.Equal(t, 2, nodes[0].getSummary(t).PackCount)
			require.Equal(t, 2*min(3, nodeCount), fileCount)
		})
	}
}

func TestAbsentObjectsAreReported(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1)[0]
	present, first, second := node.commitObjects(t, []byte("present"))[0], object.Digest{2}, object.Digest{1}
	digests := []object.Digest{first, present, second, present}
	node.requireMissing(t, digests, first, second)
	node.requireMissing(t, nil)
	confirmation, err := node.Confirm(t.Context(), digests)
	require.NoError(t, err)
	require.Equal(t, []int64{-1, 7, -1, 7}, confirmation.Sizes)
	_, err = node.OpenObject(t.Context(), first)
	require.ErrorIs(t, err, object.ErrNotFound)
}

func TestRepeatedChunksAreCompressedAndStoredOnce(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1)[0]
	content := bytes.Repeat(testenv.GenerateContent(1, 8192), 20*pack.ChunkSize/8192)
	node.commitObjects(t, content)
	node.requireObjects(t, content)
	require.Less(t, node.getSummary(t).PackBytes, int64(2*8192))
}

func TestReadErrorStoresNoObjectAndKeepsWriterUsable(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1)[0]
	writer := node.NewWriter()
	defer writer.Close()
	var truncated []object.Digest
	for _, size := range []int{100, 2 * pack.ChunkSize, 2*pack.ChunkSize + 100} {
		content := testenv.GenerateContent(size, size)
		truncated = append(truncated, object.ComputeDigest(content))
		_, err := writer.PutObject(t.Context(), io.MultiReader(bytes.NewReader(content), iotest.ErrReader(io.ErrUnexpectedEOF)))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
	_, err := writer.PutObject(t.Context(), bytes.NewReader([]byte("complete")))
	require.NoError(t, err)
	require.NoError(t, writer.Commit(t.Context()))
	node.requireObjects(t, []byte("complete"))
	node.requireMissing(t, truncated, truncated...)
}

func TestConcurrentCommitsOnOneWriter(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	writer := nodes[0].NewWriter()
	defer writer.Close()
	var group errgroup.Group
	group.SetLimit(8)
	for seed := range 40 {
		group.Go(func() error {
			info, putError := writer.PutObject(t.Context(), bytes.NewReader(testenv.GenerateContent(seed, seed*40_000)))
			commitError := writer.Commit(t.Context())
			_, readError := object.ReadAll(t.Context(), nodes[seed%3], info.Digest, info.Size)
			return errors.Join(putError, commitError, readError)
		})
	}
	require.NoError(t, group.Wait())
}

func TestCommitFailsAfterClose(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1)[0]
	writer := node.NewWriter()
	_, err := writer.PutObject(t.Context(), bytes.NewReader([]byte("content")))
	require.NoError(t, err)
	node.stopStore(t)
	require.ErrorIs(t, writer.Commit(t.Context()), errStoreClosed)
}

func TestOpenRefusesDirectoryInUse(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1)[0]
	node.commitObjects(t, []byte("content"))
	_, err := Open(t.Context(), node.config)
	require.ErrorContains(t, err, "lock the pack index")
	node.requireObjects(t, []byte("content"))
}
