package edge

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/delivery"
)

const testPartSize = 10_000

func openTestCache(t *testing.T, directory string, partCount int64) *partCache {
	cache, err := openPartCache(directory, partCount*(testPartSize+entryOverheadBytes), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(cache.files.waitForWrites)
	return cache
}

// loadPart joins the blocks of a part.
func (c *partCache) loadPart(ctx context.Context, digest object.Digest, fetch func() ([]byte, error)) (content []byte, err error) {
	part, err := c.openPart(ctx, digest, partSource{
		fetchPart: func() (partBlocks, error) {
			content, err := fetch()
			if err != nil {
				return nil, err
			}
			return readPartBlocks(bytes.NewReader(content), digest)
		},
		fetchBlock: func(_ int64, digest object.Digest) ([]byte, error) {
			content, _ := fetch()
			return findBlock(bytes.NewReader(content), digest)
		},
	})
	for index := int64(0); err == nil && int64(len(content)) < part.Size; index++ {
		var block []byte
		block, err = part.ReadBlock(ctx, index)
		content = append(content, block...)
	}
	return content, err
}

// loadTestPart requires the right content, and reports whether it was fetched.
func loadTestPart(t *testing.T, cache *partCache, content []byte) (isFetched bool) {
	actual, err := cache.loadPart(t.Context(), object.ComputeDigest(content), func() ([]byte, error) {
		isFetched = true
		return content, nil
	})
	require.NoError(t, err)
	require.Equal(t, content, actual)
	cache.files.waitForWrites()
	return isFetched
}

func TestCacheKeepsRecentIntactPartsAcrossRestarts(t *testing.T) {
	directory := t.TempDir()
	first, second, third := testenv.GenerateContent(1, testPartSize), testenv.GenerateContent(2, testPartSize), testenv.GenerateContent(3, testPartSize)
	cache := openTestCache(t, directory, 2)
	for _, content := range [][]byte{first, second, first, third} {
		loadTestPart(t, cache, content)
	}
	require.NoError(t, os.WriteFile(cache.files.getPath(object.ComputeDigest(third)), second, 0o600))

	cache = openTestCache(t, directory, 2)
	require.False(t, loadTestPart(t, cache, first))
	require.True(t, loadTestPart(t, cache, third), "its file is damaged")
	require.True(t, loadTestPart(t, cache, second), "it was the least recently used")

	cache = openTestCache(t, directory, 0)
	require.True(t, loadTestPart(t, cache, first))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)

	cache = openTestCache(t, directory, 2)
	require.NoError(t, os.Remove(directory))
	require.True(t, loadTestPart(t, cache, first), "a failed write loses no download")
}

func TestCallersShareOneFetchButNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, content := openTestCache(t, t.TempDir(), 1), testenv.GenerateContent(1, testPartSize)
		digest, refusalDue, contentDue := object.ComputeDigest(content), make(chan struct{}), make(chan struct{})
		var callers sync.WaitGroup
		callers.Go(func() {
			_, err := cache.loadPart(t.Context(), digest, func() ([]byte, error) {
				<-refusalDue
				return nil, protocol.Errorf(protocol.CodeUnauthenticated, "the token is revoked")
			})
			assert.ErrorContains(t, err, "revoked")
		})
		synctest.Wait()

		var fetchCount atomic.Int64
		for range 10 {
			callers.Go(func() {
				actual, err := cache.loadPart(t.Context(), digest, func() ([]byte, error) {
					fetchCount.Add(1)
					<-contentDue
					return content, nil
				})
				assert.NoError(t, err)
				assert.Equal(t, content, actual)
			})
		}
		for _, due := range []chan struct{}{refusalDue, contentDue} {
			synctest.Wait()
			close(due)
		}
		callers.Wait()
		require.EqualValues(t, 1, fetchCount.Load())
	})
}

func TestEvictedBlocksAreReadFromTheFileAndVerified(t *testing.T) {
	for _, size := range []int{2 * delivery.BlockSize, 2*delivery.BlockSize + 1} {
		cache, content := openTestCache(t, t.TempDir(), 1000), testenv.GenerateContent(1, size)
		cache.memory = newPartIndex(0)
		require.True(t, loadTestPart(t, cache, content))
		require.False(t, loadTestPart(t, cache, content))

		damaged := bytes.Clone(content)
		damaged[size-1]++
		require.NoError(t, os.WriteFile(cache.files.getPath(object.ComputeDigest(content)), damaged, 0o600))
		require.True(t, loadTestPart(t, cache, content))
	}
}

func TestCacheWithoutSpaceFetchesSingleBlocks(t *testing.T) {
	const blockCount = 4
	cache, content := openTestCache(t, t.TempDir(), 0), testenv.GenerateContent(1, blockCount*delivery.BlockSize)
	cache.memory = newPartIndex(0)
	digest, fetchedCount := object.ComputeDigest(content), 0
	part, err := cache.openPart(t.Context(), digest, partSource{
		fetchPart: func() (partBlocks, error) {
			fetchedCount += blockCount
			return readPartBlocks(bytes.NewReader(content), digest)
		},
		fetchBlock: func(index int64, digest object.Digest) ([]byte, error) {
			fetchedCount++
			return findBlock(bytes.NewReader(content[index*delivery.BlockSize:]), digest)
		},
	})
	require.NoError(t, err)
	for index := int64(1); index < blockCount; index++ {
		block, err := part.ReadBlock(t.Context(), index)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content[index*delivery.BlockSize:][:delivery.BlockSize], block))
	}
	require.Equal(t, 2*blockCount-1, fetchedCount)
}

// blockFile makes each open of path block until the test ends.
func blockFile(t *testing.T, path string) {
	require.NoError(t, unix.Mkfifo(path, 0o600))
	t.Cleanup(func() {
		require.NoError(t, os.Rename(path, path+"-pipe")) // No further open blocks.
		pipe, err := os.OpenFile(path+"-pipe", os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, pipe.Close())
	})
}

func TestPartsAreServedWhileWritesOfTheCacheHang(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cache := openTestCache(t, directory, 10)
	blockFile(t, filepath.Join(directory, incompleteFileName))
	require.True(t, cache.files.unwrittenBytes.TryAcquire(maxUnwrittenBytes-testPartSize-entryOverheadBytes), "only the first part fits")
	defer cache.files.unwrittenBytes.Release(maxUnwrittenBytes - testPartSize - entryOverheadBytes)

	for index := range 3 {
		expected := testenv.GenerateContent(index, testPartSize)
		actual, err := cache.loadPart(t.Context(), object.ComputeDigest(expected), func() ([]byte, error) { return expected, nil })
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, index > 0, cache.files.isWriteOverdue.Load())
	}
}

func TestPartsAreFetchedWhileAReadOfTheCacheHangs(t *testing.T) {
	t.Parallel()
	cache := openTestCache(t, t.TempDir(), 10)
	cache.memory = newPartIndex(0)
	cached, blocked := testenv.GenerateContent(1, testPartSize), testenv.GenerateContent(2, testPartSize)
	require.True(t, loadTestPart(t, cache, cached))

	path := cache.files.getPath(object.ComputeDigest(blocked))
	require.NoError(t, unix.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0) // A read blocks until this is closed.
	require.NoError(t, err)
	require.True(t, loadTestPart(t, cache, blocked))
	require.True(t, loadTestPart(t, cache, cached), "no further read starts")

	require.NoError(t, pipe.Close())
	require.Eventually(t, func() bool { return cache.files.overdueReadCount.Load() == 0 }, time.Minute, time.Millisecond)
	require.False(t, loadTestPart(t, cache, cached))
}
