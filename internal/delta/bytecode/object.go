package bytecode

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"

	"github.com/wisp-registry/wisp/internal/wire"
)

// The types of Python's module marshal that have a special meaning here.
const (
	typeCode       = 'c'
	typeBytes      = 's'
	typeName       = 'Z' // a short, interned ASCII string
	typeSmallTuple = ')'
	typeTuple      = '('
	typeReference  = 'r'
	// flagReferenced gives an object the next index, by which references name it.
	flagReferenced = 0x80
)

// The types that only the expanded form has. There, typeReference is followed by a hash, and typeName stands for a reference if the name
// has occurred.
const (
	// typeLiteralName precedes a name that does not follow that rule.
	typeLiteralName = 1
	// typeIndex is a reference by index, for an object whose hash is ambiguous.
	typeIndex = 2
	// typeInstructions replaces the first field of a code object. Its names and its locations then have only their type.
	typeInstructions = 3
	// typeRepeated precedes a copy of a small object without elements, and stands for a reference to it.
	typeRepeated    = 4
	maxRepeatedSize = 24

	hashSize = 3
)

// object is a marshaled value.
type object struct {
	// kind has flagReferenced.
	kind byte
	hash uint32
	// content has the bytes between kind and the elements.
	content  []byte
	elements []element
	// lineStep is the first line of a code object, less that of the previous one.
	lineStep uint32
}

// occurrence states how a file contains an object.
type occurrence uint8

const (
	occursFirst occurrence = iota
	// occursShadowing is the first occurrence of an object whose hash an earlier one has.
	occursShadowing
	// occursByHash is a reference to the latest object with its hash, and occursByIndex any other.
	occursByHash
	occursByIndex
)

// element is an occurrence of an object.
type element struct {
	*object
	occurrence occurrence
	// index is set in a reference.
	index uint32
}

func (o *object) getType() byte { return o.kind &^ flagReferenced }
func (o *object) isTuple() bool { return o.getType() == typeSmallTuple || o.getType() == typeTuple }

// isRegularName reports whether e is a name that is a reference exactly if it has occurred.
func (e element) isRegularName() bool {
	return e.kind == typeName|flagReferenced && (e.occurrence == occursFirst || e.occurrence == occursByHash)
}

// measureSource guesses the length of o in the source code, without quotes.
func (o *object) measureSource() int {
	switch o.getType() {
	case typeName, 'z':
		return len(o.content) - 1
	case 'i':
		return len(strconv.Itoa(int(int32(binary.LittleEndian.Uint32(o.content)))))
	case 'N', 'T':
		return len("None")
	case 'F':
		return len("False")
	}
	return 0
}

// setHash sets the hash of o, whose elements have theirs.
func (o *object) setHash() {
	hash := crc32.Update(uint32(o.getType()), crc32.IEEETable, o.content)
	for _, child := range o.elements {
		hash = (hash + child.hash) * 0x9E3779B1
	}
	o.hash = hash >> (32 - 8*hashSize)
}

// objectReader reads a file or an expanded one. It reports errors through input.
type objectReader struct {
	version
	input *wire.Reader
	// referenced is indexed like references. An element is nil while its object is being read.
	referenced []*object
	byHash     map[uint32]uint32
	// objectCount includes references.
	objectCount int
	lastLine    uint32
}

func newObjectReader(data []byte) (*objectReader, error) {
	parsed, isValid := parseVersion(data)
	if !isValid {
		return nil, fmt.Errorf("%w: header %x", ErrInvalid, data[:min(len(data), headerSize)])
	}
	return &objectReader{version: parsed, input: wire.NewReader(data[headerSize:]), byHash: map[uint32]uint32{}}, nil
}

func (r *objectReader) setErrorf(format string, arguments ...any) {
	r.input.SetError(fmt.Errorf(format, arguments...))
}

// readInteger reads up to 4 bytes in little-endian order.
func readInteger(input *wire.Reader, size int) uint32 {
	var encoded [4]byte
	copy(encoded[:], input.ReadRaw(size))
	return binary.LittleEndian.Uint32(encoded[:])
}

// readContent returns a new object without its elements, and their number.
func (r *objectReader) readContent(kind byte) (result *object, elementCount int) {
	start, size := *r.input, 0
	switch kind &^ flagReferenced {
	case 'N', 'F', 'T', '.', 'S':
	case 'i':
		size = 4
	case 'g':
		size = 8
	case 'y':
		size = 16
	case 'l':
		digitCount := int(int32(readInteger(r.input, 4)))
		size = 2 * max(digitCount, -digitCount)
	case typeName, 'z':
		size = int(readInteger(r.input, 1))
	case typeBytes, 't', 'u', 'a', 'A':
		size = int(readInteger(r.input, 4))
	case typeSmallTuple:
		elementCount = int(readInteger(r.input, 1))
	case typeTuple, '>':
		elementCount = int(readInteger(r.input, 4))
	case ':':
		elementCount = 3
	case typeCode:
		size, elementCount = r.countsSize, r.fieldCount
	default:
		r.setErrorf("unknown type %#x", kind)
	}
	if r.input.ReadRaw(size); r.input.Err() != nil {
		return newPlaceholder(), 0
	}
	return &object{kind: kind, content: start.ReadRaw(start.Len() - r.input.Len())}, elementCount
}

// newPlaceholder returns the result of a failed read.
func newPlaceholder() *object { return &object{kind: 'N'} }

// countObject reports whether reading can continue with an object at depth.
func (r *objectReader) countObject(depth int) bool {
	if r.objectCount++; r.objectCount > maxObjectCount || depth > maxDepth {
		r.setErrorf("object %d at depth %d exceeds the limits of %d and %d", r.objectCount, depth, maxObjectCount, maxDepth)
	}
	return r.input.Err() == nil
}

// defineObject gives o its index, calls addElements, and then makes o available to references.
func (r *objectReader) defineObject(o *object, addElements func()) element {
	index := len(r.referenced)
	if o.kind&flagReferenced != 0 {
		r.referenced = append(r.referenced, nil)
	}
	addElements()
	if o.setHash(); o.kind&flagReferenced == 0 {
		return element{object: o}
	}

	result := element{object: o}
	if _, exists := r.byHash[o.hash]; exists {
		result.occurrence = occursShadowing
	}
	r.referenced[index], r.byHash[o.hash] = o, uint32(index)
	return result
}

func (r *objectReader) resolveIndex(index uint32) element {
	if int(index) >= len(r.referenced) || r.referenced[index] == nil {
		r.setErrorf("reference %d to one of %d objects", index, len(r.referenced))
		return element{object: newPlaceholder()}
	}
	if target := r.referenced[index]; r.byHash[target.hash] == index {
		return element{target, occursByHash, index}
	}
	return element{r.referenced[index], occursByIndex, index}
}

// unmarshalObject reads an object of a file.
func (r *objectReader) unmarshalObject(depth int) element {
	kind := byte(readInteger(r.input, 1))
	if !r.countObject(depth) {
		return element{object: newPlaceholder()}
	} else if kind == typeReference {
		return r.resolveIndex(readInteger(r.input, 4))
	}
	result, elementCount := r.readContent(kind)
	return r.defineObject(result, func() {
		for index := 0; index < elementCount && r.input.Err() == nil; index++ {
			if result.getType() == typeCode && index == fieldLocations {
				line := readInteger(r.input, 4)
				result.lineStep, r.lastLine = line-r.lastLine, line
			}
			result.elements = append(result.elements, r.unmarshalObject(depth+1))
		}
	})
}
