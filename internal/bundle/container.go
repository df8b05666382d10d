package bundle

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/wisp-registry/wisp/internal/base/sparse"
	"github.com/wisp-registry/wisp/internal/base/spool"
	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/delta/bytecode"
	"github.com/wisp-registry/wisp/internal/delta/container"
	"github.com/wisp-registry/wisp/internal/delta/member"
	"github.com/wisp-registry/wisp/internal/delta/parallel"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

var containerIndexes = newIndexCache[container.Index](16)

// LoadContainerIndex returns the index of the compressed streams of an object. It caches recent results, because
// every KindContainerPiece of a file needs the index of the whole file.
func LoadContainerIndex(ctx context.Context, source object.Source, digest object.Digest, spoolDirectory string) (*container.Index, error) {
	return containerIndexes.loadIndex(ctx, source, digest, func(ctx context.Context, file io.ReaderAt, size int64) (*container.Index, error) {
		return container.BuildIndex(ctx, file, size, spoolDirectory)
	})
}

// expandInputs decompresses the streams of inputs.
func (e *encoder) expandInputs(ctx context.Context, inputs []*input) {
	if !e.isOffered(CodecContainer) {
		return
	}
	for _, current := range inputs {
		if ctx.Err() != nil {
			break
		}
		if current.base == nil && len(current.target) >= smallItemSize && !e.isOffered(OptionPreferBytes) {
			continue // Modelling all of its expansion would exceed the decode budget.
		}
		if bytecode.HaveSameCode(current.base, current.target) {
			continue
		}
		options, joinedSize := container.Options{MaxSize: e.expansionBudget, IsExtended: e.isOffered(CodecArchive), Directory: e.spoolDirectory}, measureJoinedBase(current.Base)
		if options.HasImageRanges = e.isOffered(OptionLargeStreams); !options.HasImageRanges {
			options.MaxNestingSize = int(e.limits.getMaxHeapNestingSize())
		}
		if e.hasManyItems || joinedSize > 0 {
			// Another item may make the section one of CodecArchive.
			options.MaxSize = min(options.MaxSize, int(e.limits.GetMaxSharedExpandedSize(joinedSize+int64(len(current.target)), options.IsExtended)))
		}
		expansion, err := e.expandWithinDecoderMemory(ctx, current, options)
		if err != nil {
			e.recordFallback(fmt.Errorf("expand object %s: %w", current.Target.Digest, err))
		} else if expansion != nil && isRecordSizeAcceptable(ctx, current, expansion) {
			if current.expansion = expansion; expansion.ExceedsMaxSize && current.base != nil {
				e.recordFallback(fmt.Errorf("some streams of object %s exceed the limit of its expansion", current.Target.Digest))
			}
			e.expansionBudget -= max(len(expansion.Base), len(expansion.Target))
			e.memory.addGrowth(len(expansion.Base) + len(expansion.Target) - len(current.base) - len(current.target))
		}
	}
}

// fitsArchiveDecoder reports whether the expansion of current, if any, leaves a decoder the memory of CodecArchive.
func (e *encoder) fitsArchiveDecoder(current *input, expansion *container.Expansion) bool {
	return expansion == nil || int64(len(expansion.Target)) <= e.limits.GetMaxExpandedSize(int64(len(current.target)), true)
}

// expandWithinDecoderMemory does without CodecArchive if the item leaves no memory for that.
func (e *encoder) expandWithinDecoderMemory(ctx context.Context, current *input, options container.Options) (*container.Expansion, error) {
	options.MaxSize = min(options.MaxSize, int(e.limits.GetMaxExpandedSize(int64(len(current.target)), false)))
	expansion, err := e.expandInput(ctx, current, options)
	if err != nil || e.fitsArchiveDecoder(current, expansion) || !expansion.IsExtended {
		return expansion, err
	}
	cause := fmt.Errorf("%d bytes that expand to %d exceed the decoder's memory", len(current.target), len(expansion.Target))
	options.IsExtended = false
	if expansion, err = e.expandInput(ctx, current, options); err == nil && expansion == nil {
		return nil, cause
	}
	return expansion, err
}

// isRecordSizeAcceptable rejects an expansion whose record, which is large for an unknown compressor, exceeds the
// bytes that a delta of the compressed forms leaves unmatched.
func isRecordSizeAcceptable(ctx context.Context, current *input, expansion *container.Expansion) bool {
	const smallRecordDivisor = 50
	if len(expansion.Record) <= len(current.target)/smallRecordDivisor {
		return true
	}
	alignment, err := delta.Align(ctx, current.base, current.target)
	return err == nil && len(expansion.Record) < len(current.target)-alignment.EstimateCost(delta.LevelFast).MatchedBytes
}

func (e *encoder) expandInput(ctx context.Context, current *input, options container.Options) (_ *container.Expansion, err error) {
	defer RecoverPanic(&err)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // Large tables are mapped files.
	if current.Kind != KindContainerPiece {
		return e.expandWholeInput(ctx, current, options)
	}
	ranges := []Range{current.Target}
	if current.base != nil {
		ranges = append(ranges, Range{Digest: current.Base.Digest, Offset: current.Base.Extents[0].Offset, Length: current.Base.Extents[0].Length})
	}
	var sides [2]container.Input
	for side, byteRange := range ranges {
		index, err := LoadContainerIndex(ctx, e.source, byteRange.Digest, e.spoolDirectory)
		if err != nil {
			return nil, err
		}
		reader, err := e.source.OpenObject(ctx, byteRange.Digest)
		if err != nil {
			return nil, err
		}
		defer reader.Close()
		sides[side] = container.Input{File: reader, Offset: byteRange.Offset, Length: byteRange.Length, Index: index}
		if size := index.MeasureRange(byteRange.Offset, byteRange.Length); side == 0 && current.base != nil && size > int64(options.MaxSize) {
			e.recordFallback(fmt.Errorf("a range of object %s expands to %d bytes, beyond the limit of %d bytes", byteRange.Digest, size, options.MaxSize))
		}
	}
	return container.Expand(ctx, sides[1], sides[0], options)
}

// expandWholeInput measures the expansion and reserves its memory first, because no Spec foresees a stream that
// inflates a thousandfold.
func (e *encoder) expandWholeInput(ctx context.Context, current *input, options container.Options) (*container.Expansion, error) {
	// Nested streams are not measured.
	const nestedFactor, nestedAllowance = 16, 1 << 20
	measureExpansion := func(content []byte) (int, error) {
		size, err := container.MeasureExpandedSize(ctx, content)
		return int(min(size, int64(options.MaxSize))), err
	}
	var baseSize, targetSize int
	var baseErr, targetErr error
	parallel.RunTasks(func() { baseSize, baseErr = measureExpansion(current.base) }, func() { targetSize, targetErr = measureExpansion(current.target) })
	if err := cmp.Or(baseErr, targetErr); err != nil {
		return nil, err
	}

	largestSize, growth := max(baseSize, targetSize), max(baseSize-len(current.base), 0)+max(targetSize-len(current.target), 0)
	if current.base != nil && growth > 0 && largestSize >= options.MaxSize {
		e.recordFallback(fmt.Errorf("object %s or its base expands beyond the limit of %d bytes", current.Target.Digest, options.MaxSize))
	}
	if err := e.memory.reserveGrowth(growth); err != nil {
		return nil, err
	}
	options.MaxSize = min(options.MaxSize, nestedFactor*largestSize+nestedAllowance)
	return container.Expand(ctx, newContainerInput(current.base), newContainerInput(current.target), options)
}

// measureJoinedBase returns the bytes of base that a decoder holds beside its expansion.
func measureJoinedBase(base Base) int64 {
	if len(base.Extents) > 1 {
		return base.Size()
	}
	return 0
}

func newContainerInput(content []byte) container.Input {
	if content == nil {
		return container.Input{}
	}
	return container.Input{File: object.NewBytesReader(content), Length: int64(len(content))}
}

// decodeContainer decodes an expanded item in two buffers, each of which it uses twice.
func (d *decoder) decodeContainer(ctx context.Context, stream *delta.Decoder, item Item, header itemHeader, output io.Writer) error {
	buffers := container.Buffers{Result: make([]byte, 0, header.measureBaseBuffer(item)), Scratch: make([]byte, 0, header.measureScratchBuffer(item))}
	expanded := bytes.NewBuffer(buffers.Scratch)
	if err := d.decodeExpanded(ctx, stream, item, header, expanded, buffers); err != nil {
		return err
	}
	if buffers.Scratch = nil; header.hasLargeBuffers {
		resultSize := item.Target.Length + container.MaxTrailingBytes
		buffers.Result, buffers.Scratch = buffers.Result[:0:resultSize], buffers.Result[resultSize:resultSize]
	}
	return d.rebuildContainer(ctx, item, header, output, expanded.Bytes(), buffers)
}

// visitContainerBase calls visit with the base of item.
func (d *decoder) visitContainerBase(ctx context.Context, item Item, header itemHeader, visit func(container.Input) error) error {
	base := selectBase(item, header.flags)
	if len(base.Extents) != 1 {
		content, err := ReadBase(ctx, d.source, base)
		if err != nil {
			return err
		}
		return visit(newContainerInput(content))
	}

	// The range of a KindContainerPiece may start within a stream, whose earlier bytes are then needed.
	reader, err := d.source.OpenObject(ctx, base.Digest)
	if err != nil {
		return err
	}
	defer reader.Close()
	return visit(container.Input{File: reader, Offset: base.Extents[0].Offset, Length: base.Extents[0].Length})
}

// decodeExpanded writes the expanded form of item. output may overwrite buffers.Scratch.
func (d *decoder) decodeExpanded(ctx context.Context, stream *delta.Decoder, item Item, header itemHeader, output io.Writer, buffers container.Buffers) error {
	var expandedBase []byte
	err := d.visitContainerBase(ctx, item, header, func(base container.Input) error {
		buffers.Directory = d.spoolDirectory
		return scratch.Guard(func() (err error) {
			expandedBase, err = buffers.ExpandBase(base, header.record, header.expandedBaseSize)
			return err
		})
	})
	if err != nil {
		return err
	}
	return member.Decode(ctx, stream, output, expandedBase, header.expandedSize, header.memberTable, d.spoolDirectory)
}

func (d *decoder) rebuildContainer(ctx context.Context, item Item, header itemHeader, output io.Writer, expanded []byte, buffers container.Buffers) error {
	var content []byte
	err := d.visitContainerBase(ctx, item, header, func(base container.Input) error {
		buffers.Base, buffers.ExpandedBaseSize, buffers.Directory = base, header.expandedBaseSize, d.spoolDirectory
		return scratch.Guard(func() (err error) {
			content, err = buffers.Rebuild(ctx, expanded, header.record, int(item.Target.Length), header.expandedSize)
			return err
		})
	})
	if err != nil {
		return err
	}
	return wire.CopyExactly(output, object.NewBytesReader(content), item.Target.Length)
}

// decodeLargeContainer decodes a section of one item whose expanded base and target do not fit in memory
// together. The expanded target is in a temporary file until the base and the model are freed.
func (d *decoder) decodeLargeContainer(ctx context.Context, stream *delta.Decoder, item Item, header itemHeader, output io.Writer, input *bufio.Reader) error {
	streamMemory := delta.DecoderMemory + measureJoinedBase(item.Base) + int64(header.expandedBaseSize)
	if len(header.memberTable) > 0 {
		streamMemory += member.HeapMemory
	}
	memory := max(streamMemory, int64(header.expandedSize)+item.Target.Length+header.extraMemory)
	if err := d.reserveMemory(ctx, memory); err != nil {
		return err
	}
	file, err := d.spoolExpanded(ctx, stream, item, header)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := wire.ExpectEOF(input); err != nil {
		return err
	}
	runtime.GC()
	expanded := make([]byte, header.expandedSize)
	if _, err := io.ReadFull(file, expanded); err != nil {
		return fmt.Errorf("%w: %w", scratch.ErrTemporaryFile, err)
	}
	file.Close() // Rebuilding may need its space.
	return d.rebuildContainer(ctx, item, header, output, expanded, container.Buffers{})
}

func (d *decoder) spoolExpanded(ctx context.Context, stream *delta.Decoder, item Item, header itemHeader) (*os.File, error) {
	var isDecoderError bool
	writeExpanded := func(file io.Writer) error {
		output := errorRecorder{Writer: file}
		err := d.decodeExpanded(ctx, stream, item, header, &output, container.Buffers{})
		isDecoderError = err != nil && output.err == nil
		return err
	}
	file, err := spool.CreateFile(d.spoolDirectory, func(file *os.File) error { return sparse.FillFile(file, writeExpanded) })
	if err != nil && !isDecoderError {
		return nil, fmt.Errorf("%w: %w", scratch.ErrTemporaryFile, err)
	}
	return file, err
}
