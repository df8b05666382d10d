package object

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
)

var (
	// ErrNotFound reports that a Source does not hold the requested object.
	ErrNotFound = errors.New("object not found")
	// ErrCorrupt reports content that does not match its digest or size.
	ErrCorrupt = errors.New("object is corrupt")
)

// Info identifies an object and states its size in bytes.
type Info struct {
	_      struct{} `cbor:",toarray"`
	Digest Digest   `json:"digest"`
	Size   int64    `json:"size"`
}

// ListDigests returns the digest of each element of objects.
func ListDigests(objects []Info) []Digest {
	digests := make([]Digest, len(objects))
	for index, info := range objects {
		digests[index] = info.Digest
	}
	return digests
}

// ComputeInfo returns the Info of content.
func ComputeInfo(content []byte) Info {
	return Info{Digest: ComputeDigest(content), Size: int64(len(content))}
}

// Reader reads one object sequentially or at offsets. ReadAt is safe for concurrent use.
type Reader interface {
	io.ReadCloser
	io.ReaderAt
	Size() int64
}

// Source opens objects. Implementations are safe for concurrent use.
type Source interface {
	// OpenObject returns an error that wraps ErrNotFound if the object is absent.
	OpenObject(ctx context.Context, digest Digest) (Reader, error)
}

// Sink stores objects. Implementations are safe for concurrent use and document their durability.
type Sink interface {
	// PutObject reads content to EOF and stores it under its digest. A read error stores nothing.
	PutObject(ctx context.Context, content io.Reader) (Info, error)
}

type bytesReader struct{ *bytes.Reader }

func (bytesReader) Close() error { return nil }

// NewBytesReader returns a Reader over content.
func NewBytesReader(content []byte) Reader { return bytesReader{bytes.NewReader(content)} }

// ReadAll returns the verified content of an object of at most maxSize bytes.
func ReadAll(ctx context.Context, source Source, digest Digest, maxSize int64) ([]byte, error) {
	reader, err := source.OpenObject(ctx, digest)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if reader.Size() > maxSize {
		return nil, fmt.Errorf("read object %s: size %d exceeds the limit of %d bytes", digest, reader.Size(), maxSize)
	}
	content := make([]byte, reader.Size())
	if _, err := io.ReadFull(reader, content); err != nil {
		return nil, fmt.Errorf("read object %s: %w", digest, err)
	}
	if err := compareDigests(digest, ComputeDigest(content)); err != nil {
		return nil, err
	}
	return content, nil
}
