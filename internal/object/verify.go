package object

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
)

// Hasher is an io.Writer that computes the Info of the bytes written to it.
type Hasher struct {
	hash hash.Hash
	size int64
}

// NewHasher returns a Hasher of empty content.
func NewHasher() *Hasher { return &Hasher{hash: sha256.New()} }

// Write implements io.Writer. It never fails.
func (h *Hasher) Write(data []byte) (int, error) {
	h.size += int64(len(data))
	return h.hash.Write(data)
}

// Info returns the digest and size of the bytes written so far.
func (h *Hasher) Info() Info { return Info{Digest: Digest(h.hash.Sum(nil)), Size: h.size} }

type verifyingReader struct {
	content  io.Reader
	hasher   *Hasher
	expected Info
}

// NewVerifyingReader returns a reader that ends with an error wrapping ErrCorrupt, instead of io.EOF,
// unless content matches expected. Callers must not trust or forward its bytes before io.EOF.
func NewVerifyingReader(content io.Reader, expected Info) io.Reader {
	hasher := NewHasher()
	return &verifyingReader{io.TeeReader(io.LimitReader(content, expected.Size+1), hasher), hasher, expected}
}

func (r *verifyingReader) Read(buffer []byte) (int, error) {
	count, err := r.content.Read(buffer)
	if !errors.Is(err, io.EOF) {
		return count, err
	}
	actual := r.hasher.Info()
	if actual.Size != r.expected.Size {
		return count, fmt.Errorf("%w: %s: expected size %d, actual size %d", ErrCorrupt, r.expected.Digest, r.expected.Size, actual.Size)
	}
	if err := compareDigests(r.expected.Digest, actual.Digest); err != nil {
		return count, err
	}
	return count, io.EOF
}

func compareDigests(expected, actual Digest) error {
	if expected != actual {
		return fmt.Errorf("%w: expected digest %s, actual digest %s", ErrCorrupt, expected, actual)
	}
	return nil
}
