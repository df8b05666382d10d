package dockerimport

import (
	"context"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
