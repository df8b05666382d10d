package pack

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/wisp-registry/wisp/internal/object"
)

// ChunkSize is the maximum content size of a chunk, the unit of compression and verification.
const ChunkSize = 1 << 20

// spareCapacity is what the decoder's fastest path needs after the content.
const spareCapacity = 16

// The constructors fail only on invalid options, and these are constant.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(ChunkSize), zstd.WithEncoderCRC(false))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(ChunkSize))
		return decoder
	})
	// contentBuffers has the buffers of full chunks that a chunk list has copied.
	contentBuffers     = sync.Pool{New: func() any { return new([ChunkSize + spareCapacity]byte) }}
	compressionBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

// EncodeChunk returns the stored form of at most ChunkSize bytes. The result does not alias content.
func EncodeChunk(content []byte) []byte {
	buffer := compressionBuffers.Get().(*[]byte)
	defer compressionBuffers.Put(buffer)
	*buffer = getEncoder().EncodeAll(content, (*buffer)[:0])
	if len(*buffer) < len(content) {
		return bytes.Clone(*buffer)
	}
	return bytes.Clone(content)
}

func allocateContent(size int64) []byte {
	if size == ChunkSize {
		return contentBuffers.Get().(*[ChunkSize + spareCapacity]byte)[:0]
	}
	return make([]byte, 0, size+spareCapacity)
}

// releaseContent lets DecodeChunk reuse the memory of content, to which no other reference may exist.
func releaseContent(content []byte) {
	if cap(content) == ChunkSize+spareCapacity {
		contentBuffers.Put((*[ChunkSize + spareCapacity]byte)(content[:cap(content)]))
	}
}

// DecodeChunk returns the verified content of e from its stored form, which the result may alias.
func (e Entry) DecodeChunk(stored []byte) (content []byte, err error) {
	content = stored
	if e.StoredSize != e.Size {
		if content, err = getDecoder().DecodeAll(stored, allocateContent(e.Size)); err != nil {
			return nil, fmt.Errorf("%w: decompress chunk %s: %w", object.ErrCorrupt, e.Digest, err)
		}
	}
	if actual := object.ComputeInfo(content); actual.Digest != e.Digest || actual.Size != e.Size {
		return nil, fmt.Errorf("%w: expected chunk %s of %d bytes, actual chunk %s of %d bytes",
			object.ErrCorrupt, e.Digest, e.Size, actual.Digest, actual.Size)
	}
	return content, nil
}
