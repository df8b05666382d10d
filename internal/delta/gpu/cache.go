package gpu

import (
	"fmt"
	"io"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/lz"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

const (
	heapCacheSize   = 12 << 20
	mappedCacheSize = 256 << 20
	// pieceMemory is the size of a piece, and entryMemory bounds the number of small entries.
	pieceMemory = 32
	entryMemory = 16 << 10
)

// expandedEntry holds the plain bytes of an entry, after tableTransform.
type expandedEntry struct {
	*entry
	plain        []byte
	pieces       []piece
	architecture int
	arena        scratch.Arena
}

// entrySource reads the entries of the base and of the target.
type entrySource struct {
	base      Base
	target    []byte
	directory string
}

// readBase returns up to size bytes of the base.
func (s *entrySource) readBase(arena *scratch.Arena, offset int64, size int) ([]byte, error) {
	if offset < 0 || offset >= s.base.Size {
		return nil, nil
	}
	data, err := scratch.Make[byte](arena, int(min(int64(size), s.base.Size-offset)))
	if err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(io.NewSectionReader(s.base.File, offset, int64(len(data))), data); err != nil {
		return nil, fmt.Errorf("read %d bytes of the base at offset %d: %w", len(data), offset, err)
	}
	return data, nil
}

// readEntry returns the size bytes of e from start on.
func (s *entrySource) readEntry(arena *scratch.Arena, e *entry, start, size int) ([]byte, error) {
	if e.isInTarget {
		return s.target[e.offset:][start:][:size], nil
	}
	return s.readBase(arena, e.offset+int64(start), size)
}

// allocateEntry returns e with plain bytes of zero and no pieces.
func (s *entrySource) allocateEntry(e *entry) (_ *expandedEntry, err error) {
	x := &expandedEntry{entry: e, architecture: e.architecture, arena: scratch.Arena{Directory: s.directory}}
	x.plain, err = scratch.Make[byte](&x.arena, e.plainSize)
	return x, err
}

// decompressEntry returns e with its pieces, before tableTransform. The error wraps lz.ErrInvalid if the
// payload is malformed.
func (s *entrySource) decompressEntry(e *entry) (*expandedEntry, error) {
	arena := scratch.Arena{Directory: s.directory}
	defer arena.Close()
	payload, err := s.readEntry(&arena, e, e.headerSize, e.payloadSize)
	if err != nil {
		return nil, err
	}
	x, err := s.allocateEntry(e)
	if err != nil {
		return nil, err
	}

	if !e.isCompressed {
		copy(x.plain, payload)
	} else if err := lz.Decompress(e.format, x.plain, payload); err != nil {
		x.arena.Close()
		return nil, fmt.Errorf("entry at offset %d: %w", e.offset, err)
	}
	x.pieces, x.architecture = splitPieces(x.plain, e.isPTX), e.findArchitecture(x.plain)
	return x, nil
}

func (s *entrySource) expandEntry(e *entry) (*expandedEntry, error) {
	x, err := s.decompressEntry(e)
	if err == nil {
		tableTransform{}.transformPieces(x.plain, x.pieces)
	}
	return x, err
}

// entryCache keeps recently used entries. An encoder's cache has the same content as a decoder's.
type entryCache struct {
	entrySource
	// recent ends with the latest entry.
	recent []*expandedEntry
	// expandedSize is the sum of the plain sizes of all misses.
	expandedSize int64
}

func (c *entryCache) findIndex(e *entry) int {
	for index, x := range slices.Backward(c.recent) {
		if x.entry == e {
			return index
		}
	}
	return -1
}

// loadEntry returns a result that stays valid for the next slotCount-1 calls.
func (c *entryCache) loadEntry(e *entry) (*expandedEntry, error) {
	if index := c.findIndex(e); index >= 0 {
		x := c.recent[index]
		c.recent = append(slices.Delete(c.recent, index, index+1), x)
		return x, nil
	}

	x, err := c.expandEntry(e)
	if err == nil {
		c.expandedSize += int64(e.plainSize)
		c.addEntry(x)
	}
	return x, err
}

// addEntry takes ownership of x, and evicts the least recently used entries beyond the limits.
func (c *entryCache) addEntry(x *expandedEntry) {
	c.recent = append(c.recent, x)
	heapSize, mappedSize := 0, 0
	for index, count := len(c.recent)-1, 1; index >= 0; index, count = index-1, count+1 {
		x, isOverLimit := c.recent[index], false
		if heapSize += entryMemory + pieceMemory*len(x.pieces); len(x.plain) > scratch.MaxHeapSize {
			mappedSize += len(x.plain)
			isOverLimit = mappedSize > mappedCacheSize
		} else {
			heapSize += len(x.plain)
			isOverLimit = heapSize > heapCacheSize
		}
		if isOverLimit && count > slotCount {
			x.arena.Close()
			c.recent = slices.Delete(c.recent, index, index+1)
		}
	}
}

func (c *entryCache) closeEntries() {
	for _, x := range c.recent {
		x.arena.Close()
	}
	c.recent = nil
}
