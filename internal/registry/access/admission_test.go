package access

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestRequestsBeyondTheLimitGetRetryAfter(t *testing.T) {
	t.Parallel()
	limiter := admission{requestLimit: 1}
	serveRequest := func(scope protocol.Scope, handle func()) *httptest.ResponseRecorder {
		response := httptest.NewRecorder()
		request := httptest.NewRequestWithContext(WithPrincipal(t.Context(), Principal{Scope: scope}), http.MethodPost, "/", nil)
		limiter.serveRequest(response, request, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { handle() }))
		return response
	}
	var clientResponse, nodeResponse *httptest.ResponseRecorder
	serveRequest(protocol.ScopePull, func() {
		clientResponse, nodeResponse = serveRequest(protocol.ScopePull, t.FailNow), serveRequest(protocol.ScopeNode, func() {})
	})
	require.Equal(t, "5", clientResponse.Header().Get("Retry-After"))
	require.Equal(t, http.StatusOK, nodeResponse.Code)
	require.Equal(t, http.StatusOK, serveRequest(protocol.ScopePull, func() {}).Code)
}
