// Package recipe decides what a site downloads for an update, encodes that decision, and applies it on a
// robot. See docs/formats.md.
package recipe

import (
	"context"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/parallel"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// Recipe describes how to obtain a target manifest and its missing files.
type Recipe struct {
	Target *manifest.Manifest
	// Bases lists the manifests that Decode needs, in order. They are pointers that the caller passed:
	// the useful subset of bases, preceded by target in the result of BuildContentOnly.
	Bases []*manifest.Manifest
	// Bundles yields each of its objects once, from start to end, in consecutive items.
	Bundles []bundle.Spec
}

// Build returns a recipe whose bundles yield each object of target that is in none of bases, and have no delta
// against the objects in isLost. If codecs has a delta codec, Build reads samples of files from source to select
// their bases, and reads large files whole to align them. The result depends only on the arguments and on which
// objects are readable.
func Build(ctx context.Context, source object.Source, target *manifest.Manifest, bases []*manifest.Manifest,
	isLost map[object.Digest]bool, codecs []bundle.Codec,
) (*Recipe, error) {
	built, _, err := BuildWithInputs(ctx, source, target, bases, nil, isLost, Inputs{}, codecs)
	return built, err
}

// newRecipe omits the bases that neither bundles nor the other files of target need.
func newRecipe(target *manifest.Manifest, bases []*manifest.Manifest, bundles []bundle.Spec) *Recipe {
	isNeeded := listBaseDigests(bundles)
	if len(bases) > 1 {
		for _, entry := range listChangedEntries(target, bases[0]) { // The first base is kept in any case.
			isNeeded[entry.Digest] = true
		}
	}
	return &Recipe{Target: target, Bases: removeUnusedBases(bases, isNeeded), Bundles: bundles}
}

// removeObjects returns bases without the entries whose content is in isRemoved.
func removeObjects(bases []*manifest.Manifest, isRemoved map[object.Digest]bool) []*manifest.Manifest {
	hasRemovedContent := func(entry manifest.Entry) bool { return isRemoved[entry.Digest] }
	remaining := slices.Clone(bases)
	for index, base := range bases {
		if len(isRemoved) > 0 && slices.ContainsFunc(base.Entries, hasRemovedContent) {
			remaining[index] = &manifest.Manifest{Config: base.Config, Entries: slices.DeleteFunc(slices.Clone(base.Entries), hasRemovedContent)}
		}
	}
	return remaining
}

// BuildContentOnly is Build for a site that holds the target manifest but not all its files. The target is
// the base of the manifest diff, but not a source of content. The bundles yield each object of target outside
// isExcluded, even if one of bases lists it, and need neither those objects nor the ones in isLost.
func BuildContentOnly(ctx context.Context, source object.Source, target *manifest.Manifest, bases []*manifest.Manifest,
	isExcluded, isLost map[object.Digest]bool, codecs []bundle.Codec,
) (*Recipe, error) {
	if isExcluded == nil {
		isExcluded = map[object.Digest]bool{}
	}
	built, _, err := BuildWithInputs(ctx, source, target, bases, isExcluded, isLost, Inputs{}, codecs)
	return built, err
}

// BuildManifestOnly returns a recipe without bundles, which yields only the target manifest. It keeps the bases that offer only
// earlier versions of files, because the site's request for the content names those of this recipe.
func BuildManifestOnly(target *manifest.Manifest, bases []*manifest.Manifest) *Recipe {
	return &Recipe{Target: target, Bases: selectManifests(target, bases)}
}

// selectManifests returns the result of SelectBases, and the bases with other versions of missing files, as a new slice.
func selectManifests(target *manifest.Manifest, bases []*manifest.Manifest) (selected []*manifest.Manifest) {
	if len(bases) <= 1 {
		return slices.Clone(bases)
	}
	comparisons := make([]*Comparison, len(bases))
	var group parallel.Group
	group.SetLimit(readConcurrency)
	for index, base := range bases {
		group.Go(func() error {
			comparisons[index] = Compare(target, base)
			return nil
		})
	}
	_ = group.Wait() // No comparison returns an error.

	for _, index := range AddEarlierVersions(SelectBases(comparisons), comparisons) {
		selected = append(selected, bases[index])
	}
	return selected
}

// selectIncompleteManifests is selectManifests, followed by the bases that are useful only because others lack isAbsent.
func selectIncompleteManifests(target *manifest.Manifest, bases []*manifest.Manifest, isAbsent map[object.Digest]bool) []*manifest.Manifest {
	selected, remaining := selectManifests(target, bases), removeObjects(bases, isAbsent)
	for _, base := range selectManifests(target, remaining) {
		if original := bases[slices.Index(remaining, base)]; !slices.Contains(selected, original) {
			selected = append(selected, original)
		}
	}
	return selected
}

func listBaseDigests(bundles []bundle.Spec) map[object.Digest]bool {
	digests := map[object.Digest]bool{}
	for _, digest := range bundle.ListBaseDigests(bundles) {
		digests[digest] = true
	}
	return digests
}

// removeUnusedBases keeps the first base and each that adds a needed content. It modifies both arguments.
func removeUnusedBases(bases []*manifest.Manifest, isNeeded map[object.Digest]bool) []*manifest.Manifest {
	used := bases[:0]
	for _, base := range bases {
		neededCount := len(isNeeded)
		for index := range base.Entries {
			delete(isNeeded, base.Entries[index].Digest)
		}
		if len(used) == 0 || len(isNeeded) < neededCount {
			used = append(used, base)
		}
	}
	return used
}

// buildBundles puts deltas first: they take the most CPU time for each byte, and are then decoded while the
// other bundles are downloaded.
func buildBundles(ctx context.Context, source object.Source, files []*file, target *manifest.Manifest, bases []*manifest.Manifest,
	prefixes *prefixSearch, isFirstPull bool, codecs []bundle.Codec,
) ([]bundle.Spec, error) {
	if !slices.Contains(codecs, bundle.CodecContainer) {
		source = skipStreams(source)
	}
	slices.SortStableFunc(files, compareForBundles)
	group := grouper{prefersBytes: slices.Contains(codecs, bundle.OptionPreferBytes), deltaCapacity: getResources(source).Limits.WindowSize}
	var chunks map[object.Digest]*chunkList
	var deltas, dependents []piece
	hasDelta := slices.Contains(codecs, bundle.CodecDelta)
	if hasDelta {
		chunks = selectFileBases(ctx, source, files, target, bases)
		if slices.Contains(codecs, bundle.CodecWeights) {
			selectModelBases(ctx, source, files, bases, chunks)
		}
		selectTarMembers(ctx, source, files, bases)
		if slices.Contains(codecs, bundle.CodecGPU) {
			findGPUUnits(ctx, source, files)
		}
		pieces := newSplitter(source, codecs, chunks).splitFiles(ctx, orderDeltas(files))
		prefixes.matchFiles(ctx, files)
		deltas, dependents = separateDependents(files, prefixes.replaceStarts(ctx, pieces))
	}
	group.addDeltas(deltas)
	files = slices.DeleteFunc(files, func(current *file) bool { return current.base.Size > 0 })
	group.addNewFiles(prefixes.replaceStarts(ctx, splitNewFiles(ctx, source, files, chunks, hasDelta)), isFirstPull, slices.Contains(codecs, bundle.CodecExecutable))
	group.addDependents(dependents)
	if len(group.bundles) > maxBundleCount {
		return nil, fmt.Errorf("build recipe: the missing files exceed the limit of %d bundles", maxBundleCount)
	}
	return group.bundles, ctx.Err()
}

// orderDeltas returns files in the order of sending. Robots decode small files while large ones are encoded, and
// both while the deltas of model weights, which have many times their bytes, are downloaded.
func orderDeltas(files []*file) []*file {
	var small, large, models []*file
	for _, current := range files {
		switch {
		case current.fixedPieces != nil:
			models = append(models, current)
		case current.Size >= maxBundleCapacity:
			large = append(large, current)
		default:
			small = append(small, current)
		}
	}
	return slices.Concat(small, large, models)
}

// listMissingFiles returns, in order, the first entry of each content of target that is in none of bases and not in isExcluded.
func listMissingFiles(target *manifest.Manifest, bases []*manifest.Manifest, isExcluded map[object.Digest]bool) (files []*file) {
	first := &manifest.Manifest{}
	if len(bases) > 0 {
		first = bases[0]
	}
	changed := listChangedEntries(target, first)
	isMissing := make(map[object.Digest]bool, len(changed))
	for _, entry := range changed {
		isMissing[entry.Digest] = !isExcluded[entry.Digest]
	}
	for _, base := range bases {
		for index := range base.Entries {
			delete(isMissing, base.Entries[index].Digest)
		}
	}

	for _, entry := range changed {
		if isMissing[entry.Digest] {
			delete(isMissing, entry.Digest)
			files = append(files, &file{Entry: entry, fileType: getFileType(entry.Path)})
		}
	}
	return files
}

// listChangedEntries returns the entries of image with a content that other lacks at their path. Unlike a set of all
// contents, it needs memory only for the changes.
func listChangedEntries(image, other *manifest.Manifest) (changed []*manifest.Entry) {
	cursor := pathCursor{runs: []manifest.Run{{Entries: other.Entries}}}
	for index := range image.Entries {
		entry := &image.Entries[index]
		if counterpart := cursor.advanceTo(entry); entry.HasObject() && (counterpart == nil || counterpart.Digest != entry.Digest) {
			changed = append(changed, entry)
		}
	}
	return changed
}
