package weights

import (
	"context"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

// A row sends up to one coefficient for each earlier row, so few long rows cost less than many short ones.

// The orientation is selected on up to 1/maxSampleDivisor of the rows and of the columns, but minSampleCount numbers. The columns are
// about bandCount evenly spaced ranges.
const (
	maxSampleDivisor = 4
	minSampleCount   = 1 << 14
	bandCount        = 8
	// A correction encodes all matrices again, so it must save this fraction of its own.
	minSavingDivisor = 16
	// minColumnLength excludes a wide matrix whose columns are too short to pay for their coefficients.
	minColumnLength = 32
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

// measureMatrix returns the bytes of current alone in the given orientation.
func measureMatrix(current segment, base, target []byte, isTransposed bool) int {
	numbers := &matrixCoder{coder: arith.NewEncoder()}
	current.isTransposed = isTransposed
	numbers.codeMatrix(current, base, target)
	return numbers.coder.Len()
}

// selectOrientation encodes a sample of a matrix in both orientations. The shape alone does not decide, because only rows have
// factors and kernels. It sets isTransposed and expectedSize.
func (s *segment) selectOrientation(base, target []byte) {
	if !s.canTranspose() || !s.hasBase || s.countNumbers()/s.rowLength < min(s.rowLength/2, minColumnLength) {
		return
	}

	divisor := maxSampleDivisor
	for divisor > 1 && s.countNumbers() < minSampleCount*divisor*divisor {
		divisor--
	}
	rowCount, sample := s.countNumbers()/s.rowLength, *s
	// A band has whole kernels.
	bandLength := max(s.rowLength/divisor/bandCount/s.kernelSize, 1) * s.kernelSize
	copyBands := func(matrix []byte, size int) (bands []byte) {
		for index := range rowCount / divisor {
			row := matrix[(index*divisor+index%divisor)*s.rowLength*size:][:s.rowLength*size]
			start := len(bands)
			for first := 0; first+bandLength <= s.rowLength; first += divisor * bandLength {
				bands = append(bands, row[first*size:][:bandLength*size]...)
			}
			sample.rowLength = (len(bands) - start) / size
		}
		return bands
	}
	base, target = copyBands(base[s.baseStart:], formats[s.baseFormatID].size), copyBands(target[s.start:], formats[s.formatID].size)
	sample.start, sample.end, sample.baseStart = 0, len(target), 0
	if len(target) == 0 {
		return
	}

	byRows, byColumns := measureMatrix(sample, base, target, false), measureMatrix(sample, base, target, true)
	s.isTransposed, s.expectedSize = byColumns < byRows, max(byRows, byColumns)*s.countNumbers()/sample.countNumbers()
}

// correctOrientations turns each of segments that took more bytes than its sample suggested for the worse orientation, if that is
// shorter. It reports whether there is any.
func correctOrientations(ctx context.Context, segments []segment, sizes []int, base, target []byte) (isChanged bool) {
	for index := range segments {
		current, minSaving := &segments[index], sizes[index]/minSavingDivisor
		if current.expectedSize > 0 && sizes[index]-minSaving > current.expectedSize && ctx.Err() == nil &&
			measureMatrix(*current, base, target, !current.isTransposed) < sizes[index]-minSaving {
			current.isTransposed, isChanged = !current.isTransposed, true
		}
	}
	return isChanged
}
