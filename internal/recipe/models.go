package recipe

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/weights"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// Fine-tuning changes every byte of a model, so sketches and chunks find neither its base nor its alignment.

const (
	minModelSize = 256 << 10
	// maxInspectedCount limits the missing files, and the files of the bases, of which a sample is read.
	maxInspectedCount = 256
	// maxModelCandidateCount limits the bases with which one model is compared, for each ratio of sizes.
	maxModelCandidateCount = 4
	// minModelGain is the number of bits for each weight by which a base must be better than the previous choice.
	minModelGain = 0.5

	// A piece of a model is a bundle by itself. It takes about a second to encode, and longer to send.
	minModelPieceSize = 3 << 20
	modelWorkFactor   = 4
)

// modelSearch reads each object at most once. It is not safe for concurrent use.
type modelSearch struct {
	splitter
	models  map[object.Digest]*weights.Model
	readers []object.Reader
}

// readModel returns nil unless the object is readable and its middle consists of numbers.
func (s *modelSearch) readModel(ctx context.Context, info object.Info) *weights.Model {
	model, isKnown := s.models[info.Digest]
	if isKnown || info.Size < minModelSize || len(s.models) >= 2*maxInspectedCount {
		return model
	}
	s.models[info.Digest] = nil

	if !isModel(ctx, s.source, info) {
		return nil
	}
	reader, err := s.source.OpenObject(ctx, info.Digest)
	if err != nil {
		return nil
	}
	s.readers = append(s.readers, reader)
	s.models[info.Digest] = weights.ReadModel(reader, info.Size)
	return s.models[info.Digest]
}

// isModel reports whether the object is large enough for a model, is readable, and its middle consists of numbers.
func isModel(ctx context.Context, source object.Source, info object.Info) bool {
	const sampleSize = 64 << 10
	if info.Size < minModelSize {
		return false
	}
	sample, err := bundle.ReadBase(ctx, source, bundle.Base{Digest: info.Digest, Extents: []bundle.Extent{{Offset: info.Size / 2, Length: sampleSize}}})
	return err == nil && weights.Detect(sample)
}

func canBeModel(entry *manifest.Entry) bool {
	return entry.HasObject() && entry.Size >= minModelSize && getFileType(entry.Path) != ".so" && (entry.Mode&0o111 == 0 || getFileType(entry.Path) != "")
}

// selectModelBases gives each model the base whose numbers are nearest, whatever its name and precision, and sets
// its fixedPieces. That base can be a wider model of the same update.
func selectModelBases(ctx context.Context, source object.Source, files []*file, bases []*manifest.Manifest, chunks map[object.Digest]*chunkList) {
	search := &modelSearch{splitter: splitter{source: source, chunks: chunks}, models: map[object.Digest]*weights.Model{}}
	defer func() {
		for _, reader := range search.readers {
			_ = reader.Close() // It was only read.
		}
	}()

	// A file that uses a sibling cannot be one.
	isMissing, isBase := map[object.Info]bool{}, map[object.Info]bool{}
	for _, current := range files {
		isMissing[current.Object()], isBase[current.base] = true, true
		for _, part := range current.regions {
			isBase[part.base] = true
		}
	}

	files = slices.DeleteFunc(slices.Clone(files), func(current *file) bool { return !canBeModel(current.Entry) || current.isPredicted })
	slices.SortFunc(files, func(left, right *file) int { return compareBySize(right.Object(), left.Object()) })
	files = slices.DeleteFunc(files[:min(len(files), maxInspectedCount)], func(current *file) bool { return search.readModel(ctx, current.Object()) == nil })
	if len(files) == 0 {
		return
	}

	held := listPossibleModels(bases)
	var originals []object.Info
	for _, current := range files {
		wider := slices.DeleteFunc(slices.Clone(originals), func(original object.Info) bool { return original.Size < current.Size*3/2 || isBase[current.Object()] })
		search.selectBase(ctx, current, slices.Concat(listModelCandidates(current.Size, held), listModelCandidates(current.Size, newSizeIndex(wider))))
		if !isMissing[current.base] && !current.hasOtherBases() && current.Size <= maxSiblingSize {
			originals = append(originals, current.Object())
		}
	}
}

func listPossibleModels(bases []*manifest.Manifest) (objects sizeIndex) {
	for _, base := range bases {
		for index := range base.Entries {
			if canBeModel(&base.Entries[index]) {
				objects = append(objects, base.Entries[index].Object())
			}
		}
	}
	return newSizeIndex(objects)
}

// listModelCandidates returns the objects that are about as large as a model of size bytes in some precision.
func listModelCandidates(size int64, objects sizeIndex) (candidates []object.Info) {
	for _, expected := range [...]int64{size, 2 * size, 4 * size, size / 2} {
		for rank := range maxModelCandidateCount {
			if candidate := objects.findNearest(expected, rank); max(candidate.Size-expected, expected-candidate.Size) < expected/4 {
				candidates = append(candidates, candidate)
			}
		}
	}
	return candidates
}

// selectBase keeps the base of current unless one of candidates is clearly better.
func (s *modelSearch) selectBase(ctx context.Context, current *file, candidates []object.Info) {
	var requiredGain float64
	var best object.Info
	var bestPair weights.Pair
	for _, candidate := range slices.Insert(candidates, 0, current.base) {
		base := s.readModel(ctx, candidate)
		if base == nil {
			continue
		}
		pair := weights.MatchModels(base, s.models[current.Digest])
		if gain := pair.EstimateGain(); gain > requiredGain {
			requiredGain, best, bestPair = gain+minModelGain, candidate, pair
		}
	}
	if best.Size == 0 {
		return
	}

	unchanged, regions := s.splitUnchangedRanges(ctx, current, best, bestPair)
	current.base, current.isBaseWeak, current.regions = best, false, regions
	var start int64
	for _, next := range unchanged {
		current.fixedPieces = append(append(current.fixedPieces, splitModel(current, bestPair, start, next.Target.Offset)...), next)
		start = next.getExtent().End()
	}
	current.fixedPieces = append(current.fixedPieces, splitModel(current, bestPair, start, current.Size)...)
}

// splitUnchangedRanges returns pieces, in order, for the ranges in which chunks find much that pair would send again: the
// rows of resized tensors, and the tensors of other files than pairBase. regions has their bases.
func (s splitter) splitUnchangedRanges(ctx context.Context, current *file, pairBase object.Info, pair weights.Pair) (pieces []piece, regions []region) {
	isFullyPaired := current.base == pairBase && !current.hasOtherBases() && pair.IsComplete()
	if current.base.Size == 0 || isFullyPaired {
		return nil, nil
	}

	regions, bases := current.regions, s.chunks
	if !current.hasOtherBases() {
		base, target, err := s.loadChunks(ctx, current)
		if err != nil {
			return nil, nil
		}
		regions, bases = []region{{current.base, target.chunks}}, map[object.Digest]*chunkList{current.base.Digest: base}
	}

	for _, part := range regions {
		isPaired := func(aligned alignedChunk) bool {
			return pair.HasCounterpart(aligned.Offset) && (part.base == pairBase || !aligned.isEqual)
		}
		for remaining := bases[part.base.Digest].alignChunks(part.chunks); len(remaining) > 0; {
			count := slices.IndexFunc(remaining, isPaired)
			if count < 0 {
				count = len(remaining)
			}
			if hasManyEqualBytes(remaining[:count]) {
				pieces = append(pieces, listAlignedPieces(current.Object(), part.base, remaining[:count])...)
			}
			remaining = remaining[max(count, 1):]
		}
	}
	if len(pieces) == 0 {
		return nil, nil
	}
	return pieces, regions
}

// hasManyEqualBytes reports whether the equal chunks outweigh what pieces lose by ignoring the bounds of tensors.
func hasManyEqualBytes(chunks []alignedChunk) bool {
	const lossDivisor = 8
	var equalSize, changedSize int64
	for _, aligned := range chunks {
		if aligned.isEqual {
			equalSize += aligned.Length
		} else {
			changedSize += aligned.Length
		}
	}
	return equalSize >= minCutSize+changedSize/lossDivisor
}

// splitModel returns the pieces between the offsets start and end.
func splitModel(current *file, pair weights.Pair, start, end int64) (pieces []piece) {
	// Each tensor has up to two extents, and the base of a narrow piece is up to four times as large.
	const maxTensorCount, maxPieceSize = bundle.MaxExtentCount/2 - 2, bundle.MaxWholeSize / 2
	for _, part := range pair.Split(minModelPieceSize, maxPieceSize, maxTensorCount) {
		if part.Start, part.End = max(part.Start, start), min(part.End, end); part.Start >= part.End {
			continue
		}
		item := bundle.NewItem(current.Object(), object.Info{})
		item.Target.Offset, item.Target.Length = part.Start, part.End-part.Start
		for _, next := range pair.ListBaseRanges(part) {
			item.Base.Digest = current.base.Digest
			item.Base.Extents = append(item.Base.Extents, bundle.Extent{Offset: next.Start, Length: next.End - next.Start})
		}
		if item.Base.Size() > 4*maxPieceSize+minModelPieceSize {
			item.Base = bundle.Base{} // The base has far more than these tensors.
		}
		pieces = append(pieces, piece{Item: item, workSize: modelWorkFactor * item.Target.Length})
	}
	return pieces
}
