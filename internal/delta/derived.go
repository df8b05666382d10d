package delta

import (
	"io"

	"github.com/wisp-registry/wisp/internal/delta/executable"
)

// tableWriter fills in a derived table, which the stream omits. If the table precedes the end of its
// source, it buffers the bytes between them.
type tableWriter struct {
	executable.Derivation
	kind   int
	output io.Writer
	// offset is the number of bytes received.
	offset int
	// source holds the source so far, and pending the bytes from the start of the table on.
	source, pending []byte
}

func newTableWriter(output io.Writer, kind int, derivation executable.Derivation) *tableWriter {
	return &tableWriter{derivation, kind, output, 0, make([]byte, 0, derivation.SourceSize), make([]byte, 0, derivation.PendingSize())}
}

func (w *tableWriter) Write(data []byte) (int, error) {
	clipOffset := func(offset uint32) int { return min(max(int(offset)-w.offset, 0), len(data)) }
	start, end := clipOffset(w.Start), clipOffset(w.Start+uint32(cap(w.pending)))
	w.source = append(w.source, data[clipOffset(w.SourceStart):clipOffset(w.SourceStart+w.SourceSize)]...)
	w.pending = append(w.pending, data[start:end]...)
	w.offset += len(data)
	var completed []byte
	if start < end && len(w.pending) == cap(w.pending) {
		completed = w.pending
		copy(completed, w.BuildTable(w.kind, w.source))
	}
	for _, part := range [][]byte{data[:start], completed, data[end:]} {
		if len(part) == 0 {
			continue
		}
		if _, err := w.output.Write(part); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// skipDerivedTable advances to end, leaving unspecified bytes in the history.
func (f *fileCoder) skipDerivedTable(end int) {
	f.offset, f.outputSize = end, f.outputSize+end-f.offset
}
