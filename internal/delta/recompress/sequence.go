package recompress

import (
	"fmt"
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/lz"
)

// indexDivisor is the number of plain bytes for each unpredicted sequence below which the index is used. Indexing
// takes time for each plain byte, and saves bytes only for such sequences.
const indexDivisor = 400

// sequenceModel codes the matches of known plain bytes.
type sequenceModel struct {
	*arith.Mixer
	format        lz.Format
	plain         []byte
	bases         []baseCursor
	repeats       lz.Repeats
	blockEnd      int32
	lastBlockSize int

	usesIndex      bool
	index          matchIndex
	candidates     []candidate
	distanceBuffer [keyCount * rowSize]int32

	// history has one bit for each recent sequence, which is set if it was predicted.
	history int
	// baseRepeatCode is the repeat code that the latest result of predictSequence has in its base.
	baseRepeatCode int
	// lastCut is the number of bytes by which the previous unpredicted match could have been longer.
	lastCut                                               int
	escapeHistory, lastEscapeDistance, lastEscapeInterval int
	missRates                                             arith.MissRates
	repeatMissRates                                       [2 * (originRepeatMask + 1)]arith.MissRate
}

func (m *sequenceModel) startStream(stream Stream) {
	m.format, m.plain, m.bases, m.repeats = stream.Format, stream.Plain, nil, lz.InitialRepeats
	m.usesIndex, m.lastBlockSize = false, lz.MaxZstdBlockSize*arith.ToInt(stream.Format == lz.FormatZstd)
}

func (m *sequenceModel) loadBases(stream Stream) error {
	if stream.LoadBases == nil {
		return nil
	}
	bases, err := stream.LoadBases()
	for index := 0; index < len(bases) && err == nil; index++ {
		var cursor baseCursor
		cursor, err = newBaseCursor(bases[index], stream.Arena)
		m.bases = append(m.bases, cursor)
	}
	return err
}

// setPrediction makes the sequences that a matcher found in the current block the only base.
func (m *sequenceModel) setPrediction(sequences []lz.Sequence) {
	m.bases = []baseCursor{{Base: Base{Frame: &lz.Frame{Sequences: sequences}}, history: -1}}
}

func (m *sequenceModel) enableIndex(codeRanges []Range) {
	m.usesIndex = true
	m.index.reset(m.plain, codeRanges)
}

// isIndexUseful reports whether the bases miss many sequences of frame.
func (m *sequenceModel) isIndexUseful(frame *lz.Frame) bool {
	var predictions [MaxBaseCount]lz.Sequence
	position, missCount, limit := int32(0), 0, len(m.plain)/indexDivisor
	m.blockEnd = int32(len(m.plain))
	for index := 0; index < len(frame.Sequences) && missCount <= limit; index++ {
		s := frame.Sequences[index]
		m.predictSequence(position, &predictions)
		s.RepeatCode, position = 0, s.End()
		missCount += arith.ToInt(s != predictions[0] && s != predictions[1])
	}

	for index := range m.bases {
		m.bases[index].anchorIndex, m.bases[index].shift = 0, 0
	}
	return missCount > limit
}

// predictSequence sets the next sequence of each base, if it is a match in the target too. It returns that of the
// most reliable base, and a context for it.
func (m *sequenceModel) predictSequence(position int32, predictions *[MaxBaseCount]lz.Sequence) (best lz.Sequence, context int) {
	bestHistory := -1
	for index := range m.bases {
		base := &m.bases[index]
		s, baseDistance := base.findSequence(position)
		if predictions[index] = (lz.Sequence{}); s.Start < position || s.Start > m.blockEnd-s.Length {
			continue
		}

		limit := min(m.blockEnd, s.End()+1)
		length := m.measureMatch(s.Start, s.Distance, limit)
		if length < s.Length {
			s.Distance, length = baseDistance, m.measureMatch(s.Start, baseDistance, limit)
		}
		if length < s.Length {
			continue
		}
		if predictions[index] = s; base.history&0xFF > bestHistory {
			m.baseRepeatCode = int(base.Frame.Sequences[base.sequenceIndex].RepeatCode)
			best, bestHistory, context = s, base.history&0xFF, arith.ToInt(length > s.Length)*2+index
		}
	}
	return best, context*4 + arith.ToInt(predictions[0] == predictions[1]) + 2*arith.ToInt(predictions[0].Length > 0 && predictions[1].Length > 0)
}

// codeSequences codes block.Sequences. A decoder appends them, within the capacity of that slice.
func (m *sequenceModel) codeSequences(block *lz.Block) error {
	m.blockEnd = int32(block.End)
	for index, position := 0, int32(block.Start); position < m.blockEnd && m.Err() == nil; index++ {
		actual := lz.Sequence{Start: m.blockEnd}
		if !m.Decoding() && index < len(block.Sequences) {
			actual = block.Sequences[index]
		}
		s := m.codeMatch(lz.Sequence{Start: actual.Start, Length: actual.Length, Distance: actual.Distance}, position)
		if s.Start == m.blockEnd {
			break
		}
		if s.Length < m.format.MinMatchLength() || s.Length > m.blockEnd-s.Start || s.Distance <= 0 || s.Distance > s.Start ||
			(m.Decoding() && index == cap(block.Sequences)) {
			return fmt.Errorf("%w: sequence %d is out of range: %+v", lz.ErrInvalid, index, s)
		}

		if m.format == lz.FormatZstd {
			s.RepeatCode = m.codeRepeatCode(actual.RepeatCode, s.Distance, s.Start > position)
			m.repeats.AddSequence(s, s.Start > position)
		}
		if position = s.End(); m.Decoding() {
			block.Sequences = append(block.Sequences, s)
		}
	}
	return nil
}

// codeMatch codes the first sequence from position on, without its repeat code. Its start is m.blockEnd if only
// literals remain.
func (m *sequenceModel) codeMatch(actual lz.Sequence, position int32) lz.Sequence {
	var predictions [MaxBaseCount]lz.Sequence
	s, context := m.predictSequence(position, &predictions)
	isPredicted := s.Length > 0 && m.codePredictedFlag(s == actual, s, int(s.Start-position), context)
	if !isPredicted {
		s = m.codeUnpredicted(actual, position, s)
	}

	m.history = m.history<<1 | arith.ToInt(isPredicted)
	for index := range m.bases {
		m.bases[index].history = m.bases[index].history<<1 | arith.ToInt(predictions[index] == s)
	}
	return s
}

// codePredictedFlag codes whether the next sequence is s, which follows literalCount literals.
func (m *sequenceModel) codePredictedFlag(isPredicted bool, s lz.Sequence, literalCount, context int) bool {
	missRate := m.missRates.Find(1<<40 | bits.TrailingZeros64(^uint64(m.history))/4*16 | context)
	if missRate.IsRare() {
		isPredicted = missRate.CodeHit(m.Coder, isPredicted)
	} else {
		shape := (quantizeLength(s.Length)*4+min(literalCount, 3))*32 + arith.GetBitLength(int(s.Distance))
		repeatKey := 0
		for _, distance := range m.repeats {
			repeatKey = repeatKey*2 + arith.ToInt(distance == s.Distance)
		}
		m.SetFeatures(groupPredicted, m.history&0xFF*16+context, shape*4+m.history&3, bits.OnesCount64(uint64(m.history))*16+context,
			(repeatKey*4+m.baseRepeatCode)*2+min(literalCount, 1))
		isPredicted = m.CodeFlag(isPredicted, groupPredicted, 0)
	}
	missRate.Update(isPredicted)
	return isPredicted
}

// codeRepeatCode codes which of the repeat codes that yield distance was used, if any.
func (m *sequenceModel) codeRepeatCode(actual, distance int32, hasLiterals bool) int32 {
	for code := int32(1); code <= originRepeatMask; code++ {
		if m.repeats.GetDistance(code, hasLiterals) != distance {
			continue
		}
		missRate := &m.repeatMissRates[int(code)*2+arith.ToInt(hasLiterals)]
		isUsed := missRate.CodeHit(m.Coder, actual == code)
		if missRate.Update(isUsed); isUsed {
			return code
		}
	}
	return 0
}
