package bytecode

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	// endOfInstructions is the opcode of a cache, which no instruction has.
	endOfInstructions = 0
	// A name ends with a byte below nameEndLimit: the flags of the argument, plus nameHasIndex if the name's index follows. Otherwise that
	// is the same as before, or for a new name the one after the previous new name's.
	nameHasIndex = 4
	nameEndLimit = 8
	// A constant is constantNext, which is the one after the highest so far, or its index plus 1.
	constantNext = 0
)

// expander writes the expanded form.
type expander struct {
	version
	output  wire.Writer
	maxSize int
}

// Expand fills the capacity of buffer, or a new slice, with the expanded form of file, which has at most maxSize bytes.
func Expand(buffer, file []byte, maxSize int) ([]byte, error) {
	reader, err := newObjectReader(file)
	if err != nil {
		return nil, err
	}
	root := reader.unmarshalObject(0)
	if err := reader.input.CheckEnd(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	e := expander{reader.version, append(buffer[:0], file[:headerSize]...), maxSize}
	if e.writeElement(root); len(e.output) > maxSize {
		return nil, fmt.Errorf("%w: the expanded form exceeds the limit of %d bytes", ErrInvalid, maxSize)
	}
	return e.output, nil
}

func (e *expander) writeElement(current element) {
	switch {
	case len(e.output) > e.maxSize:
	case current.isRegularName():
		e.output = append(append(e.output, current.kind), current.content...)
	case current.occurrence == occursByHash && len(current.elements) == 0 && len(current.content) <= maxRepeatedSize:
		e.output = append(append(e.output, typeRepeated, current.kind), current.content...)
	case current.occurrence == occursByHash:
		e.output = binary.LittleEndian.AppendUint32(e.output, current.hash<<8|typeReference)
	case current.occurrence == occursByIndex:
		e.output = binary.LittleEndian.AppendUint32(append(e.output, typeIndex), current.index)
	default:
		if current.kind == typeName|flagReferenced {
			e.output = append(e.output, typeLiteralName)
		}
		e.output = append(append(e.output, current.kind), current.content...)
		e.writeElements(current.object)
	}
}

func (e *expander) writeElements(parent *object) {
	isCode := parent.getType() == typeCode
	hasInstructions := isCode && e.writeInstructions(parent.elements)
	for index, child := range parent.elements {
		if isCode && index == fieldLocations {
			e.output.WriteSigned(int64(int32(parent.lineStep)))
		}
		switch {
		case !hasInstructions || (index != fieldInstructions && index != fieldNames && index != fieldLocations):
			e.writeElement(child)
		case child.occurrence == occursByHash:
			e.output = append(e.output, typeReference)
		default:
			e.output = append(e.output, child.kind)
		}
	}
}

// measureOperand returns the expected width of the operand of current, in a code object with fields.
func (s *instructionSet) measureOperand(current instruction, fields []element) int32 {
	info := s.opcodes[current.opcode]
	if info.operand == operandOther {
		return 0
	}
	list := fields[[...]int{operandConstant: fieldConstants, operandLocal: fieldLocals, operandName: fieldNames}[info.operand]]
	if operand := getElement(list.elements, int(current.argument>>info.flagBits)); operand.object != nil {
		return int32(operand.measureSource())
	}
	return 0
}

// areNamesRegular reports whether Restore can rebuild the field fieldNames from the text of its names.
func areNamesRegular(names element) bool {
	if !names.isTuple() || names.getType() != selectTupleType(len(names.elements)) || names.occurrence == occursByIndex || len(names.elements) > maxNameCount {
		return false
	}
	isListed := map[*object]bool{}
	for _, name := range names.elements {
		if !name.isRegularName() || isListed[name.object] || slices.ContainsFunc(name.content[1:], func(character byte) bool { return character < nameEndLimit }) {
			return false
		}
		isListed[name.object] = true
	}
	return true
}

func selectTupleType(elementCount int) byte {
	if elementCount < 256 {
		return typeSmallTuple
	}
	return typeTuple
}

// writeInstructions writes nothing and returns false unless Restore can rebuild the instructions, the names and the locations.
func (e *expander) writeInstructions(fields []element) (isWritten bool) {
	const lengthSize = 4
	code, names, locations := fields[fieldInstructions], fields[fieldNames], fields[fieldLocations]
	if e.set == nil || code.getType() != typeBytes || code.occurrence >= occursByHash || locations.getType() != typeBytes || locations.occurrence == occursByIndex {
		return false
	}
	instructions := e.set.disassemble(code.content[lengthSize:], locations.content[lengthSize:])
	isIrregular := func(current instruction) bool {
		info := e.set.opcodes[current.opcode]
		return current.opcode == endOfInstructions || (info.operand == operandName && int(current.argument>>info.flagBits) >= len(names.elements))
	}
	if len(instructions) == 0 || slices.ContainsFunc(instructions, isIrregular) || !areNamesRegular(names) {
		return false
	}

	e.output = append(e.output, typeInstructions)
	operands, model := operandWriter{output: &e.output, names: names.elements, isUsed: make([]bool, len(names.elements))}, locationModel{}
	for index := 0; index < len(instructions) && len(e.output) <= e.maxSize; index++ {
		current := instructions[index]
		if e.output = append(e.output, current.opcode); current.opcode >= e.set.firstWithArgument {
			operands.writeArgument(e.set.opcodes[current.opcode], current.argument)
		}
		model.writeLocation(&e.output, current.location, e.set.measureOperand(current, fields))
	}
	// The names of code that the compiler has removed follow, as if they were arguments.
	for index := range names.elements {
		if !operands.isUsed[index] {
			e.output = append(e.output, e.set.extendedArgument)
			operands.writeArgument(opcodeInfo{operand: operandName}, uint32(index))
		}
	}
	e.output = append(e.output, endOfInstructions)
	return true
}

// operandWriter writes the arguments of one code object.
type operandWriter struct {
	output                 *wire.Writer
	names                  []element
	isUsed                 []bool
	nextName, nextConstant uint32
}

func (w *operandWriter) writeArgument(info opcodeInfo, argument uint32) {
	switch index := argument >> info.flagBits; {
	case info.operand == operandName:
		end := byte(argument - index<<info.flagBits)
		if *w.output = append(*w.output, w.names[index].content[1:]...); w.isUsed[index] || index == w.nextName {
			*w.output = append(*w.output, end)
		} else {
			*w.output = append(*w.output, end|nameHasIndex)
			w.output.WriteSigned(int64(index) - int64(w.nextName))
		}
		if !w.isUsed[index] {
			w.isUsed[index], w.nextName = true, index+1
		}
	case info.operand != operandConstant:
		w.output.WriteUnsigned(int64(argument))
	case index == w.nextConstant:
		w.output.WriteUnsigned(constantNext)
		w.nextConstant++
	default:
		w.output.WriteUnsigned(int64(index) + 1)
		w.nextConstant = max(w.nextConstant, index+1)
	}
}
