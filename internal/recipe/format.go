package recipe

import (
	"context"
	"errors"
	"io"

	"github.com/wisp-registry/wisp/internal/delta/gpu"
	"github.com/wisp-registry/wisp/internal/delta/member"
	"github.com/wisp-registry/wisp/internal/object"
)

// fileFormat is what selects the codec of a large file. Each of its few reads decompresses a chunk of a pack.
type fileFormat struct {
	// header has the first member.KernelHeaderSize bytes.
	header           []byte
	hasFatbinSection bool
}

func readFormat(ctx context.Context, source object.Source, digest object.Digest) (*fileFormat, error) {
	result, err := loadSummary(ctx, source, summaryKey{digest, kindFormat}, func() (summary, error) {
		reader, err := source.OpenObject(ctx, digest)
		if err != nil {
			return summary{}, err
		}
		defer reader.Close()

		input, format := &errorRecorder{ReaderAt: reader}, &fileFormat{header: make([]byte, min(reader.Size(), member.KernelHeaderSize))}
		_, _ = input.ReadAt(format.header, 0) // input records the error.
		if format.hasFatbinSection = gpu.HasFatbinSection(input, reader.Size()); input.err != nil {
			return summary{}, input.err
		}
		return summary{format: format}, nil
	})
	return result.format, err
}

// errorRecorder keeps a failure of the storage, which a parser takes for another format.
type errorRecorder struct {
	io.ReaderAt
	err error
}

func (r *errorRecorder) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < 0 { // Parsers take offsets from the content.
		return 0, io.EOF
	}
	count, err := r.ReaderAt.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return count, err
}
