package ociimage

import (
	"context"
	"io"
	"sort"

	"github.com/wisp-registry/wisp/internal/delta/deflate"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// accessPointInterval limits the memory of the points, 64 KiB each, to 0.2% of the archive.
	accessPointInterval = 32 << 20
	tarBlockSize        = 512
)

// gzipIndex lets the second pass inflate only the parts of a layer that hold missing files, and those in parallel.
// One goroutine may add points while another adds boundaries.
type gzipIndex struct {
	points     []deflate.AccessPoint
	boundaries []memberBoundary
}

// memberBoundary is the archive offset at which the headers of a change begin.
type memberBoundary struct {
	changeIndex int
	offset      int64
}

func (g *gzipIndex) addPoint(point deflate.AccessPoint) { g.points = append(g.points, point) }

// addBoundary records that the content of the file before changeIndex ends at contentEnd.
func (g *gzipIndex) addBoundary(changeIndex int, contentEnd int64) {
	g.boundaries = append(g.boundaries, memberBoundary{changeIndex, contentEnd + -contentEnd&(tarBlockSize-1)})
}

// findLast returns the last element before the first one that isBeyond accepts, or the zero value.
func findLast[Element any](elements []Element, isBeyond func(Element) bool) (last Element) {
	if count := sort.Search(len(elements), func(index int) bool { return isBeyond(elements[index]) }); count > 0 {
		last = elements[count-1]
	}
	return last
}

func (g *gzipIndex) findBoundary(maxChangeIndex int) memberBoundary {
	return findLast(g.boundaries, func(boundary memberBoundary) bool { return boundary.changeIndex > maxChangeIndex })
}

func (g *gzipIndex) findPoint(maxOffset int64) deflate.AccessPoint {
	return findLast(g.points, func(point deflate.AccessPoint) bool { return point.PlainOffset > maxOffset })
}

// splitIndexes groups ascending change indexes by their access point. A nil g has only the start of the blob.
func (g *gzipIndex) splitIndexes(indexes []int) (parts [][]int) {
	var previousOffset, offset int64
	for _, index := range indexes {
		if g != nil {
			previousOffset, offset = offset, g.findPoint(g.findBoundary(index).offset).PlainOffset
		}
		if len(parts) == 0 || offset != previousOffset {
			parts = append(parts, nil)
		}
		parts[len(parts)-1] = append(parts[len(parts)-1], index)
	}
	return parts
}

// inflateRange writes the archive from startOffset to at least endOffset, without verification.
func (l *BlobLayer) inflateRange(ctx context.Context, point deflate.AccessPoint, startOffset, endOffset int64, output io.Writer) error {
	blob, err := l.Open(ctx)
	if err != nil {
		return inputError{err}
	}
	defer blob.Close()
	if seeker, isSeeker := blob.(io.Seeker); isSeeker {
		_, err = seeker.Seek(point.InputOffset, io.SeekStart)
	} else {
		_, err = io.CopyN(io.Discard, blob, point.InputOffset)
	}
	if err != nil {
		return inputError{err}
	}
	output = &rangeWriter{output, startOffset - point.PlainOffset, endOffset - point.PlainOffset}
	return classifyDecodingError(deflate.CopyGzip(output, newBlobVerifier(blob, object.Info{}), deflate.GzipOptions{Start: point}))
}

// rangeWriter discards the bytes before start and fails after end. Both are relative to the next byte.
type rangeWriter struct {
	output     io.Writer
	start, end int64
}

func (w *rangeWriter) Write(data []byte) (int, error) {
	size := int64(len(data))
	_, err := w.output.Write(data[min(max(w.start, 0), size):])
	if w.start, w.end = w.start-size, w.end-size; err == nil && w.end <= 0 {
		err = io.ErrShortWrite
	}
	return len(data), err
}
