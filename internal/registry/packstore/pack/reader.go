package pack

import (
	"cmp"
	"fmt"
	"io"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/object"
)

const (
	cachedChunkCount = 4
	// readConcurrency is the number of chunks that one large read decompresses and verifies at once.
	readConcurrency = 4
)

// NewChunkListReader returns a reader of entry, whose Size exceeds ChunkSize. loadChunk returns the verified
// content of one chunk, which the reader then owns, and must be safe for concurrent use.
func NewChunkListReader(entry Entry, loadChunk func(object.Digest) ([]byte, error)) object.Reader {
	cache, _ := lru.New[object.Digest, []byte](cachedChunkCount) // Fails only if the size is not positive.
	return sectionReader{io.NewSectionReader(&chunkList{entry, loadChunk, cache}, 0, entry.Size)}
}

type sectionReader struct{ *io.SectionReader }

func (sectionReader) Close() error { return nil }

type chunkList struct {
	entry     Entry
	loadChunk func(object.Digest) ([]byte, error)
	cache     *lru.Cache[object.Digest, []byte]
}

// ReadAt relies on the enclosing io.SectionReader to keep the range within the object.
func (l *chunkList) ReadAt(buffer []byte, offset int64) (int, error) {
	var reads errgroup.Group
	reads.SetLimit(readConcurrency)
	var hasFailed atomic.Bool
	for start := 0; start < len(buffer) && !hasFailed.Load(); {
		position, part := offset+int64(start), buffer[start:]
		start += int(ChunkSize - position%ChunkSize)
		readPart := func() error {
			if err := l.copyChunk(part, position); err != nil {
				hasFailed.Store(true)
				return fmt.Errorf("read object %s at offset %d: %w", l.entry.Digest, position, err)
			}
			return nil
		}
		if start < len(buffer) {
			reads.Go(readPart)
		} else if err := readPart(); err != nil {
			return 0, cmp.Or(reads.Wait(), err)
		}
	}

	if err := reads.Wait(); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// copyChunk copies the rest of the chunk at position to buffer, as far as it fits. It caches no chunk that buffer takes whole.
func (l *chunkList) copyChunk(buffer []byte, position int64) (err error) {
	index, offset := position/ChunkSize, position%ChunkSize
	digest := l.entry.Chunks[index]
	content, isCached := l.cache.Get(digest)
	if !isCached {
		if content, err = l.loadChunk(digest); err != nil {
			return err
		}
		if offset == 0 && len(buffer) >= ChunkSize {
			defer releaseContent(content)
		} else {
			l.cache.Add(digest, content)
		}
	}
	if expected := min(ChunkSize, l.entry.Size-index*ChunkSize); int64(len(content)) != expected {
		return fmt.Errorf("%w: chunk %d: expected size %d, actual size %d", object.ErrCorrupt, index, expected, len(content))
	}
	copy(buffer, content[offset:])
	return nil
}
