package protocol

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRouteReadsNoMoreThanItsRequestLimit(t *testing.T) {
	t.Parallel()
	const bodySize = 1 << 20
	serveRequest := func(handler http.Handler) (statusCode, readCount int) {
		message := Marshal(make([]byte, bodySize))
		body, response := bytes.NewReader(message), httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/", body))
		return response.Code, len(message) - body.Len()
	}
	handle := func(context.Context, []byte) (Empty, error) { return Empty{}, nil }

	for scope, limit := range map[Scope]int{ScopePublic: maxPublicRequestSize, ScopeAdmin: defaultMaxRequestSize} {
		statusCode, readCount := serveRequest(NewRoute[[]byte, Empty]("test", scope).NewHandler(handle))
		require.Equal(t, http.StatusBadRequest, statusCode)
		require.Equal(t, limit+1, readCount)
	}

	statusCode, _ := serveRequest(NewRoute[[]byte, Empty]("test", ScopePush).WithRequestLimit(2 * bodySize).NewHandler(handle))
	require.Equal(t, http.StatusOK, statusCode)

	_, readCount := serveRequest(Ping.NewHandler(func(context.Context, Empty) (Empty, error) { return Empty{}, nil }))
	require.Zero(t, readCount)
}
