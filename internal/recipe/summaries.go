package recipe

import (
	"context"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// summaryOverhead approximates the memory of one cache entry, and chunkMemory that of a chunk with its two index entries.
	summaryOverhead, chunkMemory = 768, 160
	anchorMemory                 = 32
)

// The values of summaryKey.kind other than the mean size of the chunks of a list.
const (
	kindSketch = -1 - iota
	kindFormat
	kindOpacity
	// The interval of the anchors is subtracted from kindPlainAnchors.
	kindPlainAnchors
)

// SummaryCache holds the sketches, chunk lists and formats of objects, so that recipes for the same files read them once. It is safe for
// concurrent use.
type SummaryCache struct {
	capacity int

	mutex     sync.Mutex
	summaries *simplelru.LRU[summaryKey, summary]
	// loads has a channel for each running read, which is closed at its end.
	loads    map[summaryKey]chan struct{}
	usedSize int
}

type summaryKey struct {
	digest object.Digest
	kind   int
}

// summary has one of its fields, which is immutable.
type summary struct {
	chunks   *chunkList
	sketch   *sketch
	format   *fileFormat
	isOpaque *bool
	anchors  *streamAnchors
}

func (s summary) measureSize() int {
	if s.anchors != nil {
		return summaryOverhead + anchorMemory*len(*s.anchors)
	} else if s.chunks == nil {
		return summaryOverhead
	}
	return summaryOverhead + chunkMemory*len(s.chunks.chunks)
}

// NewSummaryCache returns a cache of about capacity bytes.
func NewSummaryCache(capacity int) *SummaryCache {
	summaries, _ := simplelru.NewLRU[summaryKey, summary](math.MaxInt, nil) // Only a count below 1 is an error.
	return &SummaryCache{capacity: capacity, summaries: summaries, loads: map[summaryKey]chan struct{}{}}
}

// loadSummary returns the result of read, which is cached if source has Resources.Summaries. A failure is not shared: each
// caller's source must see its own errors.
func loadSummary(ctx context.Context, source object.Source, key summaryKey, read func() (summary, error)) (result summary, err error) {
	cache := getResources(source).Summaries
	if cache == nil {
		return read()
	}
	for {
		cached, running := cache.findOrStartLoad(key)
		if cached != (summary{}) {
			return cached, nil
		}
		if running == nil {
			defer func() { cache.finishLoad(key, result) }()
			return read()
		}
		select {
		case <-running:
		case <-ctx.Done():
			return summary{}, ctx.Err()
		}
	}
}

// findOrStartLoad returns neither result if the caller must read key and call finishLoad.
func (c *SummaryCache) findOrStartLoad(key summaryKey) (cached summary, running <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, found := c.summaries.Get(key)
	if running = c.loads[key]; !found && running == nil {
		c.loads[key] = make(chan struct{})
	}
	return cached, running
}

// finishLoad takes a zero result after a failure.
func (c *SummaryCache) finishLoad(key summaryKey, result summary) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.loads[key])
	delete(c.loads, key)
	if result == (summary{}) || result.measureSize() > c.capacity/2 {
		return
	}

	c.summaries.Add(key, result)
	for c.usedSize += result.measureSize(); c.usedSize > c.capacity; {
		_, oldest, _ := c.summaries.RemoveOldest()
		c.usedSize -= oldest.measureSize()
	}
}
