package recipe

import (
	"path"
	"strings"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// The capacity for files without a base doubles from firstBundleCapacity, so the first bundle is encoded
	// quickly and each later one is encoded while its predecessors are sent.
	firstBundleCapacity = 1 << 20
	maxBundleCapacity   = 16 << 20
	// At bundle.EffortFull, one core encodes such files more slowly than a link carries them, so they are
	// divided into more bundles.
	firstModelledCapacity  = 512 << 10
	maxModelledCapacity    = 8 << 20
	minModelledBundleCount = 8
	// maxModelledFirstPullSize limits bundle.EffortFull for a site without any image. Robots are often
	// provisioned on a fast network, where the codec would be the bottleneck.
	maxModelledFirstPullSize = 8 << 20
	// minItemCost is the least capacity that an item uses. It limits the objects that one bundle opens.
	minItemCost = 1 << 10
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
}

// addPiece appends to the last bundle if that has the same effort and stays within capacity.
func (g *grouper) addPiece(next piece, effort bundle.Effort, capacity int64) {
	cost := max(next.workSize, next.ContentSize(), minItemCost)
	if g.measureSpace(effort, capacity) < cost {
		g.bundles = append(g.bundles, bundle.Spec{Effort: effort})
	}
	last := &g.bundles[len(g.bundles)-1]
	last.Items, last.WorkSize = append(last.Items, next.Item), last.WorkSize+cost
}

func (g *grouper) measureSpace(effort bundle.Effort, capacity int64) int64 {
	if last := len(g.bundles) - 1; last >= 0 && g.bundles[last].Effort == effort {
		return capacity - g.bundles[last].WorkSize
	}
	return 0
}

func (g *grouper) addDeltas(pieces []piece) {
	effort := selectEffort(measureWork(pieces) / deltaSpeedup)
	for _, next := range pieces {
		g.addPiece(next, effort, maxBundleCapacity)
	}
}

// addNewFiles adds files without a base. It splits only those that exceed the current capacity.
func (g *grouper) addNewFiles(files []*file, isFirstPull bool) {
	var totalSize int64
	for _, current := range files {
		totalSize += current.estimateWorkSize()
	}
	effort, capacity, maxCapacity := selectEffort(totalSize), int64(firstBundleCapacity), int64(maxBundleCapacity)
	if isFirstPull && totalSize > maxModelledFirstPullSize {
		effort = max(effort, bundle.EffortHigh)
	}
	if effort == bundle.EffortFull {
		capacity, maxCapacity = firstModelledCapacity, min(max(totalSize/minModelledBundleCount, firstBundleCapacity), maxModelledCapacity)
	}
	for index, current := range files {
		item := bundle.NewItem(current.Object(), object.Info{})
		for ; item.Target.Offset < current.Size; item.Target.Offset += item.Target.Length {
			remainingSize := current.Size - item.Target.Offset
			if (index > 0 || item.Target.Offset > 0) && g.measureSpace(effort, capacity) < max(remainingSize, minItemCost) {
				g.bundles, capacity = append(g.bundles, bundle.Spec{Effort: effort}), min(2*capacity, maxCapacity)
			}
			item.Target.Length = min(remainingSize, capacity)
			g.addPiece(piece{Item: item}, effort, capacity)
		}
	}
}
