package recipe

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/object"
)

// canSplitExecutable reports whether splitExecutable accepts current.
func (s splitter) canSplitExecutable(current *file) bool {
	return s.hasExecutableCodec && max(current.Size, current.base.Size) <= delta.MaxExecutableSize
}

// splitExecutable returns the pieces for a range of an ELF file. Each has the whole bases, so it knows where every
// address has moved. They are as large as possible, because each repeats that knowledge.
func splitExecutable(current *file, extent bundle.Extent) (pieces []piece) {
	for _, window := range divideExtent(extent, bundle.MaxWindowSize) {
		item := bundle.NewItem(current.Object(), current.base)
		item.Kind, item.Target.Offset, item.Target.Length = bundle.KindExecutable, window.Offset, window.Length
		pieces = append(pieces, piece{Item: item, workSize: item.Target.Length, otherBases: current.listOtherBases()})
	}
	return pieces
}

// listOtherBases returns the bases of the largest regions of f, other than f.base, within the limits of a window.
func (f *file) listOtherBases() (bases []object.Info) {
	chunkCounts := map[object.Info]int{}
	for _, part := range f.regions {
		if part.base != f.base && part.base.Size > 0 {
			chunkCounts[part.base] += len(part.chunks)
		}
	}

	// A decoder copies all bases into one temporary file.
	budget := min(maxBaseFactor*f.Size+baseAllowance, delta.MaxExecutableSize/2-f.base.Size)
	for _, base := range rankByCount(chunkCounts) {
		if base.Size <= budget && len(bases) < delta.MaxBaseFileCount-1 && f.base.Size > 0 {
			bases, budget = append(bases, base), budget-base.Size
		}
	}
	return bases
}

// rankByCount returns the keys of counts, the highest count first.
func rankByCount(counts map[object.Info]int) []object.Info {
	return slices.SortedFunc(maps.Keys(counts), func(left, right object.Info) int {
		return cmp.Or(cmp.Compare(counts[right], counts[left]), compareBySize(left, right))
	})
}
