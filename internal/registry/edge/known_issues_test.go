package edge_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// countingReader adds the bytes that it returns to byteCount.
type countingReader struct {
	input     io.Reader
	byteCount *atomic.Int64
}

func (r countingReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	r.byteCount.Add(int64(count))
	return count, err
}

func TestKnownIssueEdgeRequestsTheDeferredBodyOfARefusedUpload(t *testing.T) {
	f := startFixture(t, 1)
	postUpload := func(pool *http.Transport, endpoint string, body io.Reader) error {
		response, err := protocol.Post(t.Context(), tokenTransport{pool, f.AdminToken}, endpoint+protocol.UploadObjects.Path, protocol.DeferredBody{Reader: body})
		if err != nil {
			return err
		}
		return response.Close()
	}
	pool := f.newTransport()
	pool.ExpectContinueTimeout = time.Hour

	// Uploads that never end fill the node's limit, as slow replication does. Each write returns once the node has admitted one.
	for isRefused := false; !isRefused; {
		body, output := io.Pipe()
		defer output.Close()
		go func() { body.CloseWithError(postUpload(pool, f.Endpoints[0], body)) }()
		_, err := output.Write([]byte{0x28}) // The first byte of a zstd frame.
		isRefused = err != nil
	}

	// A refusal can overtake the edge's request for the body, so this repeats until a byte is sent.
	measureRefusedBytes := func(endpoint string, maxAttemptCount int) int64 {
		var byteCount atomic.Int64
		for attemptCount := 0; attemptCount < maxAttemptCount && byteCount.Load() == 0; attemptCount++ {
			err := postUpload(pool, endpoint, countingReader{strings.NewReader("body"), &byteCount})
			require.True(t, protocol.HasCode(err, protocol.CodeOverloaded), err)
		}
		return byteCount.Load()
	}
	require.Zero(t, measureRefusedBytes(f.Endpoints[0], 20))
	sentBytes := measureRefusedBytes(f.edge.Endpoint, 1000)
	testenv.ExpectFailure(t, sentBytes == 0, "bytes of refused uploads:", sentBytes)
}
