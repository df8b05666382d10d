package detach_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/detach"
)

// newRecordingHandler returns a handler with two cleanups around handle, which append to events.
func newRecordingHandler(events *[]string, handle func(*http.Request)) http.Handler {
	return http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		defer detach.CleanUp(request.Context(), func() { *events = append(*events, "outer") })
		defer detach.CleanUp(request.Context(), func() { *events = append(*events, "inner") })
		handle(request)
	})
}

func serveRequest(t *testing.T, handler http.Handler) {
	handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil))
}

func TestCleanupsFollowTheContinuationInTheirOrder(t *testing.T) {
	t.Parallel()
	var events []string
	handler := newRecordingHandler(&events, func(request *http.Request) {
		assert.NoError(t, detach.Continue(request.Context(), func() error {
			detach.CleanUp(request.Context(), func() { events = append(events, "nested") })
			events = append(events, "continuation")
			return nil
		}))
	})
	for _, variant := range []http.Handler{handler, detach.NewHandler(handler)} {
		events = nil
		serveRequest(t, variant)
		require.Equal(t, []string{"nested", "continuation", "inner", "outer"}, events)
	}
}

func TestFailuresResetTheStreamAfterTheCleanups(t *testing.T) {
	t.Parallel()
	for name, handle := range map[string]func(*http.Request){
		"handler": func(*http.Request) { panic(http.ErrAbortHandler) },
		"continuation": func(request *http.Request) {
			assert.NoError(t, detach.Continue(request.Context(), func() error { return errors.New("failure") }))
		},
	} {
		var events []string
		require.PanicsWithValue(t, http.ErrAbortHandler, func() { serveRequest(t, detach.NewHandler(newRecordingHandler(&events, handle))) }, name)
		require.Equal(t, []string{"inner", "outer"}, events, name)
	}
}
