package access

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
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

func TestUnfinishedAnonymousRequestsAreBoundedAndPingsPass(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		router, route := NewRouter(nil), protocol.NewRoute[string, string]("public", protocol.ScopePublic)
		Register(router, route, func(_ context.Context, text string) (string, error) { return text, nil })
		unfinishedBody, output := io.Pipe()
		defer output.Close()
		serveRequest := func(path string) int {
			response := httptest.NewRecorder()
			router.ServeHTTP(response, httptest.NewRequest(http.MethodPost, path, unfinishedBody))
			return response.Code
		}

		for range maxAnonymousRequests {
			go serveRequest(route.Path)
		}
		synctest.Wait()
		require.Equal(t, http.StatusTooManyRequests, serveRequest(route.Path))
		require.Equal(t, http.StatusOK, serveRequest(protocol.Ping.Path))
	})
}

func TestIdleStreamsDisplaceNoRequest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		router := NewRouter(func(*http.Request) (Principal, error) { return Principal{Scope: protocol.ScopeSite}, nil })
		router.admission.requestLimit = 2
		route := protocol.NewRoute[protocol.Empty, protocol.Empty]("short", protocol.ScopeSite)
		Register(router, route, func(context.Context, protocol.Empty) (protocol.Empty, error) { return protocol.Empty{}, nil })
		for pattern := range streamsPerClient {
			router.Handle(pattern, protocol.ScopeSite, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
		}
		serveRequest := func(path string) int {
			response := httptest.NewRecorder()
			router.ServeHTTP(response, httptest.NewRequest(http.MethodPost, path, nil))
			return response.Code
		}

		for path, streamCount := range map[string]int{protocol.OpenSession.Path: 2, protocol.WatchNodes.Path: 4, protocol.StreamSegments.Path: 2} {
			for range streamCount {
				go func() { assert.Equal(t, http.StatusOK, serveRequest(path), path) }()
			}
			synctest.Wait()
			require.Equal(t, http.StatusTooManyRequests, serveRequest(path), path)
		}
		require.Equal(t, http.StatusOK, serveRequest(route.Path))
	})
}
