package peer

import (
	"context"
	"errors"
	"io"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// SendCompressed writes content as the response to OpenCompressedStream.
func SendCompressed(output io.Writer, content io.Reader) error {
	buffered := newCompressingWriter(output)
	_, err := io.Copy(buffered, content)
	return errors.Join(err, buffered.Flush())
}

// OpenCompressedStream is OpenStream for a handler that calls SendCompressed.
func OpenCompressedStream[Request any](ctx context.Context, m *Mesh, member string, route protocol.Route[Request, protocol.Stream], request Request) (io.ReadCloser, error) {
	response, err := OpenStream(ctx, m, member, route, request)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{&decompressingReader{input: response, reportSaving: func(int64) {}}, response}, nil
}
