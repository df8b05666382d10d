package dockerimport

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// maxLayerCount leaves room below Docker's limit of 125 for images that users derive.
	maxLayerCount = 50
	// An image's layers may exceed its size by 1/overheadDivisor, or by minOverheadBytes.
	overheadDivisor  = 10
	minOverheadBytes = 1 << 20
	diskBlockSize    = 4 << 10
)

// layerPlan is one way to add an image: a new layer above existing ones. Above a whole image it extends a chain, above
// a base it squashes that chain, and above nothing it is a new base.
type layerPlan struct {
	lowerLayers []layerRecord
	entries     []manifest.Entry
	diskBytes   int64
	// lacksBlobs means that "docker save" would omit a lower layer.
	lacksBlobs bool
}

func newLayerPlan(lowerLayers []layerRecord, entries []manifest.Entry) layerPlan {
	plan := layerPlan{lowerLayers: lowerLayers, entries: entries}
	for index := range entries {
		if entry := &entries[index]; entry.Type == manifest.TypeDirectory {
			plan.diskBytes += diskBlockSize
		} else if !entry.IsHardlink() {
			plan.diskBytes += (entry.Size + diskBlockSize - 1) &^ (diskBlockSize - 1)
		}
	}
	return plan
}

// listPlans returns the plan of a new base, and then one for each usable stack of images.
func (i *Importer) listPlans(tree layerdiff.Tree, images []imageRecord) []layerPlan {
	plans, isListed := []layerPlan{newLayerPlan(nil, tree.Entries)}, map[object.Digest]bool{}
	for _, image := range images {
		for _, stack := range [][]layerRecord{image.Layers[:1], image.Layers} {
			top := stack[len(stack)-1]
			damagedPaths := i.state.Load().DamagedPaths[top.DiffID]
			isUnusable := slices.ContainsFunc(damagedPaths, func(path []byte) bool { return string(path) == manifest.RootPath })
			if isListed[top.DiffID] || isUnusable || len(stack) >= maxLayerCount {
				continue
			}
			isListed[top.DiffID] = true

			index, err := layerdiff.ReadIndex(i.getIndexPath(top.Manifest))
			if err != nil {
				i.config.Logger.Warn("cannot build on an imported layer", "error", err)
				continue
			}
			tree.InvalidateSubtrees(index, top.InexactDirectories)
			plans = append(plans, newLayerPlan(stack, tree.ComputeLayer(tree.InvalidatePaths(index, damagedPaths))))
		}
	}
	return plans
}

// spaceLimit describes the room for a new layer.
type spaceLimit struct {
	freeBytes int64
	// peakFactor covers a layer and the engine's temporary copies of it.
	peakFactor int64
}

// getSpareBytes is negative if plan does not fit.
func (l spaceLimit) getSpareBytes(plan layerPlan) int64 {
	return l.freeBytes - l.peakFactor*plan.diskBytes
}

// sumOwnBytes returns the size of the resulting stack, without the layers in isShared.
func (p layerPlan) sumOwnBytes(isShared map[object.Digest]bool) int64 {
	totalBytes := p.diskBytes
	for _, layer := range p.lowerLayers {
		if !isShared[layer.DiffID] {
			totalBytes += layer.DiskBytes
		}
	}
	return totalBytes
}

func compareWrittenBytes(left, right layerPlan) int {
	return cmp.Or(cmp.Compare(left.diskBytes, right.diskBytes), len(left.lowerLayers)-len(right.lowerLayers))
}

// selectPlan returns the plan that writes least, of those that waste little space. plans[0] is a new base. isShared
// has the diff IDs that other references need in any case. If limit allows only wasteful plans, it selects among those.
func selectPlan(plans []layerPlan, isShared map[object.Digest]bool, limit spaceLimit) (layerPlan, error) {
	imageBytes := plans[0].diskBytes
	overheadBytes := max(imageBytes/overheadDivisor, minOverheadBytes)
	plans = slices.SortedStableFunc(slices.Values(plans), compareWrittenBytes)
	efficient := plans[slices.IndexFunc(plans, func(plan layerPlan) bool {
		// An unrelated image must not depend on layers that it hardly uses.
		usesLowerLayers := plan.diskBytes <= imageBytes-imageBytes/overheadDivisor
		return plan.lowerLayers == nil || (usesLowerLayers && plan.sumOwnBytes(isShared) <= imageBytes+overheadBytes)
	})]
	if limit.getSpareBytes(efficient) >= 0 {
		return efficient, nil
	}
	if limit.getSpareBytes(plans[0]) < 0 {
		return layerPlan{}, fmt.Errorf("%w: %s required, %s free beyond --min-free", store.ErrInsufficientSpace,
			humanize.IBytes(uint64(limit.peakFactor*plans[0].diskBytes)), humanize.IBytes(uint64(max(limit.freeBytes, 0))))
	}

	// A chain must be squashed while that still fits.
	plans = slices.DeleteFunc(plans, func(plan layerPlan) bool { return limit.getSpareBytes(plan) < 0 })
	smallest := slices.MinFunc(plans, func(left, right layerPlan) int {
		return cmp.Compare(left.sumOwnBytes(isShared), right.sumOwnBytes(isShared))
	})
	maxBytes := smallest.sumOwnBytes(isShared) + min(overheadBytes, limit.getSpareBytes(smallest)/2)
	return plans[slices.IndexFunc(plans, func(plan layerPlan) bool { return plan.sumOwnBytes(isShared) <= maxBytes })], nil
}

// preferCompletePlan replaces selected, which lacks blobs, with a plan that has them. Other images and later updates
// must not stall for that, so a much larger plan must leave room to replace every imported layer.
func preferCompletePlan(selected layerPlan, plans []layerPlan, isShared map[object.Digest]bool, limit spaceLimit) layerPlan {
	complete, err := selectPlan(slices.DeleteFunc(slices.Clone(plans), func(plan layerPlan) bool { return plan.lacksBlobs }), isShared, limit)
	if err != nil {
		return selected
	}
	isCounted := map[object.Digest]bool{}
	for _, plan := range plans {
		for _, layer := range plan.lowerLayers {
			if !isCounted[layer.DiffID] {
				isCounted[layer.DiffID], limit.freeBytes = true, limit.freeBytes-limit.peakFactor*layer.DiskBytes
			}
		}
	}
	if complete.diskBytes > selected.diskBytes+plans[0].diskBytes/overheadDivisor && limit.getSpareBytes(complete) < 0 {
		return selected
	}
	return complete
}
