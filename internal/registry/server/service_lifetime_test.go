package server

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/cluster"
)

func TestStartingNodeChallengesAnAnonymousOCIPing(t *testing.T) {
	t.Parallel()
	node := &Node{member: new(cluster.Member)}
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "https://registry/v2/", nil), httptest.NewRecorder()
	node.dispatchToServices(response, request)
	require.Equal(t, http.StatusUnauthorized, response.Code)
	require.Contains(t, response.Header().Get("WWW-Authenticate"), "Basic")

	request.SetBasicAuth("user", "token")
	response = httptest.NewRecorder()
	node.dispatchToServices(response, request)
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
}
