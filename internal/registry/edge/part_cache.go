package edge

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	memoryCacheBytes = 256 << 20
	// entryOverheadBytes is charged for each part, so that small ones cannot use up the inodes.
	entryOverheadBytes = 4 << 10
)

var fetchedBytesCounter = promauto.NewCounter(prometheus.CounterOpts{Name: "wisp_registry_edge_fetched_bytes_total", Help: "Bytes of parts that this edge has fetched from core nodes."})

// partCache keeps the most recently used parts in memory and in one file each. It verifies each file that it reads, so it
// syncs none, and a disk that is full, damaged or emptied costs only fetches. It is safe for concurrent use.
type partCache struct {
	directory     string
	logger        *slog.Logger
	loads         singleflight.Group
	memory, files *partIndex
}

func openPartCache(directory string, capacityBytes int64, logger *slog.Logger) (*partCache, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(left, right fs.FileInfo) int { return left.ModTime().Compare(right.ModTime()) })

	c := &partCache{directory: directory, logger: logger, memory: newPartIndex(memoryCacheBytes), files: newPartIndex(capacityBytes)}
	for _, file := range files {
		if digest, err := object.ParseDigest("sha256:" + file.Name()); err == nil {
			c.removeFiles(c.files.addEntry(digest, partEntry{size: file.Size()})...)
		}
	}
	return c, nil
}

// loadPart calls fetch, which returns verified content, unless the part is cached or another caller is fetching it.
func (c *partCache) loadPart(ctx context.Context, digest object.Digest, fetch func() ([]byte, error)) ([]byte, error) {
	if entry, found := c.memory.findEntry(digest); found {
		c.files.findEntry(digest)
		return entry.content, nil
	}
	for {
		var isOwnLoad bool
		results := c.loads.DoChan(digest.Hex(), func() (any, error) {
			isOwnLoad = true
			return c.readOrFetchPart(digest, fetch)
		})
		select {
		case result := <-results:
			// A refusal of another caller's token says nothing about this one.
			if result.Err == nil || isOwnLoad || protocol.IsRetryable(result.Err) {
				content, _ := result.Val.([]byte)
				return content, result.Err
			}
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (c *partCache) readOrFetchPart(digest object.Digest, fetch func() ([]byte, error)) ([]byte, error) {
	if entry, found := c.memory.findEntry(digest); found {
		return entry.content, nil
	}
	content, err := os.ReadFile(c.getPath(digest))
	if err == nil && object.ComputeDigest(content) == digest {
		c.files.findEntry(digest)
	} else {
		if content, err = fetch(); err != nil {
			return nil, err
		}
		fetchedBytesCounter.Add(float64(len(content)))
		c.writeFile(digest, content)
	}
	c.memory.addEntry(digest, partEntry{size: int64(len(content)), content: content})
	return content, nil
}

func (c *partCache) writeFile(digest object.Digest, content []byte) {
	evicted := c.files.addEntry(digest, partEntry{size: int64(len(content))})
	if c.removeFiles(evicted...); slices.Contains(evicted, digest) {
		return
	}
	if err := os.WriteFile(c.getPath(digest), content, 0o600); err != nil {
		c.logger.Warn("cannot cache a part", "error", err)
		c.removeFiles(digest)
	}
}

func (c *partCache) removeFiles(digests ...object.Digest) {
	for _, digest := range digests {
		if err := os.Remove(c.getPath(digest)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			c.logger.Warn("cannot remove a cached part", "error", err)
		}
	}
}

func (c *partCache) getPath(digest object.Digest) string {
	return filepath.Join(c.directory, digest.Hex())
}

// partEntry has content only in the index of the memory.
type partEntry struct {
	size    int64
	content []byte
}

// partIndex lists parts in order of use. freeBytes is not negative between calls. It is safe for concurrent use.
type partIndex struct {
	mutex     sync.Mutex
	entries   *simplelru.LRU[object.Digest, partEntry]
	freeBytes int64
}

func newPartIndex(capacityBytes int64) *partIndex {
	index := &partIndex{freeBytes: capacityBytes}
	index.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ object.Digest, entry partEntry) { // Only a count below 1 is an error.
		index.freeBytes += entry.size + entryOverheadBytes
	})
	return index
}

// findEntry makes the entry the most recently used.
func (i *partIndex) findEntry(digest object.Digest) (partEntry, bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.entries.Get(digest)
}

// addEntry returns the parts that it has evicted, which include the added one if that exceeds the capacity.
func (i *partIndex) addEntry(digest object.Digest, entry partEntry) (evicted []object.Digest) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.entries.Remove(digest)
	i.entries.Add(digest, entry)
	for i.freeBytes -= entry.size + entryOverheadBytes; i.freeBytes < 0; {
		oldest, _, _ := i.entries.RemoveOldest()
		evicted = append(evicted, oldest)
	}
	return evicted
}
