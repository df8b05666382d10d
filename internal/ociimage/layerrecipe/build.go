package layerrecipe

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/spool"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

const bufferSize = 1 << 20

// Build puts the recipe of a layer, and every object that it references, into sink, and returns its root. It calls
// openLayer once, and for gzip twice, for concurrent reads. Call Verify before discarding the layer.
func Build(ctx context.Context, openLayer func() io.ReadCloser, sink object.Sink) (object.Digest, error) {
	layer := openLayer()
	defer layer.Close()
	r, input := &recipe{}, bufio.NewReaderSize(layer, bufferSize)
	compression := ociimage.DetectCompression(input)
	if compression == ociimage.CompressionZstd {
		return object.Digest{}, fmt.Errorf("%w: zstd streams cannot be rebuilt", ErrUnsuitable)
	}
	passes, passContext := errgroup.WithContext(ctx)
	passes.Go(func() (err error) {
		var archive io.Reader = input
		if compression == ociimage.CompressionGzip {
			if archive, err = ociimage.NewGzipReader(input); err != nil {
				return err
			}
		}
		r.framing, err = putGenerated(passContext, sink, func(framing io.Writer) error { return r.splitArchive(passContext, archive, framing, sink) })
		return err
	})
	passes.Go(func() (err error) {
		r.records, err = putGenerated(passContext, sink, func(records io.Writer) error {
			if compression != ociimage.CompressionGzip {
				return nil
			}
			compressed := openLayer()
			defer compressed.Close()
			r.segments, err = splitGzip(passContext, compressed, records)
			return err
		})
		return err
	})
	if err := passes.Wait(); err != nil {
		return object.Digest{}, err
	}
	root, err := sink.PutObject(ctx, bytes.NewReader(r.encodeRecipe()))
	return root.Digest, err
}

// putGenerated puts what write writes into sink. write may itself use sink.
func putGenerated(ctx context.Context, sink object.Sink, write func(io.Writer) error) (object.Info, error) {
	content, err := spool.CreateCompressed(write)
	if err != nil {
		return object.Info{}, err
	}
	defer content.Close()
	return sink.PutObject(ctx, content)
}

// splitArchive puts the files and pages of input into sink, and writes all other bytes to framing. It relies on
// tar.Reader not reading ahead.
func (r *recipe) splitArchive(ctx context.Context, input io.Reader, framing io.Writer, sink object.Sink) error {
	consumed := &struct{ io.Writer }{framing}
	archive := tar.NewReader(io.TeeReader(input, consumed))
	counter := &countingWriter{output: framing}
	var members []member
	for {
		consumed.Writer = counter
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			_, err = io.Copy(framing, input)
			return errors.Join(err, r.storePage(ctx, members, sink))
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if !hasContiguousContent(header) {
			continue
		}
		consumed.Writer = io.Discard
		file, err := sink.PutObject(ctx, archive)
		if err != nil {
			return err
		}
		members, counter.size = append(members, member{counter.size, file}), 0
		isContentBoundary := len(members) >= 64 && file.Digest[0] == 0
		if len(members) == maxPageLength || isContentBoundary {
			if err := r.storePage(ctx, members, sink); err != nil {
				return err
			}
			members = nil
		}
	}
}

func (r *recipe) storePage(ctx context.Context, members []member, sink object.Sink) error {
	page, err := sink.PutObject(ctx, bytes.NewReader(encodePage(members)))
	r.pages = append(r.pages, page.Digest)
	return err
}

// hasContiguousContent excludes sparse members, whose stored bytes differ from their file and stay in the framing.
func hasContiguousContent(header *tar.Header) bool {
	for key := range header.PAXRecords {
		if strings.HasPrefix(key, "GNU.sparse.") {
			return false
		}
	}
	return header.Typeflag == tar.TypeReg && header.Size > 0
}

type countingWriter struct {
	output io.Writer
	size   int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.size += int64(len(data))
	return w.output.Write(data)
}
