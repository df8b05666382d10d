package bundle

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/object"
)

// MeasureProgress returns, for each count of segments of encoded from zero to all, how many bytes of the bundle's content
// Decode has written before it reads further. The content excludes copied items. The other arguments are those of Decode.
func MeasureProgress(ctx context.Context, encoded []byte, segmentSize int, spec Spec, source object.Source, spoolDirectory string) ([]int64, error) {
	meter := &progressMeter{input: bytes.NewReader(encoded), segmentSize: int64(segmentSize)}
	if err := Decode(ctx, meter, meter, spec.RemoveCopies(), source, spoolDirectory); err != nil {
		return nil, err
	}
	return append(meter.contentSizes, meter.contentSize.Load()), nil
}

// progressMeter is the input and the output of a decoder. It records the output size at the start of each input segment.
type progressMeter struct {
	input        *bytes.Reader
	segmentSize  int64
	contentSize  atomic.Int64
	contentSizes []int64
}

func (m *progressMeter) Read(buffer []byte) (int, error) {
	if m.input.Len() == 0 {
		return 0, io.EOF
	}
	offset := m.input.Size() - int64(m.input.Len())
	if offset == int64(len(m.contentSizes))*m.segmentSize {
		m.contentSizes = append(m.contentSizes, m.contentSize.Load())
	}
	return m.input.Read(buffer[:min(int64(len(buffer)), m.segmentSize-offset%m.segmentSize)])
}

func (m *progressMeter) Write(data []byte) (int, error) {
	m.contentSize.Add(int64(len(data)))
	return len(data), nil
}
