package weights

import "bytes"

// segment is an array of numbers in the target.
type segment struct {
	formatID   formatID
	start, end int
	alignment
	// rowLength is 0 unless the array is a matrix. kernelSize is at least 1.
	rowLength, kernelSize int
	// isTransposed means that the matrix is coded column by column.
	isTransposed bool
	// expectedSize is set only in an encoder that has sampled both orientations. It is the estimate for the worse one.
	expectedSize int
}

// alignment locates similar numbers in the base.
type alignment struct {
	hasBase      bool
	baseFormatID formatID
	baseStart    int
}

func (s segment) countNumbers() int { return (s.end - s.start) / formats[s.formatID].size }

func (s segment) getBaseEnd() int { return s.baseStart + s.countNumbers()*formats[s.baseFormatID].size }

// selectRange returns the part of s from one number's offset to another's.
func (s segment) selectRange(start, end int) segment {
	if s.hasBase {
		s.baseStart += (start - s.start) / formats[s.formatID].size * formats[s.baseFormatID].size
	}
	s.start, s.end = start, end
	return s
}

// minTensorSize is the size below which a segment's entry in the table costs more than it saves.
const minTensorSize = 64

// segmenter divides a target into segments.
type segmenter struct {
	aligner
	segments []segment
	// previous is the last array, also if it is unchanged.
	previous segment
}

// findSegments returns the arrays of target in order, except those that base has unchanged. target starts at offset
// in the file that has tensors. Outside of those, arrays are detected block by block.
func findSegments(base, target []byte, tensors []Tensor, offset int64) []segment {
	s := segmenter{aligner: aligner{base: base, target: target}}
	position := 0
	for _, tensor := range tensors {
		tensor.Start, tensor.End = tensor.Start-offset, tensor.End-offset
		if array, isNumeric := s.describeTensor(tensor); isNumeric {
			s.scanBlocks(position, array.start)
			s.addTensor(array, tensor)
			position = array.end
		}
	}
	s.scanBlocks(position, len(target))

	for index := range s.segments {
		s.segments[index].kernelSize = selectKernelSize(s.segments[index], base, target)
		s.segments[index].selectOrientation(base, target)
	}
	return s.segments
}

// describeTensor returns the whole numbers of tensor that are within the target, without their alignment.
func (s *segmenter) describeTensor(tensor Tensor) (array segment, isNumeric bool) {
	start, end := int(max(tensor.Start, 0)), int(min(tensor.End, int64(len(s.target))))
	if end-start < minTensorSize {
		return segment{}, false
	}

	id, isNumeric := formatsByName[tensor.typeName]
	if tensor.typeName == "" {
		if id, _, isNumeric = classifyBlock(s.target[max(start, (start+end-blockSize)/2):end]); !isNumeric {
			id, isNumeric = s.previous.formatID, s.previous.end > 0 && end-start < 4*blockSize
		}
	}
	size := formats[id].size
	start += int(tensor.Start-int64(start)) & (size - 1)
	end -= (end - start) % size
	return segment{formatID: narrowFormat(id, s.target[start:end]), start: start, end: end}, isNumeric
}

// addTensor separates the rest of a row that starts before the target.
func (s *segmenter) addTensor(array segment, tensor Tensor) {
	array.alignment = s.alignArray(array, s.previous)
	size := int64(formats[array.formatID].size)
	rowLength := tensor.RowSize / size
	if tensor.RowSize == 0 && !s.isUnchanged(array) {
		sample := readShapeSample(array, s.base, s.target, shapeSampleSize)
		rowLength = int64(sample.inferRowLength(int((int64(array.start)-tensor.Start)/size), int((tensor.End-tensor.Start)/size)))
	}
	if rowLength < minRowLength || rowLength > maxRowLength {
		s.addArray(array)
		return
	}

	rowSize := rowLength * size
	firstRowStart := min(array.start+int((rowSize-(int64(array.start)-tensor.Start)%rowSize)%rowSize), array.end)
	s.addArray(array.selectRange(array.start, firstRowStart))
	if array = array.selectRange(firstRowStart, array.end); array.countNumbers() >= 2*int(rowLength) {
		array.rowLength = int(rowLength)
	}
	s.addArray(array)
}

func (s *segmenter) isUnchanged(array segment) bool {
	return array.hasBase && bytes.Equal(s.target[array.start:array.end], s.base[array.baseStart:array.getBaseEnd()])
}

// addArray extends the last segment if neither is a matrix and array continues it.
func (s *segmenter) addArray(array segment) {
	if s.previous = array; array.start == array.end || s.isUnchanged(array) {
		return
	}
	if last := len(s.segments) - 1; last >= 0 && array.rowLength == 0 && s.segments[last].end == array.start &&
		s.segments[last].selectRange(array.start, array.end) == array {
		s.segments[last].end = array.end
	} else {
		s.segments = append(s.segments, array)
	}
}

// scanBlocks adds the arrays between start and end. Their bounds are exact only if they are those of the range.
func (s *segmenter) scanBlocks(start, end int) {
	for position := start; position < end; {
		if block, isNumeric := s.describeBlock(position, end); isNumeric {
			s.addArray(block)
			position = block.end
		} else {
			position += blockSize / 4
		}
	}

	if last := len(s.segments) - 1; last >= 0 && s.segments[last].start == start && s.segments[last].end == end {
		array := &s.segments[last]
		array.rowLength = readShapeSample(*array, s.base, s.target, shapeSampleSize).inferRowLength(0, array.countNumbers())
	}
}

// describeBlock returns the segment for the block at position. A block that cannot be classified continues the
// previous array if it is the short last one, or if it resembles its base, as nearly constant numbers do.
func (s *segmenter) describeBlock(position, end int) (block segment, isNumeric bool) {
	isAdjacent := position > 0 && s.previous.end == position
	if size := formats[s.previous.formatID].size; isAdjacent && s.previous.hasBase && end-position >= size {
		block = s.previous.selectRange(position, position+min(blockSize, end-position)&^(size-1))
		block.rowLength = 0
		if narrowFormat(block.formatID, s.target[block.start:block.end]) == block.formatID && s.estimateCost(block) <= acceptableCost {
			return block, true
		}
	}

	id, offset, isClassified := classifyBlock(s.target[position:end])
	if !isClassified {
		id, offset = s.previous.formatID, 0
	}
	size := min(blockSize, end-position-offset) &^ (formats[id].size - 1)
	if size == 0 || (!isClassified && (!isAdjacent || end-position >= blockSize || end < len(s.target))) {
		return segment{}, false
	}
	block = segment{start: position + offset, end: position + offset + size}
	block.formatID = narrowFormat(id, s.target[block.start:block.end])
	block.alignment = s.alignArray(block, s.previous)
	return block, true
}
