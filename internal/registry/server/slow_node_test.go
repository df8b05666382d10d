package server

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestSlowNodeRefusesOnlyClientsThatFailOver(t *testing.T) {
	t.Parallel()
	const beforeRequest, beforeResponse, duringResponse = 0, 1, 2
	wispClient := http.Header{"User-Agent": {protocol.UserAgent}}

	for name, test := range map[string]struct {
		header       http.Header
		slownessStep int
		isRefused    bool
	}{
		"new request":            {wispClient, beforeRequest, true},
		"waiting request":        {wispClient, beforeResponse, true},
		"running download":       {wispClient, duringResponse, false},
		"client with one node":   {http.Header{"User-Agent": {protocol.UserAgent}, protocol.SlowNodeHeader: {"1"}}, beforeRequest, false},
		"new OCI request":        {http.Header{"User-Agent": {"containers/5"}}, beforeRequest, false},
		"waiting OCI request":    {http.Header{"User-Agent": {"containers/5"}}, beforeResponse, false},
		"request without header": {http.Header{}, beforeRequest, false},
	} {
		speed, end := context.WithCancelCause(t.Context())
		beginStep := func(step int) {
			if step == test.slownessStep {
				end(errors.New("disk is slow"))
			}
		}
		handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if beginStep(beforeResponse); test.isRefused {
				<-request.Context().Done()
			}
			_, _ = writer.Write([]byte("first,"))
			beginStep(duringResponse)
			_, _ = writer.Write([]byte("second"))
			require.Equal(t, test.isRefused, request.Context().Err() != nil, name)
		})

		request, response := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
		request.Header = test.header
		beginStep(beforeRequest)
		serveUnlessSlow(speed, handler, response, request)
		end(nil)

		require.Equal(t, test.isRefused, response.Header().Get(protocol.SlowNodeHeader) != "", name)
		if test.isRefused {
			require.Equal(t, http.StatusServiceUnavailable, response.Code, name)
			require.Contains(t, response.Body.String(), "disk is slow", name)
		} else {
			require.Equal(t, "first,second", response.Body.String(), name)
		}
	}
}

func TestSlowNodeRefusesJobsOfOtherNodes(t *testing.T) {
	t.Parallel()
	speed, end := context.WithCancel(t.Context())
	end()
	for name, expected := range map[string]int{"node/compute": http.StatusServiceUnavailable, "node/other": http.StatusNotFound} {
		path, response := protocol.NewRoute[protocol.Empty, protocol.Empty](name, protocol.ScopeNode).Path, httptest.NewRecorder()
		serveUnlessSlow(speed, http.NotFoundHandler(), response, httptest.NewRequest(http.MethodPost, path, nil))
		require.Equal(t, expected, response.Code, name)
	}
}
