package recipe

import (
	"encoding/binary"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
)

// Modelling many new files takes longer than a site should wait, so their bundles are deferred: a registry encodes
// them in the background, and sends a quick encoding of those that are not ready. A bundle is named by its content, and
// its boundaries depend only on the nearby files, so the next version needs only the bundles in which a file changed.

const (
	// A bundle of small files ends at random from minStableSize on, on average after twice that.
	minStableSize = 6 << 20
	maxStableSize = 24 << 20
	// minSeparateSize is the size from which a file shares its bundles with no other.
	minSeparateSize = 8 << 20
)

// addDeferred adds the pieces of files without a base. Modelling gains nothing on the incompressible ones.
func (g *grouper) addDeferred(pieces []piece, quickEffort bundle.Effort) {
	stored := slices.DeleteFunc(slices.Clone(pieces), func(current piece) bool { return !current.isIncompressible })
	g.addSeries(stored, series{effort: quickEffort, capacity: firstBundleCapacity, maxCapacity: maxBundleCapacity})

	var deferred grouper
	isEnded := true
	for _, current := range slices.DeleteFunc(pieces, func(current piece) bool { return current.isIncompressible }) {
		isSeparate := current.TargetSize >= minSeparateSize
		for _, window := range splitIntoWindows(current) {
			capacity := int64(maxStableSize)
			if isSeparate {
				capacity = maxBundleCapacity
			}
			if window.Target.Offset == 0 && (isEnded || isSeparate) {
				capacity = 0
			}
			deferred.addPiece(window, bundle.EffortFull, capacity)
		}
		isEnded = isSeparate || deferred.shouldEndBundle(current)
	}

	for _, spec := range deferred.bundles {
		spec.QuickEffort = quickEffort
		g.bundles = append(g.bundles, spec)
	}
}

// shouldEndBundle decides by the path of last, which survives changes of its content. The first bundle is small, so
// that the link is soon busy.
func (g *grouper) shouldEndBundle(last piece) bool {
	size := g.bundles[len(g.bundles)-1].WorkSize
	if len(g.bundles) == 1 {
		return size >= firstBundleCapacity
	}
	hash := object.ComputeDigest([]byte(last.path))
	return size >= minStableSize && int64(binary.LittleEndian.Uint32(hash[:])%minStableSize) < max(last.TargetSize, minItemCost)
}

// splitIntoWindows divides an encoded piece into equal ones of at most maxBundleCapacity.
func splitIntoWindows(whole piece) (windows []piece) {
	isIndivisible := whole.Kind != bundle.KindEncoded && whole.Kind != bundle.KindExecutable
	if isIndivisible || whole.Target.Length <= maxBundleCapacity {
		return []piece{whole}
	}
	for _, extent := range divideExtent(bundle.Extent{Offset: whole.Target.Offset, Length: whole.Target.Length}, maxBundleCapacity) {
		window := whole
		window.Target.Offset, window.Target.Length, window.workSize = extent.Offset, extent.Length, extent.Length
		if whole.isExecutable {
			window.Kind = bundle.KindExecutable
		}
		windows = append(windows, window)
	}
	return windows
}

// divideExtent returns the fewest equal parts of extent that have at most maxLength bytes.
func divideExtent(extent bundle.Extent, maxLength int64) (parts []bundle.Extent) {
	count := (extent.Length + maxLength - 1) / maxLength
	for index := range count {
		start, end := extent.Length*index/count, extent.Length*(index+1)/count
		parts = append(parts, bundle.Extent{Offset: extent.Offset + start, Length: end - start})
	}
	return parts
}
