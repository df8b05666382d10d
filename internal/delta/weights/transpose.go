package weights

import "github.com/wisp-registry/wisp/internal/delta/arith"

// A row sends up to one coefficient for each earlier row, so few long rows cost less than many short ones.

// The orientation is selected on a corner with up to 1/maxSampleDivisor of the rows and columns, but minSampleCount numbers.
const (
	maxSampleDivisor = 4
	minSampleCount   = 1 << 14
)

// canTranspose reports whether s is a matrix of whole rows whose columns are valid rows.
func (s segment) canTranspose() bool {
	return s.rowLength > 0 && s.countNumbers()%s.rowLength == 0 && s.countNumbers()/s.rowLength <= maxRowLength
}

// getCodedRowLength returns the length of the rows as a matrixCoder sees them.
func (s segment) getCodedRowLength() int {
	if s.isTransposed {
		return s.countNumbers() / s.rowLength
	}
	return s.rowLength
}

// copyTransposed copies a matrix with rows of rowLength numbers of size bytes.
func copyTransposed(destination, source []byte, rowLength, size int) []byte {
	rowCount := len(destination) / size / rowLength
	for row := range rowCount {
		for column := range rowLength {
			copy(destination[(column*rowCount+row)*size:][:size], source[(row*rowLength+column)*size:])
		}
	}
	return destination
}

// codeMatrix is codeSegment for any segment, in its orientation.
func (c *matrixCoder) codeMatrix(current segment, base, target []byte) {
	if !current.isTransposed {
		c.codeSegment(current, base, target)
		return
	}

	size := formats[current.formatID].size
	columns := segment{formatID: current.formatID, end: current.end - current.start, alignment: current.alignment, rowLength: current.getCodedRowLength(), kernelSize: 1}
	columns.baseStart = 0
	if current.hasBase {
		base = copyTransposed(make([]byte, columns.getBaseEnd()), base[current.baseStart:], current.rowLength, formats[current.baseFormatID].size)
	}

	numbers := make([]byte, columns.end)
	if c.coder.Decoding() {
		c.codeSegment(columns, base, numbers)
		copyTransposed(target[current.start:current.end], numbers, columns.rowLength, size)
	} else {
		c.codeSegment(columns, base, copyTransposed(numbers, target[current.start:], current.rowLength, size))
	}
}

// shouldTranspose encodes a corner of a matrix in both orientations. The shape alone does not decide, because
// only rows have factors and kernels.
func shouldTranspose(current segment, base, target []byte) bool {
	if !current.canTranspose() || !current.hasBase || 2*current.countNumbers()/current.rowLength < current.rowLength {
		return false
	}

	divisor := maxSampleDivisor
	for divisor > 1 && current.countNumbers() < minSampleCount*divisor*divisor {
		divisor--
	}
	rowCount, rowLength := current.countNumbers()/current.rowLength/divisor, current.rowLength/divisor
	copyCorner := func(matrix []byte, size int) (corner []byte) {
		for row := range rowCount {
			corner = append(corner, matrix[row*current.rowLength*size:][:rowLength*size]...)
		}
		return corner
	}
	base, target = copyCorner(base[current.baseStart:], formats[current.baseFormatID].size), copyCorner(target[current.start:], formats[current.formatID].size)
	current.start, current.end, current.baseStart, current.rowLength = 0, len(target), 0, rowLength

	measureSize := func(isTransposed bool) int {
		numbers := &matrixCoder{coder: arith.NewEncoder()}
		current.isTransposed = isTransposed
		numbers.codeMatrix(current, base, target)
		return len(numbers.coder.Finish())
	}
	return measureSize(true) < measureSize(false)
}
