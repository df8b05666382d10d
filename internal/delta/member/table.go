package member

import (
	"fmt"

	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/wire"
)

// writeMember describes m relative to position, the end of the previous member.
func (m member) writeMember(table *wire.Writer, position *int) {
	table.WriteString(string(m.header))
	table.WriteCount(len(m.parts))
	for _, current := range m.parts {
		table.WriteCount(current.holeSize)
		table.WriteSigned(int64(current.Start - *position))
		table.WriteCount(current.Size())
		*position = current.End
	}
	table.WriteCount(m.repeatCount)
	table.WriteCount(m.stride)
	*position += m.repeatCount * m.stride
}

func encodeTable(pairs []pair) []byte {
	var table wire.Writer
	var basePosition, position int
	table.WriteCount(len(pairs))
	for _, current := range pairs {
		current.base.writeMember(&table, &basePosition)
		current.target.writeMember(&table, &position)
	}
	return table
}

// memberReader reads the members of one side of a table. It reports errors through table.
type memberReader struct {
	table                                         *wire.Reader
	archiveSize, position, sizeBudget, partBudget int
	// isTarget requires that parts ascend and do not overlap.
	isTarget bool
}

func (r *memberReader) readPart() part {
	holeSize, distance, size := r.table.ReadCount(delta.MaxSize), r.table.ReadSigned(), r.table.ReadCount(r.archiveSize)
	minDistance := int64(-r.position)
	if r.isTarget {
		minDistance = 0
	}
	if size == 0 || distance < minDistance || distance > int64(r.archiveSize-size-r.position) {
		r.table.SetError(fmt.Errorf("part of %d bytes at distance %d from offset %d does not fit an archive of %d bytes", size, distance, r.position, r.archiveSize))
		return part{}
	}
	start := r.position + int(distance)
	r.position = start + size
	return part{holeSize, Extent{start, start + size}}
}

func (r *memberReader) readMember() (m member) {
	m.header, m.parts = r.table.ReadRaw(r.table.ReadCount(maxHeaderSize)), make([]part, r.table.ReadCount(min(r.partBudget, r.table.Len())))
	start, end := r.archiveSize, 0
	for index := range m.parts {
		m.parts[index] = r.readPart()
		start, end = min(start, m.parts[index].Start), max(end, m.parts[index].End)
	}
	maxRepeatCount := r.sizeBudget / max(m.measureSize(), 1)
	m.repeatCount, m.stride = r.table.ReadCount(maxRepeatCount), r.table.ReadCount(r.archiveSize)

	overlapsItself, shift := r.isTarget && m.repeatCount > 0 && m.stride < end-start, m.repeatCount*m.stride
	if overlapsItself || end+shift > r.archiveSize || m.measureSize() > r.sizeBudget {
		r.table.SetError(fmt.Errorf("member from offset %d to %d, with %d repeats of stride %d, exceeds the limits of an archive of %d bytes",
			start, end, m.repeatCount, m.stride, r.archiveSize))
		return member{}
	}
	r.position, r.sizeBudget, r.partBudget = r.position+shift, r.sizeBudget-m.measureSize(), r.partBudget-len(m.parts)
	return m
}

func decodeTable(encoded []byte, baseSize, size int) ([]pair, error) {
	table := wire.NewReader(encoded)
	base := memberReader{table: table, archiveSize: baseSize, sizeBudget: getSizeBudget(baseSize), partBudget: maxPartCount}
	target := memberReader{table: table, archiveSize: size, sizeBudget: getSizeBudget(size), partBudget: maxPartCount, isTarget: true}
	pairs := make([]pair, table.ReadCount(min(maxMemberCount, table.Len())))
	for index := range pairs {
		pairs[index] = pair{base.readMember(), target.readMember()}
	}
	return pairs, table.CheckEnd()
}
