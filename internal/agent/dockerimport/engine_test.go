package dockerimport

import (
	"context"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/testenv"
)

func TestEngineHasEveryTagChangeBeforeItAnswersOne(t *testing.T) {
	t.Parallel()
	changes := []tagChange{{"arm:stable", "first"}, {"base:stable", "second"}, {name: "camera:stable"}}
	var received sync.WaitGroup
	received.Add(len(changes))
	listener, err := net.Listen("unix", filepath.Join(t.TempDir(), "socket"))
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		received.Done()
		received.Wait()
	})}
	go func() { _ = server.Serve(listener) }() // It returns when the server is closed.
	defer server.Close()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, newEngine(listener.Addr().String()).changeTags(ctx, changes))
}

// hungTransport answers only the paths that it has a body for.
type hungTransport map[string]string

func (h hungTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if body, found := h[request.URL.Path]; found {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
	}
	<-request.Context().Done()
	return nil, context.Cause(request.Context())
}

func measureFailedUpdate(t *testing.T, transport hungTransport) (duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		imageStore, err := store.Open(t.TempDir())
		require.NoError(t, err)
		importer, err := New(Config{Directory: t.TempDir(), Store: imageStore})
		require.NoError(t, err)
		importer.engine.client.Transport = transport

		start := time.Now()
		require.ErrorContains(t, importer.PrepareImage(t.Context(), storetest.NewImage("file").MakeReady(t, imageStore, "app:stable", 1), nil), "engine")
		duration = time.Since(start)
	})
	return duration
}

func TestUpdateReportsAHungEngineWithinAMinute(t *testing.T) {
	require.Less(t, measureFailedUpdate(t, hungTransport{}), time.Minute)
}

func newHungLoadTransport(t *testing.T) hungTransport {
	return hungTransport{"/images/json": "[]", "/info": `{"DockerRootDir": "` + t.TempDir() + `"}`}
}

func TestUpdateReportsAnEngineThatHangsDuringTheLoad(t *testing.T) {
	require.Less(t, measureFailedUpdate(t, newHungLoadTransport(t)), 2*time.Minute)
}

func TestKnownIssueHungLoadOfAResponsiveEngineIsReportedLate(t *testing.T) {
	transport := newHungLoadTransport(t)
	transport["/_ping"] = "OK"
	duration := measureFailedUpdate(t, transport)
	testenv.ExpectFailure(t, duration < 2*time.Minute, duration.String())
}

func TestPodmanNeedsRoomForTwoCopies(t *testing.T) {
	t.Parallel()
	limit, err := storage{DockerRootDir: "/var/tmp", BuildahVersion: "1.28.2"}.measureSpace()
	require.NoError(t, err)
	require.Negative(t, limit.getSpareBytes(layerPlan{diskBytes: limit.freeBytes * 2 / 5}))
}
