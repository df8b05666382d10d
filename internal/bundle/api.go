// Package bundle encodes and decodes bundles: independently decodable streams that yield ranges of some
// files, given ranges of some base files. See docs/formats.md.
package bundle

import (
	"context"
	"io"

	"github.com/wisp-registry/wisp/internal/object"
)

// Limits of one bundle.
const (
	MaxDecodedSize = 32 << 20
	MaxEncodedSize = MaxDecodedSize + 64<<10
)

// Codec identifies an encoding of bundle content. Its values are part of the wire format.
type Codec uint16

// SupportedCodecs returns the codecs that this build encodes and decodes, in ascending order.
func SupportedCodecs() []Codec { return []Codec{0, 1} }

// Range is a byte range of an object.
type Range struct {
	Digest object.Digest
	Offset int64
	Length int64
}

// Item is one range that a bundle yields.
type Item struct {
	Target Range
	// TargetSize is the size of the whole target object.
	TargetSize int64
	// Base is a range that the decoder holds and that a delta codec may reference. Zero means none.
	Base Range
}

// Spec lists the items of one bundle, in order.
type Spec struct {
	Items []Item
}

// Key returns the cache key of the bundle that Encode produces for s and codecs.
func (s Spec) Key(codecs []Codec) object.Digest { panic("unimplemented") }

// DecodedSize returns the sum of the lengths of the target ranges.
func (s Spec) DecodedSize() int64 { panic("unimplemented") }

// Encode writes the bundle of spec, at most MaxEncodedSize bytes, using only the given codecs.
func Encode(ctx context.Context, output io.Writer, spec Spec, source object.Source, codecs []Codec) error {
	panic("unimplemented")
}

// Decode reads one bundle from input and writes the concatenated target ranges of spec to output.
// source supplies the bases.
func Decode(ctx context.Context, output io.Writer, input io.Reader, spec Spec, source object.Source) error {
	panic("unimplemented")
}
