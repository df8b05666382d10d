package scratch

import "unsafe"

// Arena owns buffers that are freed together. It is not safe for concurrent use.
type Arena struct {
	// Directory is as in New.
	Directory string
	buffers   []*Buffer
}

// Make returns length zero elements, which are valid until arena.Close. Element must contain no pointers.
func Make[Element any](arena *Arena, length int) ([]Element, error) {
	size := length * int(unsafe.Sizeof(*new(Element)))
	if size <= MaxHeapSize {
		return make([]Element, length), nil
	}

	buffer, err := New(arena.Directory, size)
	if err != nil {
		return nil, err
	}
	arena.buffers = append(arena.buffers, buffer)
	return unsafe.Slice((*Element)(unsafe.Pointer(&buffer.Bytes[0])), length), nil
}

// MeasureFileSize returns the disk space of a buffer of size bytes.
func MeasureFileSize(size int) int {
	if size <= MaxHeapSize {
		return 0
	}
	return size
}

// MeasureFiles returns the disk space of the buffers of a.
func (a *Arena) MeasureFiles() (size int) {
	for _, buffer := range a.buffers {
		size += len(buffer.Bytes)
	}
	return size
}

// Close frees the buffers of a, which may then be used again.
func (a *Arena) Close() {
	for _, buffer := range a.buffers {
		buffer.Close()
	}
	a.buffers = nil
}
