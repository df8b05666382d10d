// Package recipe decides what a site downloads for an update, encodes that decision, and applies it on a
// robot. See docs/formats.md.
package recipe

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// Bundle capacities grow geometrically, so the first bundle is encoded quickly and each later one is
// encoded while its predecessors are sent.
const (
	firstBundleCapacity  = 1 << 20
	bundleCapacityGrowth = 4
	maxBundleCapacity    = 16 << 20
	// minItemCost is the least capacity that an item uses. It limits the objects that one bundle opens.
	minItemCost = 1 << 10
)

// Recipe describes how to obtain a target manifest and its missing files.
type Recipe struct {
	Target *manifest.Manifest
	// Bases lists the manifests that Decode needs, in order. They are pointers that the caller passed:
	// the useful subset of bases, preceded by target in the result of BuildContentOnly.
	Bases []*manifest.Manifest
	// Bundles yields each of its objects once, from start to end. Only the last item of a bundle may leave
	// an object incomplete, and the first item of the next bundle continues it.
	Bundles []bundle.Spec
}

// Build returns a recipe whose bundles yield each object of target that is in none of bases and for which
// isExcluded, which may be nil, returns false. The result depends only on the arguments. The object source
// and the decoder's codecs are the inputs of delta base selection, which no supported codec requires.
func Build(ctx context.Context, _ object.Source, target *manifest.Manifest, bases []*manifest.Manifest,
	isExcluded func(object.Digest) bool, _ []bundle.Codec,
) (*Recipe, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	selected, missing := selectBases(target, bases)
	if isExcluded != nil {
		missing = slices.DeleteFunc(missing, func(info object.Info) bool { return isExcluded(info.Digest) })
	}
	bundles, err := groupObjects(missing)
	if err != nil {
		return nil, err
	}
	return &Recipe{Target: target, Bases: selected, Bundles: bundles}, nil
}

// BuildContentOnly is Build for a site that holds the target manifest but not all its files. The target is
// the base of the manifest diff, but not a source of content.
func BuildContentOnly(ctx context.Context, source object.Source, target *manifest.Manifest, bases []*manifest.Manifest,
	isExcluded func(object.Digest) bool, codecs []bundle.Codec,
) (*Recipe, error) {
	recipe, err := Build(ctx, source, target, bases, isExcluded, codecs)
	if err != nil {
		return nil, err
	}
	recipe.Bases = []*manifest.Manifest{target}
	return recipe, nil
}

// BuildManifestOnly returns a recipe without bundles, which yields only the target manifest.
func BuildManifestOnly(target *manifest.Manifest, bases []*manifest.Manifest) *Recipe {
	selected, _ := selectBases(target, bases)
	return &Recipe{Target: target, Bases: selected}
}

// selectBases returns the most similar base, followed by each base that adds an object of target, and the
// objects of target that no base has.
func selectBases(target *manifest.Manifest, bases []*manifest.Manifest) (selected []*manifest.Manifest, missing []object.Info) {
	objects := target.Objects()
	isMissing := make(map[object.Digest]bool, len(objects))
	for _, info := range objects {
		isMissing[info.Digest] = true
	}
	for _, base := range sortBySimilarity(target, bases) {
		missingCount := len(isMissing)
		for index := range base.Entries {
			delete(isMissing, base.Entries[index].Digest)
		}
		if len(selected) == 0 || len(isMissing) < missingCount {
			selected = append(selected, base)
		}
	}
	return selected, slices.DeleteFunc(objects, func(info object.Info) bool { return !isMissing[info.Digest] })
}

func sortBySimilarity(target *manifest.Manifest, bases []*manifest.Manifest) []*manifest.Manifest {
	scores := map[*manifest.Manifest]int{}
	for _, base := range bases {
		scores[base] = measureSimilarity(target.Entries, base.Entries)
	}
	return slices.SortedStableFunc(slices.Values(bases), func(left, right *manifest.Manifest) int {
		return cmp.Compare(scores[right], scores[left])
	})
}

// measureSimilarity counts the common paths of two entry lists, and the equal contents and mtimes among them.
func measureSimilarity(left, right []manifest.Entry) (score int) {
	for len(left) > 0 && len(right) > 0 {
		order := manifest.ComparePaths(left[0].Path, right[0].Path)
		if order == 0 {
			score++
			if left[0].Digest == right[0].Digest {
				score++
			}
			if left[0].ModTime.Equal(right[0].ModTime) {
				score++
			}
		}
		if order <= 0 {
			left = left[1:]
		}
		if order >= 0 {
			right = right[1:]
		}
	}
	return score
}

// groupObjects assigns objects to bundles in order, so the files of a directory share compression state.
// It splits only objects that exceed the capacity of the current bundle.
func groupObjects(objects []object.Info) ([]bundle.Spec, error) {
	var bundles []bundle.Spec
	var capacity, available int64
	for _, info := range objects {
		for offset := int64(0); offset < info.Size; {
			if available < minItemCost || info.Size > available && info.Size <= capacity {
				if len(bundles) == maxBundleCount {
					return nil, fmt.Errorf("build recipe: the missing files exceed the limit of %d bundles", maxBundleCount)
				}
				capacity = min(max(capacity*bundleCapacityGrowth, firstBundleCapacity), maxBundleCapacity)
				bundles, available = append(bundles, bundle.Spec{}), capacity
			}
			length := min(info.Size-offset, available)
			current := &bundles[len(bundles)-1]
			current.Items = append(current.Items, bundle.Item{
				Target: bundle.Range{Digest: info.Digest, Offset: offset, Length: length}, TargetSize: info.Size,
			})
			offset += length
			available -= max(length, minItemCost)
		}
	}
	return bundles, nil
}
