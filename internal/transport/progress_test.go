package transport

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// serveInMemory returns a client of handler that works in a synctest bubble.
func serveInMemory(t *testing.T, handler http.Handler) *http.Transport {
	protocols := &http.Protocols{}
	protocols.SetUnencryptedHTTP2(true)
	listener, client, server := bufconn.Listen(1<<16), NewTransport(nil), NewServer(handler, nil)
	server.Protocols, client.Protocols = protocols, protocols
	client.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
	go func() { _ = server.Serve(listener) }() // Requests report a failure.
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return client
}

func TestRequestBodyMustProgress(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		chunkSize            int
		interval             time.Duration
		isFlushed, isAborted bool
	}{
		"stalled":            {100_000, time.Hour, false, true},
		"one byte a second":  {1, time.Second / 2, false, true},
		"slow":               {readQuantum, ProgressTimeout / 2, false, false},
		"idle duplex stream": {1, time.Hour, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			result := make(chan error, 1)
			client := serveInMemory(t, RequireProgress(protocol.NewRawHandler(func(_ context.Context, input io.Reader, output *protocol.ResponseStream) error {
				if test.isFlushed {
					require.NoError(t, output.Flush())
				}
				_, err := io.Copy(io.Discard, input)
				result <- err
				return err
			})))
			body, output := io.Pipe()
			go func() { _, _ = protocol.Post(t.Context(), client, "http://registry/", body) }() // The handler reports the result.

			for count := 0; count < 200 && len(result) == 0; count++ {
				_, _ = output.Write(make([]byte, test.chunkSize)) // It fails after an abort.
				time.Sleep(test.interval)
			}
			require.NoError(t, output.Close())
			require.Equal(t, test.isAborted, <-result != nil, name)
		})
	}
}

func TestUnreadResponseIsAborted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		result := make(chan error, 1)
		client := serveInMemory(t, RequireProgress(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			time.Sleep(2 * ProgressTimeout) // The handler's own time does not count.
			_, err := writer.Write(make([]byte, 16<<20))
			result <- err
		})))
		body, err := protocol.Post(t.Context(), client, "http://registry/", nil)
		require.NoError(t, err)
		defer body.Close()

		startTime := time.Now()
		require.Error(t, <-result)
		require.Equal(t, ProgressTimeout, time.Since(startTime))
	})
}
