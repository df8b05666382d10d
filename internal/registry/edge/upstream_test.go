package edge

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// A write to a silent node blocks once the send buffer is full, and with it the end of every session on that connection.
func TestFailureOfACoreNodeEndsItsBlockedWrites(t *testing.T) {
	t.Parallel()
	node := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	t.Cleanup(node.Close)
	core := newUpstream(metadata.Node{}, &tls.Config{}, 1, &segmentLimit{})
	connection, err := core.dialNode(t.Context(), "tcp", node.Listener.Addr().String(), node.Client().Transport.(*http.Transport).TLSClientConfig)
	require.NoError(t, err)
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	failures := make(chan error)
	go func() {
		_, err := connection.Write([]byte("POST / HTTP/1.1\r\nHost: node\r\nContent-Length: 1000000000000\r\n\r\n"))
		for chunk := make([]byte, 1<<20); err == nil; {
			_, err = connection.Write(chunk)
		}
		failures <- err
	}()

	require.True(t, core.recordFailure(context.DeadlineExceeded, time.Now()))
	require.ErrorIs(t, <-failures, net.ErrClosed)
}
