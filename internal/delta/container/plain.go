package container

import (
	"cmp"
	"context"
	"io"

	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/delta/xz"
)

// VisitPlainFunc receives the plain bytes of the deflate block or the frame at offset of a file. They are valid only during the call.
type VisitPlainFunc func(offset int64, plain []byte)

// VisitStreams visits the outermost streams of a file of size bytes, until about maxPlainSize plain bytes. directory is that of BuildIndex.
func VisitStreams(ctx context.Context, file io.ReaderAt, size, maxPlainSize int64, directory string, visit VisitPlainFunc) error {
	separators, _, err := readSeparators(file, size)
	if err != nil {
		return err
	}
	b := newIndexBuilder(fileWindow{file: separators.stripFile(file), size: separators.stripOffset(size)}, directory)
	b.plainBudget = min(b.plainBudget, maxPlainSize)
	return b.visitStreams(ctx, 0, func(offset int64, plain []byte) { visit(separators.restoreOffset(offset), plain) })
}

// VisitPlain visits the valid blocks or frames of i, a result of ListStreams or ListFrameRuns for file. directory is that of BuildIndex.
func (i *Index) VisitPlain(ctx context.Context, file io.ReaderAt, directory string, visit VisitPlainFunc) error {
	start, end := i.GetRange()
	window := fileWindow{file: i.separators.stripFile(file), size: i.separators.stripOffset(end)}
	visitStripped := func(offset int64, plain []byte) { visit(i.separators.restoreOffset(offset), plain) }
	if i.isFrameRun {
		b := newIndexBuilder(window, directory)
		b.plainBudget += i.ExpandedSize()
		return b.visitStreams(ctx, i.separators.stripOffset(start), visitStripped)
	}

	cursor := streamCursor{offset: i.separators.stripOffset(i.points[1].offset - i.points[1].lookback), visit: visitStripped}
	for isValid := true; isValid && ctx.Err() == nil && !cursor.IsFinished; {
		isValid = cursor.skipBlock(&window) == nil
	}
	return cmp.Or(ctx.Err(), window.err)
}

// visitStreams scans from start, which may be that of an xz block.
func (b *indexBuilder) visitStreams(ctx context.Context, start int64, visit VisitPlainFunc) error {
	b.visit = visit
	return scratch.Guard(func() error {
		if start > 0 {
			start = max(start, b.followXZBlocks(ctx, start))
		}
		_, err := b.scanFile(ctx, start)
		return cmp.Or(err, b.window.err)
	})
}

// visitFrame passes the frame that starts data to b.visit, unless it is invalid or too large to be expanded.
func (b *indexBuilder) visitFrame(offset int64, streamFraming framing, data []byte, size, plainSize int, arena *scratch.Arena) {
	const maxVisitedSize = 256 << 20
	if plainSize > maxVisitedSize {
		return
	}
	plain, err := scratch.Make[byte](arena, plainSize)
	if err != nil {
		b.window.err = cmp.Or(b.window.err, err)
		return
	}
	if streamFraming == framingXZ {
		_, err = xz.Decompress(plain, data) // size omits the check.
	} else {
		err = streamFraming.decompressWhole(plain, data[:size])
	}
	if err == nil {
		b.visit(offset, plain)
	}
}
