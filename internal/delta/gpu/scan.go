package gpu

import (
	"bytes"
	"cmp"
	"context"
	"debug/elf"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/wisp-registry/wisp/internal/delta/lz"
)

const (
	scanWindowSize = 4 << 20
	// searchSize is the range in which both signatures are searched at once.
	searchSize       = 64 << 10
	maxBareFrameSize = 32 << 20
	// These limits bound the time and the memory of Scan for any content.
	maxEntryCount        = 1 << 18
	maxInvalidFrameCount = 256
)

// Library lists the entries of a file. It is safe for concurrent use.
type Library struct {
	entries []*entry
	// byHash lists the entries with each hash, in file order.
	byHash map[uint64][]*entry

	// index is built by the first Encode that has this base and needs it.
	indexMutex sync.Mutex
	index      *baseIndex
}

// HasFatbinSection reports, from a few small reads, whether a file is an ELF file or a static library with fatbins.
func HasFatbinSection(file io.ReaderAt, size int64) bool {
	readRange := newRangeReader(file, size)
	var sample []byte
	switch header := readRange(0, elfHeaderSize); {
	case bytes.HasPrefix(header, []byte("!<arch>\n")):
		sample = slices.Concat(readRange(0, maxSampleSize), readRange(uint64(size/2), maxSampleSize), readRange(uint64(max(size-maxSampleSize, 0)), maxSampleSize))
	case isCubin(header) && elf.Class(header[elf.EI_CLASS]) == elf.ELFCLASS64:
		tableOffset, _, namesIndex := parseELFHeader(header)
		if names := readRange(tableOffset+uint64(namesIndex)*sectionHeaderSize, sectionHeaderSize); len(names) == sectionHeaderSize {
			sample = readRange(littleEndian.Uint64(names[sectionOffsetField:]), littleEndian.Uint64(names[sectionSizeField:]))
		}
	}
	return bytes.Contains(sample, []byte("nv_fatbin")) || bytes.Contains(sample, []byte("nv_relfatbin")) || bytes.Contains(sample, []byte(fatbinSignature))
}

const maxSampleSize = 1 << 20

// newRangeReader returns a function that reads what file has of a range, up to maxSampleSize bytes.
func newRangeReader(file io.ReaderAt, size int64) func(offset, length uint64) []byte {
	return func(offset, length uint64) []byte {
		data := make([]byte, min(length, maxSampleSize))
		count, _ := io.NewSectionReader(file, 0, size).ReadAt(data, int64(min(offset, uint64(size))))
		return data[:count]
	}
}

// FindCompressedSections returns the lowest offset and the total size of the compressed sections of a 64-bit ELF file.
func FindCompressedSections(file io.ReaderAt, size int64) (start, totalSize int64) {
	const sectionFlagsField = 8
	readRange := newRangeReader(file, size)
	header := readRange(0, elfHeaderSize)
	if !isCubin(header) || elf.Class(header[elf.EI_CLASS]) != elf.ELFCLASS64 {
		return 0, 0
	}

	start = size
	tableOffset, sectionCount, _ := parseELFHeader(header)
	for table := readRange(tableOffset, uint64(sectionCount)*sectionHeaderSize); len(table) >= sectionHeaderSize; table = table[sectionHeaderSize:] {
		offset, length := littleEndian.Uint64(table[sectionOffsetField:]), littleEndian.Uint64(table[sectionSizeField:])
		if littleEndian.Uint64(table[sectionFlagsField:])&uint64(elf.SHF_COMPRESSED) != 0 && offset < uint64(size) && length <= uint64(size)-offset {
			start, totalSize = min(start, int64(offset)), totalSize+int64(length)
		}
	}
	return start, totalSize
}

// scanner reads a file in ascending order.
type scanner struct {
	Library
	file               io.ReaderAt
	size, windowOffset int64
	window             []byte
	// err is the first read error. After one, the window is undefined.
	err                            error
	fatbinCount, invalidFrameCount int
}

// Scan reads a file once, and finds its fatbin entries and bare zstd frames by their signatures. The file may
// start within a fatbin, at an entry.
func Scan(ctx context.Context, file io.ReaderAt, size int64) (*Library, error) {
	s := &scanner{Library: Library{byHash: map[uint64][]*entry{}}, file: file, size: size}
	for offset := s.scanFatbin(0); offset < size && len(s.entries) < maxEntryCount; {
		data := s.readFrom(offset, searchSize+len(fatbinSignature))
		data = data[:min(len(data), searchSize+len(fatbinSignature))]
		fatbinIndex := bytes.Index(data, []byte(fatbinSignature))
		if fatbinIndex >= 0 {
			data = data[:fatbinIndex]
		}

		switch frameIndex := bytes.Index(data, []byte(lz.ZstdSignature)); {
		case frameIndex >= 0 && s.invalidFrameCount < maxInvalidFrameCount:
			offset = s.scanBareFrame(offset + int64(frameIndex))
		case fatbinIndex >= 0:
			offset = s.scanFatbin(offset + int64(fatbinIndex) + fatbinHeaderSize)
		default:
			offset += searchSize
		}
		if err := cmp.Or(ctx.Err(), s.err); err != nil {
			return nil, err
		}
	}
	return &Library{entries: s.entries, byHash: s.byHash}, s.err
}

// readFrom returns at least minSize bytes from offset, or all that remain.
func (s *scanner) readFrom(offset int64, minSize int) []byte {
	if offset >= s.size {
		return nil
	}
	if offset < s.windowOffset || min(offset+int64(minSize), s.size) > s.windowOffset+int64(len(s.window)) {
		size := int(min(int64(max(minSize, scanWindowSize)), s.size-offset))
		s.windowOffset, s.window = offset, slices.Grow(s.window[:0], size)[:size]
		_, err := io.ReadFull(io.NewSectionReader(s.file, offset, int64(size)), s.window)
		s.err = cmp.Or(s.err, err)
	}
	return s.window[offset-s.windowOffset:]
}

// scanFatbin adds the consecutive entries at offset, and returns their end.
func (s *scanner) scanFatbin(offset int64) int64 {
	s.fatbinCount++
	for len(s.entries) < maxEntryCount {
		e := parseEntryHeader(s.readFrom(offset, minEntryHeaderSize), offset)
		if e == nil || e.getEnd() > s.size {
			break
		}
		s.addEntry(e)
		offset = e.getEnd()
	}
	return offset
}

// scanBareFrame adds the zstd frame at offset, and returns the offset from which to continue.
func (s *scanner) scanBareFrame(offset int64) int64 {
	sizes, err := lz.MeasureZstdFrame(s.readFrom(offset, scanWindowSize/4))
	if errors.Is(err, lz.ErrTruncated) {
		sizes, err = lz.MeasureZstdFrame(s.readFrom(offset, maxBareFrameSize))
	}
	if err != nil {
		s.invalidFrameCount++
		return offset + 1
	}

	s.fatbinCount++
	s.addEntry(newBareEntry(offset, sizes.Size, sizes.PlainSize))
	return offset + int64(sizes.Size)
}

func (s *scanner) addEntry(e *entry) {
	if !e.isWithinLimits() {
		return
	}
	digest := xxhash.New()
	for offset := e.offset; offset < e.getEnd(); {
		data := s.readFrom(offset, 1)
		count, _ := digest.Write(data[:min(int64(len(data)), e.getEnd()-offset)])
		offset += int64(count)
	}
	e.fatbinIndex, e.hash = s.fatbinCount, digest.Sum64()
	s.entries, s.byHash[e.hash] = append(s.entries, e), append(s.byHash[e.hash], e)
}

// findEqual returns the entry with the bytes of e, preferably the first at or after offset, or nil. l may be nil.
func (l *Library) findEqual(e *entry, offset int64) *entry {
	if l == nil || len(l.byHash[e.hash]) == 0 {
		return nil
	}
	candidates := l.byHash[e.hash]
	return candidates[min(searchOffset(candidates, offset), len(candidates)-1)]
}

// searchOffset returns the index of the first of entries that starts at or after offset.
func searchOffset(entries []*entry, offset int64) int {
	index, _ := slices.BinarySearchFunc(entries, offset, func(e *entry, offset int64) int { return cmp.Compare(e.offset, offset) })
	return index
}
