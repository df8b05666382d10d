package executable

import (
	"slices"
)

// MaxLabelBytes is the largest labelBudget in use.
const MaxLabelBytes = 60 << 20

// Label marks the first byte of a 32-bit field, and identifies the field's column in its table.
type Label = uint8

// Labels with a known meaning. Values from labelColumn on only distinguish columns.
const (
	LabelNone       Label = iota
	LabelAddress          // low half of an address
	LabelRelative         // address relative to the field
	LabelSize             // size of the object at the preceding address
	LabelUnitOffset       // offset from the start of the DWARF unit
	labelColumn
	LabelWord Label = 255 // aligned word whose column is unknown
)

// Region is a range of a file whose content has one structure. It ends where the next one starts.
type Region struct {
	Start uint32
	// Type is a hash of the section name.
	Type uint32
	// Labels has one entry per byte, and repeats if it is shorter than the region. It is nil if the
	// fields are unknown.
	Labels []Label
	// IsAligned reports that unknown fields start at multiples of 4.
	IsAligned bool
	// ascendingLabels has one bit for each label whose values follow from those of the previous row.
	ascendingLabels uint32
}

// Structure describes the data of a file.
type Structure struct {
	// Regions are in ascending order. The first starts at 0, and the last is empty and starts at the file's end.
	Regions []Region
	// Origins are the file offsets from which offset fields may count.
	Origins []uint32
	// Units are the ascending file offsets of the DWARF units.
	Units []uint32
}

var (
	symbolLabels     = []Label{0: labelColumn, 4: labelColumn + 1, 8: LabelAddress, 16: LabelSize, 23: LabelNone}
	relocationLabels = []Label{0: labelColumn, 8: labelColumn + 1, 12: labelColumn + 2, 16: LabelAddress, 23: LabelNone}
	rangeLabels      = []Label{0: LabelAddress, 8: LabelSize, 15: LabelNone}
	wordLabels       = []Label{0: LabelWord, 3: LabelNone}
	pairLabels       = []Label{0: labelColumn, 4: labelColumn + 1, 7: LabelNone}
)

// ParseStructure finds the fields in the sections of data, which must be smaller than 4 GiB.
// labelBudget limits the memory of the labels. Bytes beyond it get none.
func ParseStructure(data []byte, labelBudget int) Structure {
	return parseStructure(structureParser{data: data, labelBudget: labelBudget, limits: streamLimits})
}

// ParseCompleteStructure is ParseStructure without a budget. It stores the labels in buffer, which has MeasureLabels(data) zeros.
func ParseCompleteStructure(data, buffer []byte) Structure {
	return parseStructure(structureParser{data: data, labelBudget: len(buffer), freeLabels: buffer, limits: completeLimits})
}

// MeasureLabels returns the size of the sections whose labels depend on their content. It is at most len(data).
func MeasureLabels(data []byte) (size int) {
	for _, current := range parseSections(data) {
		if (&structureParser{}).describeRegion(&Region{}, current.name) != nil {
			size += int(current.end - current.start)
		}
	}
	return min(size, len(data))
}

// Move changes s to describe the same file at offset within a larger buffer.
func (s *Structure) Move(offset uint32) {
	for index := range s.Regions {
		s.Regions[index].Start += offset
	}
	for _, offsets := range [][]uint32{s.Origins, s.Units} {
		for index := range offsets {
			offsets[index] += offset
		}
	}
}

func parseStructure(parser structureParser) Structure {
	data := parser.data
	parser.sections = parseSections(data)
	parser.Regions = []Region{{IsAligned: isELF(data)}}
	for _, section := range parser.sections {
		if section.start >= parser.Regions[len(parser.Regions)-1].Start {
			parser.Origins = append(parser.Origins, section.start)
			region := parser.parseRegion(section)
			parser.Regions = append(parser.Regions, region)
			if parser.labelEnd > section.start { // The rest of the section, if any, exceeds the label budget.
				parser.Regions = append(parser.Regions, Region{Start: parser.labelEnd, Type: region.Type, IsAligned: region.IsAligned})
			}
			parser.Regions = append(parser.Regions, Region{Start: section.end, IsAligned: true})
		}
	}
	parser.Regions = append(parser.Regions, Region{Start: uint32(len(data))})
	return parser.Structure
}

type structureParser struct {
	Structure
	data        []byte
	sections    []section
	labelBudget int
	// freeLabels is nil if labels are allocated.
	freeLabels []Label
	limits     dwarfLimits
	// labelEnd is the file offset at which the latest allocated labels end.
	labelEnd uint32
}

// parseRegion labels the fields of s according to its name. Labels that depend on the content consume p.labelBudget.
func (p *structureParser) parseRegion(s section) Region {
	region := Region{Start: s.start, IsAligned: s.flags&sectionFlagAllocated != 0}
	for _, character := range []byte(s.name) {
		region.Type = region.Type*16777619 ^ uint32(character)
	}
	labelFields := p.describeRegion(&region, s.name)
	if content := p.data[s.start:s.end]; labelFields != nil && p.labelBudget > 0 {
		content = content[:min(len(content), p.labelBudget)]
		p.labelBudget, p.labelEnd = p.labelBudget-len(content), s.start+uint32(len(content))
		if p.freeLabels == nil {
			region.Labels = make([]Label, len(content))
		} else {
			region.Labels, p.freeLabels = p.freeLabels[:len(content)], p.freeLabels[len(content):]
		}
		labelFields(region.Labels, content, s.start)
	}
	return region
}

// describeRegion sets the fields of region that follow from its name. If its labels depend on its content, it returns
// the function that sets them.
func (p *structureParser) describeRegion(region *Region, name string) (labelFields func(labels []Label, content []byte, start uint32)) {
	switch name {
	case ".symtab", ".dynsym":
		region.Labels = symbolLabels
		if name == ".symtab" { // .dynsym is in hash order.
			region.ascendingLabels = 1<<labelColumn | 1<<LabelAddress
		}
	case ".rela.dyn", ".rela.plt", ".rela": //nolint:misspell // ELF section names
		region.Labels, region.ascendingLabels = relocationLabels, 1<<labelColumn|1<<LabelAddress
	case ".eh_frame_hdr":
		region.Labels = pairLabels
	case ".debug_ranges", ".debug_str_offsets": // Debug sections start at any file offset.
		region.Labels = wordLabels
	case ".debug_addr":
		region.Labels, region.ascendingLabels = rangeLabels[:8], 1<<LabelAddress
	case ".debug_aranges":
		region.Labels, region.ascendingLabels = rangeLabels, 1<<LabelAddress
	case ".debug_frame":
		labelFields, region.ascendingLabels = labelDebugFrames, 1<<LabelAddress
	case ".gcc_except_table", ".dynstr", ".strtab", ".debug_str", ".gnu.version":
		region.Labels = []Label{LabelNone}
	case ".eh_frame":
		labelFields, region.ascendingLabels = labelFrames, 1<<LabelRelative|0b110<<labelColumn
	case ".gopclntab":
		labelFields, region.ascendingLabels = p.labelGoFunctions, 0b11110<<labelColumn
	case ".debug_info":
		labelFields = p.labelDebugInfo
	}
	return labelFields
}

func selectSection(sections []section, name string) section {
	if index := slices.IndexFunc(sections, func(s section) bool { return s.name == name }); index >= 0 {
		return sections[index]
	}
	return section{}
}

// LocateSection returns the file offsets of a section of data, or an empty range. data must be smaller than 2 GiB.
func LocateSection(data []byte, name string) (start, end int32) {
	found := selectSection(parseSections(data), name)
	return int32(found.start), int32(found.end)
}

func (p *structureParser) findSection(name string) []byte {
	found := selectSection(p.sections, name)
	return p.data[found.start:found.end]
}

func setLabel(labels []Label, offset uint64, label Label) {
	if offset < uint64(len(labels)) {
		labels[offset] = label
	}
}

// labelFrames labels .eh_frame, assuming the usual 32-bit relative pointer encoding.
func labelFrames(labels []Label, content []byte, _ uint32) {
	for offset := uint64(0); offset < uint64(len(content)); offset += 4 + readInteger(content, offset, 4) {
		setLabel(labels, offset, labelColumn)
		if isCommonEntry := readInteger(content, offset+4, 4) == 0; isCommonEntry {
			continue
		}
		setLabel(labels, offset+4, labelColumn+1)
		setLabel(labels, offset+8, LabelRelative)
		setLabel(labels, offset+12, LabelSize)
		if augmentationSize := readInteger(content, offset+16, 1); augmentationSize == 4 {
			setLabel(labels, offset+17, labelColumn+2)
		}
	}
}

// labelDebugFrames labels the address range of each entry in .debug_frame.
func labelDebugFrames(labels []Label, content []byte, _ uint32) {
	const commonEntryID = 0xFFFFFFFF
	for offset := uint64(0); offset < uint64(len(content)); offset += 4 + readInteger(content, offset, 4) {
		if readInteger(content, offset+4, 4) != commonEntryID {
			setLabel(labels, offset+8, LabelAddress)
			setLabel(labels, offset+16, LabelSize)
		}
	}
}

// labelGoFunctions labels the pclntab of Go 1.20 and later: runtime.pcHeader, functab and _func.
func (p *structureParser) labelGoFunctions(labels []Label, content []byte, start uint32) {
	const fixedWordCount, maxTableCount = 11, 8
	size := uint64(len(content))
	var table uint64
	for header := uint64(32); header <= 64; header += 8 {
		table = min(readInteger(content, header, 8), size)
		p.Origins = append(p.Origins, start+uint32(table))
	}
	offset := min(readInteger(content, 40, 8), size)
	labelWords := func(count uint64, first, step Label) {
		for ; count > 0 && offset < size; count, offset, first = count-1, offset+4, first+step {
			labels[offset] = first
		}
	}
	labelWords((readInteger(content, 48, 8)-offset)/4, labelColumn, 0) // cutab
	for index := range min(readInteger(content, 8, 8), (size-table)/8) {
		offset = table + 8*index
		labelWords(2, labelColumn+1, 1)
		function := table + readInteger(content, offset-4, 4)
		offset = function
		labelWords(fixedWordCount+min(readInteger(content, function+28, 4), maxTableCount), labelColumn+3, 1)
		labelWords(min(readInteger(content, function+43, 1), maxTableCount), labelColumn+3+fixedWordCount+maxTableCount, 1)
	}
	// Since Go 1.26, function data such as inline trees follows.
	p.Origins = append(p.Origins, start+uint32(offset+7)&^7)
	labelWords(size, LabelWord, 0)
}
