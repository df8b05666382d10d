package bundle

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// decoder decodes the sections of one bundle.
type decoder struct {
	source object.Source
	// reserveMemory blocks until the current section may allocate size bytes. A section calls it at most once.
	reserveMemory  func(ctx context.Context, size int64) error
	spoolDirectory string
	otherBases     []object.Info
}

// Decode reads one bundle from input, to its end, and writes the concatenated target ranges of spec to
// output as they become available. source supplies the bases. Whatever input contains, Decode writes at most
// spec.DecodedSize() bytes, and concurrent calls wait for each other to stay within DecoderMemory. A bundle
// has no checksum: callers verify the output. An error that input, output, ctx and the temporary file in
// spoolDirectory did not cause wraps object.ErrCorrupt: another attempt needs another bundle or a repaired base.
func Decode(ctx context.Context, output io.Writer, input io.Reader, spec Spec, source object.Source, spoolDirectory string) error {
	return writeItems(ctx, output, input, spec, source, func(writer *itemWriter, memory *reservation) error {
		d := decoder{source: source, reserveMemory: memory.acquireMemory, spoolDirectory: spoolDirectory, otherBases: spec.OtherBases}
		return d.decodeBundle(ctx, writer, memory, spec)
	})
}

// InsertCopies is Decode for content, the output of Decode with spec.RemoveCopies().
func InsertCopies(ctx context.Context, output io.Writer, content io.Reader, spec Spec, source object.Source) error {
	return writeItems(ctx, output, content, spec, source, func(writer *itemWriter, input *reservation) error {
		if err := writer.startItem(); err != nil {
			return err
		}
		return wire.CopyExactly(writer, input, measureContent(spec.Items))
	})
}

// writeItems calls write with wrappers of output and input, by which it classifies the error of that call.
func writeItems(ctx context.Context, output io.Writer, input io.Reader, spec Spec, source object.Source, write func(*itemWriter, *reservation) error) error {
	memory := &reservation{budget: decoderBudget, input: input}
	writer := &itemWriter{output: errorRecorder{Writer: output}, items: spec.Items}
	writer.copyItem = func(item Item) error { return copyBase(ctx, &writer.output, source, item.Base) }
	switch err := write(writer, memory); {
	case err == nil:
		return nil
	case cmp.Or(memory.inputErr, writer.output.err, ctx.Err()) != nil || errors.Is(err, scratch.ErrTemporaryFile):
		return fmt.Errorf("decode bundle: %w", cmp.Or(memory.inputErr, writer.output.err, err))
	default:
		return fmt.Errorf("decode bundle: %w: %w", object.ErrCorrupt, err)
	}
}

func (d *decoder) decodeBundle(ctx context.Context, writer *itemWriter, memory *reservation, spec Spec) error {
	if err := spec.Validate(); err != nil {
		return err
	}
	buffered := bufio.NewReader(memory)
	if _, err := readField(buffered, "format version", FormatVersion, FormatVersion); err != nil {
		return err
	}
	if err := writer.startItem(); err != nil {
		return err
	}
	for items := spec.listEncodedItems(); len(items) > 0; {
		itemCount, err := d.decodeNextSection(ctx, writer, buffered, items)
		memory.releaseMemory()
		if err != nil {
			return err
		}
		items = items[itemCount:]
	}
	return wire.ExpectEOF(buffered)
}

// decodeNextSection decodes a prefix of items and returns its length.
func (d *decoder) decodeNextSection(ctx context.Context, output io.Writer, input *bufio.Reader, items []Item) (int, error) {
	codecID, err := readField(input, "codec", 0, math.MaxUint8)
	if err != nil {
		return 0, err
	}
	itemCount, err := readField(input, "item count", 1, len(items))
	if err != nil {
		return 0, err
	}
	payloadSize, err := readField(input, "payload size", 0, MaxEncodedSize)
	if err != nil {
		return 0, err
	}
	payload := &io.LimitedReader{R: input, N: int64(payloadSize)}
	if err := d.decodeSection(ctx, Codec(codecID), items[:itemCount], output, payload); err != nil {
		return 0, fmt.Errorf("%s section: %w", Codec(codecID), err)
	}
	if payload.N > 0 {
		return 0, fmt.Errorf("payload lacks %d of %d bytes: %w", payload.N, payloadSize, io.ErrUnexpectedEOF)
	}
	return itemCount, ctx.Err()
}

// readField reads a varint from minimum to maximum.
func readField(input io.ByteReader, name string, minimum, maximum int) (int, error) {
	value, err := binary.ReadUvarint(input)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return 0, fmt.Errorf("read %s: %w", name, err)
	}
	if value < uint64(minimum) || value > uint64(maximum) {
		return 0, fmt.Errorf("%s %d is outside the supported range of %d to %d", name, value, minimum, maximum)
	}
	return int(value), nil
}

// errorRecorder retains the error of its latest write.
type errorRecorder struct {
	io.Writer
	err error
}

func (r *errorRecorder) Write(data []byte) (count int, _ error) {
	count, r.err = r.Writer.Write(data)
	return count, r.err
}

// itemWriter forwards the output of sections and inserts the copied items, which sections omit.
type itemWriter struct {
	output   errorRecorder
	copyItem func(Item) error
	// items follow the current item, of which remainingSize bytes are not yet written.
	items         []Item
	remainingSize int64
}

// startItem advances to the next encoded item if the current one is complete.
func (w *itemWriter) startItem() error {
	for ; w.remainingSize == 0 && len(w.items) > 0; w.items = w.items[1:] {
		if w.remainingSize = w.items[0].ContentSize(); w.remainingSize == 0 {
			if err := w.copyItem(w.items[0]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *itemWriter) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		if w.remainingSize == 0 {
			return total, errors.New("output exceeds the size of the items")
		}
		var count int
		count, err = w.output.Write(data[total:min(int64(len(data)), int64(total)+w.remainingSize)])
		total += count
		if w.remainingSize -= int64(count); err == nil {
			err = w.startItem()
		}
	}
	return total, err
}
