// Package member codes the executables within an archive or a filesystem image as files of their own, so that the delta codec
// predicts their addresses. It finds them by their headers, whatever the format around them. The columns that remain when the rows of
// a file change their length are a member too.
//
// An archive becomes consecutive files of one delta stream: first all bytes outside its members against the whole base, and then
// each member against one of the base. Only the encoder searches for members. Its table lists their extents, so decoding depends
// on no heuristic. See docs/internals/archives-and-weights.md.
package member

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

const (
	// FormatVersion covers the table.
	FormatVersion = 1
	// HeapMemory bounds the buffers of Decode. Larger ones are temporary files, of at most the sizes of the archive and of one
	// member of the base.
	HeapMemory = 2*scratch.MaxHeapSize + 4<<20

	maxPartCount     = 1 << 16
	maxHeaderSize    = 256
	outputBufferSize = 64 << 10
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

// member is a file within an archive. In a target, its parts ascend.
type member struct {
	// header replaces the first bytes, which are a hole. Other holes are zeros.
	header []byte
	parts  []part
	// The parts occur again repeatCount times, each time stride bytes later.
	repeatCount, stride int
}

func (m member) countParts() int { return len(m.parts) * (m.repeatCount + 1) }

// getPart takes an index below countParts.
func (m member) getPart(index int) part {
	result, shift := m.parts[index%len(m.parts)], index/len(m.parts)*m.stride
	return part{result.holeSize, Extent{result.Start + shift, result.End + shift}}
}

type pair struct{ base, target member }

func (m member) measureSize() (size int) {
	for _, current := range m.parts {
		size += current.holeSize + current.Size()
	}
	return size * (m.repeatCount + 1)
}

// loadContent returns a slice of archive if m is contiguous, and otherwise fills the zeros that allocate returns.
func (m member) loadContent(archive []byte, allocate func(size int) ([]byte, error)) ([]byte, error) {
	if m.countParts() == 1 && m.parts[0].holeSize == 0 {
		return archive[m.parts[0].Start:m.parts[0].End], nil
	}
	content, err := allocate(m.measureSize())
	if err != nil {
		return nil, err
	}
	offset := 0
	for index := range m.countParts() {
		current := m.getPart(index)
		offset += current.holeSize
		offset += copy(content[offset:], archive[current.Start:current.End])
	}
	copy(content, m.header)
	return content, nil
}

// getSizeBudget limits the total size of the members of one side, and so the time of Decode.
func getSizeBudget(archiveSize int) int { return min(4*archiveSize+1<<20, delta.MaxSize) }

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
			size -= stored.Size() * (current.target.repeatCount + 1)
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
		archive := &archiveWriter{output: bufio.NewWriterSize(output, outputBufferSize), remainder: remainder.Bytes}
		for index, current := range pairs {
			if err := archive.decodeMember(ctx, stream, current, base, directory); err != nil {
				return fmt.Errorf("member %d: %w", index, err)
			}
		}
		_, err := archive.output.Write(archive.remainder)
		return cmp.Or(err, archive.output.Flush())
	})
}

// archiveWriter receives the content of members. It drops their holes, and inserts the bytes between their parts.
type archiveWriter struct {
	output *bufio.Writer
	// remainder has the bytes outside members from offset on.
	remainder []byte
	offset    int
	// current is what remains of the part of target before nextIndex.
	target    member
	current   part
	nextIndex int
}

func (w *archiveWriter) decodeMember(ctx context.Context, stream *delta.Decoder, current pair, base []byte, directory string) error {
	arena := scratch.Arena{Directory: directory}
	defer arena.Close()
	base, err := current.base.loadContent(base, func(size int) ([]byte, error) { return scratch.Make[byte](&arena, size) })
	if err != nil {
		return err
	}
	w.target, w.nextIndex = current.target, 0
	return stream.Decode(ctx, w, base, current.target.measureSize())
}

// Write receives at most the size of w.target.
func (w *archiveWriter) Write(content []byte) (int, error) {
	for remaining, current := content, &w.current; len(remaining) > 0; {
		if current.holeSize+current.Size() == 0 {
			*current, w.nextIndex = w.target.getPart(w.nextIndex), w.nextIndex+1
		}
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
	}
	return len(content), nil
}
