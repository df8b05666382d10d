package gpu

const (
	// unitWorkSize is the plain size of changed entries after which a unit ends with its fatbin. Larger units
	// compress better, but delay the first byte and leave cores idle. See journal/gpu-code.md.
	unitWorkSize = 96 << 20
	// unitSize is the size after which a unit ends, because an encoder holds it in memory.
	unitSize = 48 << 20
	// maxGapSize limits the other bytes between two entries of a unit.
	maxGapSize = 256 << 10
	// minRunSize is the size below which consecutive entries do not justify a unit.
	minRunSize = 32 << 10
)

// Unit is a range of a library that one stream yields.
type Unit struct {
	Offset, Length int64
	// WorkSize is the plain size of the entries that the base lacks.
	WorkSize int64
}

// Split returns ascending units that cover the entries of target, except for isolated small ones. base may be nil.
func Split(base, target *Library) (units []Unit) {
	for entries := target.entries; len(entries) > 0; {
		count := 1
		for count < len(entries) && entries[count].offset-entries[count-1].getEnd() <= maxGapSize {
			count++
		}
		if entries[count-1].getEnd()-entries[0].offset >= minRunSize {
			units = append(units, splitRun(base, entries[:count])...)
		}
		entries = entries[count:]
	}
	return units
}

// splitRun returns adjacent units, unless one is too large for the gap after it.
func splitRun(base *Library, entries []*entry) []Unit {
	units := []Unit{{Offset: entries[0].offset}}
	for index, e := range entries {
		last, workSize := &units[len(units)-1], int64(0)
		if base.findEqual(e, 0) == nil {
			workSize = int64(e.plainSize)
		}

		// The entries of one fatbin are each other's best bases.
		isFull := last.WorkSize+workSize > 2*unitWorkSize || e.getEnd()-last.Offset > unitSize
		if index > 0 && (isFull || (last.WorkSize >= unitWorkSize && e.fatbinIndex != entries[index-1].fatbinIndex)) {
			last.Length = min(e.offset-last.Offset, MaxUnitSize)
			units = append(units, Unit{Offset: e.offset})
			last = &units[len(units)-1]
		}
		last.Length, last.WorkSize = e.getEnd()-last.Offset, last.WorkSize+workSize
	}
	return units
}
