package recipe

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// A recipe needs all files of its target. This file does the work that needs only one, while the others are uploaded.
// See journal/pushed-build.md.

// maxPredictedFileSize limits the work that a wrong result of PredictBundle wastes.
const maxPredictedFileSize = 64 << 20

// ChangedFile is a missing content of a target, whose path has other contents in the bases.
type ChangedFile struct {
	object.Info
	entry manifest.Entry
	// versions has the distinct contents at that path, in the order of the bases.
	versions []manifest.Entry
}

// ListChangedFiles returns the files of which Build is likely to read summaries, largest first. It returns none if those exceed maxRatedSize.
func ListChangedFiles(target *manifest.Chunked, bases []*manifest.Chunked) (files []ChangedFile) {
	changes := manifest.SelectChanges(target, bases...)
	var totalSize int64
	for _, current := range sortLargestFirst(listMissingFiles(changes.Target, changes.Bases, nil)) {
		changed := ChangedFile{Info: current.Object(), entry: *current.Entry}
		for _, base := range changes.Bases {
			entry := base.FindEntry(current.Path)
			if entry != nil && entry.HasObject() && canBeVersions(current.Entry, entry) && entry.Size <= maxVersionSizeRatio*current.Size &&
				!slices.ContainsFunc(changed.versions, func(other manifest.Entry) bool { return other.Digest == entry.Digest }) {
				changed.versions = append(changed.versions, *entry)
			}
		}
		if totalSize += current.Size; totalSize > maxRatedSize {
			return nil
		}
		if len(changed.versions) > 1 || (len(changed.versions) == 1 && current.Size >= minCheckedSize) {
			files = append(files, changed)
		}
	}
	return files
}

// ReadVersions fills the Resources.Summaries of source with the summaries of the earlier contents of f.
// It ignores errors, which the cache does not keep.
func (f ChangedFile) ReadVersions(ctx context.Context, source object.Source) {
	for _, version := range f.versions[:min(len(f.versions), maxVersionCount)] {
		if f.Size >= minCheckedSize {
			new(sketch).readSketch(ctx, source, version.Object())
		}
		if len(f.versions) > 1 {
			_, _ = readChunks(ctx, source, version.Digest, selectVersionChunkSize(f.Size))
		}
	}
}

// ReadTarget is ReadVersions for the content of f. If its only version is dissimilar, findMovedContent needs the chunks of both.
func (f ChangedFile) ReadTarget(ctx context.Context, source object.Source) {
	var target, first sketch
	target.readSketch(ctx, source, f.Info)
	first.readSketch(ctx, source, f.versions[0].Object())
	if len(f.versions) > 1 || target.measureSimilarity(&first) < minPredictedSimilarity {
		readVersionChunks(ctx, source, []object.Info{f.Info, f.versions[0].Object()}, f.Size)
	}
	if f.Size >= minGPUFileSize {
		_, _ = readFormat(ctx, source, f.Digest)
	}
}

// PredictBundle returns the bundle that a recipe is likely to have for f, if f fills one alone. It does not if an earlier
// version than the first is the best base, because the recipe may not use that version's image.
func (f ChangedFile) PredictBundle(ctx context.Context, source object.Source, codecs []bundle.Codec) (spec bundle.Spec, found bool) {
	if f.Size <= maxBundleCapacity || f.Size > maxPredictedFileSize {
		return spec, false
	}
	target, bases := &manifest.Manifest{Entries: []manifest.Entry{f.entry}}, make([]*manifest.Manifest, len(f.versions))
	for index, version := range f.versions {
		bases[index] = &manifest.Manifest{Entries: []manifest.Entry{version}}
	}

	bundles, err := buildBundles(ctx, source, listMissingFiles(target, nil, nil), target, bases, newPrefixSearch(source, Inputs{}), false, codecs)
	if err != nil || len(bundles) != 1 || len(bundles[0].Items) != 1 || bundles[0].WorkSize <= maxBundleCapacity {
		return spec, false
	}
	return bundles[0], bundles[0].Items[0].Base.Digest == f.versions[0].Digest
}
