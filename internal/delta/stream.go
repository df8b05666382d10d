package delta

import (
	"encoding/binary"
	"time"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

// Groups of the symbol model. An unsigned integer takes two and a signed integer three.
const (
	groupUnsigned       = 0
	groupSigned         = 2
	groupFieldError     = 5
	groupReferenceError = 8
	groupDistance       = 11
	groupDifference     = 14
	groupTarget         = 15
	groupJumpTarget     = 16
	groupDiagonal       = 17
	groupLiteral        = arith.FirstPairedGroup // text and binary
	groupInstruction    = groupLiteral + 2       // matched and unmatched, for each part
)

// Groups of the flag model.
const (
	flagControl = iota
	flagInstruction
	flagReference
	flagLiteralReference
	flagByte
	flagFieldChanged
	flagFieldCandidate
	flagRepeat
	flagLayout
)

type settings struct {
	// Numbers of contexts for the bytes of instructions and for other unmatched bytes.
	instructionContexts, literalContexts int
	// hintCount predictors follow earlier occurrences of the preceding bytes or instructions.
	hintCount int
	// After repeatLength correct bytes in a row, a predictor's bytes are confirmed with one flag.
	repeatLength int
	// Each unmatched byte trains the model on primingFactor base bytes around it.
	primingFactor int
	tableSize     int
	// literalTime estimates the time to code one unmatched byte.
	literalTime time.Duration
}

var levelSettings = [...]settings{
	LevelFast:    {3, 3, 1, 16, 0, 4 << 20, 200},
	LevelDefault: {7, 6, 3, 32, 1, 16 << 20, 400},
	LevelBest:    {12, 11, 3, 256, 8, 16 << 20, 700},
}

// limitPriming returns how many bytes of a base may train the model.
func (s *settings) limitPriming(baseSize int) int { return min(baseSize, s.primingFactor<<18) }

const (
	historySize = 16 << 20
	// historyLocation marks a location as an index into the history instead of an offset in the base.
	historyLocation = MaxSize
	locationMask    = 2*historyLocation - 1
	occurrenceBits  = 22
)

// stream is the state that the files of a stream share. Encoder and decoder run the same code on it.
type stream struct {
	settings
	coder   *arith.Coder
	symbols *arith.SymbolModel
	*tables
	// outputSize is the number of target bytes coded so far.
	outputSize int
	// fileNumber keeps hash keys of different files apart.
	fileNumber uint32
}

// tables holds no pointers, so the garbage collector does not scan it.
type tables struct {
	flags arith.FlagModel
	// history is a ring buffer of the latest target bytes.
	history [historySize]byte
	// occurrences maps the hash of a context to the location that followed it, below 3 bits of checksum.
	occurrences [1 << occurrenceBits]uint32
	gates       [1 << 16]arith.Gate
	shifts      [1 << 18]shiftEntry
	classes     [1 << 12]fieldClass
	// changes records whether the latest occurrences of an instruction or operand changed.
	changes [1 << 16]uint8
}

func newStream(coder *arith.Coder, level Level) *stream {
	settings := levelSettings[level]
	return &stream{settings: settings, coder: coder, symbols: arith.NewSymbolModel(settings.tableSize), tables: new(tables)}
}

func (s *stream) findGate(group, context uint32) *arith.Gate {
	return &s.gates[arith.Hash(group, context)>>16]
}

func (s *stream) recordOccurrence(hash uint32, location int) {
	s.occurrences[hash>>(32-occurrenceBits)] = hash<<29 | uint32(location)
}

// findOccurrence returns the location last recorded for hash, or 0. It may stem from an earlier base.
func (s *stream) findOccurrence(hash uint32) int {
	if entry := s.occurrences[hash>>(32-occurrenceBits)] ^ hash<<29; entry <= locationMask {
		return int(entry)
	}
	return 0
}

// getOutputLocation returns the location of the next target byte.
func (s *stream) getOutputLocation() int { return historyLocation | s.outputSize&(historySize-1) }

// readHistory returns the 8 target bytes that end distance bytes before the next one.
func (s *stream) readHistory(distance int) (value uint64) {
	start := (s.outputSize - distance - 8) & (historySize - 1)
	if start <= historySize-8 {
		return binary.BigEndian.Uint64(s.history[start:])
	}
	for index := range 8 {
		value = value<<8 | uint64(s.history[(start+index)&(historySize-1)])
	}
	return value
}

// shiftEntry records how far the values with one key last moved.
type shiftEntry struct{ key, shift uint32 }

func (s *stream) findShift(key uint32) (shift uint32, found bool) {
	entry := s.shifts[key>>14]
	return entry.shift, entry.key == key
}

func (s *stream) recordShift(key, shift uint32) { s.shifts[key>>14] = shiftEntry{key, shift} }
