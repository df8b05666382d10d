package bytecode

import (
	"encoding/binary"
	"fmt"
	"math"
)

// restorer reads an expanded form, and writes the file as it goes.
type restorer struct {
	*objectReader
	output  []byte
	maxSize int
	// instructionBudget limits the instructions of the code objects that are being read.
	instructionBudget int
}

// Restore appends the file to output, up to maxSize bytes in all. It accepts any input, and ignores bytes after the expanded form.
func Restore(output, expanded []byte, maxSize int) ([]byte, error) {
	reader, err := newObjectReader(expanded)
	if err != nil {
		return nil, err
	}
	r := restorer{reader, append(output, expanded[:headerSize]...), min(maxSize, len(output)+maxFileSize), 2 * maxInstructionCount}
	if r.restoreElement(byte(readInteger(r.input, 1)), 0); r.input.Err() != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, r.input.Err())
	}
	return r.output, nil
}

func (r *restorer) writeBytes(data ...byte) {
	if len(r.output)+len(data) > r.maxSize {
		r.setErrorf("the file exceeds the limit of %d bytes", r.maxSize)
		return
	}
	r.output = append(r.output, data...)
}

func (r *restorer) writeInteger(value uint32) {
	r.writeBytes(byte(value), byte(value>>8), byte(value>>16), byte(value>>24))
}

func (r *restorer) writeReference(index uint32) element {
	r.writeBytes(typeReference)
	r.writeInteger(index)
	return r.resolveIndex(index)
}

func (r *restorer) writeReferenceByHash(hash uint32) element {
	index, exists := r.byHash[hash]
	if !exists {
		r.setErrorf("no object has the hash %#x", hash)
	}
	return r.writeReference(index)
}

func (r *restorer) writeObject(o *object, addElements func()) element {
	r.writeBytes(o.kind)
	r.writeBytes(o.content...)
	return r.defineObject(o, addElements)
}

// writeName writes a name for which isRegularName holds.
func (r *restorer) writeName(name *object) element {
	name.setHash()
	if index, exists := r.byHash[name.hash]; exists {
		return r.writeReference(index)
	}
	return r.writeObject(name, func() {})
}

// restoreElement reads the element that starts with kind.
func (r *restorer) restoreElement(kind byte, depth int) element {
	switch {
	case !r.countObject(depth):
		return element{object: newPlaceholder()}
	case kind == typeReference:
		return r.writeReferenceByHash(readInteger(r.input, hashSize))
	case kind == typeRepeated:
		repeated, _ := r.readContent(byte(readInteger(r.input, 1)))
		repeated.setHash()
		return r.writeReferenceByHash(repeated.hash)
	case kind == typeIndex:
		return r.writeReference(readInteger(r.input, 4))
	case kind == typeName|flagReferenced:
		name, _ := r.readContent(kind)
		return r.writeName(name)
	case kind == typeLiteralName:
		kind = byte(readInteger(r.input, 1))
	}

	result, elementCount := r.readContent(kind)
	return r.writeObject(result, func() {
		if result.getType() == typeCode {
			r.restoreFields(result, depth+1)
		}
		for len(result.elements) < elementCount && r.input.Err() == nil {
			result.elements = append(result.elements, r.restoreElement(byte(readInteger(r.input, 1)), depth+1))
		}
	})
}

// codeListing is what follows typeInstructions. The locations of instructions are not set until the operands are known.
type codeListing struct {
	instructions []instruction
	locations    []encodedLocation
	names        []element
}

func (r *restorer) restoreFields(code *object, depth int) {
	var listing codeListing
	for index := 0; index < r.fieldCount && r.input.Err() == nil; index++ {
		if index == fieldLocations {
			r.lastLine += uint32(r.input.ReadSigned())
			r.writeInteger(r.lastLine)
		}
		kind := byte(readInteger(r.input, 1))
		if index == fieldInstructions && kind == typeInstructions && r.set != nil {
			listing, kind = r.readListing(), byte(readInteger(r.input, 1))
		}

		var field element
		switch {
		case len(listing.instructions) > 0 && index == fieldInstructions:
			field = r.writeDerivedObject(kind, newBytes(r.set.assembleCode(listing.instructions)))
		case len(listing.instructions) > 0 && index == fieldNames:
			field = r.writeDerivedObject(kind, newTuple(listing.names))
		case len(listing.instructions) > 0 && index == fieldLocations:
			var model locationModel
			for position, current := range listing.instructions {
				listing.instructions[position].location = model.decodeLocation(listing.locations[position], r.set.measureOperand(current, code.elements))
			}
			field = r.writeDerivedObject(kind, newBytes(r.set.assembleLocations(listing.instructions)))
		default:
			field = r.restoreElement(kind, depth)
		}
		code.elements = append(code.elements, field)
	}
	r.instructionBudget += len(listing.instructions)
}

func newBytes(data []byte) *object {
	return &object{kind: typeBytes, content: append(binary.LittleEndian.AppendUint32(nil, uint32(len(data))), data...)}
}

func newTuple(elements []element) *object {
	tuple := &object{kind: selectTupleType(len(elements)), content: binary.LittleEndian.AppendUint32(nil, uint32(len(elements))), elements: elements}
	if tuple.kind == typeSmallTuple {
		tuple.content = tuple.content[:1]
	}
	return tuple
}

// writeDerivedObject takes the type of a field whose content, bytes or a tuple of names, follows from a codeListing.
func (r *restorer) writeDerivedObject(kind byte, derived *object) element {
	if derived.setHash(); kind == typeReference {
		return r.writeReferenceByHash(derived.hash)
	}
	derived.kind |= kind & flagReferenced
	return r.writeObject(derived, func() {
		for index := 0; index < len(derived.elements) && r.countObject(0); index++ {
			derived.elements[index] = r.writeName(derived.elements[index].object)
		}
	})
}

func (r *restorer) readListing() (listing codeListing) {
	operands := operandReader{objectReader: r.objectReader, indexes: map[string]uint32{}}
	for opcode := byte(readInteger(r.input, 1)); opcode != endOfInstructions; opcode = byte(readInteger(r.input, 1)) {
		if opcode == r.set.extendedArgument {
			operands.readName(0)
			continue
		}
		current := instruction{opcode: opcode}
		if opcode >= r.set.firstWithArgument {
			current.argument = operands.readArgument(r.set.opcodes[opcode])
		}
		listing.instructions, listing.locations = append(listing.instructions, current), append(listing.locations, readLocation(r.input))
		if r.instructionBudget--; r.instructionBudget < 0 {
			r.setErrorf("nested code objects have over %d instructions", 2*maxInstructionCount)
		}
	}
	if len(operands.names) != len(operands.indexes) {
		r.setErrorf("%d names have indexes up to %d", len(operands.indexes), len(operands.names))
	}
	if listing.names = operands.names; r.input.Err() != nil {
		return codeListing{}
	}
	return listing
}

// operandReader is the inverse of operandWriter.
type operandReader struct {
	*objectReader
	// names has one object for each of indexes.
	names                  []element
	indexes                map[string]uint32
	nextName, nextConstant uint32
}

func (r *operandReader) readArgument(info opcodeInfo) uint32 {
	if info.operand == operandName {
		return r.readName(info.flagBits)
	}
	argument := uint32(r.input.ReadUnsigned(math.MaxUint32 + 1))
	if info.operand != operandConstant {
		return argument
	}
	if argument == constantNext {
		argument = r.nextConstant + 1
	}
	r.nextConstant = max(r.nextConstant, argument)
	return argument - 1
}

func (r *operandReader) readName(flagBits uint8) (argument uint32) {
	var buffer [math.MaxUint8 + 1]byte
	text, end := buffer[:0], byte(readInteger(r.input, 1))
	for ; end >= nameEndLimit && len(text) < math.MaxUint8; end = byte(readInteger(r.input, 1)) {
		text = append(text, end)
	}
	index, isKnown := r.indexes[string(text)]
	if !isKnown {
		if index = r.nextName; end&nameHasIndex != 0 {
			index += uint32(r.input.ReadSigned())
		}
		if index >= maxNameCount || getElement(r.names, int(index)).object != nil {
			r.setErrorf("index %d of a new name is taken or exceeds the limit of %d", index, maxNameCount)
			return 0
		}
		name := &object{kind: typeName | flagReferenced, content: append([]byte{byte(len(text))}, text...)}
		name.setHash()
		r.names = append(r.names, make([]element, max(int(index)+1-len(r.names), 0))...)
		r.names[index], r.indexes[string(text)], r.nextName = element{object: name}, index, index+1
	}
	return index<<flagBits | uint32(end%nameHasIndex)
}
