package recipe

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/delta/gpu"
	"github.com/wisp-registry/wisp/internal/delta/parallel"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// minGPUFileSize is the size below which a file is not searched for GPU code.
	minGPUFileSize    = 256 << 10
	staticLibraryType = ".a"
)

// findGPUUnits sets the gpuUnits of the files that have fatbins. An unreadable base counts as none here, and an
// unreadable file fails the encoding of its bundle.
func findGPUUnits(ctx context.Context, source object.Source, files []*file) {
	var group parallel.Group
	group.SetLimit(splitConcurrency)
	for _, current := range files {
		if current.Size < minGPUFileSize {
			continue
		}
		group.Go(func() error {
			if format, err := readFormat(ctx, source, current.Digest); err != nil || !format.hasFatbinSection || isMostlyHoles(ctx, source, current) {
				return nil
			}
			base, target, _ := readBothSides(current, func(digest object.Digest) (*gpu.Library, error) {
				if digest == (object.Digest{}) {
					return nil, nil
				}
				return bundle.LoadGPULibrary(ctx, source, digest)
			})
			if target == nil {
				return nil
			}

			// If only its host code changed, a small file is cheaper as one item.
			units := gpu.Split(base, target)
			if current.Size > bundle.MaxWholeSize || slices.ContainsFunc(units, func(unit gpu.Unit) bool { return unit.WorkSize > 0 }) {
				current.gpuUnits = units
			}
			return nil
		})
	}
	_ = group.Wait()
}

// splitGPUFile returns one piece for each unit of current, and the results of splitHost for the ranges between them.
func splitGPUFile(current *file, splitHost func(*file, bundle.Extent) []piece) (pieces []piece) {
	var end int64
	for _, unit := range append(slices.Clip(current.gpuUnits), gpu.Unit{Offset: current.Size}) {
		if unit.Offset > end {
			pieces = append(pieces, splitHost(current, bundle.Extent{Offset: end, Length: unit.Offset - end})...)
		}
		if end = unit.Offset + unit.Length; unit.Length > 0 {
			item := bundle.NewItem(current.Object(), current.base)
			item.Kind, item.Target.Offset, item.Target.Length = bundle.KindGPU, unit.Offset, unit.Length
			if pieces = append(pieces, piece{Item: item, path: current.Path}); !item.HasBase() {
				pieces[len(pieces)-1].workSize = unit.WorkSize
			}
		}
	}
	return pieces
}

// splitGPUUpdate is splitGPUFile for a file with a base.
func (s splitter) splitGPUUpdate(current *file) []piece {
	if s.canSplitExecutable(current) && current.fileType != staticLibraryType {
		return splitGPUFile(current, splitExecutable)
	}
	return splitGPUFile(current, splitProportionally)
}

// splitNewGPUFile is splitGPUFile for a file without a base.
func splitNewGPUFile(current *file) []piece {
	isExecutable := current.fileType != staticLibraryType && current.Size <= delta.MaxExecutableSize
	return splitGPUFile(current, func(current *file, extent bundle.Extent) []piece {
		item := bundle.NewItem(current.Object(), object.Info{})
		item.Target.Offset, item.Target.Length = extent.Offset, extent.Length
		return []piece{{Item: item, workSize: extent.Length, path: current.Path, isExecutable: isExecutable}}
	})
}

// splitProportionally returns windows whose bases surround the same relative position in the file's base.
func splitProportionally(current *file, extent bundle.Extent) (pieces []piece) {
	const margin = 4 << 20
	for _, window := range divideExtent(extent, maxBundleCapacity) {
		center := int64(float64(window.Offset) / float64(current.Size) * float64(current.base.Size))
		start := max(center-margin, 0)
		item := bundle.NewItem(current.Object(), current.base)
		item.Target.Offset, item.Target.Length = window.Offset, window.Length
		item.Base.Extents = []bundle.Extent{{Offset: start, Length: min(center+window.Length+margin, current.base.Size) - start}}
		pieces = append(pieces, piece{Item: item, workSize: window.Length})
	}
	return pieces
}
