package edge

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/delivery"
)

const (
	memoryCacheBytes = 256 << 20
	// entryOverheadBytes is charged for each part, so that small ones cannot use up the inodes.
	entryOverheadBytes = 4 << 10
	// maxWholeLoadCount limits the whole parts that are in memory because they are being fetched or verified.
	maxWholeLoadCount = 32
	maxLayoutCount    = 1 << 16
)

var fetchedBytesCounter = promauto.NewCounter(prometheus.CounterOpts{Name: "wisp_registry_edge_fetched_bytes_total", Help: "Bytes of parts that this edge has fetched from core nodes."})

// partCache keeps the most recently used blocks in memory, and parts in files. It is safe for concurrent use.
type partCache struct {
	loads          singleflight.Group
	wholeLoadSlots chan struct{}
	// memory is keyed by the digests of blocks, and the others by those of parts.
	memory  *partIndex
	files   *partFiles
	layouts *lru.Cache[object.Digest, partLayout]
}

func openPartCache(directory string, capacityBytes int64, logger *slog.Logger) (*partCache, error) {
	files, err := openPartFiles(directory, capacityBytes, logger)
	if err != nil {
		return nil, err
	}
	c := &partCache{memory: newPartIndex(memoryCacheBytes), files: files, wholeLoadSlots: make(chan struct{}, maxWholeLoadCount)}
	c.layouts, _ = lru.New[object.Digest, partLayout](maxLayoutCount) // Only a count below 1 is an error.
	return c, nil
}

// openPart fetches the part unless it is cached or another caller is fetching it. A block that the cache has lost since is
// fetched alone, except the first: a download that starts there restores the part's file.
func (c *partCache) openPart(ctx context.Context, digest object.Digest, source partSource) (delivery.Part, error) {
	loadWhole := func(ctx context.Context) (wholePart, error) {
		return shareLoad(ctx, &c.loads, digest.Hex(), func() (wholePart, error) { return c.readOrFetchPart(digest, source.fetchPart) })
	}
	layout, found := c.layouts.Get(digest)
	if !found {
		whole, err := loadWhole(ctx)
		if err != nil {
			return delivery.Part{}, err
		}
		layout = whole.layout
	}

	return delivery.Part{Size: layout.size, ReadBlock: func(ctx context.Context, index int64) ([]byte, error) {
		c.files.index.findEntry(digest)
		if entry, found := c.memory.findEntry(layout.blockDigests[index]); found {
			return entry.content, nil
		}
		block, err := shareLoad(ctx, &c.loads, fmt.Sprint(digest, "/", index), func() (block []byte, err error) {
			if block = c.files.readBlock(digest, layout, index); block == nil && index > 0 {
				block, err = source.fetchBlock(index, layout.blockDigests[index])
				fetchedBytesCounter.Add(float64(len(block)))
			}
			if block != nil {
				c.memory.addEntry(layout.blockDigests[index], partEntry{size: int64(len(block)), content: block})
			}
			return block, err
		})
		if block != nil || err != nil {
			return block, err
		}
		whole, err := loadWhole(ctx)
		if err != nil {
			return nil, err
		}
		return whole.blocks[index], nil
	}}, nil
}

// shareLoad returns the result of load, or of the running load of key.
func shareLoad[Value any](ctx context.Context, loads *singleflight.Group, key string, load func() (Value, error)) (value Value, err error) {
	for {
		var isOwnLoad bool
		results := loads.DoChan(key, func() (any, error) {
			isOwnLoad = true
			return load()
		})
		select {
		case result := <-results:
			// A refusal of another caller's token says nothing about this one.
			if result.Err == nil || isOwnLoad || protocol.IsRetryable(result.Err) {
				return result.Val.(Value), result.Err
			}
		case <-ctx.Done():
			return value, context.Cause(ctx)
		}
	}
}

type wholePart struct {
	blocks partBlocks
	layout partLayout
}

func (c *partCache) readOrFetchPart(digest object.Digest, fetch func() (partBlocks, error)) (wholePart, error) {
	c.wholeLoadSlots <- struct{}{}
	defer func() { <-c.wholeLoadSlots }()
	blocks := c.files.readPart(digest)
	isFetched := blocks == nil
	if isFetched {
		var err error
		if blocks, err = fetch(); err != nil {
			return wholePart{}, err
		}
	}

	layout := blocks.computeLayout()
	if isFetched {
		fetchedBytesCounter.Add(float64(layout.size))
		c.files.startWrite(digest, layout.size, blocks)
	}
	for index, block := range blocks {
		c.memory.addEntry(layout.blockDigests[index], partEntry{size: int64(len(block)), content: block})
	}
	c.layouts.Add(digest, layout)
	return wholePart{blocks, layout}, nil
}

// partEntry has content, which is one block, only in the index of the memory.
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
