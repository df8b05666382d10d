package delta

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/executable"
	"github.com/wisp-registry/wisp/internal/delta/match"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

// A window stream codes one range of an executable of any size, against whole base files that need not fit in memory.
// A header has the layout and the matches of the whole target, which tell where every address has moved. The content
// follows in units that share only the header, so they are coded concurrently. See docs/internals/delta-codec.md.

const (
	// WindowFormatVersion covers the framing of a window stream. FormatVersion covers its models.
	WindowFormatVersion = 1
	// MaxExecutableSize limits a target, and all its bases together. Offsets have 31 bits.
	MaxExecutableSize = 1<<31 - 1<<20
	// MaxBaseFileCount limits Window.BaseSizes.
	MaxBaseFileCount = 4

	maxWindowMatchCount = 1 << 21
	maxUnitCount        = 1 << 12
	// baseFileAlignment keeps the aligned fields of every base file aligned.
	baseFileAlignment = 4096
	// minIndexMargin is the least distance, around the base of a unit, within which repeats are found.
	minIndexMargin = 16 << 20
)

// Window is what encoder and decoder both know about a window stream.
type Window struct {
	// The stream yields the bytes from Start to End of a target of TargetSize bytes.
	TargetSize, Start, End int
	// BaseSizes has the size of each base file. The first is the previous version of the target.
	BaseSizes []int
	// SpoolDirectory holds temporary files. Empty means os.TempDir().
	SpoolDirectory string
}

// ListBaseOffsets returns where each base file starts in the one buffer that holds all, and the size of that buffer.
func (w Window) ListBaseOffsets() (offsets []int, size int) {
	for _, fileSize := range w.BaseSizes {
		offsets = append(offsets, (size+baseFileAlignment-1)&^(baseFileAlignment-1))
		size = offsets[len(offsets)-1] + fileSize
	}
	return offsets, size
}

// Validate returns an error if w exceeds the limits of a window stream.
func (w Window) Validate() error {
	_, baseSize := w.ListBaseOffsets()
	if w.Start < 0 || w.Start >= w.End || w.End > w.TargetSize || max(w.TargetSize, baseSize) > MaxExecutableSize || len(w.BaseSizes) > MaxBaseFileCount {
		return fmt.Errorf("range %d to %d of a target of %d bytes with bases of %d bytes: expected at most %d bases and %d bytes",
			w.Start, w.End, w.TargetSize, w.BaseSizes, MaxBaseFileCount, MaxExecutableSize)
	}
	return nil
}

// baseFile describes one base file in the offsets of the buffer that holds all.
type baseFile struct {
	start, end int
	layout     executable.Layout
	structure  executable.Structure
}

// windowModel is the state that the units of a window share. They only read it.
type windowModel struct {
	Window
	Alignment
	files   []baseFile
	offsets offsetMap
	labels  []*scratch.Buffer
}

// openWindowModel parses base, which has the files of window. The caller closes the result, also after an error.
func openWindowModel(window Window, base []byte) (*windowModel, error) {
	model := &windowModel{Window: window, Alignment: Alignment{base: base}}
	offsets, baseSize := window.ListBaseOffsets()
	if len(base) != baseSize {
		return model, fmt.Errorf("base: expected size %d, actual size %d", baseSize, len(base))
	}

	for index, start := range offsets {
		content := base[start:][:window.BaseSizes[index]]
		labels, err := scratch.New(window.SpoolDirectory, executable.MeasureLabels(content))
		if err != nil {
			return model, err
		}
		model.labels = append(model.labels, labels)

		file := baseFile{start, start + len(content), executable.ParseLayout(content), executable.ParseCompleteStructure(content, labels.Bytes)}
		if start > 0 {
			file.layout.Move(uint32(start))
			file.structure.Move(uint32(start))
		}
		model.files = append(model.files, file)
	}
	return model, nil
}

func (m *windowModel) closeLabels() {
	for _, labels := range m.labels {
		labels.Close()
	}
}

// findFile returns the index of the last base file that starts at or before offset.
func (m *windowModel) findFile(offset int32) int {
	return sort.Search(len(m.files), func(index int) bool { return m.files[index].start > int(offset) }) - 1
}

// codeHeader codes the layout and the matches of m, of which there are matchCount.
func (m *windowModel) codeHeader(f *fileCoder, coder *arith.Coder, matchCount int) error {
	f.stream, f.Alignment, f.size = newStream(coder, LevelBest, len(m.base)), m.Alignment, m.TargetSize
	f.fileNumber, f.maxMatchCount, f.maxOccurrenceCount = 1, matchCount, 1
	f.reserveTables(0, symbolsPerMatch*matchCount, 0)
	if len(m.files) > 0 {
		f.baseLayout = m.files[0].layout
	}
	f.codeLayout()
	f.codeMatchList()

	for _, current := range f.matches {
		if f.err == nil && int(current.BaseStart+current.Length) > m.files[m.findFile(current.BaseStart)].end {
			f.setErrorf("match at base offset %d exceeds its file", current.BaseStart)
		}
	}
	for _, table := range f.targetLayout.Derivations {
		if !m.containsDerivation(table) {
			f.setErrorf("derived table %v exceeds the range %d to %d", table, m.Start, m.End)
		}
	}
	if !f.flushOutput(1) {
		return f.err
	}
	m.Alignment, m.offsets = f.Alignment, newOffsetMap(f.matches, len(m.base))
	return nil
}

// containsDerivation reports whether table is absent, or lies within w together with its source.
func (w Window) containsDerivation(table executable.Derivation) bool {
	isInside := int(min(table.Start, table.SourceStart)) >= w.Start && int(table.Start)+table.PendingSize() <= w.End
	return table.Size == 0 || isInside
}

// unitHeader describes one unit, which starts where the previous one ends.
type unitHeader struct {
	start, end, encodedSize int
	level                   Level
}

// codeUnit codes the target range of unit.
func (m *windowModel) codeUnit(f *fileCoder, coder *arith.Coder, unit unitHeader) error {
	f.stream, f.Alignment, f.offsets = newStream(coder, unit.level, len(m.base)), *m.selectRange(unit.start, unit.end), m.offsets
	if len(m.base) == 0 { // Every byte is a symbol, which would overfill the smaller table of LevelFast.
		f.maxModelSize = largeTables.maxModelSize
	}
	f.fileNumber, f.flushed, f.offset, f.size = 1, unit.start, unit.start, unit.end

	f.indexBase(m.selectIndexedRange(f))
	for _, next := range f.matches {
		f.codeUnmatched(int(next.TargetStart))
		if index := m.findFile(next.BaseStart); index != int(f.baseIndex) {
			m.selectFile(f, index)
		}
		f.current = next
		f.recordMiss()
		f.codeMatched()
	}
	f.codeUnmatched(f.size)
	f.flushOutput(1)
	return f.err
}

func (m *windowModel) selectFile(f *fileCoder, index int) {
	f.baseIndex, f.baseLayout, f.structure, f.unitStart, f.unitEnd = uint32(index), m.files[index].layout, m.files[index].structure, 0, 0
}

// selectIndexedRange returns the part of the base around the longest match of f, and selects its file.
func (m *windowModel) selectIndexedRange(f *fileCoder) (start, end int) {
	if len(m.files) == 0 {
		return 0, 0
	}
	var longest match.Match
	if len(f.matches) > 0 {
		longest = slices.MaxFunc(f.matches, func(left, right match.Match) int { return cmp.Compare(left.Length, right.Length) })
	}

	index := m.findFile(longest.BaseStart)
	m.selectFile(f, index)
	file, margin := m.files[index], max(f.size-f.offset, minIndexMargin)
	clipOffset := func(offset int) int { return min(max(offset, file.start), file.end) }
	return clipOffset((f.offset + longest.Diagonal() - margin) &^ 3), clipOffset(f.size + longest.Diagonal() + margin)
}
