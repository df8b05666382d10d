package delta

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/executable"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

const (
	// maxUnitTableMemory is below tableLimits.tableMemory, because the tables of a unit never grow.
	maxUnitTableMemory = 56 << 20
	// matchMemory covers a match in the header, in its unit and in the offset map.
	matchMemory = 40
	// minWindowMemory covers the parser of the base, and the buffers that are not mapped.
	minWindowMemory = 4 << 20
)

// WindowDecoder reads one window stream.
type WindowDecoder struct {
	window     Window
	input      *bufio.Reader
	matchCount int
	units      []unitHeader
	// encodedSize is the size of all units.
	encodedSize int
}

// NewWindowDecoder reads the list of units from input, which has at most maxSize bytes.
func NewWindowDecoder(window Window, input *bufio.Reader, maxSize int) (*WindowDecoder, error) {
	err := window.Validate()
	readCount := func(name string, minimum, maximum int) int {
		if err != nil {
			return minimum
		}
		switch value, readErr := binary.ReadUvarint(input); {
		case readErr != nil:
			err = fmt.Errorf("read %s: %w", name, readErr)
		case maximum < minimum || value < uint64(minimum) || value > uint64(maximum):
			err = fmt.Errorf("%w: %s %d is outside the range of %d to %d", ErrCorrupt, name, value, minimum, maximum)
		default:
			return int(value)
		}
		return minimum
	}

	d, offset := &WindowDecoder{window: window, input: input, matchCount: readCount("match count", 0, maxWindowMatchCount)}, window.Start
	for range readCount("unit count", 1, maxUnitCount) {
		unit := unitHeader{level: Level(readCount("level", 0, int(LevelSparse))), start: offset}
		unit.end = offset + readCount("unit length", 1, window.End-offset)
		unit.encodedSize = readCount("unit size", 1, maxSize-d.encodedSize)
		d.units, d.encodedSize, offset = append(d.units, unit), d.encodedSize+unit.encodedSize, unit.end
	}
	if err == nil && offset != window.End {
		err = fmt.Errorf("%w: units end at offset %d, expected offset %d", ErrCorrupt, offset, window.End)
	}
	return d, err
}

// MeasureMemory bounds the memory of Decode with workerCount workers. It excludes mapped files.
func (d *WindowDecoder) MeasureMemory(workerCount int) int {
	_, baseSize := d.window.ListBaseOffsets()
	unitMemory := 0
	for _, unit := range d.units {
		unitMemory = max(unitMemory, min(levelSettings[unit.level].tableMemory, maxUnitTableMemory)+baseSize/primingBlockSize/8)
	}

	sharedMemory := minWindowMemory + matchMemory*d.matchCount + 4*(baseSize>>offsetPageBits)
	if baseSize > 0 {
		sharedMemory += executable.MaxBufferSize + 2*scratch.MaxHeapSize
	}
	return sharedMemory + workerCount*unitMemory
}

// CountUnits returns the number of units.
func (d *WindowDecoder) CountUnits() int { return len(d.units) }

// CountWorkers returns how many units can be decoded at once within maxMemory, and at least 1.
func (d *WindowDecoder) CountWorkers(maxMemory int) int {
	count := min(d.CountUnits(), runtime.GOMAXPROCS(0), maxUnitWorkerCount)
	for count > 1 && d.MeasureMemory(count) > maxMemory {
		count--
	}
	return count
}

// Decode writes the window to output, or fails. It only reads base, which may be mapped, and does not retain it.
// With several workers, it needs a sparse temporary copy of the window.
func (d *WindowDecoder) Decode(ctx context.Context, output io.Writer, base []byte, workerCount int) error {
	return scratch.Guard(func() error {
		model, err := openWindowModel(d.window, base)
		defer model.closeLabels()
		if err != nil {
			return err
		}
		if err := model.codeHeader(&fileCoder{ctx: ctx}, arith.NewDecoder(d.input), d.matchCount); err != nil {
			return err
		}

		for kind, table := range model.targetLayout.Derivations {
			if table.Size != 0 {
				writer := newTableWriter(output, kind, table)
				writer.offset, output = d.window.Start, writer
			}
		}
		if workerCount > 1 {
			return d.decodeConcurrently(ctx, model, output, workerCount)
		}
		for _, unit := range d.units {
			if err := d.decodeUnit(ctx, model, unit, output, d.input); err != nil {
				return err
			}
		}
		return nil
	})
}

// decodeUnit reads exactly the bytes of unit from input.
func (d *WindowDecoder) decodeUnit(ctx context.Context, model *windowModel, unit unitHeader, output io.Writer, input io.Reader) error {
	if len(d.units) > 1 {
		defer runtime.GC() // The next unit must reuse the memory of the tables.
	}
	limited := &io.LimitedReader{R: input, N: int64(unit.encodedSize)}
	buffered := bufio.NewReader(limited)
	if err := model.codeUnit(&fileCoder{ctx: ctx, output: output}, arith.NewDecoder(buffered), unit); err != nil {
		return err
	}
	if unreadSize := int(limited.N) + buffered.Buffered(); unreadSize > 0 {
		return fmt.Errorf("%w: %d bytes follow the unit at offset %d", ErrCorrupt, unreadSize, unit.start)
	}
	return nil
}

// decodeConcurrently starts each unit once its bytes have arrived, and writes the results in order.
func (d *WindowDecoder) decodeConcurrently(ctx context.Context, model *windowModel, output io.Writer, workerCount int) error {
	buffer, err := scratch.New(d.window.SpoolDirectory, d.encodedSize)
	if err != nil {
		return err
	}
	defer buffer.Close()
	content, err := scratch.NewFile(d.window.SpoolDirectory, d.window.End)
	if err != nil {
		return err
	}
	defer content.Close()

	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(workerCount + 1)
	completions := make([]chan io.Reader, len(d.units))
	for index := range completions {
		completions[index] = make(chan io.Reader, 1)
	}
	workers.Go(func() error { return scratch.Guard(func() error { return writeInOrder(ctx, output, completions) }) })

	free := buffer.Bytes
	for index, unit := range d.units {
		encoded := free[:unit.encodedSize]
		free = free[unit.encodedSize:]
		readErr := scratch.Guard(func() error {
			_, err := io.ReadFull(d.input, encoded)
			return cmp.Or(err, ctx.Err())
		})

		workers.Go(func() error {
			err := readErr
			if err == nil {
				writer := content.NewWriter(unit.start)
				err = scratch.Guard(func() error { return d.decodeUnit(ctx, model, unit, writer, bytes.NewReader(encoded)) })
			}
			if err == nil {
				completions[index] <- content.NewReader(unit.start, unit.end)
			}
			return err
		})
		if readErr != nil {
			break
		}
	}
	return workers.Wait()
}

func writeInOrder(ctx context.Context, output io.Writer, completions []chan io.Reader) error {
	for _, completion := range completions {
		select {
		case content := <-completion:
			if _, err := io.Copy(output, content); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
