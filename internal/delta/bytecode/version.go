// Package bytecode converts a .pyc file of CPython 3.8 or later to a form that changes little between releases, and back. It runs no
// Python, and the conversions are part of the record format of package container.
//
// A .pyc file numbers its objects, its names and its lines, so one edit changes numbers throughout, and it stores the source range of each
// instruction in a separate table. The expanded form refers to objects by their content, and has each instruction together with its name
// and with its range relative to the previous ones.
package bytecode

import (
	"bytes"
	"encoding/binary"
	"errors"
)

const (
	headerSize = 16
	// These limits keep the memory of both directions, without their arguments and results, below about 20 MiB.
	maxFileSize         = 4 << 20
	maxObjectCount      = 1 << 16
	maxInstructionCount = 1 << 16
	maxNameCount        = 1 << 12
	maxDepth            = 200

	magicOf38, magicOf311, maxMagic = 3413, 3495, 4000
)

// ErrInvalid is wrapped by the errors for input that is not a .pyc file within the limits, or not an expanded one.
var ErrInvalid = errors.New("invalid Python bytecode")

// operandKind states what the argument of an instruction indexes.
type operandKind uint8

const (
	operandOther operandKind = iota
	operandConstant
	operandLocal
	operandName
)

type opcodeInfo struct {
	operand operandKind
	// flagBits low bits of the argument are not part of the index of a name.
	flagBits uint8
	// cacheCount code units of zeros follow the instruction.
	cacheCount uint8
}

// instructionSet describes one version from 3.11 on. The values are those of its module opcode.
type instructionSet struct {
	extendedArgument, firstWithArgument byte
	opcodes                             [256]opcodeInfo
}

func newInstructionSet(extendedArgument, firstWithArgument byte, constants, locals []byte, nameFlagBits, cacheCounts map[byte]uint8) *instructionSet {
	set := &instructionSet{extendedArgument: extendedArgument, firstWithArgument: firstWithArgument}
	for _, opcode := range constants {
		set.opcodes[opcode].operand = operandConstant
	}
	for _, opcode := range locals {
		set.opcodes[opcode].operand = operandLocal
	}
	for opcode, bitCount := range nameFlagBits {
		set.opcodes[opcode] = opcodeInfo{operand: operandName, flagBits: bitCount}
	}
	for opcode, count := range cacheCounts {
		set.opcodes[opcode].cacheCount = count
	}
	return set
}

// instructionSets is keyed by the magic numbers of 3.11 to 3.14. The instructions of any other version stay as they are.
var instructionSets = map[uint16]*instructionSet{
	magicOf311: newInstructionSet(144, 90, []byte{100, 172}, []byte{124, 125, 126, 135, 136, 137, 138, 139, 148},
		map[byte]uint8{90: 0, 91: 0, 95: 0, 96: 0, 97: 0, 98: 0, 101: 0, 106: 0, 108: 0, 109: 0, 116: 1, 160: 0},
		map[byte]uint8{25: 4, 60: 1, 92: 1, 95: 4, 106: 4, 107: 2, 116: 5, 122: 1, 160: 10, 166: 1, 171: 4}),
	3531: newInstructionSet(144, 90, []byte{100, 121, 172}, []byte{124, 125, 126, 127, 135, 136, 137, 138, 139, 143, 176},
		map[byte]uint8{90: 0, 91: 0, 95: 0, 96: 0, 97: 0, 98: 0, 101: 0, 106: 1, 108: 0, 109: 0, 116: 1, 141: 2, 175: 0},
		map[byte]uint8{25: 1, 60: 1, 92: 1, 93: 1, 95: 4, 106: 9, 107: 1, 116: 4, 122: 1, 123: 1, 141: 1, 171: 3}),
	3571: newInstructionSet(71, 45, []byte{83, 103}, []byte{64, 65, 84, 85, 86, 87, 89, 94, 109, 110},
		map[byte]uint8{63: 0, 66: 0, 67: 0, 74: 0, 75: 0, 82: 1, 90: 0, 91: 1, 92: 0, 93: 2, 108: 0, 113: 0, 114: 0},
		map[byte]uint8{5: 1, 39: 1, 40: 3, 45: 1, 53: 3, 58: 1, 59: 1, 72: 1, 77: 1, 82: 9, 91: 4, 93: 1, 97: 1, 98: 1, 99: 1, 100: 1, 104: 1, 108: 4, 117: 1}),
	3627: newInstructionSet(69, 44, []byte{82}, []byte{62, 63, 83, 84, 85, 86, 88, 90, 97, 111, 112},
		map[byte]uint8{61: 0, 64: 0, 65: 0, 72: 0, 73: 0, 80: 1, 91: 0, 92: 1, 93: 0, 96: 2, 110: 0, 115: 0, 116: 0},
		map[byte]uint8{38: 1, 39: 3, 44: 5, 52: 3, 55: 3, 56: 1, 57: 1, 70: 1, 75: 1, 80: 9, 92: 4, 96: 1, 100: 1, 101: 1, 102: 1, 103: 1, 106: 1, 110: 4, 119: 1}),
}

// The indexes of the fields of a code object. Its first line number precedes fieldLocations.
const (
	fieldInstructions = 0
	fieldConstants    = 1
	fieldNames        = 2
	fieldLocals       = 3
	fieldLocations    = 8
)

// version describes the code objects of a file.
type version struct {
	// A code object has countsSize bytes of integers, and then fieldCount objects.
	countsSize, fieldCount int
	// set is nil if the instructions are unknown.
	set *instructionSet
}

// parseVersion reads the header of a file or of an expanded one.
func parseVersion(data []byte) (_ version, isValid bool) {
	if len(data) <= headerSize || string(data[2:4]) != "\r\n" || data[headerSize]&^flagReferenced != typeCode {
		return version{}, false
	}
	magic := binary.LittleEndian.Uint16(data)
	if magic < magicOf311 {
		return version{countsSize: 24, fieldCount: 9}, magic >= magicOf38
	}
	return version{20, 10, instructionSets[magic]}, magic <= maxMagic
}

// HaveSameCode reports whether two .pyc files differ at most in their headers, as after a rebuild with another time.
func HaveSameCode(left, right []byte) bool {
	return IsWorthExpanding(left) && IsWorthExpanding(right) && bytes.Equal(left[headerSize:], right[headerSize:])
}

// IsWorthExpanding reports whether data seems to be a .pyc file of a suitable size.
func IsWorthExpanding(data []byte) bool {
	_, isValid := parseVersion(data)
	return isValid && len(data) <= maxFileSize
}
