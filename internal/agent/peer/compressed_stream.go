package peer

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// SendCompressed writes content as the response to OpenCompressedStream.
func SendCompressed(output io.Writer, content io.Reader) error {
	buffered := newCompressingWriter(output)
	_, err := io.Copy(buffered, content)
	return errors.Join(err, buffered.Flush())
}

// OpenCompressedStream invokes a handler that calls SendCompressed, without retries. Reads fail when ctx ends, or the
// member leaves, fails or stalls.
func OpenCompressedStream[Request any](ctx context.Context, m *Mesh, member string, route protocol.Route[Request, protocol.Stream], request Request) (io.ReadCloser, error) {
	response, err := m.openMonitoredStream(ctx, member, route.Path, request, func(int64, time.Duration) bool { return false })
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{&decompressingReader{input: response, reportSaving: func(int64) {}}, response}, nil
}
