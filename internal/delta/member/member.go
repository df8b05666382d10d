// Package member codes the executables within an archive or a filesystem image as files of their own, so that the delta codec
// predicts their addresses. It finds them by their headers, whatever the format around them.
//
// An archive becomes consecutive files of one delta stream: first all bytes outside its members against the whole base, and then
// each member against one of the base. Only the encoder searches for members. Its table lists their extents, so decoding depends
// on no heuristic. See docs/internals/archives-and-weights.md.
package member

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	// FormatVersion covers the table.
	FormatVersion = 1
	// HeapMemory bounds the buffers of Decode. Larger ones are temporary files, of at most the sizes of the archive and of one
	// member of the base.
	HeapMemory = 2*scratch.MaxHeapSize + 4<<20

	maxPartCount  = 1 << 16
	maxHeaderSize = 256
)

// Extent is a range of an archive.
type Extent struct{ Start, End int }

// Size returns the length of e.
func (e Extent) Size() int { return e.End - e.Start }

// part is an extent of a member, after holeSize bytes of the member that the archive lacks.
type part struct {
	holeSize int
	Extent
}

// member is a file within an archive. Its parts ascend.
type member struct {
	// header replaces the first bytes, which are a hole. Other holes are zeros.
	header []byte
	parts  []part
}

type pair struct{ base, target member }

func (m member) measureSize() (size int) {
	for _, current := range m.parts {
		size += current.holeSize + current.Size()
	}
	return size
}

// loadContent returns a slice of archive if m is contiguous, and otherwise fills the zeros that allocate returns.
func (m member) loadContent(archive []byte, allocate func(size int) ([]byte, error)) ([]byte, error) {
	if len(m.parts) == 1 && m.parts[0].holeSize == 0 {
		return archive[m.parts[0].Start:m.parts[0].End], nil
	}
	content, err := allocate(m.measureSize())
	if err != nil {
		return nil, err
	}
	offset := 0
	for _, current := range m.parts {
		offset += current.holeSize
		offset += copy(content[offset:], archive[current.Start:current.End])
	}
	copy(content, m.header)
	return content, nil
}

// getSizeBudget limits the total size of the members of one side, and so the time of Decode.
func getSizeBudget(archiveSize int) int { return min(4*archiveSize+1<<20, delta.MaxSize) }

// writeParts describes m relative to position, the end of the previous member.
func (m member) writeParts(table *wire.Writer, position *int) {
	table.WriteCount(len(m.parts))
	for _, current := range m.parts {
		table.WriteCount(current.holeSize)
		table.WriteSigned(int64(current.Start - *position))
		table.WriteCount(current.Size())
		*position = current.End
	}
}

func encodeTable(pairs []pair) []byte {
	var table wire.Writer
	var basePosition, position int
	table.WriteCount(len(pairs))
	for _, current := range pairs {
		table.WriteString(string(current.base.header))
		current.base.writeParts(&table, &basePosition)
		current.target.writeParts(&table, &position)
	}
	return table
}

// partReader reads the members of one side of a table.
type partReader struct {
	table                                         *wire.Reader
	archiveSize, position, sizeBudget, partBudget int
	isAscending                                   bool
}

func (r *partReader) readParts() []part {
	parts := make([]part, r.table.ReadCount(min(r.partBudget, r.table.Len())))
	r.partBudget -= len(parts)
	for index := range parts {
		holeSize, distance, size := r.table.ReadCount(delta.MaxSize), r.table.ReadSigned(), r.table.ReadCount(r.archiveSize)
		minDistance := int64(-r.position)
		if r.isAscending {
			minDistance = 0
		}
		if r.sizeBudget -= holeSize + size; distance < minDistance || distance > int64(r.archiveSize-size-r.position) || r.sizeBudget < 0 {
			r.table.SetError(fmt.Errorf("part of %d bytes at distance %d from offset %d exceeds the limits of an archive of %d bytes", size, distance, r.position, r.archiveSize))
			return nil
		}
		start := r.position + int(distance)
		parts[index], r.position = part{holeSize, Extent{start, start + size}}, start+size
	}
	return parts
}

func decodeTable(encoded []byte, baseSize, size int) ([]pair, error) {
	table := wire.NewReader(encoded)
	base := partReader{table: table, archiveSize: baseSize, sizeBudget: getSizeBudget(baseSize), partBudget: maxPartCount}
	target := partReader{table: table, archiveSize: size, sizeBudget: getSizeBudget(size), partBudget: maxPartCount, isAscending: true}
	pairs := make([]pair, table.ReadCount(min(maxMemberCount, table.Len())))
	for index := range pairs {
		pairs[index].base.header = table.ReadRaw(table.ReadCount(maxHeaderSize))
		pairs[index].base.parts, pairs[index].target.parts = base.readParts(), target.readParts()
	}
	return pairs, table.CheckEnd()
}

// Decode writes an archive of size bytes, whose files in stream table describes. An empty table means that it is one file.
// Temporary files are in directory.
func Decode(ctx context.Context, stream *delta.Decoder, output io.Writer, base []byte, size int, table []byte, directory string) error {
	if len(table) == 0 {
		return stream.Decode(ctx, output, base, size)
	}
	pairs, err := decodeTable(table, len(base), size)
	if err != nil {
		return fmt.Errorf("read member table: %w", err)
	}
	for _, current := range pairs {
		for _, stored := range current.target.parts {
			size -= stored.Size()
		}
	}

	remainder, err := scratch.New(directory, size)
	if err != nil {
		return err
	}
	defer remainder.Close()
	return scratch.Guard(func() error {
		if err := stream.Decode(ctx, bytes.NewBuffer(remainder.Bytes[:0]), base, size); err != nil {
			return err
		}
		archive := &archiveWriter{output: output, remainder: remainder.Bytes}
		for index, current := range pairs {
			if err := archive.decodeMember(ctx, stream, current, base, directory); err != nil {
				return fmt.Errorf("member %d: %w", index, err)
			}
		}
		_, err := output.Write(archive.remainder)
		return err
	})
}

// archiveWriter receives the content of members. It drops their holes, and inserts the bytes between their parts.
type archiveWriter struct {
	output io.Writer
	// remainder has the bytes outside members from offset on.
	remainder []byte
	offset    int
	// parts is what remains of the current member.
	parts []part
}

func (w *archiveWriter) decodeMember(ctx context.Context, stream *delta.Decoder, current pair, base []byte, directory string) error {
	arena := scratch.Arena{Directory: directory}
	defer arena.Close()
	base, err := current.base.loadContent(base, func(size int) ([]byte, error) { return scratch.Make[byte](&arena, size) })
	if err != nil {
		return err
	}
	w.parts = current.target.parts
	return stream.Decode(ctx, w, base, current.target.measureSize())
}

// Write receives at most the size of w.parts.
func (w *archiveWriter) Write(content []byte) (int, error) {
	for remaining := content; len(remaining) > 0; {
		current := &w.parts[0]
		skipped := min(current.holeSize, len(remaining))
		stored := remaining[skipped:][:min(current.Size(), len(remaining)-skipped)]
		gap := w.remainder[:current.Start-w.offset]
		for _, data := range [...][]byte{gap, stored} {
			if _, err := w.output.Write(data); err != nil {
				return 0, err
			}
		}
		current.holeSize, current.Start = current.holeSize-skipped, current.Start+len(stored)
		w.remainder, w.offset, remaining = w.remainder[len(gap):], current.Start, remaining[skipped+len(stored):]
		if current.holeSize+current.Size() == 0 {
			w.parts = w.parts[1:]
		}
	}
	return len(content), nil
}
