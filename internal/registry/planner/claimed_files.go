package planner

import (
	"context"
	"math"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// allSegments is the segment count of a bundle that is needed or claimed to its end.
const allSegments = math.MaxInt

// maxPartialBundleCount limits the bundles of one claim that are decoded to learn what their starts yield. Any others are finished.
const maxPartialBundleCount = 8

// claimedFile is the start of a file, or all of it, that a site can decode from an unfinished plan.
type claimedFile struct {
	_      struct{} `cbor:",toarray"`
	File   object.Info
	Length int64
	// FileIndex is as in protocol.FilePrefix, for the plan of the last of Sources.
	FileIndex int
	Sources   []protocol.InputSource
}

func (f claimedFile) isComplete() bool { return f.Length == f.File.Size }

func (f claimedFile) getOwnSource() protocol.InputSource { return f.Sources[len(f.Sources)-1] }

// mergeSources returns the union of two lists. It modifies neither.
func mergeSources(sources, added []protocol.InputSource) []protocol.InputSource {
	sources = slices.Clone(sources)
	for _, source := range added {
		if index := slices.IndexFunc(sources, func(other protocol.InputSource) bool { return other.Plan == source.Plan }); index >= 0 {
			sources[index].Segments = sources[index].Segments.Union(source.Segments)
		} else {
			sources = append(sources, source)
		}
	}
	return sources
}

// countClaimedSegments returns, for each bundle of stored, the number of its segments up to the last one in segments. A bundle
// counts whole if a file continues from it into a later one that has a segment, so that a gap does not cost all that follows it.
func countClaimedSegments(stored *storedPlan, segments protocol.SegmentSet) []int {
	counts := make([]int, len(stored.Bundles))
	for run := range segments.Ranges(slices.Repeat([]int64{-1}, stored.Plan.PartCount)) {
		if run.Part == 0 {
			continue
		}
		if counts[run.Part-1] = run.FirstSegment + run.SegmentCount; counts[run.Part-1] > protocol.CountSegments(bundle.MaxEncodedSize) {
			counts[run.Part-1] = allSegments
		}
	}
	for index := len(counts) - 1; index > 0; index-- {
		if counts[index] > 0 && stored.Bundles[index].Items[0].Target.Offset > 0 {
			counts[index-1] = allSegments
		}
	}
	return counts
}

// newLeadingSegments returns the first count segments of the bundle with the given zero-based index.
func newLeadingSegments(index, count int) protocol.SegmentSet {
	if count == allSegments {
		return protocol.NewPartSet(index+1, index+2)
	}
	return protocol.NewSegmentSet(protocol.SegmentRange{Part: index + 1, SegmentCount: count}, math.MaxInt64)
}

// loadProgress returns the result of bundle.MeasureProgress for the bundle of stored with the given zero-based index.
func (s *Service) loadProgress(ctx context.Context, stored *storedPlan, index int) ([]int64, error) {
	bundleJob := stored.newBundleJob(index + 1)
	encoded, err := s.getArtifact(ctx, bundleJob)
	if err != nil {
		return nil, err
	}

	key := object.ComputeDigest(append([]byte("progress"), encoded.Part.Digest[:]...))
	return s.progressTables.getValue(ctx, key, func(ctx context.Context) ([]int64, error) {
		content, err := s.loadObject(ctx, encoded.Part.Digest)
		if err != nil {
			return nil, err
		}
		return encodeFromSource(ctx, s.openBases(stored), func(ctx context.Context, source object.Source) ([]int64, error) {
			return bundle.MeasureProgress(ctx, content, protocol.SegmentSize, stored.Bundles[index], source, s.config.SpoolDirectory)
		})
	})
}

// claimResolver finds the files that a claim yields.
type claimResolver struct {
	*Service
	stored *storedPlan
	site   siteContent
	// inputs are those of stored, by the digest of their objects.
	inputs map[object.Digest]claimedFile
	// files has the result so far, and isYielded every file of stored.
	files     map[object.Digest]claimedFile
	isYielded map[object.Digest]bool
	fileCount int
}

// listClaimedFiles returns what the first counts[i] segments of each bundle i of stored yield, by digest.
func (s *Service) listClaimedFiles(ctx context.Context, stored *storedPlan, counts []int, site siteContent) (map[object.Digest]claimedFile, error) {
	r := claimResolver{
		Service: s, stored: stored, site: site,
		inputs: map[object.Digest]claimedFile{}, files: map[object.Digest]claimedFile{}, isYielded: map[object.Digest]bool{},
	}
	for index, input := range stored.InputFiles {
		r.inputs[stored.Plan.Inputs.Objects[index].Digest] = input
	}

	decodedCount := 0
	for index, spec := range stored.Bundles {
		var progress []int64
		if isPartial := counts[index] > 0 && counts[index] < allSegments; isPartial && !isIndivisible(spec) && decodedCount < maxPartialBundleCount {
			decodedCount++
			var err error
			if progress, err = s.loadProgress(ctx, stored, index); isTransient(err) {
				return nil, err
			}
		}
		r.addBundle(index, counts[index], progress)
	}
	return r.files, nil
}

// isIndivisible reports whether a started bundle is always finished.
func isIndivisible(spec bundle.Spec) bool {
	return len(spec.Items) == 1 && (spec.Items[0].HasBase() || spec.IsGPU())
}

// addBundle adds the items that count segments of a bundle yield. Without progress, they need the whole bundle.
func (r *claimResolver) addBundle(index, count int, progress []int64) {
	spec := r.stored.Bundles[index]
	// An item needs the bases of all earlier items too, because they share the state of a decoder.
	var baseSources []protocol.InputSource
	var contentOffset int64
	isDecodable := count > 0
	for _, item := range spec.Items {
		digest := item.Target.Digest
		if item.Target.Offset == 0 {
			r.fileCount++
		}
		r.isYielded[digest] = true
		if !isDecodable {
			continue
		}

		baseSources, isDecodable = r.addBaseSources(baseSources, item, spec.OtherBases)
		length, neededCount := item.Target.Length, allSegments
		if progress != nil {
			length, neededCount = measureItem(item, contentOffset, count, progress)
		}
		contentOffset += item.ContentSize()

		if previous := r.files[digest]; isDecodable && length > 0 && previous.Length == item.Target.Offset {
			own := protocol.InputSource{Plan: r.stored.Plan.ID, Manifest: r.stored.Plan.Manifest, Segments: protocol.NewPartSet(0, 1).Union(newLeadingSegments(index, neededCount))}
			r.files[digest] = claimedFile{
				File: object.Info{Digest: digest, Size: item.TargetSize}, Length: item.Target.Offset + length, FileIndex: r.fileCount - 1,
				Sources: moveToEnd(mergeSources(mergeSources(previous.Sources, baseSources), []protocol.InputSource{own}), own.Plan),
			}
		}
		// The segments beyond count belong to this item only.
		isDecodable = isDecodable && length == item.Target.Length && (progress == nil || neededCount <= count || count >= len(progress)-1)
	}
}

func moveToEnd(sources []protocol.InputSource, planID object.Digest) []protocol.InputSource {
	index := slices.IndexFunc(sources, func(source protocol.InputSource) bool { return source.Plan == planID })
	moved := sources[index]
	return append(slices.Delete(sources, index, index+1), moved)
}

// measureItem returns how many bytes of item, which starts at contentOffset, a site gets from count segments of its bundle, and
// how many segments that takes. It takes more than count to finish a delta, whose rest no other plan sends as cheaply, and
// to reach the next output if more than maxSharedBytes have yielded none.
func measureItem(item bundle.Item, contentOffset int64, count int, progress []int64) (length int64, neededCount int) {
	lastCount := len(progress) - 1
	findCount := func(contentSize int64) int {
		index, _ := slices.BinarySearch(progress, contentSize)
		return min(max(index, 1), lastCount)
	}
	count = min(count, lastCount)
	decodedSize, end := progress[count], contentOffset+item.ContentSize()

	pendingCount := count - findCount(decodedSize)
	if decodedSize == 0 {
		pendingCount = count
	}
	switch isStarted := decodedSize > contentOffset || pendingCount > maxSharedBytes/protocol.SegmentSize; {
	case decodedSize >= end || (isStarted && item.HasBase()):
		decodedSize = end
	case pendingCount > maxSharedBytes/protocol.SegmentSize:
		decodedSize = min(progress[findCount(decodedSize+1)], end)
	}

	if neededCount = findCount(decodedSize); neededCount == lastCount {
		neededCount = allSegments
	}
	if decodedSize == end {
		return item.Target.Length, neededCount
	}
	return max(decodedSize-contentOffset, 0), neededCount
}

// addBaseSources adds what yields the bases of item to sources, and reports whether the site gets them all.
func (r *claimResolver) addBaseSources(sources []protocol.InputSource, item bundle.Item, otherBases []object.Info) (_ []protocol.InputSource, isAvailable bool) {
	bases := object.ListDigests(otherBases)
	if item.HasBase() && item.Base.Digest != item.Target.Digest {
		bases = append(bases, item.Base.Digest)
	}

	for _, base := range bases {
		input, isInput := r.inputs[base]
		switch {
		case r.isYielded[base]:
			input = r.files[base]
			if len(input.Sources) == 0 || !input.isComplete() {
				return sources, false
			}
		case isInput && !r.site.hasSources(input):
			return sources, false
		case !isInput && r.site.isLost[base]:
			return sources, false
		}
		if len(input.Sources) > 0 {
			sources = mergeSources(sources, input.Sources)
		}
	}
	return sources, true
}
