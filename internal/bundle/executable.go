package bundle

import (
	"bufio"
	"bytes"
	"context"
	"debug/elf"
	"fmt"
	"io"
	"time"

	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/delta/executable"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// executableEncoderMemory covers 4 units, the index of one section, the labels that normalization needs and the
// matches. Files are mapped.
const executableEncoderMemory = 512 << 20

// minUnitTime keeps a typical build of a large library in one unit.
const minUnitTime = 3 * time.Second

// IsExecutable reports whether s is one item of KindExecutable.
func (s Spec) IsExecutable() bool { return len(s.Items) == 1 && s.Items[0].Kind == KindExecutable }

// listBaseFiles returns the whole base of item, and then others.
func listBaseFiles(item Item, others []object.Info) []object.Info {
	if !item.HasBase() {
		return nil
	}
	return append([]object.Info{{Digest: item.Base.Digest, Size: item.Base.Size()}}, others...)
}

func newWindow(item Item, bases []object.Info, spoolDirectory string) delta.Window {
	window := delta.Window{
		TargetSize: int(item.TargetSize), Start: int(item.Target.Offset), End: int(item.Target.Offset + item.Target.Length), SpoolDirectory: spoolDirectory,
	}
	for _, base := range bases {
		window.BaseSizes = append(window.BaseSizes, int(base.Size))
	}
	return window
}

// visitObject calls visit with a reader of expected, whose size it checks.
func visitObject(ctx context.Context, source object.Source, expected object.Info, visit func(object.Reader) error) error {
	reader, err := source.OpenObject(ctx, expected.Digest)
	if err == nil {
		defer reader.Close()
		if err = checkSize(reader, expected.Size); err == nil {
			err = visit(reader)
		}
	}
	if err != nil {
		return fmt.Errorf("read object %s: %w", expected.Digest, err)
	}
	return nil
}

// loadBaseFiles returns the buffer of bases that window describes. It copies them unless there is only one.
func loadBaseFiles(ctx context.Context, source object.Source, bases []object.Info, window delta.Window) (buffer *scratch.Buffer, err error) {
	if len(bases) == 1 {
		err := visitObject(ctx, source, bases[0], func(reader object.Reader) (err error) {
			buffer, err = scratch.Load(window.SpoolDirectory, reader)
			return err
		})
		return buffer, err
	}

	offsets, size := window.ListBaseOffsets()
	if buffer, err = scratch.New(window.SpoolDirectory, size); err != nil {
		return nil, err
	}
	for index, base := range bases {
		file := scratch.Buffer{Bytes: buffer.Bytes[offsets[index]:]}
		if err := visitObject(ctx, source, base, func(reader object.Reader) error { return file.ReadRange(reader, 0, int(base.Size)) }); err != nil {
			buffer.Close()
			return nil, err
		}
	}
	return buffer, nil
}

// MeasureLabels returns the size of the labels that a decoder derives from the base of s. isExecutable reports whether s is a
// whole executable or a large window of one, whose only base is a file in source. A decoder's Spec has no KindExecutable.
func (s Spec) MeasureLabels(ctx context.Context, source object.Source) (size int64, isExecutable bool) {
	if len(s.Items) != 1 {
		return 0, false
	}
	item := s.Items[0]
	bases := listBaseFiles(item, s.OtherBases)
	isSmallExtent := item.Target.Length < item.TargetSize && item.Target.Length <= MaxContentSize
	if len(bases) != 1 || isSmallExtent {
		return 0, false
	}

	err := visitObject(ctx, source, bases[0], func(reader object.Reader) error {
		if _, isFile := reader.(scratch.FileReader); !isFile {
			return nil
		}
		base, err := scratch.Load("", reader)
		if err != nil {
			return err
		}
		defer base.Close()
		return scratch.Guard(func() error {
			size, isExecutable = int64(executable.MeasureLabels(base.Bytes)), bytes.HasPrefix(base.Bytes, []byte(elf.ELFMAG))
			return nil
		})
	})
	return size, isExecutable && err == nil
}

// loadWindowTarget returns a buffer of the size of the target, with the ranges that delta.EncodeWindow reads.
func loadWindowTarget(ctx context.Context, source object.Source, item Item, window delta.Window) (*scratch.Buffer, error) {
	var buffer *scratch.Buffer
	var err error
	if item.HasBase() {
		buffer, err = scratch.New(window.SpoolDirectory, window.TargetSize)
	} else {
		buffer, err = scratch.NewSparse(window.TargetSize)
	}
	if err != nil {
		return nil, err
	}

	err = visitObject(ctx, source, object.Info{Digest: item.Target.Digest, Size: item.TargetSize}, func(reader object.Reader) error {
		readRange := func(start, end int) error { return buffer.ReadRange(reader, start, end) }
		if item.HasBase() {
			return readRange(0, window.TargetSize)
		}
		if err := executable.LoadHeaders(buffer.Bytes, readRange); err != nil {
			return err
		}
		return readRange(window.Start, window.End)
	})
	if err != nil {
		buffer.Close()
		return nil, err
	}
	return buffer, nil
}

// encodeExecutable returns the verified section of spec, which IsExecutable.
func (e *encoder) encodeExecutable(ctx context.Context, spec Spec) (result section, err error) {
	item := spec.Items[0]
	bases := listBaseFiles(item, spec.OtherBases)
	window := newWindow(item, bases, e.spoolDirectory)
	if err := window.Validate(); err != nil {
		return result, err
	}
	base, err := loadBaseFiles(ctx, e.source, bases, window)
	if err != nil {
		return result, err
	}
	defer base.Close()
	target, err := loadWindowTarget(ctx, e.source, item, window)
	if err != nil {
		return result, err
	}
	defer target.Close()

	var decodeTime time.Duration
	result.payload, err = delta.EncodeWindow(ctx, window, base.Bytes, target.Bytes, delta.UnitPolicy{MinTime: minUnitTime, SelectLevel: func(unit delta.Unit) delta.Level {
		level := e.selectLevel(unit.EstimateCost, estimateZstdSize(unit.Content))
		decodeTime += unit.EstimateCost(level).Time
		return level
	}})
	if err != nil {
		return result, err
	}

	content := target.Bytes[window.Start:window.End]
	remaining, payload := comparingWriter(content), object.NewBytesReader(result.payload)
	verifier := decoder{reserveMemory: checkDecoderMemory}
	if err := verifier.decodeWindow(ctx, window, &remaining, payload, func() (*scratch.Buffer, error) { return &scratch.Buffer{Bytes: base.Bytes}, nil }); err != nil {
		return result, err
	}
	if len(remaining) > 0 {
		return result, errOutputMismatch
	}

	e.report.Content, e.report.DecodeTime = object.ComputeInfo(content), decodeTime
	if item.Target.Length == item.TargetSize && e.report.Content.Digest != item.Target.Digest {
		return result, fmt.Errorf("%w: actual digest %s", object.ErrCorrupt, e.report.Content.Digest)
	}
	result.codec, result.costs = CodecExecutable, []ItemCost{{Codec: CodecExecutable, Size: int64(len(result.payload)), UsesBase: item.HasBase()}}
	return result, nil
}

func (d *decoder) decodeExecutable(ctx context.Context, items []Item, output io.Writer, payload io.Reader) error {
	if len(items) != 1 {
		return fmt.Errorf("expected 1 item, actual %d items", len(items))
	}
	bases := listBaseFiles(items[0], d.otherBases)
	window := newWindow(items[0], bases, d.spoolDirectory)
	return d.decodeWindow(ctx, window, output, payload, func() (*scratch.Buffer, error) { return loadBaseFiles(ctx, d.source, bases, window) })
}

func (d *decoder) decodeWindow(ctx context.Context, window delta.Window, output io.Writer, payload io.Reader, loadBase func() (*scratch.Buffer, error)) error {
	input := bufio.NewReader(payload)
	stream, err := delta.NewWindowDecoder(window, input, MaxEncodedSize)
	if err != nil {
		return err
	}
	workerCount := stream.CountWorkers(DecoderMemory)
	if err := d.reserveMemory(ctx, int64(stream.MeasureMemory(workerCount))); err != nil {
		return err
	}

	base, err := loadBase()
	if err != nil {
		return err
	}
	defer base.Close()
	if err := stream.Decode(ctx, output, base.Bytes, workerCount); err != nil {
		return err
	}
	return wire.ExpectEOF(input)
}
