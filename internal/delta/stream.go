package delta

import (
	"encoding/binary"
	"time"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/executable"
)

// Groups of the symbol model. An unsigned integer takes two and a signed integer three.
const (
	groupUnsigned        = 0
	groupSigned          = 2
	groupFieldError      = 5
	groupReferenceError  = 8
	groupDistance        = 11
	groupDifference      = 14
	groupTarget          = 15
	groupJumpTarget      = 16
	groupDiagonal        = 17
	groupShortDifference = 18                     // groupDifference with fewer contexts
	groupLiteral         = arith.FirstPairedGroup // text and binary
	groupInstruction     = groupLiteral + 2       // matched and unmatched, for each part
)

// Groups of the flag model.
const (
	flagControl = iota
	flagInstruction
	_ // flagInstruction where a miss is expected
	flagReference
	flagLiteralReference
	flagByte
	flagFieldChanged
	_ // flagFieldChanged where a miss is expected
	flagFieldCandidate
	flagRepeat
	flagLayout
	flagByteGroup
	flagByteRepeat
	flagLongRepeat
	flagEstimate
	flagSymbol
	flagRun
)

// A flag that is set less than once in rarePeriod times is coded without mixing.
const rarePeriod = 128

type settings struct {
	// Numbers of contexts for the bytes of instructions and for other unmatched bytes.
	instructionContexts, literalContexts int
	// matchedContexts limits the contexts for the matched content of an executable. The later ones gain little.
	matchedContexts int
	// hintCount predictors follow earlier occurrences of the preceding bytes or instructions.
	hintCount int
	// After repeatLength correct bytes in a row, a predictor's bytes are confirmed with one flag.
	repeatLength int
	// Each unmatched byte trains the model on primingFactor base bytes around it.
	primingFactor int
	// literalTime estimates the time to code one unmatched byte.
	literalTime time.Duration
	tableLimits
}

type tableLimits struct {
	maxModelSize, maxHistorySize, maxOccurrenceCount, maxMatchCount int
	// tableMemory bounds the memory of these tables, including the smaller ones that they replace.
	tableMemory int
}

// getLabelBudget returns what remains of DecoderMemory for the labels of a base.
func (t *tableLimits) getLabelBudget() int {
	return DecoderMemory - t.tableMemory - executable.MaxBufferSize
}

var (
	largeTables = tableLimits{16 << 20, 16 << 20, 4 << 20, maxMatchCount, 64 << 20}
	fastTables  = tableLimits{4 << 20, 16 << 20, 4 << 20, maxMatchCount, largeTables.tableMemory}
	smallTables = tableLimits{8 << 20, 1 << 20, 512 << 10, maxSparseSymbolCount / symbolsPerMatch, 28 << 20}
)

var levelSettings = [...]settings{
	LevelFast:    {instructionContexts: 3, literalContexts: 3, matchedContexts: 6, hintCount: 1, repeatLength: 6, primingFactor: 1, literalTime: 350, tableLimits: fastTables},
	LevelDefault: {instructionContexts: 5, literalContexts: 5, matchedContexts: 6, hintCount: 3, repeatLength: 16, primingFactor: 1, literalTime: 650, tableLimits: largeTables},
	LevelBest:    {instructionContexts: 11, literalContexts: 11, matchedContexts: 10, hintCount: 3, repeatLength: 64, primingFactor: 8, literalTime: 1100, tableLimits: largeTables},
	LevelSparse:  {instructionContexts: 8, literalContexts: 7, matchedContexts: 10, hintCount: 3, repeatLength: 16, primingFactor: 1, literalTime: 650, tableLimits: smallTables},
}

// measurePriming returns how many bytes of the base of a may train the model for length unmatched bytes.
func (s *settings) measurePriming(a *Alignment, length int) int {
	factor := s.primingFactor
	if a.isExecutable() { // A larger factor gains under 1% there.
		factor = 1
	}
	return min(len(a.base), factor*min(length, 1<<18))
}

// stream is the state that the files of a stream share. Encoder and decoder run the same code on it.
// The lengths of its slices are powers of two.
type stream struct {
	settings
	coder *arith.Coder
	// historyLocation, a power of two, marks a location as an index into the history instead of an offset in the base.
	historyLocation int
	// locationBits is the bit length of historyLocation.
	locationBits uint32
	// history is a ring buffer of the latest target bytes.
	history []byte
	// occurrences maps the hash of a context to the location that followed it, below up to 3 bits of checksum.
	occurrences []uint32
	shifts      []shiftEntry
	symbols     arith.SymbolModel
	flags       arith.FlagModel
	// outputSize is the number of target bytes coded so far.
	outputSize int
	// symbolCount estimates how many symbols were coded, and modelSize is the table size that they have.
	symbolCount, modelSize int
	// fileNumber keeps hash keys of different files apart.
	fileNumber uint32
	rareFlags  [1 << 16]arith.RareFlag
	classes    [1 << 12]fieldClass
	// changes records whether the latest occurrences of an instruction, operand or byte string changed.
	changes [1 << 16]uint8
}

// newStream returns a stream whose bases have at most maxBaseSize bytes.
func newStream(coder *arith.Coder, level Level, maxBaseSize int) *stream {
	bitCount := getLengthContext(max(maxBaseSize, MaxSize) - 1)
	return &stream{settings: levelSettings[level], coder: coder, historyLocation: 1 << bitCount, locationBits: bitCount + 1}
}

// getLocationMask returns the largest location.
func (s *stream) getLocationMask() int { return 2*s.historyLocation - 1 }

// modelBytesPerSymbol sizes the table of the symbol model.
const modelBytesPerSymbol = 192

// reserveTables grows the tables for a file. Small tables are faster, so they start small.
// A table that grows loses its entries, so each grows in few, large steps.
func (s *stream) reserveTables(fileSize, symbolCount, occurrenceCount int) {
	s.symbolCount += symbolCount
	if size := min(1<<getLengthContext(s.symbolCount*modelBytesPerSymbol|1<<18), s.maxModelSize); size > s.modelSize {
		s.modelSize = min(max(size, 16*s.modelSize), s.maxModelSize)
		s.symbols.Resize(s.modelSize)
		s.flags.Resize(min(s.modelSize/4, 2<<20))
		s.shifts = arith.MakeTable[shiftEntry](min(s.modelSize/32, 1<<17))
	}
	if count := min(1<<getLengthContext(2*(s.symbolCount+occurrenceCount)|1<<14), s.maxOccurrenceCount); count > len(s.occurrences) {
		// The index is taken from the low bits of a hash, so entries stay valid in every repetition.
		grown := arith.MakeTable[uint32](count)
		for offset := 0; offset < count && len(s.occurrences) > 0; {
			offset += copy(grown[offset:], s.occurrences)
		}
		s.occurrences = grown
	}
	if size := min(1<<getLengthContext((s.outputSize+fileSize)|1<<10), s.maxHistorySize); size > len(s.history) {
		grown := arith.MakeTable[byte](min(max(size, 4*len(s.history)), s.maxHistorySize))
		copy(grown, s.history)
		s.history = grown
	}
}

func (s *stream) findRareFlag(group, context uint32) *arith.RareFlag {
	return &s.rareFlags[arith.Hash(group, context)>>16]
}

func (s *stream) recordOccurrence(hash uint32, location int) {
	s.occurrences[int(hash>>10)&(len(s.occurrences)-1)] = hash<<s.locationBits | uint32(location)
}

// loadOccurrence returns a location, or a value above getLocationMask if the checksum differs.
func (s *stream) loadOccurrence(hash uint32) uint32 {
	return s.occurrences[int(hash>>10)&(len(s.occurrences)-1)] ^ hash<<s.locationBits
}

// findOccurrence returns the location last recorded for hash, or 0. It may stem from an earlier base.
func (s *stream) findOccurrence(hash uint32) int {
	if entry := s.loadOccurrence(hash); int(entry) <= s.getLocationMask() {
		return int(entry)
	}
	return 0
}

// getOutputLocation returns the location of the next target byte.
func (s *stream) getOutputLocation() int { return s.historyLocation | s.outputSize&(len(s.history)-1) }

// readHistory returns the 8 target bytes that end distance bytes before the next one.
func (s *stream) readHistory(distance int) (value uint64) {
	start := (s.outputSize - distance - 8) & (len(s.history) - 1)
	if start <= len(s.history)-8 {
		return binary.BigEndian.Uint64(s.history[start:])
	}
	for index := range 8 {
		value = value<<8 | uint64(s.history[(start+index)&(len(s.history)-1)])
	}
	return value
}

// shiftEntry records how far the values with one key last moved.
type shiftEntry struct{ key, shift uint32 }

func (s *stream) findShift(key uint32) (shift uint32, found bool) {
	entry := s.shifts[int(key>>12)&(len(s.shifts)-1)]
	return entry.shift, entry.key == key
}

func (s *stream) recordShift(key, shift uint32) {
	s.shifts[int(key>>12)&(len(s.shifts)-1)] = shiftEntry{key, shift}
}
