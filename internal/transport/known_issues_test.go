package transport

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestKnownIssueConnectionOfAVanishedHTTP1ClientStaysOpen(t *testing.T) {
	t.Parallel()
	var isClosed bool
	synctest.Test(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<16), NewServer(http.NotFoundHandler(), nil)
		go func() { _ = server.Serve(listener) }() // The request reports a failure.
		defer server.Close()
		connection, err := listener.DialContext(t.Context())
		require.NoError(t, err)
		defer connection.Close()

		_, err = io.WriteString(connection, "GET /readyz HTTP/1.1\r\nHost: registry\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())

		time.Sleep(time.Hour)
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Second)))
		_, err = connection.Read(make([]byte, 1))
		isClosed = errors.Is(err, io.EOF)
	})
	testenv.ExpectFailure(t, isClosed, "the server keeps the connection after an idle hour")
}
