package manifest

import (
	"context"
	"errors"
	"fmt"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// A subset is a manifest with only some chunks of another, and placeholders for the directories above them.
// A diff between subsets costs a robot time in proportion to the change: it reads only those chunks of its bases,
// and builds the target's index pages from the new leaves and the digests of the first base's other leaves.

// Subsets holds the parts of a target and its bases that a diff needs.
type Subsets struct {
	Target *Manifest
	Bases  Bases
	// Layout is the input of Loader.LoadSubsets.
	Layout []byte
}

// chunkedManifest is a manifest in memory and a selection of its chunks.
type chunkedManifest struct {
	*Chunked
	isSelected []bool
}

func newChunkedManifest(m *Chunked) *chunkedManifest {
	return &chunkedManifest{Chunked: m, isSelected: make([]bool, len(m.chunks))}
}

// visitSelected calls visit with each entry of the selected chunks.
func (m *chunkedManifest) visitSelected(visit func(entry *Entry)) {
	for chunkIndex, content := range m.contents {
		for index := 0; index < len(content.entries) && m.isSelected[chunkIndex]; index++ {
			visit(&content.entries[index])
		}
	}
}

// selectChunksExcept selects the chunks that are not among the unselected ones of other.
func (m *chunkedManifest) selectChunksExcept(other *chunkedManifest) {
	isKept := map[object.Digest]bool{}
	for index, current := range other.chunks {
		isKept[current.key] = !other.isSelected[index]
	}
	for index, current := range m.chunks {
		m.isSelected[index] = m.isSelected[index] || !isKept[current.key]
	}
}

// selectObjects selects a chunk for each needed content that m has, and removes that content from needed.
func (m *chunkedManifest) selectObjects(needed *neededSet) {
	for index, content := range m.contents {
		m.isSelected[index] = m.isSelected[index] || needed.removeContents(content)
	}
}

// listGaps returns the possibly empty run of selected chunks before each unselected one, and the run at the end.
func (m *chunkedManifest) listGaps() []chunk {
	gaps := make([]chunk, 1)
	for index, current := range m.chunks {
		if last := &gaps[len(gaps)-1]; m.isSelected[index] {
			last.entries.end, last.entryPages.end, last.modTimePages.end = current.entries.end, current.entryPages.end, current.modTimePages.end
		} else {
			gaps = append(gaps, chunk{
				entries: span{current.entries.end, current.entries.end}, entryPages: span{current.entryPages.end, current.entryPages.end},
				modTimePages: span{current.modTimePages.end, current.modTimePages.end},
			})
		}
	}
	return gaps
}

// SelectSubsets returns the chunks in which the valid manifests target and bases[0] differ, and those of bases that
// hold the other contents of the former or the objects in isNeeded. It returns nil if that saves less than half of target.
func SelectSubsets(ctx context.Context, target *Chunked, bases []*Chunked, isNeeded map[object.Digest]bool) *Subsets {
	if len(bases) == 0 {
		return nil
	}
	maxEntryCount, changedCount := target.EntryCount()/2, 0
	for _, run := range target.ListUnsharedRuns(bases[0]) {
		changedCount += len(run.Entries)
	}
	if changedCount > maxEntryCount {
		return nil
	}

	chunkedTarget, chunkedBases := newChunkedManifest(target), make([]*chunkedManifest, len(bases))
	for index, base := range bases {
		chunkedBases[index] = newChunkedManifest(base)
	}
	selectChunks(chunkedTarget, chunkedBases, isNeeded)

	subsets := buildSubsets(chunkedTarget, chunkedBases)
	if len(subsets.Target.Entries) > maxEntryCount || !subsets.yieldsTarget(ctx, chunkedTarget, chunkedBases) {
		return nil
	}
	return subsets
}

// selectChunks leaves the same chunks unselected in target and in bases[0].
func selectChunks(target *chunkedManifest, bases []*chunkedManifest, isNeeded map[object.Digest]bool) {
	target.selectChunksExcept(bases[0])
	bases[0].selectChunksExcept(target)

	var needed neededSet
	for digest := range isNeeded {
		needed.addDigest(digest)
	}
	target.visitSelected(func(entry *Entry) { needed.addDigest(entry.Digest) })
	bases[0].visitSelected(func(entry *Entry) { delete(needed.digests, entry.Digest) })
	for _, base := range bases {
		base.selectObjects(&needed)
	}

	target.selectChunksExcept(bases[0])
	bases[0].selectChunksExcept(target)
}

// buildSubsets writes, for each base, its runs of pages, and for those of the first base also the target's entry counts.
func buildSubsets(target *chunkedManifest, bases []*chunkedManifest) *Subsets {
	subsets, targetGaps := &Subsets{Target: &Manifest{Config: target.config}}, target.listGaps()
	var layout wire.Writer
	for baseIndex, base := range bases {
		subset, previous := &Manifest{Config: base.config}, chunk{}
		for gapIndex, gap := range base.listGaps() {
			var replacement []Entry
			if baseIndex == 0 {
				replacement = target.copyEntries(targetGaps[gapIndex].entries)
			}
			if gap.entries.start == gap.entries.end && len(replacement) == 0 {
				continue
			}

			layout.WriteCount(1)
			writeSpan(&layout, gap.entryPages, previous.entryPages)
			writeSpan(&layout, gap.modTimePages, previous.modTimePages)
			subset.Entries, previous = appendWithAncestors(subset.Entries, base.copyEntries(gap.entries)), gap
			if baseIndex == 0 {
				previousCount := len(subsets.Target.Entries)
				subsets.Target.Entries = appendWithAncestors(subsets.Target.Entries, replacement)
				writeSpan(&layout, span{len(subsets.Target.Entries) - len(replacement), len(subsets.Target.Entries)}, span{end: previousCount})
			}
		}
		layout.WriteCount(0)
		detachHardlinks(subset.Entries)
		subsets.Bases = append(subsets.Bases, subset)
	}

	detachHardlinks(subsets.Target.Entries)
	if subsets.Layout = layout; len(subsets.Target.Entries) == 0 {
		subsets.Target.Entries = []Entry{newPlaceholder(RootPath)}
	}
	return subsets
}

func writeSpan(output *wire.Writer, current, previous span) {
	output.WriteCount(current.start - previous.end)
	output.WriteCount(current.end - current.start)
}

func readSpan(input *wire.Reader, previous span, limit int) span {
	start := previous.end + input.ReadCount(limit-previous.end)
	return span{start, start + input.ReadCount(limit-start)}
}

func newPlaceholder(path string) Entry {
	return Entry{Path: path, Type: TypeDirectory, ModTime: timestamp{}.toTime()}
}

// appendWithAncestors appends run to entries, after a placeholder for each directory above it that entries lacks.
func appendWithAncestors(entries, run []Entry) []Entry {
	if len(run) == 0 {
		return entries
	}
	if len(entries) == 0 && run[0].Path != RootPath {
		entries = append(entries, newPlaceholder(RootPath))
	}

	for _, ancestor := range listAncestors(run[0].Path) {
		if last := entries[len(entries)-1].Path; last != ancestor && !IsBelow(last, ancestor) {
			entries = append(entries, newPlaceholder(ancestor))
		}
	}
	return append(entries, run...)
}

// listAncestors returns the directories above path, from the top, without the root.
func listAncestors(path string) (ancestors []string) {
	for index := range len(path) {
		if path[index] == '/' {
			ancestors = append(ancestors, path[:index])
		}
	}
	return ancestors
}

// yieldsTarget tests the splice. It fails in rare trees, in which index pages do not reveal the ranks of their leaves.
func (e *Subsets) yieldsTarget(ctx context.Context, target *chunkedManifest, bases []*chunkedManifest) bool {
	layout := wire.NewReader(e.Layout)
	_, splice, err := Loader{Source: bases[0].source}.loadSubset(ctx, layout, bases[0].root, true)
	if err != nil {
		return false
	}
	encoded, err := splice.encodeTarget(e.Target)
	return err == nil && encoded.root == target.root
}

// Splice replaces runs of the leaves of a base with pages from the subset of a target.
type Splice struct {
	base *pageTree
	// replacements has the leaves of the base, and the entries of the subset that replace them.
	replacements []chunk
}

// LoadSubsets returns Subsets.Bases, given Subsets.Layout and the root digests of the bases.
func (l Loader) LoadSubsets(ctx context.Context, layout []byte, roots []object.Digest) (bases Bases, splice *Splice, err error) {
	input := wire.NewReader(layout)
	for index, root := range roots {
		subset, baseSplice, err := l.loadSubset(ctx, input, root, index == 0)
		if err != nil {
			return nil, nil, fmt.Errorf("load a subset of manifest %s: %w", root, err)
		}
		if bases = append(bases, subset); index == 0 {
			splice = baseSplice
		}
	}
	if err := input.CheckEnd(); err != nil || splice == nil {
		return nil, nil, errors.Join(fmt.Errorf("%w: subset layout for %d bases", ErrInvalid, len(roots)), err)
	}
	return bases, splice, nil
}

func (l Loader) loadSubset(ctx context.Context, layout *wire.Reader, root object.Digest, isFirst bool) (*Manifest, *Splice, error) {
	config, tree, err := l.loadTree(ctx, root)
	if err != nil {
		return nil, nil, err
	}

	subset, splice := &Manifest{Config: config}, &Splice{base: tree}
	var budget sizeBudget
	for run := (chunk{}); layout.ReadCount(1) == 1; {
		run.entryPages = readSpan(layout, run.entryPages, len(tree.entryPages))
		run.modTimePages = readSpan(layout, run.modTimePages, len(tree.modTimePages))
		if isFirst {
			run.entries = readSpan(layout, run.entries, MaxEntryCount)
		}
		entries, err := l.loadChunks(ctx, tree, run, &budget)
		if err != nil {
			return nil, nil, err
		}
		subset.Entries, splice.replacements = appendWithAncestors(subset.Entries, entries), append(splice.replacements, run)
	}
	detachHardlinks(subset.Entries)
	return subset, splice, nil
}

// encodeTarget returns the pages of the target that its base may lack.
func (s *Splice) encodeTarget(subset *Manifest) (*encodedManifest, error) {
	if err := subset.Validate(); err != nil {
		return nil, err
	}

	encoded, tree := newEncodedManifest(), &pageTree{}
	var previous chunk
	for _, run := range s.replacements {
		if run.entries.end > len(subset.Entries) {
			return nil, fmt.Errorf("%w: the subset has %d entries, expected at least %d", ErrInvalid, len(subset.Entries), run.entries.end)
		}
		leaves := buildLeaves(attachHardlinks(selectSpan(subset.Entries, run.entries)), encoded.addPage)
		tree.entryPages = append(append(tree.entryPages, s.base.entryPages[previous.entryPages.end:run.entryPages.start]...), leaves.entryPages...)
		tree.modTimePages = append(append(tree.modTimePages, s.base.modTimePages[previous.modTimePages.end:run.modTimePages.start]...), leaves.modTimePages...)
		previous = run
	}
	tree.entryPages = append(tree.entryPages, s.base.entryPages[previous.entryPages.end:]...)
	tree.modTimePages = append(tree.modTimePages, s.base.modTimePages[previous.modTimePages.end:]...)

	if len(tree.entryPages) == 0 || len(tree.modTimePages) == 0 {
		return nil, fmt.Errorf("%w: the subset leaves no page", ErrInvalid)
	}
	encoded.setRoot(buildRootPage(subset.Config, tree, encoded.addPage))
	return encoded, nil
}
