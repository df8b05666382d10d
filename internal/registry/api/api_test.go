package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

func TestTagHistoryIsWrittenWhileItIsRead(t *testing.T) {
	router := access.NewRouter(func(*http.Request) (access.Principal, error) {
		return access.Principal{Scope: protocol.ScopeAdmin}, nil
	})
	var response *httptest.ResponseRecorder
	const eventCount = 100
	access.RegisterList(router, protocol.GetTagHistory, func(_ context.Context, tag protocol.Reference, visit func(protocol.TagEvent) error) error {
		if tag.Tag == "absent" {
			return protocol.Errorf(protocol.CodeNotFound, "tag %s not found", tag)
		}
		for index := range eventCount {
			require.NoError(t, visit(protocol.TagEvent{UnixTime: int64(index)}))
		}
		require.Greater(t, response.Body.Len(), eventCount, "the node keeps no event")
		return nil
	})
	RegisterRoutes(router)
	readHistory := func(tag string) {
		response = httptest.NewRecorder()
		router.ServeHTTP(response, httptest.NewRequest(http.MethodGet, PathPrefix+"tags/history?tag="+tag, nil))
	}

	readHistory("app:stable")
	require.Equal(t, "application/json", response.Header().Get("Content-Type"))
	var events []map[string]any
	require.NoError(t, json.Unmarshal(response.Body.Bytes(), &events))
	require.Len(t, events, eventCount)

	readHistory("app:absent")
	require.Equal(t, http.StatusNotFound, response.Code)
	require.Contains(t, response.Body.String(), "app:absent not found")
}
