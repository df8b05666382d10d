package dockerimport

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/notify"
)

func serveEngine(t *testing.T, handler http.HandlerFunc) (socketPath string) {
	listener, err := net.Listen("unix", filepath.Join(t.TempDir(), "socket"))
	require.NoError(t, err)
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }() // It returns when the server is closed.
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

func TestEngineHasEveryTagChangeBeforeItAnswersOne(t *testing.T) {
	t.Parallel()
	changes := []tagChange{{"arm:stable", "first"}, {"base:stable", "second"}, {name: "camera:stable"}}
	var received sync.WaitGroup
	received.Add(len(changes))
	socketPath := serveEngine(t, func(http.ResponseWriter, *http.Request) {
		received.Done()
		received.Wait()
	})

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, newEngine(socketPath).changeTags(ctx, changes))
}

func TestListingThatOverlapsARemovalIsRepeated(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	socketPath := serveEngine(t, func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 {
			http.Error(writer, `{"cause": "image not known"}`, http.StatusInternalServerError)
			return
		}
		_, _ = io.WriteString(writer, `[{"Id": "first", "RepoTags": ["app:stable"]}]`)
	})
	imageIDs, err := newEngine(socketPath).listTags(t.Context())
	require.NoError(t, err)
	require.Equal(t, "first", imageIDs["app:stable"])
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

func TestUpdateReportsAResponsiveEngineThatReadsNoArchive(t *testing.T) {
	transport := newHungLoadTransport(t)
	transport["/_ping"] = "OK"
	require.Less(t, measureFailedUpdate(t, transport), 2*time.Minute)
}

// slowLoadTransport is an engine that needs slowLoadDuration to unpack an archive.
type slowLoadTransport struct {
	rootDirectory string
	imageName     atomic.Value
}

const slowLoadDuration = 5 * time.Minute

func (s *slowLoadTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body := `{"DockerRootDir": "` + s.rootDirectory + `"}`
	switch request.URL.Path {
	case "/images/load":
		archive, err := io.ReadAll(request.Body)
		if err := errors.Join(err, notify.Sleep(request.Context(), slowLoadDuration)); err != nil {
			return nil, err
		}
		s.imageName.Store(regexp.MustCompile(holdingRepository + `:\w+`).FindString(string(archive)))
	case "/images/json":
		name, _ := s.imageName.Load().(string)
		body = `[{"ID": "loaded", "RepoTags": ["` + name + `"]}]`
	}
	return hungTransport{request.URL.Path: body}.RoundTrip(request)
}

func TestSlowLoadIsReportedAndStillFinishes(t *testing.T) {
	socketPath := serveEngine(t, func(http.ResponseWriter, *http.Request) {})
	synctest.Test(t, func(t *testing.T) {
		imageStore, err := store.Open(t.TempDir())
		require.NoError(t, err)
		importer, err := New(Config{SocketPath: socketPath, Directory: t.TempDir(), Store: imageStore, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		importer.engine.client.Transport = &slowLoadTransport{rootDirectory: t.TempDir()}
		image, start := storetest.NewImage("file").MakeReady(t, imageStore, "app:stable", 1), time.Now()

		var readyCount atomic.Int64
		for range 2 {
			require.ErrorIs(t, importer.PrepareImage(t.Context(), image, func() error {
				readyCount.Add(1)
				return assert.AnError
			}), errLoadOverdue)
		}
		require.Less(t, time.Since(start), 2*time.Minute)
		time.Sleep(slowLoadDuration)
		require.EqualValues(t, 1, readyCount.Load())
	})
}

func TestPodmanNeedsRoomForTwoCopies(t *testing.T) {
	t.Parallel()
	limit, err := storage{DockerRootDir: "/var/tmp", BuildahVersion: "1.28.2"}.measureSpace()
	require.NoError(t, err)
	require.Negative(t, limit.getSpareBytes(layerPlan{diskBytes: limit.freeBytes * 2 / 5}))
}

func TestLoadFailsIfDockerCannotUnpackTheImage(t *testing.T) {
	t.Parallel()
	client := newEngine("")
	client.client.Transport = hungTransport{
		"/images/load": `{"stream": "Loaded image: app:stable\n"} {"stream": "Error unpacking image app:stable: no space left on device\n"}`,
	}
	require.ErrorContains(t, client.loadArchive(t.Context(), func(io.Writer) error { return nil }), "no space left on device")
}
