package protocol

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServerOfAnotherProtocolVersionCausesPermanentError(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	_, err := Ping.Invoke(t.Context(), server.Client().Transport, server.URL, Empty{})
	require.ErrorContains(t, err, "lacks this route below /wisp/v1/")
	require.False(t, IsRetryable(err))
}
