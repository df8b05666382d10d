package executable

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

const (
	// maxHashedStringLength covers the part of a mangled name that usually tells it from others.
	maxHashedStringLength = 256
	// maxReferenceDepth reaches the name behind a type such as "const T *".
	maxReferenceDepth = 4
	// maxEntryPrefixLength covers the abbreviation code of an entry, and its small attributes before the first field.
	maxEntryPrefixLength = 4
)

// castagnoliTable selects the checksum that processors compute fastest for short inputs.
var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// debugInfo is the .debug_info section of a file, as far as it has labels.
type debugInfo struct {
	content, names []byte
	labels         []Label
	// hashes caches the hashes of recent names by their offsets. Reading a name is a cache miss.
	hashes [1 << 16]struct{ offset, hash uint32 }
}

// normalizeDebugInfo replaces the references in .debug_info, nearly all of which one new string or entry changes, by
// hashes of the names that they lead to. Entries then compare equal wherever they are, and still differ from each other.
func normalizeDebugInfo(result, data []byte, structure Structure) {
	sections := parseSections(data)
	section, names := selectSection(sections, ".debug_info"), selectSection(sections, ".debug_str")
	for _, region := range structure.Regions {
		if region.Start != section.start || len(structure.Units) == 0 || structure.Units[0] != section.start || len(region.Labels) < 4 {
			continue
		}

		info := debugInfo{content: data[section.start:section.end], names: data[names.start:names.end], labels: region.Labels[:len(region.Labels)-3]}
		units := structure.Units
		for offset, label := range info.labels {
			if label == LabelNone || label == LabelSize {
				continue
			}
			for len(units) > 1 && int(units[1]-section.start) <= offset {
				units = units[1:]
			}
			binary.LittleEndian.PutUint32(result[int(section.start)+offset:], info.hashField(offset, int(units[0]-section.start), maxReferenceDepth))
		}
	}
}

// hashField returns zero for a field that leads to no name.
func (d *debugInfo) hashField(offset, unitStart, depth int) uint32 {
	value := int(binary.LittleEndian.Uint32(d.content[offset:]))
	switch {
	case d.labels[offset] == labelString:
		return d.hashName(uint32(value))
	case d.labels[offset] == LabelUnitOffset && depth > 0:
		for next := unitStart + value + 1; next <= min(unitStart+value+maxEntryPrefixLength, len(d.labels)-1); next++ {
			if d.labels[next] != LabelNone {
				return 3 * d.hashField(next, unitStart, depth-1)
			}
		}
	}
	return 0
}

func (d *debugInfo) hashName(offset uint32) uint32 {
	cached := &d.hashes[offset*0x9E3779B1>>16]
	if cached.offset != offset || cached.hash == 0 {
		name := d.names[min(int(offset), len(d.names)):]
		name, _, _ = bytes.Cut(name[:min(len(name), maxHashedStringLength)], []byte{0})
		cached.offset, cached.hash = offset, crc32.Checksum(name, castagnoliTable)
	}
	return cached.hash
}
