package pack

import (
	"bytes"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

// Builder assembles one pack in memory, storing each digest once. The zero value is an empty pack. It is
// not safe for concurrent use.
type Builder struct {
	digests    map[object.Digest]bool
	chunks     [][]byte
	chunkBytes int
	table      []byte
}

// AddChunk adds the object info, given the result of EncodeChunk, which it retains.
func (b *Builder) AddChunk(info object.Info, stored []byte) {
	if b.addEntry(Entry{Digest: info.Digest, Size: info.Size, Offset: int64(headerSize + b.chunkBytes), StoredSize: int64(len(stored))}) {
		b.chunks = append(b.chunks, stored)
		b.chunkBytes += len(stored)
	}
}

// AddChunkList adds the object info, which is larger than ChunkSize and consists of chunks.
func (b *Builder) AddChunkList(info object.Info, chunks []object.Digest) {
	b.addEntry(Entry{Digest: info.Digest, Size: info.Size, Chunks: chunks})
}

func (b *Builder) addEntry(entry Entry) (isNew bool) {
	if b.digests[entry.Digest] {
		return false
	}
	if b.digests == nil {
		b.digests = map[object.Digest]bool{}
	}
	b.digests[entry.Digest] = true
	b.table = AppendEntry(append(b.table, entry.Digest[:]...), entry)
	return true
}

// IsEmpty reports whether the pack has no object.
func (b *Builder) IsEmpty() bool { return len(b.table) == 0 }

// Size returns the size of the file that Build would return.
func (b *Builder) Size() int { return headerSize + b.chunkBytes + len(b.table) + trailerSize }

// Build returns the pack file.
func (b *Builder) Build() []byte {
	trailer := appendTrailer(nil, headerSize+b.chunkBytes, b.table)
	return bytes.Join(slices.Concat([][]byte{appendHeader(nil)}, b.chunks, [][]byte{b.table, trailer}), nil)
}
