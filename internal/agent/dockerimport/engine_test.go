package dockerimport

import (
	"context"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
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

type hungTransport struct{}

func (hungTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, context.Cause(request.Context())
}

func TestUpdateReportsAHungEngineWithinAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		imageStore, err := store.Open(t.TempDir())
		require.NoError(t, err)
		importer, err := New(Config{Directory: t.TempDir(), Store: imageStore})
		require.NoError(t, err)
		importer.engine.client.Transport = hungTransport{}

		start := time.Now()
		require.ErrorContains(t, importer.PrepareImage(t.Context(), storetest.NewImage("file").MakeReady(t, imageStore, "app:stable", 1), nil), "engine")
		require.Less(t, time.Since(start), time.Minute)
	})
}

func TestPodmanNeedsRoomForTwoCopies(t *testing.T) {
	t.Parallel()
	limit, err := storage{DockerRootDir: "/var/tmp", BuildahVersion: "1.28.2"}.measureSpace()
	require.NoError(t, err)
	require.Negative(t, limit.getSpareBytes(layerPlan{diskBytes: limit.freeBytes * 2 / 5}))
}
