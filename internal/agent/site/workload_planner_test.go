package site_test

import (
	"fmt"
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
	created := &buildPlan{Plan: protocol.Plan{Manifest: request.Manifest, Mode: request.Mode}, parts: map[buildFile]protocol.SegmentSet{}, bases: map[buildFile]buildFile{}}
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
		switch {
		case found[file]:
			continue
		case !roots[file].IsZero():
			base = file
		case hasBase:
			deltas, created.bases[file] = append(deltas, piece{file: file, base: base, length: file.size}), base
		default:
			whole = append(whole, piece{file: file, length: file.size})
		}
		if hasBase && !slices.Contains(created.Bases, roots[base]) {
			created.Bases = append(created.Bases, roots[base])
		}
	}

	p.addBundle(created, deltas, (len(deltas)+deltasPerSegment-1)/deltasPerSegment)
	p.addWholeFiles(created, whole)
	created.ID = computeID(created.Plan, deltas, whole)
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
		if next.offset == 0 {
			created.files = append(created.files, next.file)
		}
		created.parts[next.file] = created.parts[next.file].Union(protocol.NewPartSet(len(created.bundles), len(created.bundles)+1))
	}
}

// comparePlans, like the registry, finds no resemblance between small files.
func (p *planner) comparePlans(request protocol.ComparisonRequest) (results []protocol.SharedParts) {
	compared := p.plans[request.Plan]
	for otherIndex, otherID := range request.Others {
		other, shared := p.plans[otherID], protocol.SharedParts{Plan: otherID}
		isEqual, isSimilar, isStarted := map[buildFile]bool{}, map[buildFile]bool{}, map[buildFile]bool{}
		for _, file := range compared.files {
			var counterpart buildFile
			index := slices.IndexFunc(other.files, file.resembles)
			switch base, isDelta := compared.bases[file]; {
			case other.parts[file] != nil:
				counterpart, isEqual[file], shared.Parts = file, true, shared.Parts.Union(other.parts[file])
			case file.size > smallFileSize && index >= 0 && (!isDelta || base == other.bases[other.files[index]]):
				counterpart = other.files[index]
				isSimilar[counterpart], shared.BaseParts = true, shared.BaseParts.Union(other.parts[counterpart])
			}
			isStarted[file] = !compared.parts[file].Intersection(request.Started).IsEmpty() &&
				other.parts[counterpart].Intersection(request.GetUsedSegments(otherIndex)).IsEmpty()
		}

		if !shared.Parts.IsEmpty() || !shared.BaseParts.IsEmpty() {
			shared.Files, shared.StartedFiles = other.describeFiles(isEqual, compared), compared.describeFiles(isStarted, compared)
			shared.BaseFiles = other.describeFiles(isSimilar, other)
			for index, share := range shared.Files.Shares {
				share.Permille = min(1000, share.Permille+shared.BaseFiles.Shares[index].Permille)
				shared.Files.Shares[index], shared.BaseFiles.Shares[index] = share, share
			}
			results = append(results, shared)
		}
	}
	return results
}

func (p *buildPlan) describeFiles(isListed map[buildFile]bool, compared *buildPlan) protocol.FileParts {
	described := protocol.FileParts{Shares: map[int]protocol.PartShare{}}
	for index, next := range p.bundles {
		sharedLength := 0
		for _, item := range next.pieces {
			if !isListed[item.file] {
				continue
			}
			if described.Groups = append(described.Groups, p.parts[item.file]); item.base.size > 0 || compared.bases[item.file].size == 0 {
				sharedLength += item.length
			}
		}
		length := sumLengths(next.pieces)
		described.Shares[index+1] = protocol.PartShare{Permille: int64((1000*sharedLength + length - 1) / length)}
	}
	described.Groups = slices.CompactFunc(described.Groups, slices.Equal)
	return described
}
