package site_test

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Sizes in a workload are in segments.
const (
	smallFileSize                    = 2
	minBundleSize, maxBundleSize     = 16, 64
	deltasPerSegment, minBundleCount = 32, 8
)

// maxEstimateInputCount is lower than the registry's, because the builds of a workload have few files.
const maxEstimateInputCount = 20

// buildFile is one revision of a file. Any other revision of its name is a good delta base.
type buildFile struct{ name, size, revision int }

func (f buildFile) resembles(other buildFile) bool { return f.name == other.name }

type build struct {
	site.Target
	files []buildFile
}

// piece is a range of a file or, if base has a size, a delta that yields all of it.
type piece struct {
	file, base     buildFile
	offset, length int
}

// encodedBundle is identified by its address, which all plans with these pieces share.
type encodedBundle struct {
	pieces []piece
	size   int
	id     uint64
}

type buildPlan struct {
	protocol.Plan
	bundles []*encodedBundle
	// files are in the order of the bundles, and parts has the parts that yield each.
	files []buildFile
	parts map[buildFile]protocol.SegmentSet
	// bases has the base of each file that is a delta.
	bases map[buildFile]buildFile
	// inputs has, by file name, the input that is that file, its base or its start.
	inputs map[int]claimedFile
}

// planner models what the registry computes: like the real one, it divides a file at offsets that depend on the whole plan.
type planner struct {
	builds  map[object.Digest]*build
	plans   map[object.Digest]*buildPlan
	bundles map[string]*encodedBundle
}

func computeID(values ...any) object.Digest { return object.ComputeDigest(fmt.Append(nil, values...)) }

func (p *planner) addBuild(repository, platform string, files []buildFile) *build {
	manifest := computeID(repository, platform, files)
	if p.builds[manifest] == nil {
		p.builds[manifest] = &build{site.Target{Repository: repository, Platform: platform, Version: manifest, Manifest: manifest}, files}
	}
	return p.builds[manifest]
}

// createPlan takes the files of request.Bases to be at the site, unless found has the result of a search.
func (p *planner) createPlan(request protocol.PlanRequest, found map[buildFile]bool) *buildPlan {
	created := p.buildPlan(request, found, nil)
	if p.countCost(created, protocol.PlanRequest{}) > maxSharedSegments {
		created = p.buildPlan(request, found, p.selectInputs(request, created))
	}
	if current := p.plans[request.Current]; current != nil && p.countCost(current, request) <= p.countCost(created, request)+maxSharedSegments {
		return current
	}
	return created
}

func (p *planner) buildPlan(request protocol.PlanRequest, found map[buildFile]bool, inputs map[int]claimedFile) *buildPlan {
	created := &buildPlan{
		Plan:  protocol.Plan{Manifest: request.Manifest, Mode: request.Mode},
		parts: map[buildFile]protocol.SegmentSet{}, bases: map[buildFile]buildFile{}, inputs: inputs,
	}
	roots, revisions := map[buildFile]object.Digest{}, map[int]buildFile{}
	for _, root := range slices.Backward(request.Bases) {
		for _, file := range p.builds[root].files {
			if found == nil || found[file] {
				roots[file], revisions[file.name] = root, file
			}
		}
	}

	var deltas, whole []piece
	for _, file := range p.builds[request.Manifest].files {
		base, hasBase := revisions[file.name]
		input, hasInput := inputs[file.name]
		switch {
		case found[file]:
			continue
		case !roots[file].IsZero():
			base = file
		case hasInput:
			if input.file != file {
				deltas = append(deltas, piece{file: file, base: input.file, length: input.length})
			}
			if input.length < file.size {
				whole = append(whole, piece{file: file, offset: input.length, length: file.size - input.length})
			}
			continue
		case hasBase:
			deltas, created.bases[file] = append(deltas, piece{file: file, base: base, length: file.size}), base
		default:
			whole = append(whole, piece{file: file, length: file.size})
		}
		if hasBase && !slices.Contains(created.Bases, roots[base]) {
			created.Bases = append(created.Bases, roots[base])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(inputs)) {
		for _, source := range inputs[name].sources {
			addSource(&created.Plan, source)
		}
	}

	p.addBundle(created, deltas, (len(deltas)+deltasPerSegment-1)/deltasPerSegment)
	p.addWholeFiles(created, whole)
	created.ID = computeID(created.Plan, deltas, whole, inputs)
	for _, input := range inputs {
		created.Inputs.Objects = append(created.Inputs.Objects, protocol.InputObject{Size: int64(input.length) * segmentSize})
	}
	p.plans[created.ID] = created
	return created
}

func sumLengths(pieces []piece) (length int) {
	for _, next := range pieces {
		length += next.length
	}
	return length
}

func (p *planner) addWholeFiles(created *buildPlan, files []piece) {
	capacity, maxCapacity := minBundleSize, min(max(sumLengths(files)/minBundleCount, 2*minBundleSize), maxBundleSize)
	var pieces []piece
	for _, next := range files {
		for ; next.offset < next.file.size; next.offset += next.length {
			if len(pieces) > 0 && sumLengths(pieces)+next.file.size-next.offset > capacity {
				p.addBundle(created, pieces, sumLengths(pieces))
				pieces, capacity = nil, min(2*capacity, maxCapacity)
			}
			next.length = min(next.file.size-next.offset, capacity)
			pieces = append(pieces, next)
		}
	}
	p.addBundle(created, pieces, sumLengths(pieces))
}

func (p *planner) addBundle(created *buildPlan, pieces []piece, size int) {
	if size == 0 {
		return
	}
	key := fmt.Sprint(pieces)
	if p.bundles[key] == nil {
		p.bundles[key] = &encodedBundle{pieces, size, uint64(len(p.bundles)) + 1}
	}

	created.bundles = append(created.bundles, p.bundles[key])
	created.OutputSize += int64(sumLengths(pieces)) * segmentSize
	for _, next := range pieces {
		if created.parts[next.file] == nil {
			created.files = append(created.files, next.file)
		}
		created.parts[next.file] = created.parts[next.file].Union(protocol.NewPartSet(len(created.bundles), len(created.bundles)+1))
	}
}

// claimedFile is the first length segments of a file, which sources yield.
type claimedFile struct {
	file    buildFile
	length  int
	sources []protocol.InputSource
}

func (p *buildPlan) listPartSizes() []int64 {
	sizes := []int64{0}
	for _, next := range p.bundles {
		sizes = append(sizes, int64(next.size)*segmentSize)
	}
	return sizes
}

// countCost returns the segments of counted and of its inputs that request does not claim.
func (p *planner) countCost(counted *buildPlan, request protocol.PlanRequest) (segmentCount int) {
	for _, source := range append([]protocol.InputSource{{Plan: counted.ID, Segments: protocol.NewFullSegmentSet()}}, counted.Inputs.Sources...) {
		if source.Plan == counted.ID || findClaim(request, source.Plan).Plan == source.Plan {
			missing := source.Segments.Difference(findClaim(request, source.Plan).ListSegments())
			segmentCount += int(missing.CountBytes(p.plans[source.Plan].listPartSizes()) / segmentSize)
		}
	}
	return segmentCount
}

// listClaimedFiles returns what segments yield of each file, if the gaps before them are filled and a started delta is finished.
func (p *planner) listClaimedFiles(request protocol.PlanRequest, source *buildPlan, segments protocol.SegmentSet) map[int]claimedFile {
	sizes := source.listPartSizes()
	counts := make([]int, len(sizes))
	for run := range segments.Ranges(sizes) {
		counts[run.Part] = run.FirstSegment + run.SegmentCount
	}

	files := map[int]claimedFile{}
	for index, next := range source.bundles {
		part, count := index+1, counts[index+1]
		if count > 0 && next.pieces[0].base.size > 0 {
			count = next.size
		}
		needed := protocol.NewSegmentSet(protocol.SegmentRange{Part: part, SegmentCount: count}, sizes[part]).Union(protocol.NewPartSet(0, 1))
		for _, item := range next.pieces {
			if count <= 0 {
				break
			}
			length := item.length
			if item.base.size == 0 {
				length, count = min(length, count), count-length
			}
			input := source.inputs[item.file.name]
			if p.isLost(request, source, item.file) || (input.length == input.file.size && !isClaimed(request, input.sources)) {
				continue
			}
			own := protocol.InputSource{Plan: source.ID, Manifest: source.Manifest, Segments: source.parts[item.file].Intersection(protocol.NewPartSet(0, part)).Union(needed)}
			files[item.file.name] = claimedFile{item.file, item.offset + length, append(slices.Clone(input.sources), own)}
		}
	}
	return files
}

func isClaimed(request protocol.PlanRequest, sources []protocol.InputSource) bool {
	return !slices.ContainsFunc(sources, func(source protocol.InputSource) bool {
		claim := findClaim(request, source.Plan)
		return claim.Plan == source.Plan && !source.Segments.Difference(protocol.NewPartSet(0, 1)).Difference(claim.ListSegments()).IsEmpty()
	})
}

// isLost decodes the results of decodeInputFiles, which list file names.
func (p *planner) isLost(request protocol.PlanRequest, source *buildPlan, file buildFile) bool {
	for planID, names := range request.LostInputs {
		if input := p.plans[planID].inputs[file.name]; slices.Contains(names, uint32(file.name)) && input.sources[len(input.sources)-1].Plan == source.ID {
			return true
		}
	}
	return false
}

// selectInputs returns the longest claimed content for each file that plain sends whole, and the received files among its deltas.
// Like the registry, it finds no resemblance to a small file that is only scheduled or incomplete.
func (p *planner) selectInputs(request protocol.PlanRequest, plain *buildPlan) map[int]claimedFile {
	inputs, gains := map[int]claimedFile{}, map[int]int{}
	for _, claim := range request.Claims {
		source := p.plans[claim.Plan]
		received, claimed := p.listClaimedFiles(request, source, claim.Received), p.listClaimedFiles(request, source, claim.ListSegments())
		for _, file := range plain.files {
			candidate := received[file.name]
			isReceived := candidate.length == file.size
			if !isReceived {
				candidate = claimed[file.name]
			}
			_, isDelta := plain.bases[file]
			_, isSourceDelta := source.bases[candidate.file]

			isUseful := isReceived || file.size > smallFileSize || (candidate.file == file && candidate.length == file.size)
			if isDelta {
				isUseful = candidate.file == file && (isReceived || isSourceDelta)
			}
			if !isUseful || candidate.length == 0 {
				continue
			}
			gain, best := candidate.length-source.countGaps(candidate, claim), inputs[file.name]
			if best.length == 0 || gain > gains[file.name] || (gain == gains[file.name] && candidate.file == file && best.file != file) {
				inputs[file.name], gains[file.name] = candidate, gain
			}
		}
	}
	return inputs
}

func (p *buildPlan) describeSources() (names []string) {
	for _, source := range p.Inputs.Sources {
		names = append(names, source.Plan.Hex()[:4])
	}
	return names
}

// countGaps returns the segments of p that file needs and claim lacks.
func (p *buildPlan) countGaps(file claimedFile, claim protocol.Claim) int {
	return int(file.sources[len(file.sources)-1].Segments.Difference(claim.ListSegments()).CountBytes(p.listPartSizes()) / segmentSize)
}
