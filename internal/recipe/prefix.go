package recipe

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/weights"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// A prefix is the received start of a file, which a robot stores as an object. It is the base of the start of that file,
// or of an edited copy, wherever the recipe that has yielded it divided the file.

const (
	// minPrefixSize is the length below which a prefix saves less than decoding it again costs.
	minPrefixSize = 16 << 10
	// prefixCandidateCount files of the nearest sizes are compared with a prefix, besides the file at its path.
	prefixCandidateCount = 4
	// A prefix is searched in twice its length of a file, plus maxPrefixShift bytes.
	maxPrefixShift = 16 << 20
)

// prefixSearch replaces the first pieces of files by pieces that have a prefix as their base.
type prefixSearch struct {
	source object.Source
	// entries are the files of which lengths has only a start.
	entries []*manifest.Entry
	lengths map[object.Digest]int64
	// matches has the best prefix of each target file.
	matches map[object.Digest]prefixMatch
	// used lists the prefixes that pieces need.
	used []Input
}

// prefixMatch states that the start of a prefix's file predicts the first length bytes of a target.
type prefixMatch struct {
	target *file
	file   *manifest.Entry
	length int64
	// gain is the number of those bytes that the base of the target lacks.
	gain int64
	// base has the chunks of the prefix, and chunks those of the target's start. Both are nil if the files are equal.
	base   *chunkList
	chunks []chunk
}

func newPrefixSearch(source object.Source, inputs Inputs) *prefixSearch {
	search := &prefixSearch{source: source, lengths: inputs.Lengths, matches: map[object.Digest]prefixMatch{}}
	isListed := map[object.Digest]bool{}
	for _, image := range inputs.Manifests {
		for index := range image.Entries {
			entry := &image.Entries[index]
			if length := inputs.Lengths[entry.Digest]; length >= minPrefixSize && length < entry.Size && !isListed[entry.Digest] {
				isListed[entry.Digest], search.entries = true, append(search.entries, entry)
			}
		}
	}
	return search
}

// matchFiles selects a prefix for each of files that has a use for one. Their bases must be selected.
func (s *prefixSearch) matchFiles(ctx context.Context, files []*file) {
	for _, entry := range s.entries {
		length := s.lengths[entry.Digest]
		var base *chunkList
		for _, current := range listPrefixCandidates(entry, files) {
			match := prefixMatch{target: current, file: entry, length: length, gain: length}
			if current.Digest != entry.Digest {
				if base == nil {
					base = s.readStart(ctx, entry.Object(), length, length)
				}
				match = s.alignStart(ctx, current, entry, base)
			}
			if match.gain >= minPrefixSize && match.gain > s.matches[current.Digest].gain {
				s.matches[current.Digest] = match
			}
		}
	}
}

// listPrefixCandidates returns the files that may start like entry: one with its content or its path, and those of the nearest sizes.
func listPrefixCandidates(entry *manifest.Entry, files []*file) (candidates []*file) {
	measureDistance := func(current *file) int64 { return max(current.Size-entry.Size, entry.Size-current.Size) }
	large := slices.DeleteFunc(slices.Clone(files), func(current *file) bool { return current.Size < minPrefixSize })
	slices.SortStableFunc(large, func(left, right *file) int { return cmp.Compare(measureDistance(left), measureDistance(right)) })
	for rank, current := range large {
		if rank < prefixCandidateCount || current.Digest == entry.Digest || current.Path == entry.Path {
			candidates = append(candidates, current)
		}
	}
	return candidates
}

// readStart returns the chunks of at most length bytes of an object, of the size that suits a prefix of prefixLength. An
// unreadable object has none.
func (s *prefixSearch) readStart(ctx context.Context, info object.Info, length, prefixLength int64) *chunkList {
	start := object.Info{Digest: info.Digest, Size: min(length, info.Size)}
	list, err := readChunks(ctx, AddPrefixes(s.source, Input{start, info.Digest}), info.Digest, selectMeanChunkSize(prefixLength))
	if err != nil {
		return newChunkList(nil)
	}
	return list
}

// alignStart compares the start of current with base, the chunks of the prefix of entry.
func (s *prefixSearch) alignStart(ctx context.Context, current *file, entry *manifest.Entry, base *chunkList) prefixMatch {
	prefixLength := s.lengths[entry.Digest]
	match := prefixMatch{target: current, file: entry, base: base}
	chunks := s.readStart(ctx, current.Object(), 2*prefixLength+maxPrefixShift, prefixLength).chunks
	count, matchedSize := 0, int64(0)
	for index, next := range chunks {
		// Padding matches anywhere, so the match ends where it has the prefix's length or its last anchor.
		if base.hasAnchor(next.anchor) && matchedSize < prefixLength {
			count, matchedSize = index+1, matchedSize+next.Length
		}
	}
	if count == 0 || matchedSize < chunks[count-1].End()/minMovedShare {
		return match
	}

	match.chunks, match.length, match.gain = chunks[:count], chunks[count-1].End(), matchedSize
	if current.base.Size > 0 {
		own := s.readStart(ctx, current.base, current.base.Size, prefixLength)
		for _, next := range match.chunks {
			if own.hasAnchor(next.anchor) {
				match.gain -= next.Length
			}
		}
	}
	return match
}

// replaceStarts applies the matches to pieces, in which those of one file are consecutive.
func (s *prefixSearch) replaceStarts(ctx context.Context, pieces []piece) (replaced []piece) {
	if len(s.matches) == 0 {
		return pieces
	}
	isTarget := map[object.Digest]bool{}
	for _, next := range pieces {
		isTarget[next.Target.Digest] = true
	}

	for len(pieces) > 0 {
		count := 1 + slices.IndexFunc(pieces, func(next piece) bool { return next.IsFinal() })
		own := pieces[:count]
		if match, found := s.matches[own[0].Target.Digest]; found {
			own = s.replaceStart(ctx, match, own, isTarget)
		}
		replaced, pieces = append(replaced, own...), pieces[count:]
	}
	return replaced
}

// replaceStart returns the pieces of one file with the prefix of match. A prefix that equals a bundled file is not used,
// because a recipe would take it for that file.
func (s *prefixSearch) replaceStart(ctx context.Context, match prefixMatch, pieces []piece, isTarget map[object.Digest]bool) []piece {
	current := match.target
	length := findPrefixEnd(current, pieces, match.length)
	if length < minPrefixSize {
		return pieces
	}
	prefix, err := hashPrefix(ctx, s.source, match.file.Digest, s.lengths[match.file.Digest])
	if err != nil || isTarget[prefix.Digest] {
		return pieces
	}
	if input := (Input{prefix, match.file.Digest}); !slices.Contains(s.used, input) {
		s.used = append(s.used, input)
	}

	start := []piece{{Item: bundle.NewItem(current.Object(), prefix)}}
	start[0].Kind, start[0].Target.Length = bundle.KindCopied, prefix.Size
	if match.base != nil {
		start = splitRegion(current, region{prefix, match.chunks}, match.base)
	}
	start = clipPieces(start, 0, length)
	for index := range start {
		start[index].path, start[index].isIncompressible = pieces[0].path, pieces[0].isIncompressible
	}

	// These windows depend only on the file, so sites with different prefixes share the bundles of the later ones.
	var windows []piece
	for _, next := range pieces {
		if next.HasBase() {
			windows = append(windows, next)
		} else {
			windows = append(windows, splitIntoWindows(next)...)
		}
	}
	return append(start, clipPieces(windows, length, current.Size)...)
}

// findPrefixEnd returns length, or the start of the piece that contains that offset if its rest would cost more than all of it.
func findPrefixEnd(current *file, pieces []piece, length int64) int64 {
	for _, next := range pieces {
		if next.getExtent().End() <= length {
			continue
		}
		hasGoodBase := next.measureBase() > 0 && !current.isBaseWeak && current.newSize < current.Size/2
		if hasGoodBase || next.Kind == bundle.KindGPU || next.Kind == bundle.KindContainerPiece {
			return next.Target.Offset
		}
		break
	}
	return length
}

func hashPrefix(ctx context.Context, source object.Source, digest object.Digest, length int64) (object.Info, error) {
	reader, err := source.OpenObject(ctx, digest)
	if err != nil {
		return object.Info{}, err
	}
	defer reader.Close()
	hasher := object.NewHasher()
	_, err = io.CopyN(hasher, reader, length)
	return hasher.Info(), err
}

// NeedsWholeBase reports whether an edit of file changes nearly all its chunks, although a codec predicts the result from all of file.
func NeedsWholeBase(ctx context.Context, source object.Source, file object.Info) bool {
	const sampleSize = 256 << 10
	// An unreadable file is no base.
	sample, _ := bundle.ReadBase(ctx, source, bundle.Base{Digest: file.Digest, Extents: []bundle.Extent{{Length: min(file.Size, sampleSize)}}})
	hasSignature := func(signature []byte) bool { return bytes.HasPrefix(sample, signature) }
	return hasSignature(elfSignature) || slices.ContainsFunc(slices.Concat(archiveSignatures, extendedSignatures), hasSignature) || weights.Detect(sample)
}

// AddPrefixes returns source with the objects of prefixes, which it reads from their files.
func AddPrefixes(source object.Source, prefixes ...Input) object.Source {
	return prefixSource{source, prefixes}
}

type prefixSource struct {
	object.Source
	prefixes []Input
}

func (s prefixSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	index := slices.IndexFunc(s.prefixes, func(prefix Input) bool { return prefix.Object.Digest == digest })
	if index < 0 {
		return s.Source.OpenObject(ctx, digest)
	}
	reader, err := s.Source.OpenObject(ctx, s.prefixes[index].File)
	if err != nil {
		return nil, err
	}
	return prefixReader{io.NewSectionReader(reader, 0, s.prefixes[index].Object.Size), reader}, nil
}

type prefixReader struct {
	*io.SectionReader
	io.Closer
}
