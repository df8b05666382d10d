package object

import (
	"errors"
	"fmt"
	"io"
	"slices"
)

// Extents has the end offset of each part of a concatenation. Parts may be empty.
type Extents []int64

// AddPart appends a part of size bytes.
func (e *Extents) AddPart(size int64) { *e = append(*e, e.GetStart(len(*e))+size) }

// GetStart returns the offset of the part with the given index, or the total size if index is len(e).
func (e Extents) GetStart(index int) int64 {
	if index == 0 {
		return 0
	}
	return e[index-1]
}

// Concatenate returns a reader of the parts in order. It opens a part when it first reads from it, and closes it,
// if it is an io.Closer, before it opens another. It is not safe for concurrent use, but readers may share extents.
func Concatenate(extents Extents, openPart func(index int) (io.ReaderAt, error)) io.ReadSeekCloser {
	parts := &concatenation{extents: extents, openPart: openPart}
	return struct {
		io.ReadSeeker
		io.Closer
	}{io.NewSectionReader(parts, 0, extents.GetStart(len(extents))), parts}
}

type concatenation struct {
	extents      Extents
	openPart     func(index int) (io.ReaderAt, error)
	current      io.ReaderAt
	currentIndex int
}

// ReadAt relies on the enclosing io.SectionReader to keep the range within the extents.
func (c *concatenation) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) {
		position := offset + int64(count)
		index, _ := slices.BinarySearch(c.extents, position+1)
		if err := c.selectPart(index); err != nil {
			return count, err
		}
		expected := int(min(int64(len(buffer)-count), c.extents[index]-position))
		actual, err := c.current.ReadAt(buffer[count:count+expected], position-c.extents.GetStart(index))
		if count += actual; actual < expected {
			if errors.Is(err, io.EOF) {
				err = fmt.Errorf("%w: part %d is shorter than its stated size", ErrCorrupt, index)
			}
			return count, err
		}
	}
	return count, nil
}

func (c *concatenation) selectPart(index int) error {
	if c.current != nil && c.currentIndex == index {
		return nil
	}
	if err := c.Close(); err != nil {
		return err
	}
	part, err := c.openPart(index)
	if err == nil {
		c.current, c.currentIndex = part, index
	}
	return err
}

func (c *concatenation) Close() error {
	closer, isCloser := c.current.(io.Closer)
	if c.current = nil; isCloser {
		return closer.Close()
	}
	return nil
}
