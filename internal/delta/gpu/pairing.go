package gpu

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/delta/lz"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

const (
	summaryConcurrency = 4
	// maxIndexedPieceCount and maxIndexedSize bound the memory and the time of a baseIndex. The entries after
	// them are no bases.
	maxIndexedPieceCount = 400_000
	maxIndexedSize       = 16 << 30
	// pairingRadius is the number of entries around the expected one that are candidates without a shared name.
	pairingRadius = 64
)

// baseIndex describes the entries of a base that decompress. It is immutable.
type baseIndex struct {
	*pieceIndex
	entries []*entrySummary
}

// loadIndex decompresses all entries of l on its first successful call. l may be nil.
func (l *Library) loadIndex(ctx context.Context, source entrySource) (*baseIndex, error) {
	if l == nil {
		return &baseIndex{pieceIndex: newPieceIndex(0)}, nil
	}
	l.indexMutex.Lock()
	defer l.indexMutex.Unlock()
	if l.index != nil {
		return l.index, nil
	}

	var summaries []*entrySummary
	pieceCount, plainSize := 0, 0
	for batch := range slices.Chunk(l.entries, 256) {
		if pieceCount > maxIndexedPieceCount || plainSize > maxIndexedSize {
			break
		}
		results, err := summarizeEntries(ctx, source, batch)
		if err != nil {
			return nil, err
		}
		for _, result := range results {
			summaries, pieceCount, plainSize = append(summaries, result), pieceCount+len(result.pieces), plainSize+result.plainSize
		}
	}

	l.index = &baseIndex{newPieceIndex(pieceCount), summaries}
	for _, result := range summaries {
		for index := range result.pieces {
			l.index.addPiece(&result.pieces[index])
		}
	}
	return l.index, nil
}

// summarizeEntries omits the entries that do not decompress.
func summarizeEntries(ctx context.Context, source entrySource, entries []*entry) ([]*entrySummary, error) {
	summaries := make([]*entrySummary, len(entries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(summaryConcurrency)
	for index, e := range entries {
		group.Go(func() error {
			return scratch.Guard(func() error {
				x, err := source.expandEntry(e)
				if errors.Is(err, lz.ErrInvalid) {
					return nil
				} else if err != nil {
					return err
				}
				defer x.arena.Close()
				summaries[index] = summarizeEntry(x)
				return ctx.Err()
			})
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(summaries, func(result *entrySummary) bool { return result == nil }), err
}

// listAround returns up to 2*radius elements of list, which is in file order, around offset.
func listAround[Element any](list []Element, getOffset func(Element) int64, offset int64, radius int) []Element {
	index, _ := slices.BinarySearchFunc(list, offset, func(element Element, offset int64) int { return cmp.Compare(getOffset(element), offset) })
	return list[max(index-radius, 0):min(index+radius, len(list))]
}

// pairEntry returns the old version of target, or nil: the entry of its kind and architecture that shares most
// kernels with it, and among those the nearest to expectedOffset.
func (x *baseIndex) pairEntry(target *entrySummary, expectedOffset int64) (best *entrySummary) {
	votes := map[*entrySummary]int{}
	candidates := slices.Clone(listAround(x.entries, func(e *entrySummary) int64 { return e.offset }, expectedOffset, pairingRadius))
	addVote := func(old *summary) {
		if votes[old.owner]++; votes[old.owner] == 1 {
			candidates = append(candidates, old.owner)
		}
	}
	for index := range target.pieces {
		s := &target.pieces[index]
		for _, old := range listAround(x.byName[nameKey{s.nameHash, target.architecture}], func(s *summary) int64 { return s.owner.offset }, expectedOffset, maxCandidateCount/2) {
			addVote(old)
		}
	}
	if largest := slices.MaxFunc(target.pieces, func(left, right summary) int { return int(left.size - right.size) }); len(votes) == 0 {
		if old := x.findSimilar(&largest, nil, nil); old != nil {
			addVote(old)
		}
	}

	var bestScore [3]int64
	for _, old := range candidates {
		// Kernels that only the old entry has count against it.
		extraCount := min(votes[old], 1) * max(len(old.pieces)-len(target.pieces), 0)
		score := [3]int64{int64(votes[old]), int64(-extraCount), -max(old.offset-expectedOffset, expectedOffset-old.offset)}
		if old.isPTX == target.isPTX && old.architecture == target.architecture && (best == nil || slices.Compare(score[:], bestScore[:]) > 0) {
			best, bestScore = old, score
		}
	}
	return best
}

// findCounterparts maps each piece of target to that of base with its name, or with its class and rank, or to nil.
// base may be nil.
func findCounterparts(target, base *entrySummary) []*summary {
	type key struct {
		nameHash uint64
		class    pieceClass
	}
	unused, counterparts := map[key][]*summary{}, make([]*summary, len(target.pieces))
	for index := 0; base != nil && index < len(base.pieces); index++ {
		s := &base.pieces[index]
		unused[key{s.nameHash, s.class}] = append(unused[key{s.nameHash, s.class}], s)
	}
	for index := range target.pieces {
		current := key{target.pieces[index].nameHash, target.pieces[index].class}
		if list := unused[current]; len(list) > 0 {
			counterparts[index], unused[current] = list[0], list[1:]
		}
	}
	return counterparts
}
