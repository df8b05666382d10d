// Package bundle encodes and decodes bundles: independently decodable streams that yield ranges of some
// files, given ranges of some base files. See docs/formats.md.
package bundle

import (
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// Limits of one bundle. Copied items count only toward MaxItemCount.
const (
	MaxItemCount   = 1 << 16
	MaxContentSize = 160 << 20
	// MaxWindowSize replaces MaxContentSize for a bundle of one item.
	MaxWindowSize  = 480 << 20
	MaxEncodedSize = MaxWindowSize + 1<<20
	// MaxBaseSize and MaxExtentCount limit a base of several extents, and one that a decoder holds in memory.
	MaxBaseSize    = 160 << 20
	MaxExtentCount = 4096
	// MaxExpandedSize limits an item, and its base, with their deflate streams decompressed.
	MaxExpandedSize = 144 << 20
)

// FormatVersion is the version of bundles, and of the recipes that list them.
const FormatVersion = 1

// Range is a byte range of an object.
type Range struct {
	_      struct{} `cbor:",toarray"`
	Digest object.Digest
	Offset int64
	Length int64
}

// Extent is a byte range of an object that is named elsewhere.
type Extent struct {
	_      struct{} `cbor:",toarray"`
	Offset int64
	Length int64
}

// End returns the offset after the last byte of e.
func (e Extent) End() int64 { return e.Offset + e.Length }

// isWithin reports whether e is a non-empty range of an object of objectSize bytes.
func (e Extent) isWithin(objectSize int64) bool {
	return e.Offset >= 0 && e.Offset < objectSize && e.Length > 0 && e.Length <= objectSize-e.Offset
}

// Base is content that the decoder holds: the concatenation of some extents of one object.
type Base struct {
	_       struct{} `cbor:",toarray"`
	Digest  object.Digest
	Extents []Extent
}

// Size returns the sum of the lengths of the extents.
func (b Base) Size() (size int64) {
	for _, extent := range b.Extents {
		size += extent.Length
	}
	return size
}

// Kind states how an item relates to its base.
type Kind uint8

const (
	// KindEncoded is an item whose bytes a codec yields.
	KindEncoded Kind = iota
	// KindCopied is an item that equals its base. It occupies no bytes of the bundle.
	KindCopied
	// KindContainerPiece is KindEncoded for ranges that container.Split chose. Decoders need not distinguish them.
	KindContainerPiece
	// KindExecutable is KindEncoded for a range of an ELF file with its whole base, if any, of any size. It is the
	// only item of its bundle. Decoders need not distinguish it.
	KindExecutable
	// KindGPU is the same for a gpu.Unit.
	KindGPU
)

// Item is one range that a bundle yields.
type Item struct {
	_ struct{} `cbor:",toarray"`
	// Target is not empty. Decode ignores its Digest, which a robot learns only by decoding.
	Target Range
	// TargetSize is the size of the whole target object.
	TargetSize int64
	// Base has no extents if the item has no base.
	Base Base
	Kind Kind
}

// NewItem returns the item for all of target, given all of base. A zero base means none.
func NewItem(target, base object.Info) Item {
	item := Item{Target: Range{Digest: target.Digest, Length: target.Size}, TargetSize: target.Size}
	if base.Size > 0 {
		item.Base = Base{Digest: base.Digest, Extents: []Extent{{Length: base.Size}}}
	}
	return item
}

// HasBase reports whether i names a base.
func (i *Item) HasBase() bool { return len(i.Base.Extents) > 0 }

// IsFinal reports whether i includes the last byte of its target object.
func (i *Item) IsFinal() bool { return i.Target.Offset+i.Target.Length == i.TargetSize }

// ContentSize returns the number of bytes that a codec yields for i.
func (i *Item) ContentSize() int64 {
	if i.Kind == KindCopied {
		return 0
	}
	return i.Target.Length
}

func (i *Item) isValid() bool {
	if !(Extent{Offset: i.Target.Offset, Length: i.Target.Length}).isWithin(min(i.TargetSize, object.MaxSize)) ||
		len(i.Base.Extents) > MaxExtentCount ||
		slices.ContainsFunc(i.Base.Extents, func(extent Extent) bool { return !extent.isWithin(object.MaxSize) }) {
		return false
	}
	if i.Kind == KindCopied {
		return len(i.Base.Extents) == 1 && i.Base.Size() == i.Target.Length
	}
	return len(i.Base.Extents) == 1 || i.Base.Size() <= MaxBaseSize
}

// Effort is the encoder's budget for the content that no base predicts. Decoders do not need it.
type Effort uint8

// Efforts, from the fewest bytes to the least CPU time.
const (
	// EffortFull permits context modelling wherever the decode budget does.
	EffortFull Effort = iota
	// EffortHigh, EffortMedium and EffortLow select the best, the better and the default level of zstd.
	EffortHigh
	EffortMedium
	EffortLow
)

// Spec lists the items of one bundle, in order.
type Spec struct {
	Items  []Item
	Effort Effort
	// QuickEffort, unless it is EffortFull, is the effort for a client that Effort would keep waiting.
	QuickEffort Effort `cbor:",omitempty"`
	// WorkSize estimates the content size with deflate streams decompressed. It does not affect the encoding.
	WorkSize int64
	// OtherBases are further whole bases of the only item, which has a base. Only CodecExecutable uses them.
	OtherBases []object.Info `cbor:",omitempty"`
}

// IsDeferred reports whether s has a QuickEffort.
func (s Spec) IsDeferred() bool { return s.QuickEffort != EffortFull }

// SelectQuick returns s at its QuickEffort. A decoder of s also decodes the bundle of the result.
func (s Spec) SelectQuick() Spec {
	s.Effort, s.QuickEffort = s.QuickEffort, EffortFull
	return s
}

// Key returns the cache key of the bundle that Encode produces for s and codecs. The order of codecs has no
// effect. It does not depend on which codecs this build supports, so all nodes agree on it.
func (s Spec) Key(codecs []Codec) object.Digest {
	input := wire.Writer("wisp bundle key")
	input.WriteCount(FormatVersion)
	input.WriteCount(int(s.Effort))
	input.WriteCount(len(s.Items))
	for _, item := range s.Items {
		input.WriteDigest(item.Target.Digest)
		input.WriteDigest(item.Base.Digest)
		for _, value := range [...]int64{item.Target.Offset, item.Target.Length, item.TargetSize, int64(item.Kind), int64(len(item.Base.Extents))} {
			input.WriteUnsigned(value)
		}
		for _, extent := range item.Base.Extents {
			input.WriteUnsigned(extent.Offset)
			input.WriteUnsigned(extent.Length)
		}
	}
	for _, base := range s.OtherBases {
		input.WriteDigest(base.Digest)
	}
	for _, codec := range slices.Compact(slices.Sorted(slices.Values(append([]Codec{CodecStored}, codecs...)))) {
		input.WriteCount(int(codec))
	}
	return object.ComputeDigest(input)
}

// ListBaseDigests returns the bases of the items of specs, without consecutive duplicates.
func ListBaseDigests(specs []Spec) (digests []object.Digest) {
	for _, spec := range specs {
		for _, item := range spec.Items {
			if item.HasBase() {
				digests = append(digests, item.Base.Digest)
			}
		}
		digests = append(digests, object.ListDigests(spec.OtherBases)...)
	}
	return slices.Compact(digests)
}

// DecodedSize returns the sum of the lengths of the target ranges.
func (s Spec) DecodedSize() (size int64) {
	for index := range s.Items {
		size += s.Items[index].Target.Length
	}
	return size
}

func measureContent(items []Item) (size int64) {
	for index := range items {
		size += items[index].ContentSize()
	}
	return size
}

// listEncodedItems returns the items that sections yield.
func (s Spec) listEncodedItems() []Item {
	return slices.DeleteFunc(slices.Clone(s.Items), func(item Item) bool { return item.Kind == KindCopied })
}

// RemoveCopies returns s without its copied items. Decoding the bundle of s with it yields the bundle's content.
func (s Spec) RemoveCopies() Spec {
	s.Items = s.listEncodedItems()
	return s
}

// Validate returns an error if a range of s is invalid or s exceeds the limits of a bundle.
func (s Spec) Validate() error {
	if len(s.Items) == 0 || len(s.Items) > MaxItemCount {
		return fmt.Errorf("item count %d is outside the range of 1 to %d", len(s.Items), MaxItemCount)
	}
	for index, item := range s.Items {
		if !item.isValid() {
			return fmt.Errorf("item %d has an empty or out-of-bounds range: %+v", index, item)
		}
	}

	maxSize := int64(MaxContentSize)
	if len(s.Items) == 1 {
		maxSize = MaxWindowSize
	} else if len(s.OtherBases) > 0 {
		return fmt.Errorf("a bundle with other bases has %d items, expected 1", len(s.Items))
	}
	if size := measureContent(s.Items); size > maxSize {
		return fmt.Errorf("content size %d exceeds the limit of %d bytes", size, maxSize)
	}
	return nil
}
