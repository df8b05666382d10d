package recipe

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

// Samples miss content that shifted far or moved between files, as when a file is split, joined or sharded
// again. The search in this file reads whole files and compares the anchors of their chunks.

const (
	// minMovedFileSize is the size from which files take part in the search, on either side.
	minMovedFileSize = 64 << 10
	// Besides its files and their bases, a search reads at most minMovedBudget plus movedBudgetFactor times their size.
	// A content that is the base of a predicted file rarely helps, and counts accountedCostFactor times.
	minMovedBudget      = 64 << 20
	movedBudgetFactor   = 32
	accountedCostFactor = 16
	// minRegionAnchorCount is the number of anchors of another base, uninterrupted by those of the current one,
	// that starts a region.
	minRegionAnchorCount = 8
	// Other bases must have 1/minMovedShare of the anchors that a file's own base lacks.
	minMovedShare = 8
	// Hardly any anchor survives in code that moved, so a smaller share suggests that much of an executable is there.
	minExecutableShare = 64
	// A codec predicts more of a file from its previous version than anchors show, so another base replaces that
	// only if it has minReplacementFactor times as many.
	minReplacementFactor = 4
	// maxSiblingSize limits the files of an update that can be bases of others, of which a robot keeps a temporary copy.
	maxSiblingSize = 2 << 30
)

// region is a run of chunks of a file that are encoded against one base.
type region struct {
	base   object.Info
	chunks []chunk
}

// movedContentSearch holds the chunks of the files and bases that it could read. All have the same mean size.
type movedContentSearch struct {
	chunks map[object.Digest]*chunkList
	bases  []object.Info
	// baseIndexes maps each anchor to the first of bases that has it.
	baseIndexes map[uint64]int32
	// isSibling marks the bases that are files of the update.
	isSibling map[object.Info]bool
}

// findMovedContent sets the base and regions of each file that shares much content with removed files other than
// its base, or with an earlier file. It returns the chunks that it read.
func findMovedContent(ctx context.Context, source object.Source, files []*file, listRemoved func() sizeIndex) map[object.Digest]*chunkList {
	searched := slices.DeleteFunc(slices.Clone(files), func(current *file) bool { return current.isPredicted || current.Size < minMovedFileSize })
	if len(searched) == 0 {
		return nil
	}
	search := movedContentSearch{bases: selectMovedBases(files, searched, listRemoved()), isSibling: map[object.Info]bool{}}
	if len(searched) == 1 && !slices.ContainsFunc(search.bases, func(base object.Info) bool { return base != searched[0].base }) {
		return nil
	}
	search.readObjects(ctx, source, searched)
	siblingBudget := int64(maxSiblingSize)
	for _, current := range searched {
		search.assignRegions(current)
		// A file that uses a sibling cannot be one, so the order within each of the two sets is free.
		if current.Size <= siblingBudget && !slices.ContainsFunc(current.regions, func(part region) bool { return search.isSibling[part.base] }) {
			siblingBudget -= current.Size
			search.bases, search.isSibling[current.Object()] = append(search.bases, current.Object()), true
			search.indexBase(len(search.bases) - 1)
		}
	}
	return search.chunks
}

// selectMovedBases returns the bases of searched, and then the removed contents that fit the budget, largest first.
// It prefers those that no file accounts for.
func selectMovedBases(files, searched []*file, removed sizeIndex) (bases []object.Info) {
	isSelected, isAccountedFor := map[object.Info]bool{{}: true}, map[object.Info]bool{}
	budget := int64(minMovedBudget)
	for _, current := range searched {
		if budget += movedBudgetFactor * current.Size; !isSelected[current.base] {
			bases, isSelected[current.base] = append(bases, current.base), true
		}
	}
	for _, current := range files {
		isAccountedFor[current.base] = isAccountedFor[current.base] || current.isPredicted
	}
	for _, costFactor := range [...]int64{1, accountedCostFactor} {
		for _, info := range slices.Backward(removed) {
			if isAccountedFor[info] == (costFactor > 1) && !isSelected[info] && info.Size >= minMovedFileSize && costFactor*info.Size <= budget {
				bases, budget = append(bases, info), budget-costFactor*info.Size
			}
		}
	}
	return bases
}

func (s *movedContentSearch) readObjects(ctx context.Context, source object.Source, searched []*file) {
	objects := slices.Clone(s.bases)
	for _, current := range searched {
		objects = append(objects, current.Object())
	}
	var totalSize int64
	for _, info := range objects {
		totalSize += info.Size
	}
	lists := readChunkLists(ctx, source, objects, selectMeanChunkSize(totalSize/2), readConcurrency)
	s.chunks, s.baseIndexes = map[object.Digest]*chunkList{}, map[uint64]int32{}
	for index, list := range lists {
		s.chunks[objects[index].Digest] = list
	}
	for index := range s.bases {
		s.indexBase(index)
	}
}

func (s *movedContentSearch) indexBase(index int) {
	list := s.chunks[s.bases[index].Digest]
	if list == nil {
		return
	}
	for _, current := range list.chunks {
		if _, found := s.baseIndexes[current.anchor]; !found {
			s.baseIndexes[current.anchor] = int32(index)
		}
	}
}

// assignRegions sets the regions of current if other bases add enough, and replaces its base by a far better one.
func (s *movedContentSearch) assignRegions(current *file) {
	target := s.chunks[current.Digest]
	if target == nil {
		return
	}
	if current.isBaseStale {
		current.base = s.findBestBase(current.base, target.chunks)
	}
	regions := s.listRegions(target.chunks, current.base)
	ownCount, totalCount := s.countAnchors(current.base, target.chunks), 0
	counts := map[object.Info]int{}
	best, bestCount := current.base, minReplacementFactor*ownCount
	for _, next := range regions {
		count := s.countAnchors(next.base, next.chunks)
		totalCount += count
		if counts[next.base] += count; counts[next.base] > bestCount {
			best, bestCount = next.base, counts[next.base]
		}
	}

	share := minMovedShare
	if target.isExecutable {
		share = minExecutableShare
	}
	if gain := totalCount - ownCount; gain >= minRegionAnchorCount && share*gain >= len(target.chunks)-ownCount {
		if current.regions = regions; best != current.base {
			current.base, current.isBaseWeak = best, 2*bestCount < len(target.chunks)
		}
	}
}

// findBestBase returns the base with the most anchors of chunks, among own and the first owners of those that own lacks.
func (s *movedContentSearch) findBestBase(own object.Info, chunks []chunk) object.Info {
	const maxRivalCount = 4
	counts := map[object.Info]int{}
	for _, current := range chunks {
		if owner := s.findBase(current.anchor, own); owner != own && owner.Size > 0 {
			counts[owner]++
		}
	}
	rivals := rankByCount(counts)

	best, bestCount := own, s.countAnchors(own, chunks)
	for _, rival := range rivals[:min(len(rivals), maxRivalCount)] {
		if count := s.countAnchors(rival, chunks); count > bestCount && !s.isSibling[rival] {
			best, bestCount = rival, count
		}
	}
	return best
}

// listRegions divides chunks into regions. Chunks that match nothing belong to the region before them.
func (s *movedContentSearch) listRegions(chunks []chunk, ownBase object.Info) (regions []region) {
	var base, candidate object.Info
	var start, candidateStart, candidateCount int
	for index, current := range chunks {
		if index > 0 && current.anchor == chunks[index-1].anchor {
			continue // Unrelated files share padding.
		}
		switch owner := s.findBase(current.anchor, base, ownBase, candidate); owner {
		case object.Info{}:
			continue
		case base:
			candidate, candidateCount = object.Info{}, 0
		case candidate:
			candidateCount++
		default:
			candidate, candidateStart, candidateCount = owner, index, 1
		}
		if candidateCount == minRegionAnchorCount {
			if base.Size > 0 {
				regions, start = append(regions, region{base, chunks[start:candidateStart]}), candidateStart
			}
			base, candidate, candidateCount = candidate, object.Info{}, 0
		}
	}
	return append(regions, region{base, chunks[start:]})
}

// findBase returns the first of preferred that has anchor, or else any base that has it, or zero.
func (s *movedContentSearch) findBase(anchor uint64, preferred ...object.Info) object.Info {
	index, found := s.baseIndexes[anchor]
	if !found {
		return object.Info{}
	}
	for _, base := range preferred {
		if s.chunks[base.Digest].hasAnchor(anchor) {
			return base
		}
	}
	return s.bases[index]
}

func (s *movedContentSearch) countAnchors(base object.Info, chunks []chunk) (count int) {
	list := s.chunks[base.Digest]
	for _, current := range chunks {
		if list.hasAnchor(current.anchor) {
			count++
		}
	}
	return count
}
