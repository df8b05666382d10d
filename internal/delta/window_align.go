package delta

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/executable"
	"github.com/wisp-registry/wisp/internal/delta/match"
	"github.com/wisp-registry/wisp/internal/delta/parallel"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

const (
	// minPairedSectionSize is the size from which a section is matched only against its namesake in the base. That keeps
	// the index of the base dense.
	minPairedSectionSize = 8 << 20
	// minOuterMatchLength is the length from which a match outside the window is worth its bytes as a map of addresses.
	minOuterMatchLength = 64
)

// opaqueSections hold GPU code, which has its own codec and to which hardly any address refers.
var opaqueSections = []string{".nv_fatbin", "__nv_relfatbin", ".cask_resource"}

// rangePair is a range of the target with the range of the base in which its matches are sought.
type rangePair struct {
	baseStart, baseEnd, start, end int
	// name is that of the section, or empty.
	name string
}

func (p rangePair) isOpaque() bool { return slices.Contains(opaqueSections, p.name) }

// alignTarget sets the layout and the matches of m.target.
func (m *windowModel) alignTarget(ctx context.Context) error {
	m.targetLayout = executable.ParseLayout(m.target)
	for kind, table := range m.targetLayout.Derivations {
		if !m.containsDerivation(table) {
			m.targetLayout.Derivations[kind] = executable.Derivation{}
		}
	}
	if len(m.base) == 0 {
		return nil
	} else if pair, isFound := m.pairWindow(); isFound {
		return m.alignRange(ctx, m.base, m.target, pair)
	}

	normalized, err := scratch.New(m.SpoolDirectory, len(m.base)+len(m.target))
	if err != nil {
		return err
	}
	defer normalized.Close()
	base, target := normalized.Bytes[:len(m.base)], normalized.Bytes[len(m.base):]
	var baseErr, targetErr error
	parallel.RunTasks(func() { baseErr = m.normalizeBase(base) }, func() { targetErr = m.normalizeFile(target, m.target) })
	if err := errors.Join(baseErr, targetErr); err != nil {
		return err
	}

	for _, pair := range m.pairRanges() {
		if pair.isOpaque() {
			pair.start, pair.end = max(pair.start, m.Start), min(pair.end, m.End)
		}
		if err := m.alignRange(ctx, base, target, pair); err != nil {
			return err
		}
	}

	return m.realignTypeLinks(ctx)
}

// alignRange appends the matches of pair.
func (m *windowModel) alignRange(ctx context.Context, base, target []byte, pair rangePair) error {
	if pair.start >= pair.end {
		return nil
	}
	matches, err := match.Find(ctx, base[pair.baseStart:pair.baseEnd], target[pair.start:pair.end])
	for _, found := range matches {
		m.appendMatch(match.Match{TargetStart: found.TargetStart + int32(pair.start), BaseStart: found.BaseStart + int32(pair.baseStart), Length: found.Length})
	}
	return err
}

// pairWindow pairs the window alone if the matches of the rest of the file would not pay: if it is tiny, or lies within
// one section without addresses, as those between GPU units do.
func (m *windowModel) pairWindow() (_ rangePair, isFound bool) {
	const tinyWindowDivisor = 8192
	isTiny := m.End-m.Start < m.TargetSize/tinyWindowDivisor
	for _, pair := range append(m.pairRanges(), rangePair{baseEnd: len(m.base), end: len(m.target)}) {
		if (isTiny || pair.isOpaque() || pair.name == ".ldata") && pair.start <= m.Start && m.End <= pair.end {
			return rangePair{
				baseStart: max(min(pair.baseStart+m.Start-pair.start, pair.baseEnd+m.Start-pair.end)-minIndexMargin, pair.baseStart),
				baseEnd:   min(max(pair.baseStart+m.End-pair.start, pair.baseEnd+m.End-pair.end)+minIndexMargin, pair.baseEnd),
				start:     m.Start, end: m.End,
			}, true
		}
	}
	return rangePair{}, false
}

func (m *windowModel) normalizeBase(result []byte) error {
	for _, file := range m.files {
		if err := m.normalizeFile(result[file.start:file.end], m.base[file.start:file.end]); err != nil {
			return err
		}
	}
	return nil
}

func (m *windowModel) normalizeFile(result, content []byte) error {
	labels, err := scratch.New(m.SpoolDirectory, executable.MeasureLabels(content))
	if err != nil {
		return err
	}
	defer labels.Close()

	layout := executable.ParseLayout(content)
	layout.NormalizeInto(result, content, executable.ParseCompleteStructure(content, labels.Bytes))
	return nil
}

// pairRanges covers the target with its large sections and the ranges between them.
func (m *windowModel) pairRanges() (pairs []rangePair) {
	var previous rangePair
	baseSections := executable.ListSections(m.base[:m.files[0].end])
	for _, section := range executable.ListSections(m.target) {
		index := slices.IndexFunc(baseSections, func(other executable.Section) bool { return other.Name == section.Name })
		if len(m.files) > 1 || index < 0 || section.End-section.Start < minPairedSectionSize {
			continue
		}

		if namesake := baseSections[index]; section.Start >= previous.end && namesake.Start >= previous.baseEnd {
			between := rangePair{baseStart: previous.baseEnd, baseEnd: namesake.Start, start: previous.end, end: section.Start}
			previous = rangePair{namesake.Start, namesake.End, section.Start, section.End, section.Name}
			pairs = append(pairs, between, previous)
		}
	}
	return append(pairs, rangePair{baseStart: previous.baseEnd, baseEnd: len(m.base), start: previous.end, end: len(m.target)})
}

// appendMatch clips next to its base file, and joins it to the last match if it continues that. Outside the window,
// only the diagonals matter.
func (m *windowModel) appendMatch(next match.Match) {
	index := m.findFile(next.BaseStart)
	if index+1 < len(m.files) {
		if length := int32(m.files[index+1].start) - next.BaseStart; length < next.Length {
			defer m.appendMatch(match.Match{TargetStart: next.TargetStart + length, BaseStart: next.BaseStart + length, Length: next.Length - length})
		}
	}
	next.Length = min(next.Length, int32(m.files[index].end)-next.BaseStart)
	isOutside := func(start, end int) bool { return end <= m.Start || start >= m.End }
	isShortOuterMatch := next.Length < minOuterMatchLength && isOutside(int(next.TargetStart), next.TargetEnd())
	if next.Length <= 0 || isShortOuterMatch {
		return
	}

	if len(m.matches) > 0 {
		last := &m.matches[len(m.matches)-1]
		isAdjacent := last.TargetEnd() == int(next.TargetStart) || isOutside(last.TargetEnd(), int(next.TargetStart))
		if isAdjacent && last.Diagonal() == next.Diagonal() && m.findFile(last.BaseStart) == index {
			last.Length = int32(next.TargetEnd()) - last.TargetStart
			return
		}
	}
	m.matches = append(m.matches, next)
}
