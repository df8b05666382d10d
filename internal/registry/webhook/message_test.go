package webhook

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestFailureQuotesNeitherTheURLNorTheResponse(t *testing.T) {
	for response, expected := range map[string]string{
		"HTTP/1.1 301 Moved\r\nLocation: https://127.0.0.1:${PORT}/secret\r\n\r\n": "the receiver answered with status 301",
		"HTTP/1.1 /secret\r\n\r\n": "the receiver or proxy sent no valid TLS or HTTP response",
	} {
		receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, password, _ := request.BasicAuth()
			assert.Equal(t, "password", password)
			_, _ = io.Copy(io.Discard, request.Body)
			connection, _, err := http.NewResponseController(writer).Hijack()
			if assert.NoError(t, err) {
				fmt.Fprint(connection, response)
				assert.NoError(t, connection.Close())
			}
		}))
		webhook := settings{Secret: []byte("key")}
		webhook.URL = strings.Replace(receiver.URL, "//", "//user:password@", 1) + "/secret"
		require.EqualError(t, sendEvent(t.Context(), webhook, protocol.Event{}, time.Now()), expected)
		receiver.Close()
	}
}
