package markset

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sort"
)

const (
	markSize    = 8
	blockLength = 1024
	blockSize   = blockLength * markSize
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// run is an immutable sequence of marks with strictly increasing keys, in blocks of blockLength.
type run struct {
	content io.ReaderAt
	length  int
	blocks  []blockInfo
}

// blockInfo stays in memory, so a disk that returns wrong or stale bytes cannot unmark an object.
type blockInfo struct {
	lastKey  Key
	checksum uint32
}

// block is the encoding of consecutive marks.
type block []byte

func (b block) getLength() int { return len(b) / markSize }

func (b block) getMark(index int) mark { return mark(binary.LittleEndian.Uint64(b[index*markSize:])) }

// writeFileRun takes ownership of file.
func writeFileRun(file *os.File, generate func(appendMark func(mark)) error) (*run, error) {
	output := bufio.NewWriterSize(file, 32*blockSize)
	written, err := encodeRun(output, generate)
	written.content = file
	if err = cmp.Or(err, output.Flush()); err != nil {
		written.closeFile()
	}
	return written, err
}

func writeMemoryRun(maxLength int, generate func(appendMark func(mark)) error) (*run, error) {
	output := bytes.NewBuffer(make([]byte, 0, maxLength*markSize))
	written, err := encodeRun(output, generate)
	written.content = bytes.NewReader(output.Bytes())
	return written, err
}

// encodeRun combines the flags of equal keys. The result has no content.
func encodeRun(output io.Writer, generate func(appendMark func(mark)) error) (*run, error) {
	encoded := &run{}
	var current block
	var last mark
	var writeErr error
	finishBlock := func() {
		encoded.blocks = append(encoded.blocks, blockInfo{last.getKey(), crc32.Checksum(current, checksumTable)})
		if writeErr == nil {
			_, writeErr = output.Write(current)
		}
		current = current[:0]
	}

	err := generate(func(next mark) {
		if encoded.length > 0 && next.getKey() == last.getKey() {
			last |= next
			binary.LittleEndian.PutUint64(current[len(current)-markSize:], uint64(last))
			return
		}
		if len(current) == blockSize {
			finishBlock()
		}
		last, current = next, binary.LittleEndian.AppendUint64(current, uint64(next))
		encoded.length++
	})
	if len(current) > 0 {
		finishBlock()
	}
	return encoded, cmp.Or(err, writeErr)
}

func (r *run) closeFile() {
	if file, isFile := r.content.(*os.File); isFile {
		_ = file.Close() // Its content is no longer needed.
	}
}

// readBlock returns the verified block with the given index. It reuses buffer.
func (r *run) readBlock(blockIndex int, buffer block) (block, error) {
	size := min(blockLength, r.length-blockIndex*blockLength) * markSize
	if cap(buffer) < size {
		buffer = make(block, size)
	}
	buffer = buffer[:size]
	if _, err := r.content.ReadAt(buffer, int64(blockIndex)*blockSize); err != nil {
		return nil, fmt.Errorf("read block %d of a mark file: %w", blockIndex, err)
	}
	if expected, actual := r.blocks[blockIndex].checksum, crc32.Checksum(buffer, checksumTable); actual != expected {
		return nil, fmt.Errorf("read block %d of a mark file: expected checksum %08x, actual checksum %08x", blockIndex, expected, actual)
	}
	return buffer, nil
}

// findMarks calls visit, in order, for each of the sorted queries whose key is in r.
func (r *run) findMarks(queries []query, visit func(queryIndex, position int, flags Flags)) (err error) {
	var current block
	for blockIndex, info := range r.blocks {
		if len(queries) == 0 || queries[0].key > info.lastKey {
			continue
		}
		if current, err = r.readBlock(blockIndex, current); err != nil {
			return err
		}
		for ; len(queries) > 0 && queries[0].key <= info.lastKey; queries = queries[1:] {
			key := queries[0].key
			offset := sort.Search(current.getLength(), func(index int) bool { return current.getMark(index).getKey() >= key })
			if found := current.getMark(offset); found.getKey() == key {
				visit(queries[0].index, blockIndex*blockLength+offset, found.getFlags())
			}
		}
	}
	return nil
}

// runReader reads a run in order.
type runReader struct {
	source         *run
	nextBlockIndex int
	buffer, unread block
	err            error
}

// hasMark reports whether unread starts with a mark. It is false at the end and after an error.
func (r *runReader) hasMark() bool {
	if len(r.unread) == 0 && r.err == nil && r.nextBlockIndex < len(r.source.blocks) {
		r.buffer, r.err = r.source.readBlock(r.nextBlockIndex, r.buffer)
		r.unread = r.buffer
		r.nextBlockIndex++
	}
	return len(r.unread) > 0
}

func mergeRuns(left, right *run, appendMark func(mark)) error {
	first, second := &runReader{source: left}, &runReader{source: right}
	for {
		next := first
		if !first.hasMark() || (second.hasMark() && second.unread.getMark(0) < first.unread.getMark(0)) {
			next = second
		}
		if !next.hasMark() {
			return cmp.Or(first.err, second.err)
		}
		appendMark(next.unread.getMark(0))
		next.unread = next.unread[markSize:]
	}
}
