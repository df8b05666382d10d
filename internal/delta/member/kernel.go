package member

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
)

// An arm64 Linux image is code and data without an ELF header. It becomes a member after a hole with such a header.
const (
	// KernelHeaderSize is the number of bytes that IsKernelImage needs.
	KernelHeaderSize = 64
	kernelPageSize   = 4 << 10
)

// IsKernelImage reports whether data starts with the header of an uncompressed arm64 Linux image.
func IsKernelImage(data []byte) bool {
	return len(data) >= KernelHeaderSize && string(data[56:60]) == "ARM\x64"
}

// measureKernelCode returns the end of the first run of pages that have RET instructions.
func measureKernelCode(image []byte) (end int) {
	const maxGap = 256 << 10
	for start := 0; start+kernelPageSize <= len(image) && start < end+maxGap; start += kernelPageSize {
		if bytes.Contains(image[start:][:kernelPageSize], []byte{0xc0, 0x03, 0x5f, 0xd6}) {
			end = start + kernelPageSize
		}
	}
	return end
}

// guessKernelAddress returns the low half of the address of image: the aligned range with the most pointers.
func guessKernelAddress(image []byte) (address uint64) {
	const alignmentBits = 27
	var counts [1 << (32 - alignmentBits)]int
	for offset := 0; offset+8 <= len(image); offset += 8 {
		if value := binary.LittleEndian.Uint64(image[offset:]); value>>48 == 0xffff && value>>32 != 0xffffffff {
			index := uint64(uint32(value) >> alignmentBits)
			if counts[index]++; counts[index] > counts[address>>alignmentBits] {
				address = index << alignmentBits
			}
		}
	}
	return address
}

func describeKernel(image []byte) member {
	codeSize, address := uint64(measureKernelCode(image)), guessKernelAddress(image)
	dataSize := uint64(len(image)) - codeSize
	file := struct {
		elf.Header64
		Segments [2]elf.Prog64
	}{elf.Header64{Type: uint16(elf.ET_EXEC), Machine: uint16(elf.EM_AARCH64), Phoff: 64, Phnum: 2}, [2]elf.Prog64{
		{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_X), Off: kernelPageSize, Vaddr: address, Filesz: codeSize, Memsz: codeSize},
		{Type: uint32(elf.PT_LOAD), Off: kernelPageSize + codeSize, Vaddr: address + codeSize, Filesz: dataSize, Memsz: dataSize},
	}}
	copy(file.Ident[:], Signature)
	header, _ := binary.Append(nil, binary.LittleEndian, file) // It fails only for a type of variable size.
	return member{header: header, parts: []part{{kernelPageSize, Extent{0, len(image)}}}}
}
