package ociimage

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

// interruptingWriter ends its response after remainingSize bytes.
type interruptingWriter struct {
	http.ResponseWriter
	remainingSize int
}

func (w *interruptingWriter) Write(data []byte) (int, error) {
	count, err := w.ResponseWriter.Write(data[:min(len(data), w.remainingSize)])
	if w.remainingSize -= count; count < len(data) {
		w.ResponseWriter.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
	return count, err
}

func TestRemoteSourceResumesInterruptedDownloads(t *testing.T) {
	layer := ocitest.BuildLayer(t, ocitest.NewFile("file", string(testenv.GenerateContent(1, 1_000_000))))
	serveLayer := func(writer http.ResponseWriter, request *http.Request, maxSize int) {
		http.ServeContent(&interruptingWriter{writer, maxSize}, request, "", time.Time{}, bytes.NewReader(layer.Blob))
	}
	var requestCount atomic.Int32
	for name, handleLayer := range map[string]http.HandlerFunc{
		"ranges after a redirect": func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.RawQuery == "" {
				http.Redirect(writer, request, request.URL.Path+"/data?signature", http.StatusTemporaryRedirect)
			} else {
				serveLayer(writer, request, 100_000)
			}
		},
		"no ranges": func(writer http.ResponseWriter, request *http.Request) {
			request.Header.Del("Range")
			serveLayer(writer, request, 300_000*int(requestCount.Add(1)))
		},
		"no progress": func(writer http.ResponseWriter, request *http.Request) { serveLayer(writer, request, 0) },
	} {
		layout := ocitest.NewLayout(t, t.TempDir())
		expected := importVersion(t, Importer{}, layout.AddTag("1", layout.AddImage("amd64", layer)))
		location := serveLayout(t, layout, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if request.Method == http.MethodGet && strings.Contains(request.URL.Path, object.ComputeDigest(layer.Blob).String()) {
				next = handleLayer
			}
			next.ServeHTTP(writer, request)
		})
		if name == "no progress" {
			_, err := importLocation(t.Context(), Importer{}, location, hashingSink{})
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		} else {
			require.Equal(t, expected, importVersion(t, Importer{}, location), name)
		}
	}
}
