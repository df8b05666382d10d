// Package bundle encodes and decodes bundles: independently decodable streams that yield ranges of some
// files, given ranges of some base files. See docs/formats.md.
package bundle

import (
	"fmt"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// Limits of one bundle.
const (
	MaxItemCount   = 1 << 16
	MaxDecodedSize = 32 << 20
	MaxEncodedSize = MaxDecodedSize + 64<<10
)

const formatVersion = 1

// Range is a byte range of an object.
type Range struct {
	Digest object.Digest
	Offset int64
	Length int64
}

// isWithin reports whether r is a non-empty range of an object of objectSize bytes.
func (r Range) isWithin(objectSize int64) bool {
	return r.Offset >= 0 && r.Offset < objectSize && r.Length > 0 && r.Length <= objectSize-r.Offset
}

// Item is one range that a bundle yields.
type Item struct {
	// Target is not empty. Decode ignores its Digest, which a robot learns only by decoding.
	Target Range
	// TargetSize is the size of the whole target object.
	TargetSize int64
	// Base is a range that the decoder holds and that a delta codec may reference. Zero means none.
	Base Range
}

// HasBase reports whether i names a base range.
func (i *Item) HasBase() bool { return i.Base != Range{} }

// IsFinal reports whether i includes the last byte of its target object.
func (i *Item) IsFinal() bool { return i.Target.Offset+i.Target.Length == i.TargetSize }

// Spec lists the items of one bundle, in order.
type Spec struct {
	Items []Item
}

// Key returns the cache key of the bundle that Encode produces for s and codecs. The order of codecs, and
// codecs that this build does not support, have no effect.
func (s Spec) Key(codecs []Codec) object.Digest {
	input := wire.Writer("wisp bundle key")
	input.WriteCount(formatVersion)
	input.WriteCount(len(s.Items))
	for _, item := range s.Items {
		input.WriteUnsigned(item.TargetSize)
		for _, byteRange := range [...]Range{item.Target, item.Base} {
			input.WriteDigest(byteRange.Digest)
			input.WriteUnsigned(byteRange.Offset)
			input.WriteUnsigned(byteRange.Length)
		}
	}
	for _, codec := range negotiateCodecs(codecs) {
		input.WriteCount(int(codec))
	}
	return object.ComputeDigest(input)
}

// DecodedSize returns the sum of the lengths of the target ranges.
func (s Spec) DecodedSize() (size int64) {
	for index := range s.Items {
		size += s.Items[index].Target.Length
	}
	return size
}

// Validate returns an error if a range of s is invalid or s exceeds the limits of a bundle.
func (s Spec) Validate() error {
	if len(s.Items) == 0 || len(s.Items) > MaxItemCount {
		return fmt.Errorf("item count %d is outside the range of 1 to %d", len(s.Items), MaxItemCount)
	}
	for index, item := range s.Items {
		if !item.Target.isWithin(min(item.TargetSize, object.MaxSize)) || item.HasBase() && !item.Base.isWithin(object.MaxSize) {
			return fmt.Errorf("item %d has an empty or out-of-bounds range: %+v", index, item)
		}
	}
	if size := s.DecodedSize(); size > MaxDecodedSize {
		return fmt.Errorf("decoded size %d exceeds the limit of %d bytes", size, MaxDecodedSize)
	}
	return nil
}
