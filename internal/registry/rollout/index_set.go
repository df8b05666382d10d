package rollout

import (
	"iter"

	"github.com/RoaringBitmap/roaring/v2"
)

// IndexSet is a set of indexes, stored in the portable Roaring format: at most about one bit for each index up to the
// highest. The zero value is empty. Copies share their elements, so only the creator of a set may call addIndex.
type IndexSet[Index ~uint32] struct{ bitmap *roaring.Bitmap }

// emptyBitmap is never modified.
var emptyBitmap = roaring.New()

func (s IndexSet[Index]) getBitmap() *roaring.Bitmap {
	if s.bitmap == nil {
		return emptyBitmap
	}
	return s.bitmap
}

func (s *IndexSet[Index]) addIndex(index Index) {
	if s.bitmap == nil {
		s.bitmap = roaring.New()
	}
	s.bitmap.Add(uint32(index))
}

// addToGroup adds index to the set that groups has for key.
func addToGroup[Key comparable, Index ~uint32](groups map[Key]IndexSet[Index], key Key, index Index) {
	group := groups[key]
	group.addIndex(index)
	groups[key] = group
}

// IsZero reports whether s is empty.
func (s IndexSet[Index]) IsZero() bool { return s.getBitmap().IsEmpty() }

func (s IndexSet[Index]) hasIndex(index Index) bool { return s.getBitmap().Contains(uint32(index)) }

func (s IndexSet[Index]) isEqual(other IndexSet[Index]) bool {
	return s.getBitmap().Equals(other.getBitmap())
}

func (s IndexSet[Index]) intersects(other IndexSet[Index]) bool {
	return s.getBitmap().Intersects(other.getBitmap())
}

func (s IndexSet[Index]) computeUnion(other IndexSet[Index]) IndexSet[Index] {
	return IndexSet[Index]{roaring.Or(s.getBitmap(), other.getBitmap())}
}

func (s IndexSet[Index]) computeDifference(removed IndexSet[Index]) IndexSet[Index] {
	return IndexSet[Index]{roaring.AndNot(s.getBitmap(), removed.getBitmap())}
}

// listIndexes returns the elements in ascending order.
func (s IndexSet[Index]) listIndexes() iter.Seq[Index] {
	return func(yield func(Index) bool) {
		s.getBitmap().Iterate(func(index uint32) bool { return yield(Index(index)) })
	}
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (s IndexSet[Index]) MarshalBinary() ([]byte, error) {
	compacted := s.getBitmap().Clone()
	compacted.RunOptimize()
	return compacted.ToBytes()
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (s *IndexSet[Index]) UnmarshalBinary(data []byte) error {
	s.bitmap = roaring.New()
	if err := s.bitmap.UnmarshalBinary(data); err != nil {
		return err
	}
	return s.bitmap.Validate()
}
