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

// HashingReader hashes the bytes that it returns, so that a verifier and a Sink share one hash. A reader that wraps one
// implements it too only if it passes on exactly the same bytes.
type HashingReader interface {
	io.Reader
	// GetHasher returns the Hasher of all bytes that have been read. The caller must not write to it.
	GetHasher() *Hasher
}

// NewHashingReader returns content itself if it is a HashingReader from which nothing has been read.
func NewHashingReader(content io.Reader) HashingReader {
	if hashing, isHashing := content.(HashingReader); isHashing && hashing.GetHasher().size == 0 {
		return hashing
	}
	return &hashingReader{content: content, hasher: Hasher{hash: sha256.New()}}
}

type hashingReader struct {
	content io.Reader
	hasher  Hasher
}

func (r *hashingReader) GetHasher() *Hasher { return &r.hasher }

func (r *hashingReader) Read(buffer []byte) (int, error) {
	count, err := r.content.Read(buffer)
	_, _ = r.hasher.Write(buffer[:count]) // Hasher.Write never fails.
	return count, err
}

type verifyingReader struct {
	content  io.Reader
	hasher   *Hasher
	expected Info
}

func (r *verifyingReader) GetHasher() *Hasher { return r.hasher }

// NewVerifyingReader returns a reader that ends with an error wrapping ErrCorrupt, instead of io.EOF,
// unless content matches expected. Callers must not trust or forward its bytes before io.EOF.
func NewVerifyingReader(content io.Reader, expected Info) io.Reader {
	hashing := NewHashingReader(content)
	return &verifyingReader{io.LimitReader(hashing, expected.Size+1), hashing.GetHasher(), expected}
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
