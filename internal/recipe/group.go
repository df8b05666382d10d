package recipe

import (
	"path"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/bundle"
)

const (
	// The capacity for files without a base doubles from firstBundleCapacity, so the first bundle is encoded
	// quickly and each later one is encoded while its predecessors are sent.
	firstBundleCapacity = 1 << 20
	maxBundleCapacity   = bundle.WindowSize
	// At bundle.EffortFull, one core encodes such files more slowly than a link carries them, so they are
	// divided into more bundles.
	firstModelledCapacity  = 512 << 10
	maxModelledCapacity    = 8 << 20
	minModelledBundleCount = 8
	// The link would be idle while the first modelled bundles are encoded and verified, so about leadSize bytes
	// that need no modelling precede them. See journal/delta-policy.md.
	leadSize         = 512 << 10
	typicalZstdRatio = 4
	// MaxModelledFirstPullSize limits the files that are modelled at once for a site without any image. Robots are
	// often provisioned on a fast network, where the codec would be the bottleneck.
	MaxModelledFirstPullSize = 8 << 20
	// maxRepeatSearchSize limits the files without a base that are read to find repeats, which delays the plan.
	maxRepeatSearchSize = 1 << 30
	// minItemCost is the least capacity that an item uses. It limits the objects that one bundle opens.
	minItemCost = 1 << 10
	// minExpensiveSize is the expected encoded size from which a delta gets its own bundles. A site can then finish that file of a
	// cancelled update without downloading others.
	minExpensiveSize = 1 << 20
	// deltaSpeedup is the ratio of the encoding speeds with and without a base.
	deltaSpeedup = 16
)

// effortLimits holds, for each effort, the bytes without a base that it encodes in about a minute of CPU time.
var effortLimits = [...]int64{bundle.EffortFull: 96 << 20, bundle.EffortHigh: 512 << 20, bundle.EffortMedium: 2 << 30}

// selectEffort returns the highest effort within the encode budget for size bytes without a base.
func selectEffort(size int64) bundle.Effort {
	for effort, limit := range effortLimits {
		if size <= limit {
			return bundle.Effort(effort)
		}
	}
	return bundle.EffortLow
}

// getFileType returns the extension of a path, ignoring a version suffix as in "libc.so.6".
func getFileType(name string) string { return path.Ext(strings.TrimRight(name, ".0123456789")) }

// grouper assigns items to bundles in order, so that neighbors share compression state.
type grouper struct {
	bundles []bundle.Spec
	// prefersBytes means that no bundle omits modelling to keep the link busy.
	prefersBytes bool
	// deltaCapacity is bundle.Limits.WindowSize.
	deltaCapacity int64
}

// addPiece appends to the last bundle if that has the same effort and stays within capacity.
func (g *grouper) addPiece(next piece, effort bundle.Effort, capacity int64) {
	cost := max(next.workSize, next.ContentSize(), next.measureBase()/maxBaseFactor, minItemCost)
	if g.measureSpace(effort, capacity) < cost || next.Kind == bundle.KindExecutable || next.Kind == bundle.KindGPU {
		g.bundles = append(g.bundles, bundle.Spec{Effort: effort})
	}
	last := &g.bundles[len(g.bundles)-1]
	last.Items, last.WorkSize = append(last.Items, next.Item), last.WorkSize+cost
	last.OtherBases = next.otherBases
}

func (g *grouper) measureSpace(effort bundle.Effort, capacity int64) int64 {
	if last := len(g.bundles) - 1; last >= 0 && g.bundles[last].Effort == effort && !g.bundles[last].IsExecutable() && !g.bundles[last].IsGPU() {
		return capacity - g.bundles[last].WorkSize
	}
	return 0
}

func (g *grouper) addDeltas(pieces []piece) {
	effort := selectEffort(measureWork(pieces) / deltaSpeedup)
	for index, next := range pieces {
		capacity := g.deltaCapacity
		// An expensive file also starts a bundle, because a comparison of plans divides the bytes of one by decoded size.
		if index > 0 && next.Target.Offset == 0 && (next.isExpensive || pieces[index-1].isExpensive) {
			capacity = 0
		}
		g.addPiece(next, effort, capacity)
	}
}

// addDependents adds deltas whose bases the earlier bundles yield, starting with a new bundle.
func (g *grouper) addDependents(pieces []piece) {
	later := grouper{deltaCapacity: g.deltaCapacity}
	later.addDeltas(pieces)
	g.bundles = append(g.bundles, later.bundles...)
}

// addNewFiles adds the pieces of files without a base.
func (g *grouper) addNewFiles(pieces []piece, isFirstPull, canDefer bool) {
	totalSize := measureWork(pieces)
	effort := selectEffort(totalSize)
	if isFirstPull && totalSize > MaxModelledFirstPullSize {
		effort = max(effort, bundle.EffortHigh)
	}
	if effort != bundle.EffortFull && canDefer {
		g.addDeferred(pieces, effort)
		return
	}
	if effort != bundle.EffortFull {
		g.addSeries(pieces, series{effort: effort, capacity: firstBundleCapacity, maxCapacity: maxBundleCapacity})
		return
	}
	next := series{effort: effort, capacity: firstModelledCapacity}
	next.maxCapacity = min(max(totalSize/minModelledBundleCount, firstBundleCapacity), maxModelledCapacity)
	stored := slices.DeleteFunc(slices.Clone(pieces), func(current piece) bool { return !current.isIncompressible })
	modelled := slices.DeleteFunc(pieces, func(current piece) bool { return current.isIncompressible })
	zstdSize := typicalZstdRatio * (leadSize - measureContent(stored))
	for _, spec := range g.bundles { // The site waits for these deltas in any case.
		zstdSize -= spec.WorkSize
	}
	g.addSeries(stored, next)
	if measureWork(modelled) > firstModelledCapacity && !g.prefersBytes {
		next.zstdSize = zstdSize
	}
	g.addSeries(modelled, next)
}

// series describes bundles whose capacity doubles up to maxCapacity.
type series struct {
	effort                bundle.Effort
	capacity, maxCapacity int64
	// Bundles that start within the first zstdSize bytes use no modelling.
	zstdSize int64
}

func (s series) getEffort() bundle.Effort {
	if s.zstdSize > 0 {
		return bundle.EffortHigh
	}
	return s.effort
}

// addSeries splits only the pieces that exceed the current capacity.
func (g *grouper) addSeries(pieces []piece, next series) {
	effort := next.getEffort()
	for index, current := range pieces {
		item := current.Item
		if item.HasBase() || item.Kind == bundle.KindGPU {
			g.addPiece(current, effort, next.capacity)
			continue
		}
		item.Kind = bundle.KindEncoded // A window of an executable must stay whole, but this loop divides the item.
		for end := item.Target.Offset + item.Target.Length; item.Target.Offset < end; item.Target.Offset += item.Target.Length {
			remainingSize := end - item.Target.Offset
			if (index > 0 || item.Target.Offset > 0) && g.measureSpace(effort, next.capacity) < max(remainingSize, minItemCost) {
				effort, next.capacity = next.getEffort(), min(2*next.capacity, next.maxCapacity)
				g.bundles = append(g.bundles, bundle.Spec{Effort: effort})
			}
			item.Target.Length = min(remainingSize, next.capacity)
			g.addPiece(piece{Item: item}, effort, next.capacity)
			next.zstdSize -= item.Target.Length
		}
	}
}
