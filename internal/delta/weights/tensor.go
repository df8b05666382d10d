package weights

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

// Tensor is an array in a model file. It is only a hint for the encoder: any value gives a correct payload.
type Tensor struct {
	Name       string
	Start, End int64
	// RowSize is the size in bytes of one index of the first dimension, or 0 if the file does not state it.
	RowSize int64
	// typeName is a key of formatsByName, or another type, or "" if the file does not state it.
	typeName string
}

// formatsByName has the type names of safetensors.
var formatsByName = map[string]formatID{"F32": formatFloat32, "F16": formatFloat16, "BF16": formatBFloat16, "I8": formatInt8, "U8": formatUint8}

const (
	maxTensorCount = 1 << 16
	// maxHeaderSize limits the header of a safetensors file.
	maxHeaderSize = 16 << 20
)

// ListTensors returns, in order, the tensors of a safetensors, ONNX or npy file, or of a zip file such as a PyTorch
// checkpoint. It reads only headers, and returns nil for any other or unreadable file.
func ListTensors(file io.ReaderAt, size int64) (tensors []Tensor) {
	prefix := readRange(file, 0, 16)
	switch {
	case len(prefix) < 16:
	case bytes.HasPrefix(prefix, []byte("PK\x03\x04")):
		tensors = listZipMembers(file, size)
	case bytes.HasPrefix(prefix, npyMagic):
		tensors = []Tensor{skipNpyHeader(file, Tensor{End: size})}
	case prefix[8] == '{':
		tensors = listSafetensors(file, binary.LittleEndian.Uint64(prefix))
	case prefix[0] == 1<<3: // The ir_version of an ONNX ModelProto.
		tensors = listInitializers(file, size)
	}

	slices.SortFunc(tensors, func(left, right Tensor) int {
		return cmp.Or(cmp.Compare(left.Start, right.Start), strings.Compare(left.Name, right.Name))
	})
	var position int64
	return slices.DeleteFunc(tensors, func(current Tensor) bool {
		if current.Start < position || current.End <= current.Start || current.End > size {
			return true
		}
		position = current.End
		return false
	})
}

// readRange returns fewer than size bytes at the end of the file and after an error.
func readRange(file io.ReaderAt, offset, size int64) []byte {
	buffer := make([]byte, size)
	count, _ := file.ReadAt(buffer, offset)
	return buffer[:count]
}

func (t *Tensor) setRowCount(rowCount int64) {
	if rowCount > 0 && (t.End-t.Start)%rowCount == 0 {
		t.RowSize = (t.End - t.Start) / rowCount
	}
}

func listSafetensors(file io.ReaderAt, headerSize uint64) (tensors []Tensor) {
	var header map[string]struct {
		Type    string   `json:"dtype"`
		Shape   []int64  `json:"shape"`
		Offsets [2]int64 `json:"data_offsets"`
	}
	if headerSize > maxHeaderSize || json.Unmarshal(readRange(file, 8, int64(headerSize)), &header) != nil {
		return nil
	}

	dataStart := 8 + int64(headerSize)
	for name, entry := range header {
		current := Tensor{Name: name, Start: dataStart + entry.Offsets[0], End: dataStart + entry.Offsets[1], typeName: entry.Type}
		if len(entry.Shape) > 0 {
			current.setRowCount(entry.Shape[0])
		}
		tensors = append(tensors, current)
	}
	return tensors
}

func listZipMembers(file io.ReaderAt, size int64) (tensors []Tensor) {
	archive, err := zip.NewReader(file, size)
	if err != nil || len(archive.File) > maxTensorCount {
		return nil
	}
	for _, member := range archive.File {
		// PyTorch names the top directory after the file.
		_, name, isCheckpointData := strings.Cut(member.Name, "/data/")
		if member.Method != zip.Store || (!isCheckpointData && !strings.HasSuffix(member.Name, ".npy")) {
			continue
		}
		if start, err := member.DataOffset(); err == nil {
			tensors = append(tensors, skipNpyHeader(file, Tensor{Name: cmp.Or(name, member.Name), Start: start, End: start + int64(member.CompressedSize64)}))
		}
	}
	return tensors
}

var (
	npyMagic        = []byte("\x93NUMPY\x01\x00")
	npyShapePattern = regexp.MustCompile(`'fortran_order': False, 'shape': \((\d+),`)
)

func skipNpyHeader(file io.ReaderAt, current Tensor) Tensor {
	header := readRange(file, current.Start, 128)
	if len(header) < 128 || !bytes.HasPrefix(header, npyMagic) {
		return current
	}
	current.Start += int64(len(npyMagic)) + 2 + int64(binary.LittleEndian.Uint16(header[len(npyMagic):]))
	if match := npyShapePattern.FindSubmatch(header); match != nil {
		rowCount, _ := strconv.ParseInt(string(match[1]), 10, 64) // An overflow divides no size.
		current.setRowCount(rowCount)
	}
	return current
}

// visitFields calls visit for each field of the protocol buffer from start to end, until it is invalid. value is that
// of a varint, or the size of the content at offset.
func visitFields(file io.ReaderAt, start, end int64, visit func(number protowire.Number, value, offset int64)) {
	for count := 0; start < end && count < 4*maxTensorCount; count++ {
		data := readRange(file, start, min(2*binary.MaxVarintLen64, end-start))
		number, wireType, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 || (wireType != protowire.VarintType && wireType != protowire.BytesType) {
			return
		}
		value, valueSize := protowire.ConsumeVarint(data[tagSize:])
		offset := start + int64(tagSize+valueSize)
		exceedsMessage := wireType == protowire.BytesType && value > uint64(end-offset)
		if valueSize < 0 || exceedsMessage {
			return
		}

		if start = offset; wireType == protowire.BytesType {
			start += int64(value)
		} else {
			offset = 0
		}
		visit(number, int64(value), offset)
	}
}

// listInitializers follows the field numbers of onnx.proto.
func listInitializers(file io.ReaderAt, size int64) (tensors []Tensor) {
	const graphField, initializerField = 7, 5
	visitFields(file, 0, size, func(number protowire.Number, graphSize, graphStart int64) {
		if number != graphField || graphStart == 0 {
			return
		}
		visitFields(file, graphStart, graphStart+graphSize, func(number protowire.Number, size, start int64) {
			if number == initializerField && start > 0 && len(tensors) < maxTensorCount {
				tensors = append(tensors, readInitializer(file, start, start+size))
			}
		})
	})
	return tensors
}

var onnxTypeNames = map[int64]string{1: "F32", 2: "U8", 3: "I8", 10: "F16", 16: "BF16"}

func readInitializer(file io.ReaderAt, start, end int64) (current Tensor) {
	const dimensionField, typeField, floatDataField, nameField, rawDataField, maxNameSize = 1, 2, 4, 8, 9, 256
	var rowCount int64
	visitFields(file, start, end, func(number protowire.Number, value, offset int64) {
		switch isVarint := offset == 0; {
		case number == dimensionField && isVarint:
			rowCount = cmp.Or(rowCount, value)
		case number == typeField && isVarint:
			current.typeName = cmp.Or(onnxTypeNames[value], "other")
		case number == nameField && !isVarint:
			current.Name = string(readRange(file, offset, min(value, maxNameSize)))
		case (number == rawDataField || number == floatDataField) && !isVarint:
			current.Start, current.End = offset, offset+value
		}
	})
	current.setRowCount(rowCount)
	return current
}
