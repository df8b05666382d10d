package recipe

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

const gainSampleCount = 64

// EstimateBaseGain estimates from samples how many bytes of the files that bundles yield for target have a better base in
// candidates than the one in bundles. Every entry of candidates must have an object.
func EstimateBaseGain(ctx context.Context, source object.Source, target *manifest.Manifest, bundles []bundle.Spec, candidates *manifest.Manifest) (byteCount int64) {
	weights, bases := sampleOutputs(ctx, source, bundles)
	files := slices.DeleteFunc(listMissingFiles(target, nil, nil), func(current *file) bool { return weights[current.Digest] == 0 })
	entries := make([]*manifest.Entry, len(candidates.Entries))
	for index := range entries {
		entries[index] = &candidates.Entries[index]
	}

	matchNames(matchPaths(files, []*manifest.Manifest{candidates}), entries)
	set := newSketchSet(source)
	for _, current := range files {
		set.addObject(ctx, bases[current.Digest])
	}
	set.addFiles(ctx, files)
	searched := set.findUncertainFiles(ctx, files)
	set.matchContents(searched, set.addCandidates(ctx, searched, listRemovedContents(target, candidates), entries))

	for _, current := range files {
		base := bases[current.Digest]
		switch increase := set.measureSimilarity(current.Object(), current.base) - set.measureSimilarity(current.Object(), base); {
		case base.Size == 0 && current.isBaseUnique && current.base.Size >= current.Size/maxVersionSizeRatio: // Sketches show no resemblance between model weights.
			byteCount += weights[current.Digest]
		case increase >= minSimilarity:
			byteCount += weights[current.Digest] * int64(increase) / int64(len(sketch{}))
		}
	}
	return byteCount
}

// sampleOutputs selects the files at even distances in the output of bundles. It returns how many bytes each one
// represents, and its base.
func sampleOutputs(ctx context.Context, source object.Source, bundles []bundle.Spec) (weights map[object.Digest]int64, bases map[object.Digest]object.Info) {
	var totalSize, offset int64
	for _, spec := range bundles {
		totalSize += spec.DecodedSize()
	}

	interval := totalSize/gainSampleCount + 1
	weights, bases = map[object.Digest]int64{}, map[object.Digest]object.Info{}
	for _, spec := range bundles {
		for _, item := range spec.Items {
			sampleCount := (offset+item.Target.Length)/interval - offset/interval
			if offset += item.Target.Length; sampleCount == 0 {
				continue
			}
			if weights[item.Target.Digest] += sampleCount * interval; !item.HasBase() {
				continue
			}
			if base, err := source.OpenObject(ctx, item.Base.Digest); err == nil { // An unreadable base matches nothing.
				bases[item.Target.Digest] = object.Info{Digest: item.Base.Digest, Size: base.Size()}
				_ = base.Close() // Nothing was read.
			}
		}
	}
	return weights, bases
}
