package object

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
)

// MaxSize is the size limit of one object: 1 TiB.
const MaxSize = 1 << 40

// WriteStream writes the named objects of source to output as an object stream: for each object, its
// digest, its size as an unsigned varint, and its content. Streams may be concatenated. The protocol or
// file that contains a stream versions it.
func WriteStream(ctx context.Context, output io.Writer, source Source, digests ...Digest) error {
	for _, digest := range digests {
		if err := copyToStream(ctx, output, source, digest); err != nil {
			return fmt.Errorf("send object %s: %w", digest, err)
		}
	}
	return nil
}

func copyToStream(ctx context.Context, output io.Writer, source Source, digest Digest) error {
	reader, err := source.OpenObject(ctx, digest)
	if err != nil {
		return err
	}
	defer reader.Close()
	return WriteStreamObject(output, Info{Digest: digest, Size: reader.Size()}, reader)
}

// WriteStreamObject writes one object of an object stream. content must hold exactly info.Size bytes.
func WriteStreamObject(output io.Writer, info Info, content io.Reader) error {
	if _, err := output.Write(binary.AppendUvarint(info.Digest[:], uint64(info.Size))); err != nil {
		return err
	}
	// Reading to EOF lets a verifying reader report corruption.
	count, err := io.Copy(output, io.LimitReader(content, info.Size+1))
	if err == nil && count != info.Size {
		return fmt.Errorf("%w: expected size %d, actual size %d", ErrCorrupt, info.Size, count)
	}
	return err
}

// streamBuffers matters where each small object is a stream of its own.
var streamBuffers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 64<<10) }}

// ReadStream calls visit for each object of an object stream. content is a verifying reader that is valid
// until visit returns; the part that visit leaves unread is verified and discarded. A truncated stream
// gives io.ErrUnexpectedEOF, not ErrCorrupt.
func ReadStream(input io.Reader, visit func(info Info, content io.Reader) error) error {
	buffered := streamBuffers.Get().(*bufio.Reader)
	defer streamBuffers.Put(buffered)
	buffered.Reset(input)
	defer buffered.Reset(nil)
	for {
		info, err := readStreamHeader(buffered)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("read object stream: %w", err)
		}
		content := NewVerifyingReader(&exactReader{io.LimitedReader{R: buffered, N: info.Size}}, info)
		if err := visit(info, content); err != nil {
			return err
		}
		if _, err := io.Copy(io.Discard, content); err != nil {
			return err
		}
	}
}

// readStreamHeader returns io.EOF only if input ends before the first byte of a header.
func readStreamHeader(input *bufio.Reader) (Info, error) {
	var digest Digest
	if _, err := io.ReadFull(input, digest[:]); err != nil {
		return Info{}, err
	}
	size, err := binary.ReadUvarint(input)
	switch {
	case errors.Is(err, io.EOF):
		return Info{}, io.ErrUnexpectedEOF
	case err != nil:
		return Info{}, err
	case size > MaxSize:
		return Info{}, fmt.Errorf("object %s: size %d exceeds the limit of %d bytes", digest, size, MaxSize)
	}
	return Info{Digest: digest, Size: int64(size)}, nil
}

// exactReader reports io.ErrUnexpectedEOF if its input ends before the limit.
type exactReader struct{ limited io.LimitedReader }

func (r *exactReader) Read(buffer []byte) (int, error) {
	count, err := r.limited.Read(buffer)
	if errors.Is(err, io.EOF) && r.limited.N > 0 {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}
