// Package wire reads and writes the fields of Wisp's compact binary formats: varints, byte strings,
// digests and compressed blocks.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/wisp-registry/wisp/internal/object"
)

var errInvalidVarint = errors.New("truncated or overflowing varint")

// Writer is an encoding under construction. The zero value is empty.
type Writer []byte

// WriteUnsigned appends a non-negative value as a varint.
func (w *Writer) WriteUnsigned(value int64) { *w = binary.AppendUvarint(*w, uint64(value)) }

// WriteCount appends a non-negative count or index as a varint.
func (w *Writer) WriteCount(count int) { w.WriteUnsigned(int64(count)) }

// WriteSigned appends value as a zigzag varint.
func (w *Writer) WriteSigned(value int64) { *w = binary.AppendVarint(*w, value) }

// WriteRaw appends data without its length.
func (w *Writer) WriteRaw(data []byte) { *w = append(*w, data...) }

// WriteString appends the length and the bytes of text.
func (w *Writer) WriteString(text string) {
	w.WriteCount(len(text))
	*w = append(*w, text...)
}

// WriteDigest appends the 32 bytes of digest.
func (w *Writer) WriteDigest(digest object.Digest) { w.WriteRaw(digest[:]) }

// Reader parses what a Writer wrote. After its first error, every read returns a zero value, so callers
// may check Err once for a group of fields.
type Reader struct {
	data []byte
	err  error
}

// NewReader returns a Reader of data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Len returns the number of unread bytes, which is zero after an error.
func (r *Reader) Len() int { return len(r.data) }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// SetError records the non-nil err, unless r already has an error.
func (r *Reader) SetError(err error) {
	if r.err == nil {
		r.data, r.err = nil, err
	}
}

// CheckEnd returns the first error, or an error if unread bytes remain.
func (r *Reader) CheckEnd() error {
	if r.Len() > 0 {
		r.SetError(fmt.Errorf("%d trailing bytes", r.Len()))
	}
	return r.err
}

// ReadFormatVersion reads a format version and records an error unless it equals expected.
func (r *Reader) ReadFormatVersion(expected int) {
	if actual := r.ReadCount(1 << 16); actual != expected {
		r.SetError(fmt.Errorf("unsupported format version %d, expected %d", actual, expected))
	}
}

// ReadUnsigned reads a value from 0 to limit.
func (r *Reader) ReadUnsigned(limit int64) int64 {
	value, length := binary.Uvarint(r.data)
	if length <= 0 {
		r.SetError(errInvalidVarint)
		return 0
	}
	if limit < 0 || value > uint64(limit) {
		r.SetError(fmt.Errorf("value %d exceeds the limit of %d", value, limit))
		return 0
	}
	r.data = r.data[length:]
	return int64(value)
}

// ReadCount reads a count or index from 0 to limit.
func (r *Reader) ReadCount(limit int) int { return int(r.ReadUnsigned(int64(limit))) }

// ReadSigned reads a zigzag varint.
func (r *Reader) ReadSigned() int64 {
	value, length := binary.Varint(r.data)
	if length <= 0 {
		r.SetError(errInvalidVarint)
		return 0
	}
	r.data = r.data[length:]
	return value
}

// ReadRelative reads a zigzag varint and returns its sum with origin, which must be from 0 to limit.
func (r *Reader) ReadRelative(origin, limit int64) int64 {
	value := origin + r.ReadSigned()
	if value < 0 || value > limit {
		r.SetError(fmt.Errorf("value %d is outside the range of 0 to %d", value, limit))
	}
	if r.err != nil {
		return 0
	}
	return value
}

// ReadRaw returns the next length bytes without copying them.
func (r *Reader) ReadRaw(length int) []byte {
	if length > r.Len() {
		r.SetError(fmt.Errorf("truncated field: expected %d bytes, actual %d bytes", length, r.Len()))
		return nil
	}
	field := r.data[:length:length]
	r.data = r.data[length:]
	return field
}

// ReadString reads a string of at most maxLength bytes.
func (r *Reader) ReadString(maxLength int) string { return string(r.ReadRaw(r.ReadCount(maxLength))) }

// ReadDigest reads 32 bytes.
func (r *Reader) ReadDigest() (digest object.Digest) {
	copy(digest[:], r.ReadRaw(len(digest)))
	return digest
}
