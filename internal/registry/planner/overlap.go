package planner

import (
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// goodDeltaDivisor is the ratio of a file to its delta from which the file needs no base from another plan.
const goodDeltaDivisor = 8

// manifestBytesPerFile is what a new file adds to a manifest diff.
const manifestBytesPerFile = 38

// comparePlans reads the plans and a few samples, and encodes only the files whose bases differ between them.
func (s *Service) comparePlans(ctx context.Context, request protocol.ComparisonRequest) (shared []protocol.SharedParts, err error) {
	if err := s.config.CheckEpoch(ctx, request.Epoch); err != nil {
		return nil, err
	}
	if len(request.Others) > protocol.MaxComparedPlans {
		return nil, protocol.Errorf(protocol.CodeInvalid, "a comparison names %d plans; the limit is %d", len(request.Others), protocol.MaxComparedPlans)
	}
	stored, err := s.loadVisiblePlan(ctx, request.Plan)
	if err != nil {
		return nil, err
	}

	compared := stored.indexOutputs()
	for index, otherID := range request.Others {
		other, err := s.loadVisiblePlan(ctx, otherID)
		if protocol.HasCode(err, protocol.CodeNotFound) {
			continue
		}
		if err != nil {
			return nil, err
		}

		indexed := other.indexOutputs()
		parts := s.findSharedParts(ctx, compared, indexed, request.Started, request.GetUsedSegments(index))
		if slices.Contains(request.EstimatedPlans, otherID) {
			if gain, err := s.estimateBaseGain(ctx, stored, indexed); err == nil { // Without an estimate, the site decides by size.
				parts.BaseGain = new(gain - manifestBytesPerFile*int64(len(indexed.outputs)))
			}
		}
		if parts.Plan = otherID; !parts.Parts.IsEmpty() || !parts.BaseParts.IsEmpty() || len(parts.PossibleBases) > 0 || parts.BaseGain != nil {
			shared = append(shared, parts)
		}
	}
	return shared, nil
}

// estimateBaseGain returns how many bytes of the files of compared have a better base among the files of other.
func (s *Service) estimateBaseGain(ctx context.Context, compared *storedPlan, other indexedPlan) (int64, error) {
	target, err := s.loadManifest(ctx, compared.Plan.Manifest)
	if err != nil {
		return 0, err
	}
	image, err := s.loadManifest(ctx, other.Plan.Manifest)
	if err != nil {
		return 0, err
	}

	entries := slices.DeleteFunc(slices.Clone(image.Entries), func(entry manifest.Entry) bool { return other.outputs[entry.Digest] == nil })
	return encodeFromSource(ctx, s.config.Packs, func(ctx context.Context, source object.Source) (int64, error) {
		return recipe.EstimateBaseGain(ctx, source, target, compared.Bundles, &manifest.Manifest{Entries: entries}), nil
	})
}

func (s *Service) findSharedParts(ctx context.Context, compared, other indexedPlan, started, otherUsed protocol.SegmentSet) protocol.SharedParts {
	equal := slices.DeleteFunc(other.listFiles(), func(file object.Digest) bool { return compared.outputs[file] == nil })
	matches := findSimilarFiles(ctx, s.config.Packs, compared.listLargeOutputs(other.outputs), other.listLargeOutputs(compared.outputs))
	counterparts := map[object.Digest]object.Digest{}
	for _, file := range equal {
		counterparts[file] = file
	}
	for _, match := range matches {
		counterparts[match.file.Digest] = match.candidate
	}
	deltaSizes, bases := s.measureRebasedFiles(ctx, compared, other, counterparts), compared.indexBases()

	var similar, possible []object.Digest
	for _, match := range matches {
		switch deltaSize, isRebased := deltaSizes[match.file.Digest]; {
		case isRebased && deltaSize < match.file.Size/goodDeltaDivisor, slices.Contains(bases[match.file.Digest], match.candidate):
			delete(counterparts, match.file.Digest)
		case match.isSimilar:
			similar = append(similar, match.candidate)
		default:
			possible = append(possible, match.candidate)
			if counterparts[match.file.Digest] == match.candidate {
				delete(counterparts, match.file.Digest)
			}
		}
	}
	parts := protocol.SharedParts{
		Parts: other.selectParts(equal...), Files: other.describeFiles(equal, deltaSizes, similar...),
		BaseParts: other.selectParts(similar...), BaseFiles: other.describeFiles(similar, deltaSizes, equal...), PossibleBases: other.listGroups(possible),
	}

	if !started.IsEmpty() {
		parts.StartedFiles = compared.describeFiles(slices.DeleteFunc(compared.listFiles(), func(file object.Digest) bool {
			return other.hasBundleIn(counterparts[file], otherUsed) || !compared.hasBundleIn(file, started)
		}), nil)
	}
	return parts
}

// measureRebasedFiles returns the encoded size, in compared, of each file with a base that its counterpart in other lacks.
// Only encoding shows whether a base is useful. A file whose bundle cannot be encoded is omitted.
func (s *Service) measureRebasedFiles(ctx context.Context, compared, other indexedPlan, counterparts map[object.Digest]object.Digest) map[object.Digest]int64 {
	sizes, otherBases := map[object.Digest]int64{}, other.indexBases()
	for file, bases := range compared.indexBases() {
		if counterpart, found := counterparts[file]; found && slices.ContainsFunc(bases, func(base object.Digest) bool {
			return compared.outputs[base] == nil && !slices.Contains(otherBases[counterpart], base)
		}) {
			sizes[file] = 0
		}
	}

	isRebased := func(item bundle.Item) bool {
		_, found := sizes[item.Target.Digest]
		return found
	}
	for index, spec := range compared.Bundles {
		if !slices.ContainsFunc(spec.Items, isRebased) {
			continue
		}
		s.startBundles(compared.storedPlan, index+1)
		encoded, err := s.getArtifact(ctx, compared.newBundleJob(index+1))
		ratio := float64(encoded.Part.Size) / float64(spec.DecodedSize())
		for _, item := range spec.Items {
			if err != nil {
				delete(sizes, item.Target.Digest)
			} else if isRebased(item) {
				sizes[item.Target.Digest] += int64(ratio * float64(item.Target.Length))
			}
		}
	}
	return sizes
}

// indexedPlan has, for each file that a plan yields, the indexes of the bundles that yield its ranges.
type indexedPlan struct {
	*storedPlan
	outputs map[object.Digest][]int
}

func (p *storedPlan) indexOutputs() indexedPlan {
	outputs := map[object.Digest][]int{}
	for index, spec := range p.Bundles {
		for _, item := range spec.Items {
			outputs[item.Target.Digest] = append(outputs[item.Target.Digest], index)
		}
	}
	return indexedPlan{p, outputs}
}

// indexBases returns the bases of each file that has one.
func (p *storedPlan) indexBases() map[object.Digest][]object.Digest {
	bases := map[object.Digest][]object.Digest{}
	for _, spec := range p.Bundles {
		for _, item := range spec.Items {
			if item.HasBase() {
				bases[item.Target.Digest] = append(bases[item.Target.Digest], item.Base.Digest)
			}
		}
	}
	return bases
}

func (p indexedPlan) listFiles() []object.Digest { return slices.Collect(maps.Keys(p.outputs)) }

// hasBundleIn reports whether a bundle that yields file has one of segments.
func (p indexedPlan) hasBundleIn(file object.Digest, segments protocol.SegmentSet) bool {
	return slices.ContainsFunc(p.outputs[file], func(index int) bool { return !segments.Intersection(protocol.NewPartSet(index+1, index+2)).IsEmpty() })
}

// describeFiles returns the bundles of files. Another plan needs deltaSizes for some of them, and as much as p for the rest.
// The shares include otherUsefulFiles, because finishing a bundle yields those too.
func (p indexedPlan) describeFiles(files []object.Digest, deltaSizes map[object.Digest]int64, otherUsefulFiles ...object.Digest) protocol.FileParts {
	isListed := map[object.Digest]bool{}
	for _, file := range slices.Concat(files, otherUsefulFiles) {
		isListed[file] = true
	}

	described, parts := protocol.FileParts{Groups: p.listGroups(files), Shares: map[int]protocol.PartShare{}}, p.selectParts(files...)
	for index, spec := range p.Bundles {
		var share protocol.PartShare
		var sharedSize int64
		for _, item := range spec.Items {
			if deltaSize, isDelta := deltaSizes[item.Target.Digest]; isDelta {
				share.DeltaBytes += int64(float64(deltaSize) * float64(item.Target.Length) / float64(item.TargetSize))
			} else if isListed[item.Target.Digest] {
				sharedSize += item.Target.Length
			}
		}
		if size := spec.DecodedSize(); sharedSize < size && parts.HasSegment(index+1, 0) {
			share.Permille = (1000*sharedSize + size - 1) / size
			described.Shares[index+1] = share
		}
	}
	return described
}

// listGroups returns the distinct results of selectParts for each of files, in the order of their bundles.
func (p indexedPlan) listGroups(files []object.Digest) (groups []protocol.SegmentSet) {
	files = slices.SortedFunc(slices.Values(files), func(left, right object.Digest) int { return slices.Compare(p.outputs[left], p.outputs[right]) })
	for _, file := range slices.CompactFunc(files, func(left, right object.Digest) bool { return slices.Equal(p.outputs[left], p.outputs[right]) }) {
		groups = append(groups, p.selectParts(file))
	}
	return groups
}

// selectParts returns the parts of p that decoding files needs: their bundles, and those that yield bases of any item in
// a selected bundle.
func (p indexedPlan) selectParts(files ...object.Digest) (parts protocol.SegmentSet) {
	isVisited, isSelected := map[object.Digest]bool{}, make([]bool, len(p.Bundles))
	var unvisited []int
	selectFile := func(digest object.Digest) {
		if !isVisited[digest] {
			isVisited[digest], unvisited = true, append(unvisited, p.outputs[digest]...)
		}
	}
	for _, digest := range files {
		selectFile(digest)
	}

	for ; len(unvisited) > 0; unvisited = unvisited[1:] {
		if index := unvisited[0]; !isSelected[index] {
			isSelected[index], parts = true, parts.Union(protocol.NewPartSet(index+1, index+2))
			for _, digest := range bundle.ListBaseDigests(p.Bundles[index : index+1]) {
				selectFile(digest)
			}
		}
	}
	return parts
}
