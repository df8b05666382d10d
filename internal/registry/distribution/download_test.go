package distribution_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/registry/distribution"
)

// stalledWriter is the response to a client that reads nothing, and disconnects when it receives from disconnections.
type stalledWriter struct {
	http.ResponseWriter
	startedCount   *atomic.Int64
	disconnections chan struct{}
}

func (w stalledWriter) Write([]byte) (int, error) {
	w.startedCount.Add(1)
	<-w.disconnections
	return 0, io.ErrClosedPipe
}

func TestOnlyLargeDownloadsBeyondTheLimitWait(t *testing.T) {
	f := newFixture(t, 1)
	large := newContent("", testenv.GenerateContent(1, distribution.MinLimitedDownloadSize))
	small := newContent("", large.data[1:])
	f.pushChildren("app", content{children: []content{large, small}})
	service := distribution.NewService(distribution.Config{Metadata: f.Nodes[0].Metadata, Packs: f.Nodes[0].Packs})
	defer service.Close()
	serveBlob := func(writer http.ResponseWriter, method string, blob content, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return service.ServeBlob(writer, httptest.NewRequestWithContext(ctx, method, "/", nil), blob.Digest)
	}

	var downloads errgroup.Group
	startedCount, disconnections := new(atomic.Int64), make(chan struct{})
	defer func() {
		close(disconnections)
		require.NoError(t, downloads.Wait())
	}()
	for range distribution.MaxConcurrentDownloads + 1 {
		downloads.Go(func() error {
			return serveBlob(stalledWriter{httptest.NewRecorder(), startedCount, disconnections}, http.MethodGet, large, 5*time.Minute)
		})
	}
	testenv.WaitUntil(t, func() bool { return startedCount.Load() >= distribution.MaxConcurrentDownloads })

	require.Error(t, serveBlob(httptest.NewRecorder(), http.MethodGet, large, time.Second), "a waiting download ends with its request")
	require.NoError(t, serveBlob(httptest.NewRecorder(), http.MethodHead, large, time.Minute))
	require.NoError(t, serveBlob(httptest.NewRecorder(), http.MethodGet, small, time.Minute))
	require.EqualValues(t, distribution.MaxConcurrentDownloads, startedCount.Load())
	disconnections <- struct{}{}
	testenv.WaitUntil(t, func() bool { return startedCount.Load() > distribution.MaxConcurrentDownloads })
}
