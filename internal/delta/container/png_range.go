package container

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sort"

	"github.com/wisp-registry/wisp/internal/wire"
)

// Only a whole PNG file has a joined form. A range of one is expanded in the stripped form: the file without the separators
// between its IDAT chunks, each of which has a checksum, a length and a type. It is part of the record format.

// maxSeparatorCount limits the chunks that are stripped. Later ones interrupt the stream.
const maxSeparatorCount = 1 << 20

// separatorList has the ascending offsets of the separators of a file.
type separatorList []int64

// readSeparators returns the separators that end within the first size bytes of file, and whether that is a PNG file.
func readSeparators(file io.ReaderAt, size int64) (separators separatorList, isImage bool, err error) {
	signature := make([]byte, min(int64(len(pngSignature)), size))
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, size), signature); err != nil || string(signature) != pngSignature {
		return nil, false, err
	}

	offset := int64(len(signature))
	input, followsData := bufio.NewReaderSize(io.NewSectionReader(file, offset, size-offset), pointInterval), false
	for offset+pngChunkHeader <= size && len(separators) < maxSeparatorCount {
		header, err := input.Peek(pngChunkHeader)
		if err != nil {
			return nil, true, err
		}
		isData, chunkSize := hasSignature(header, 4, pngDataType), pngChunkFieldSize+int64(binary.BigEndian.Uint32(header))
		if followsData && isData {
			separators = append(separators, offset-crc32.Size)
		}
		if offset += chunkSize; offset > size || (followsData && !isData) {
			break
		} else if _, err := input.Discard(int(chunkSize)); err != nil {
			return nil, true, err
		}
		followsData = isData
	}
	return separators, true, nil
}

// stripOffset converts an offset of the file that is not within a separator to one of the stripped form.
func (l separatorList) stripOffset(offset int64) int64 {
	count, _ := slices.BinarySearch(l, offset)
	return offset - pngChunkFieldSize*int64(count)
}

// countBefore returns the number of separators that precede the byte at an offset of the stripped form.
func (l separatorList) countBefore(strippedOffset int64) int {
	return sort.Search(len(l), func(index int) bool { return l[index]-pngChunkFieldSize*int64(index) > strippedOffset })
}

// restoreOffset is the inverse of stripOffset.
func (l separatorList) restoreOffset(strippedOffset int64) int64 {
	return strippedOffset + pngChunkFieldSize*int64(l.countBefore(strippedOffset))
}

// stripFile returns the stripped form of file.
func (l separatorList) stripFile(file io.ReaderAt) io.ReaderAt {
	if len(l) == 0 {
		return file
	}
	return strippedFile{file, l}
}

type strippedFile struct {
	file       io.ReaderAt
	separators separatorList
}

func (f strippedFile) ReadAt(buffer []byte, offset int64) (total int, err error) {
	index := f.separators.countBefore(offset)
	for offset += pngChunkFieldSize * int64(index); total < len(buffer) && err == nil; index++ {
		part, count := buffer[total:], 0
		if index < len(f.separators) {
			part = part[:min(int64(len(part)), f.separators[index]-offset)]
		}
		count, err = f.file.ReadAt(part, offset)
		total, offset = total+count, offset+int64(count)+pngChunkFieldSize
	}
	return total, err
}

// stripInput returns the same range in the stripped form.
func (l separatorList) stripInput(input Input) Input {
	if len(l) == 0 {
		return input
	}
	start, end := l.stripOffset(input.Offset), l.stripOffset(input.Offset+input.Length)
	stripped := Input{File: l.stripFile(input.File), Offset: start, Length: end - start}
	if input.Index != nil {
		stripped.Index = &Index{points: convertPoints(input.Index.points, l.stripOffset)}
	}
	return stripped
}

// convertPoints returns points with the offsets that convertOffset yields.
func convertPoints(points []splitPoint, convertOffset func(int64) int64) []splitPoint {
	converted := slices.Clone(points)
	for index, point := range points {
		offset := convertOffset(point.offset)
		converted[index].offset, converted[index].lookback = offset, offset-convertOffset(point.offset-point.lookback)
	}
	return converted
}

// describeSeparators returns the start of a record of imageRangeFormatVersion.
func describeSeparators(target Input) (wire.Writer, error) {
	data, err := target.readRange(nil, int(target.Length))
	if err != nil {
		return nil, err
	}
	separators := target.Index.getSeparators()
	first, _ := slices.BinarySearch(separators, target.Offset)
	end, _ := slices.BinarySearch(separators, target.Offset+target.Length)

	record, position := wire.Writer{imageRangeFormatVersion}, 0
	record.WriteCount(end - first)
	for _, offset := range separators[first:end] {
		start := int(offset - target.Offset)
		separator := data[start:][:pngChunkFieldSize]
		maskChunkChecksum(separator, data[position:start])
		record.WriteCount(start - position)
		record.WriteRaw(separator[:pngChunkFieldSize-len(pngDataType)])
		position = start + pngChunkFieldSize
	}
	return record, nil
}

// targetSeparator is an entry of a record of imageRangeFormatVersion.
type targetSeparator struct {
	// gapSize is the number of bytes since the previous separator.
	gapSize int
	// fields has the masked checksum and the length.
	fields []byte
}

// parseImageRangeRecord returns the separators of the target, and the record of the stripped ranges.
func parseImageRangeRecord(record []byte) (separators []targetSeparator, strippedRecord []byte, err error) {
	reader := wire.NewReader(record[1:])
	for count := reader.ReadCount(maxSeparatorCount); count > 0 && reader.Err() == nil; count-- {
		separators = append(separators, targetSeparator{reader.ReadCount(maxSkippedSize), reader.ReadRaw(pngChunkFieldSize - len(pngDataType))})
	}
	if strippedRecord = reader.ReadRaw(reader.Len()); reader.Err() == nil && isImageRangeRecord(strippedRecord) {
		reader.SetError(errors.New("record of a PNG range is nested"))
	}
	return separators, strippedRecord, reader.Err()
}

func isImageRangeRecord(record []byte) bool {
	return len(record) > 0 && record[0] == imageRangeFormatVersion
}

// stripBase returns the arguments of ExpandBase for the stripped form.
func stripBase(base Input, record []byte) (Input, []byte, error) {
	_, record, err := parseImageRangeRecord(record)
	if err != nil || base.Length <= 0 {
		return base, record, err
	}
	separators, _, err := readSeparators(base.File, base.Offset+base.Length)
	return separators.stripInput(base), record, err
}

// insertSeparators is the inverse of stripping. It works in place if stripped has the capacity.
func insertSeparators(stripped []byte, separators []targetSeparator) ([]byte, error) {
	inputEnd, start := len(stripped), 0
	for _, separator := range separators {
		start += separator.gapSize
	}
	if start > inputEnd {
		return nil, fmt.Errorf("separator at offset %d exceeds the stripped size %d", start, inputEnd)
	}

	data := slices.Grow(stripped, pngChunkFieldSize*len(separators))[:inputEnd+pngChunkFieldSize*len(separators)]
	for index, separator := range slices.Backward(separators) {
		output := data[start+pngChunkFieldSize*index:]
		copy(output[pngChunkFieldSize:], data[start:inputEnd])
		copy(output[copy(output, separator.fields):], pngDataType)
		maskChunkChecksum(output, data[start-separator.gapSize:start])
		inputEnd, start = start, start-separator.gapSize
	}
	return data, nil
}
