package recipe

import (
	"context"
	"math/big"
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// maxRelatedSearchSize limits the new files of FindRelatedContents, because it delays the lookup of a plan.
const maxRelatedSearchSize = 32 << 20

// NewFiles selects the missing files of a target whose paths the bases of FindRequiredBases lack.
type NewFiles struct{ bits *big.Int }

// SelectNewFiles returns the NewFiles for the bases of comparisons.
func SelectNewFiles(comparisons []*Comparison) NewFiles {
	isRequired, bits := findRequiredBases(comparisons)
	for index, current := range comparisons {
		if isRequired[index] {
			bits.And(bits, &current.missingPaths)
		}
	}
	return NewFiles{bits}
}

// IsEmpty reports whether n selects no file.
func (n NewFiles) IsEmpty() bool { return n.bits.Sign() == 0 }

// ComputeDigest identifies n among the selections of one target.
func (n NewFiles) ComputeDigest() object.Digest { return object.ComputeDigest(n.bits.Bytes()) }

// listFiles returns the first entry of each selected content of target, which must be in runs.
func (n NewFiles) listFiles(runs []manifest.Run) (files []*file) {
	isListed := map[object.Digest]bool{}
	for _, run := range runs {
		for index := range run.Entries {
			if entry := &run.Entries[index]; n.bits.Bit(run.Start+index) == 1 && !isListed[entry.Digest] {
				isListed[entry.Digest], files = true, append(files, &file{Entry: entry, fileType: getFileType(entry.Path)})
			}
		}
	}
	return files
}

// RelatedContents is what one base offers for NewFiles. It is immutable.
type RelatedContents struct {
	// isUnknown means that the files were too large to search for.
	isUnknown bool
	// matches has, by the digest of a new file, the contents that it would be encoded against.
	matches map[object.Digest]contentMatch
}

type contentMatch struct {
	contents []object.Digest
	// similarity is that of the sketches. isComparable means that it alone justifies the only content.
	similarity   int
	isComparable bool
}

// FindRelatedContents runs the searches of buildBundles for newFiles, among the contents of base that target deletes or replaces.
// A site has the others in any case.
func FindRelatedContents(ctx context.Context, source object.Source, target, base *manifest.Chunked, newFiles NewFiles) *RelatedContents {
	files := newFiles.listFiles(target.ListUnsharedRuns(base))
	isNew, readCost := map[object.Digest]bool{}, int64(0)
	for _, current := range files {
		isNew[current.Digest], readCost = true, readCost+max(current.Size, minReadCost)
	}
	if readCost > maxRelatedSearchSize {
		return &RelatedContents{isUnknown: true}
	}

	changes := manifest.SelectChanges(target, base)
	removed := changes.Bases
	removed[0].Entries = slices.DeleteFunc(removed[0].Entries, func(entry manifest.Entry) bool {
		replacement := changes.Target.FindEntry(entry.Path)
		return replacement != nil && replacement.Digest == entry.Digest
	})
	selectModelBases(ctx, source, files, removed, selectFileBases(ctx, source, files, changes.Target, removed))
	selectTarMembers(ctx, source, files, removed)
	sketches := newSketchSet(source)
	sketches.addFiles(ctx, files)

	related := &RelatedContents{matches: map[object.Digest]contentMatch{}}
	for _, current := range files {
		match := contentMatch{contents: current.listBaseContents(), similarity: sketches.measureSimilarity(current.Object(), current.base)}
		match.contents = slices.DeleteFunc(match.contents, func(digest object.Digest) bool { return isNew[digest] })
		hasOnlyBase := current.regions == nil && current.fixedPieces == nil
		// A name that many files have, such as that of a part of a split file, gives even unrelated content a base.
		isUnrelated := hasOnlyBase && !current.isBaseUnique && match.similarity < minSimilarity && !slices.Contains(compressedTypes, current.fileType)
		if len(match.contents) > 0 && !isUnrelated {
			match.isComparable = hasOnlyBase && match.similarity >= minSimilarity && removed[0].FindEntry(current.Path) == nil
			related.matches[current.Digest] = match
		}
	}
	return related
}

// listBaseContents returns the distinct contents that the searches have selected for f.
func (f *file) listBaseContents() []object.Digest {
	contents := []object.Digest{f.base.Digest}
	for _, part := range f.regions {
		contents = append(contents, part.base.Digest)
	}
	for _, current := range f.fixedPieces {
		contents = append(contents, current.Base.Digest)
	}
	slices.SortFunc(contents, object.Digest.Compare)
	return slices.DeleteFunc(slices.Compact(contents), object.Digest.IsZero)
}

// IsEmpty reports whether the base offers nothing.
func (r *RelatedContents) IsEmpty() bool { return !r.isUnknown && len(r.matches) == 0 }

// ImprovesOn reports whether r may have a better base for a new file than all of others.
func (r *RelatedContents) ImprovesOn(others []*RelatedContents) bool {
	for digest, match := range r.matches {
		if !slices.ContainsFunc(others, func(other *RelatedContents) bool {
			rival := other.matches[digest]
			return slices.Equal(rival.contents, match.contents) || (match.isComparable && rival.similarity > match.similarity)
		}) {
			return true
		}
	}
	return r.isUnknown
}

// MeasureSize returns about the bytes that r occupies.
func (r *RelatedContents) MeasureSize() (size int) {
	const matchSize = 96
	for _, match := range r.matches {
		size += matchSize + len(object.Digest{})*len(match.contents)
	}
	return size
}
