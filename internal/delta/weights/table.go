package weights

import (
	"fmt"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/wire"
)

// An entry of the table starts with the format and hasBase, and from version 3 with these flags.
const (
	formatFlagCount = 16
	flagOtherFormat = formatFlagCount
	flagMatrix      = formatFlagCount << 1
	flagKernels     = formatFlagCount << 2
	flagTransposed  = formatFlagCount << 3
)

// predictBaseStart continues the alignment of the previous segment that has a base.
func predictBaseStart(previous segment, start int) int {
	return previous.getBaseEnd() + start - previous.end
}

func encodeSegments(segments []segment) (table wire.Writer) {
	var position int
	var aligned segment
	for _, current := range segments {
		hasOtherFormat := current.hasBase && current.baseFormatID != current.formatID
		table.WriteCount(int(uint32(current.formatID)<<1 | arith.ToBit(current.hasBase) | arith.ToBit(hasOtherFormat)*flagOtherFormat |
			arith.ToBit(current.rowLength > 0)*flagMatrix | arith.ToBit(current.kernelSize > 1)*flagKernels | arith.ToBit(current.isTransposed)*flagTransposed))
		table.WriteCount(current.start - position)
		table.WriteCount(current.countNumbers())
		position = current.end

		if current.hasBase {
			table.WriteSigned(int64(current.baseStart - predictBaseStart(aligned, current.start)))
			aligned = current
		}
		if hasOtherFormat {
			table.WriteCount(int(current.baseFormatID))
		}
		if current.rowLength > 0 {
			table.WriteCount(current.rowLength)
		}
	}
	return table
}

// decodeSegments also returns the number of target bytes that no segment covers.
func decodeSegments(data []byte, version, baseSize, targetSize int) (segments []segment, remainderSize int, err error) {
	maxFlags := flagTransposed<<1 - 1
	if version == minFormatVersion {
		maxFlags = int(formatInt8)<<1 - 1
	}

	table, remainderSize := wire.NewReader(data), targetSize
	var position int
	var aligned segment
	for table.Len() > 0 && table.Err() == nil {
		flags := table.ReadCount(maxFlags)
		current := segment{formatID: formatID(flags % formatFlagCount >> 1), kernelSize: 1}
		if current.formatID >= formatCount {
			return nil, 0, fmt.Errorf("unknown number format %d", current.formatID)
		}
		numberSize := formats[current.formatID].size
		current.start = position + table.ReadCount(targetSize-position)
		current.end = current.start + numberSize*table.ReadCount((targetSize-current.start)/numberSize)

		if flags&1 != 0 {
			current.alignment = alignment{true, current.formatID, predictBaseStart(aligned, current.start) + int(table.ReadSigned())}
			if flags&flagOtherFormat != 0 {
				current.baseFormatID = formatID(table.ReadCount(int(formatCount) - 1))
			}
			if current.baseStart < 0 || current.baseStart > baseSize || current.getBaseEnd() > baseSize {
				return nil, 0, fmt.Errorf("segment at offset %d with base offset %d is outside the base of %d bytes", current.start, current.baseStart, baseSize)
			}
			aligned = current
		}
		if flags&flagMatrix != 0 {
			current.rowLength = min(table.ReadCount(maxRowLength), current.countNumbers())
		}
		if flags&flagKernels != 0 {
			current.kernelSize = maxKernelSize
		}
		if current.isTransposed = flags&flagTransposed != 0; current.isTransposed && !current.canTranspose() {
			return nil, 0, fmt.Errorf("segment of %d numbers with row length %d cannot be transposed", current.countNumbers(), current.rowLength)
		}
		segments, remainderSize, position = append(segments, current), remainderSize-(current.end-current.start), current.end
	}
	return segments, remainderSize, table.Err()
}
