package gpu

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

const (
	// minCopiedSize is the size from which an equal piece is worth a reference to any entry.
	minCopiedSize = 256
	// A base in an entry of over distantSizeFactor times its size is slow to load, so it must share
	// distantFeatureCount more features than the other bases.
	distantSizeFactor   = 50
	distantFeatureCount = 4
	// Apart from the paired entries, a decoder expands at most expansionFactor bytes of bases for each plain byte
	// of the target, plus expansionAllowance.
	expansionFactor    = 8
	expansionAllowance = 64 << 20

	expectedUnitPieceCount = 16 << 10
)

// planner chooses the bases of the changed entries of one unit, in order.
type planner struct {
	base *baseIndex
	// earlier holds the pieces of the unit that a decoder has by now.
	earlier *pieceIndex
	cache   *entryCache
	// latest holds the latest entry of each family of architectures.
	latest    [4]*entrySummary
	plainSize int64
}

// entryPlan holds the choices for one entry.
type entryPlan struct {
	*planner
	target   *entrySummary
	expanded *expandedEntry
	// paired holds the entries for slotOld and slotSibling, or nil.
	paired       [pairedSlotCount]*entrySummary
	counterparts [pairedSlotCount][]*summary
}

// getFamily groups the architectures whose code is alike.
func getFamily(e *entrySummary) int {
	if e.isPTX {
		return 0
	}
	return 1 + arith.ToInt(e.architecture >= firstWideArchitecture) + arith.ToInt(e.architecture >= 100)
}

// planEntry pairs x, whose old version is expected at baseOffset.
func (p *planner) planEntry(x *expandedEntry, baseOffset int64) *entryPlan {
	plan := &entryPlan{planner: p, target: summarizeEntry(x), expanded: x}
	plan.paired[slotOld] = p.base.pairEntry(plan.target, baseOffset)
	latest := &p.latest[getFamily(plan.target)]
	if *latest != nil && (*latest).fatbinIndex == x.fatbinIndex {
		plan.paired[slotSibling] = *latest
	}
	*latest, p.plainSize = plan.target, p.plainSize+int64(x.plainSize)

	for slot, base := range plan.paired {
		plan.counterparts[slot] = findCounterparts(plan.target, base)
	}
	return plan
}

// planPiece must be called for each piece in order, just before it is coded.
func (p *entryPlan) planPiece(index int) (result piecePlan) {
	s := &p.target.pieces[index]
	bases := [slotCount]*summary{p.selectOld(s), p.selectSibling(s)}
	findCopySlot := func() int {
		return slices.IndexFunc(bases[:], func(base *summary) bool { return base != nil && base.contentHash == s.contentHash })
	}
	if findCopySlot() < 0 {
		bases[slotSimilar] = p.selectSimilar(s, bases[slotOld], bases[slotSibling])
	}
	p.earlier.addPiece(s)

	result = piecePlan{class: s.class, size: int(s.size), copySlot: findCopySlot()}
	if s.class == classMercury && result.copySlot < 0 {
		result.kernel = p.selectKernel(s)
	}
	for slot, base := range bases {
		// Beside a copy, only the paired entries are of use: they predict the compressor's matches.
		if base != nil && (result.copySlot < 0 || slot == result.copySlot || (slot < pairedSlotCount && base.owner == p.paired[slot])) {
			result.references[slot] = reference{base.owner.entry, int(base.index)}
		}
	}
	return result
}

// selectKernel returns the index of the kernel that predicts s, or 0.
func (p *entryPlan) selectKernel(s *summary) int {
	section, kernels := p.expanded.pieces[s.index], p.earlier.byName[nameKey{s.nameHash&^0xFF | uint64(classCode), p.target.architecture}]
	if len(kernels) == 0 || kernels[len(kernels)-1].owner != p.target ||
		!visitRecords(p.expanded.plain[section.start:section.end], func(mercuryRecord) {}) {
		return 0
	}
	return int(kernels[len(kernels)-1].index)
}

// keepAffordable returns base, or nil if loading it would exceed the budget of a decoder.
func (p *entryPlan) keepAffordable(base *summary) *summary {
	if base == nil || base.owner == p.target || slices.Contains(p.paired[:], base.owner) || p.cache.findIndex(base.owner.entry) >= 0 ||
		p.cache.expandedSize+int64(base.owner.plainSize) <= expansionFactor*p.plainSize+expansionAllowance {
		return base
	}
	return nil
}

func (p *entryPlan) selectOld(s *summary) *summary {
	old := p.counterparts[slotOld][s.index]
	if old == nil {
		old = p.base.findNamed(s)
	}
	if old == nil {
		old = p.base.findSimilar(s, nil, p.paired[slotOld])
	}
	return p.keepAffordable(old)
}

func (p *entryPlan) selectSibling(s *summary) *summary {
	sibling := p.counterparts[slotSibling][s.index]
	if sibling == nil || len(p.earlier.byName[nameKey{s.nameHash, p.target.architecture}]) > 0 {
		return p.keepAffordable(p.earlier.findNamed(s))
	}
	return sibling
}

func (p *entryPlan) selectSimilar(s, old, sibling *summary) *summary {
	for _, index := range [...]*pieceIndex{p.earlier, p.base.pieceIndex} {
		if equal := p.keepAffordable(index.byContent[s.contentHash]); equal != nil && s.size >= minCopiedSize {
			return equal
		}
	}

	similar := p.keepAffordable(p.earlier.findSimilar(s, sibling, p.target))
	isDistant := similar != nil && similar.owner != p.target && similar.owner.plainSize > distantSizeFactor*int(s.size)
	if isDistant && s.countSharedFeatures(similar) < distantFeatureCount+max(s.countSharedFeatures(old), s.countSharedFeatures(sibling)) {
		return nil
	}
	return similar
}
