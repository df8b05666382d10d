// Package gputest generates CUDA libraries for tests. Golden files do not depend on it.
package gputest

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/wisp-registry/wisp/internal/delta/lz"
)

var littleEndian = binary.LittleEndian

// Compression is the encoding of an entry's payload.
type Compression int

// Bare is a zstd frame without an entry header. Encrypted sets only the flags.
const (
	Stored Compression = iota
	LZ4
	Zstd
	Bare
	Encrypted
)

// Section is a part of an ELF file.
type Section struct {
	Name string
	Data []byte
}

// BuildELF returns a 64-bit ELF file that has only sections.
func BuildELF(sections ...Section) []byte {
	const headerSize, sectionHeaderSize, alignment = 64, 64, 32
	file := append([]byte("\x7fELF\x02\x01\x01"), make([]byte, headerSize-7)...)
	table, names := make([]byte, sectionHeaderSize), []byte{0}
	for index, section := range append(slices.Clip(sections), Section{Name: ".shstrtab"}) {
		header := make([]byte, sectionHeaderSize)
		littleEndian.PutUint32(header, uint32(len(names)))
		if names = append(append(names, section.Name...), 0); index == len(sections) {
			section.Data = names
		}
		littleEndian.PutUint32(header[4:], 1)
		littleEndian.PutUint64(header[24:], uint64(len(file)))
		littleEndian.PutUint64(header[32:], uint64(len(section.Data)))
		file = append(file, section.Data...)
		file, table = append(file, make([]byte, -len(file)&(alignment-1))...), append(table, header...)
	}

	littleEndian.PutUint64(file[40:], uint64(len(file)))
	littleEndian.PutUint16(file[58:], sectionHeaderSize)
	littleEndian.PutUint16(file[60:], uint16(len(sections)+2))
	littleEndian.PutUint16(file[62:], uint16(len(sections)+1))
	return append(file, table...)
}

// GenerateKernel returns count instructions, an even number. Another version has other registers, and two
// instructions swapped in each hundred.
func GenerateKernel(seed uint64, count, version int) (code []byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	opcodes := []uint16{0x210, 0x224, 0x223, 0x981, 0x986, 0x947, 0x802, 0x20c}
	instructions := make([][16]byte, count)
	for index := range instructions {
		x, opcode := &instructions[index], opcodes[random.IntN(len(opcodes))]
		littleEndian.PutUint16(x[:], 0x7000|opcode)
		for _, field := range []int{2, 3, 8} {
			x[field] = byte(1 + (random.IntN(48)*(1+4*version)+version)%48)
		}
		if x[13] = byte(random.IntN(4) << 1); opcode == 0x947 {
			x[2], x[3], x[8] = 0, 0, 0
			littleEndian.PutUint32(x[4:], uint32(16*(random.IntN(count)-index-1)))
		}
	}

	for index := 50; version > 0 && index+1 < count; index += 100 {
		instructions[index], instructions[index+1] = instructions[index+1], instructions[index]
	}
	for _, x := range instructions {
		code = append(code, x[:]...)
	}
	return code
}

// GenerateMercury returns a .nv.capmerc section with records for the loads, stores and branches of code.
func GenerateMercury(code []byte, hasLongHeader bool) []byte {
	var bitmap, records []byte
	itemCount := 0
	addItem := func(record ...byte) {
		if itemCount%32 == 0 {
			bitmap = append(bitmap, 0, 0, 0, 0)
		}
		if len(record) == 0 {
			bitmap[itemCount/8] |= 1 << (itemCount % 8)
		}
		records, itemCount = append(records, record...), itemCount+1
	}
	for offset := 0; offset < len(code); offset += 16 {
		switch x := code[offset:]; {
		case x[0] == 0x81:
			addItem((&[32]byte{2, 0x22, 10: x[2]<<6 | 1, x[2] >> 2, 17: x[3]<<6 | 2, x[3] >> 2})[:]...)
		case x[0] == 0x86: // An annotation has no instruction.
			addItem((&[16]byte{0x31, 2, 5: byte(itemCount / 500)})[:]...)
			addItem(0x41, 0x0c, 0x44, 4)
		case x[0] == 0x47 && x[13] == 0: // A group has three instructions.
			addItem((&[18]byte{0xd1, 1, 1, 0x47})[:]...)
			offset += 32
		default:
			addItem()
		}
	}

	header := []byte{1, 0, 0, 0}
	if hasLongHeader {
		header = append(header, 1, 0, 0, 0xc0)
	}
	return slices.Concat(littleEndian.AppendUint32(header, uint32(itemCount)), bitmap, records)
}

// GenerateCubin returns a cubin with kernelCount kernels of instructionCount instructions, and their tables.
func GenerateCubin(seed uint64, kernelCount, instructionCount, version int) []byte {
	var sections []Section
	var symbols, info []byte
	for index := range kernelCount {
		name, code := fmt.Sprintf(".text.kernel_%d_%d", seed, index), GenerateKernel(seed<<16+uint64(index), instructionCount, version)
		sections = append(sections, Section{name, code}, Section{".nv.capmerc" + name, GenerateMercury(code, index%2 == 0)})
		symbols = append(littleEndian.AppendUint32(symbols, uint32(20*index+version)), make([]byte, 20)...)
		info = littleEndian.AppendUint32(littleEndian.AppendUint32(append(info, 4, 0x1c, 8, 0), uint32(16*index)), uint32(16*(index+version+9)))
	}
	return BuildELF(append(sections, Section{".symtab", symbols}, Section{".nv.info", info})...)
}

// GeneratePTX returns a module with lineCount instructions. Another version has other register numbers.
func GeneratePTX(seed uint64, lineCount, version int) (text []byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range lineCount {
		if index%200 == 0 {
			text = fmt.Appendf(text, ".visible .entry kernel_%d_%d(\n// \xff %%r007\n", seed, index)
		}
		register := 1 + 5000*version + index
		text = fmt.Appendf(text, "add.s32 %%r%d, %%r%d, %d;\n$L__BB0_%d:\n", register, register-random.IntN(min(index, 150)+1), random.IntN(64), index)
	}
	return text
}

// BuildEntry returns a fatbin entry for plain, which is PTX unless it is an ELF file.
func BuildEntry(plain []byte, architecture int, compression Compression) []byte {
	payload, flags := plain, uint64(0)
	switch compression {
	case LZ4:
		payload, flags = lz.LZ4Compressor(3).AppendBlock(nil, plain), 0x2000
	case Encrypted:
		flags = 0x12000
	case Zstd, Bare:
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1)) // The options are valid.
		if payload, flags = encoder.EncodeAll(plain, nil), 0x8000; compression == Bare {
			return payload
		}
	}

	entry := make([]byte, 64+(len(payload)+7)&^7)
	if entry[0], entry[2], entry[3], entry[4] = 1, 1, 1, 64; plain[0] == 0x7f {
		entry[0] = 2
	}
	littleEndian.PutUint64(entry[8:], uint64(len(entry)-64))
	littleEndian.PutUint32(entry[16:], uint32(len(payload)))
	littleEndian.PutUint32(entry[28:], uint32(architecture))
	littleEndian.PutUint64(entry[40:], flags)
	littleEndian.PutUint64(entry[56:], uint64(len(plain)))
	copy(entry[64:], payload)
	return entry
}

// BuildFatbin returns a fatbin with the given entries.
func BuildFatbin(entries ...[]byte) []byte {
	content := slices.Concat(entries...)
	return append(littleEndian.AppendUint64([]byte("\x50\xed\x55\xba\x01\x00\x10\x00"), uint64(len(content))), content...)
}

// GenerateFatbins returns fatbins with every kind of entry. Only the first is equal in all versions.
func GenerateFatbins(instructionCount, version int) []byte {
	return slices.Concat(
		BuildFatbin(BuildEntry(GenerateCubin(1, 1, instructionCount, 0), 80, Zstd)),
		BuildFatbin(
			BuildEntry(GenerateCubin(2, 2, min(instructionCount, 40), version), 52, Stored),
			BuildEntry(GenerateCubin(3, 2, instructionCount, version), 80, LZ4),
			BuildEntry(GenerateCubin(3, 3, instructionCount, version), 90, Zstd),
			BuildEntry(fmt.Appendf(nil, "opaque payload %d", version), 90, Encrypted),
			BuildEntry(GeneratePTX(4, instructionCount, version), 90, LZ4)),
		fmt.Appendf(nil, "version %d of the library", version),
		BuildEntry(GenerateCubin(5, 1, instructionCount, version), 0, Bare))
}
