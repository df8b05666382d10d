package client

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestCallLeavesANearNodeThatRefusesForADistantOne(t *testing.T) {
	t.Parallel()
	near := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		protocol.WriteError(writer, protocol.Errorf(protocol.CodeUnavailable, "no quorum"))
	}), "127.0.0.1:0")
	distant := httptest.NewUnstartedServer(echoHandler)
	distant.EnableHTTP2, distant.TLS = true, near.TLS.Clone()
	distant.TLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(3 * hedgeDelay)
		return nil, nil
	}
	distant.StartTLS()
	t.Cleanup(distant.Close)

	client := newTestClient(t, near, near.URL, distant.URL)
	client.config.RetryTimeout = time.Minute
	_, err := Call(t.Context(), client, echoRoute, "text")
	require.NoError(t, err)
}
