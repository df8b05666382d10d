package manifest

import (
	"hash/fnv"
	"math"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/object"
)

// Estimated costs in bytes. They affect only the size of a diff, not its format.
const (
	seekCost       = 3
	nameCost       = 2
	attributesCost = 4
	contentCost    = 4
	// modTimeCost exceeds seekCost, so that the cursor moves to the base that has the target's mtimes.
	modTimeCost = 4

	// nameSequenceLength is the number of consecutive names that identify an index in a moved directory.
	nameSequenceLength = 3
)

// matcher selects the reference of each target entry. It builds its indexes on first use.
type matcher struct {
	bases            Bases
	getObjectIndexes func() map[object.Digest]int
	getNameIndexes   func() map[uint64]int
}

func newMatcher(bases Bases) *matcher {
	return &matcher{bases, sync.OnceValue(bases.IndexObjects), sync.OnceValue(bases.indexNameSequences)}
}

// indexNameSequences maps each result of hashNameSequence to the first index that has it.
func (b Bases) indexNameSequences() map[uint64]int {
	indexes := map[uint64]int{}
	offset := b.EntryCount()
	for _, base := range slices.Backward(b) {
		offset -= len(base.Entries)
		for index := len(base.Entries) - 1; index >= 0; index-- {
			indexes[hashNameSequence(base.Entries[index:])] = offset + index
		}
	}
	return indexes
}

// hashNameSequence hashes the first nameSequenceLength names of entries.
func hashNameSequence(entries []Entry) uint64 {
	hash := fnv.New64a()
	for index := range min(len(entries), nameSequenceLength) {
		_, _ = hash.Write([]byte(entries[index].getName())) // A hash.Hash never returns an error.
	}
	return hash.Sum64()
}

// findContent returns the index of a base entry with the content of entry.
func (m *matcher) findContent(entry *Entry) (int, bool) {
	if !entry.HasObject() {
		return 0, false
	}
	index, found := m.getObjectIndexes()[entry.Digest]
	return index, found && m.bases.EntryAt(index).Size == entry.Size
}

// selectReference returns the index of the cheapest reference for entries[index], or noReference.
func (m *matcher) selectReference(entries []Entry, index, cursor int) int {
	entry := &entries[index]
	search := referenceSearch{bases: m.bases, entry: entry, cursor: cursor, bestIndex: noReference, bestCost: math.MaxInt}
	if search.compareCandidate(cursor, true); search.bestCost == 0 {
		return cursor
	}
	offset := 0
	for _, base := range m.bases {
		// If the cursor is at this path, the search would return the candidate that was compared above.
		if local := cursor - offset; local < 0 || local >= len(base.Entries) || base.Entries[local].Path != entry.Path {
			pathIndex, found := searchEntries(base.Entries, entry.Path)
			search.compareCandidate(offset+pathIndex, found)
		}
		offset += len(base.Entries)
	}
	if search.bestIndex != noReference && m.bases.EntryAt(search.bestIndex).Path == entry.Path {
		return search.bestIndex
	}
	if search.bestCost > modTimeCost {
		search.compareCandidate(m.findContent(entry))
		nameIndex, found := m.getNameIndexes()[hashNameSequence(entries[index:])]
		search.compareCandidate(nameIndex, found)
	}
	// A reference of the same name probably starts a run. Any other may need a seek to undo its cursor move.
	hasEqualName := search.bestIndex != noReference && m.bases.EntryAt(search.bestIndex).getName() == entry.getName()
	if !hasEqualName && estimateCost(entry, getPreviousEntry(entries[:index]))-seekCost < search.bestCost {
		return noReference
	}
	return search.bestIndex
}

// referenceSearch tracks the cheapest base entry for one target entry.
type referenceSearch struct {
	bases     Bases
	entry     *Entry
	cursor    int
	bestIndex int
	bestCost  int
}

func (s *referenceSearch) compareCandidate(index int, found bool) {
	candidate := s.bases.EntryAt(index)
	if !found || candidate == nil {
		return
	}
	cost := estimateCost(s.entry, candidate)
	if index != s.cursor {
		cost += seekCost
	}
	if cost < s.bestCost {
		s.bestIndex, s.bestCost = index, cost
	}
}

func estimateCost(entry, reference *Entry) (cost int) {
	if name, referenceName := entry.getName(), reference.getName(); name != referenceName {
		// An equal mtime under another name is a coincidence that gives no information about the following entries.
		prefixLength, suffixLength := countCommonAffixes(name, referenceName)
		cost += nameCost + len(name) - prefixLength - suffixLength + modTimeCost
	} else if !entry.ModTime.Equal(reference.ModTime) {
		cost += modTimeCost
	}
	if !entry.hasEqualAttributes(reference) {
		cost += attributesCost + len(entry.LinkTarget)
	}
	if entry.Object() != reference.Object() {
		cost += contentCost
	}
	return cost
}
