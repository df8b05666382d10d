package distribution

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
)

func FuzzChunkReader(f *testing.F) {
	f.Add("bytes 10-14", uint16(10), []byte("chunk"))
	f.Fuzz(func(t *testing.T, contentRange string, offset uint16, body []byte) {
		request := httptest.NewRequest(http.MethodPatch, "/", bytes.NewReader(body))
		request.Header.Set("Content-Range", contentRange)
		reader, err := newChunkReader(request, int64(offset))
		if err != nil {
			require.Equal(t, ocihttp.RangeInvalid, ocihttp.GetCode(err))
		} else if _, err := io.ReadAll(reader); err == nil && contentRange != "" {
			require.EqualValues(t, int(offset)+len(body), reader.maxEnd)
		}
	})
}
