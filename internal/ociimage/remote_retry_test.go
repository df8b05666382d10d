package ociimage

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

// scriptedTransport answers with the result of a function of the time since its start.
type scriptedTransport struct {
	startTime time.Time
	respond   func(elapsed time.Duration) (status int, retryAfter string)
}

// RoundTrip refuses the connection for the status 0.
func (s scriptedTransport) RoundTrip(*http.Request) (*http.Response, error) {
	status, retryAfter := s.respond(time.Since(s.startTime))
	if status == 0 {
		return nil, syscall.ECONNREFUSED
	}
	return &http.Response{StatusCode: status, Header: http.Header{"Retry-After": {retryAfter}}, Body: http.NoBody}, nil
}

func TestRemoteRequestsOutlastAnOutage(t *testing.T) {
	t.Parallel()
	const outage = 40 * time.Second
	for name, test := range map[string]struct {
		firstStatus, laterStatus        int
		retryAfter                      string
		expectedStatus, maxRequestCount int
	}{
		"throttled":          {429, 429, "20", 200, 3},
		"restart":            {503, 0, "", 200, 12},
		"daily limit":        {429, 429, "86400", 429, 1},
		"wrong address":      {0, 0, "", 0, 1},
		"permanent failures": {404, 404, "1", 404, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			requestCount, actualStatus := 0, 0
			retrying := &retryingTransport{inner: scriptedTransport{time.Now(), func(elapsed time.Duration) (int, string) {
				switch requestCount++; {
				case elapsed == 0:
					return test.firstStatus, test.retryAfter
				case elapsed < outage:
					return test.laterStatus, test.retryAfter
				}
				return http.StatusOK, ""
			}}}
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://localhost/v2/", nil)
			require.NoError(t, err)
			if response, err := retrying.RoundTrip(request); err == nil {
				actualStatus = response.StatusCode
				response.Body.Close()
			}
			require.Equal(t, test.expectedStatus, actualStatus, name)
			require.LessOrEqual(t, requestCount, test.maxRequestCount, name)
		})
	}
}

func TestRemoteSourceRenewsATokenThatIsRefusedWithoutAChallenge(t *testing.T) {
	layout := ocitest.NewLayout(t, t.TempDir())
	expected := importVersion(t, Importer{}, layout.AddTag("1", layout.AddImage("amd64", buildSampleLayers(t)...)))
	var requiresToken atomic.Bool
	var tokenCount atomic.Int32
	location := serveLayout(t, layout, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		switch token := request.Header.Get("Authorization"); {
		case !requiresToken.Load():
			next.ServeHTTP(writer, request)
		case request.URL.Path == "/token":
			fmt.Fprintf(writer, `{"token": "%d"}`, tokenCount.Add(1))
		case token == "":
			writer.Header().Set("WWW-Authenticate", `Bearer realm="http://`+request.Host+`/token"`)
			writer.WriteHeader(http.StatusUnauthorized)
		case token == "Bearer 1" && strings.Contains(request.URL.Path, "/blobs/"):
			writer.WriteHeader(http.StatusBadRequest)
		default:
			next.ServeHTTP(writer, request)
		}
	})
	requiresToken.Store(true)
	require.Equal(t, expected, importVersion(t, Importer{}, location))
	require.EqualValues(t, 2, tokenCount.Load())
}

// restartingTransport answers its first request, fails with err for 40 s, and then answers again.
type restartingTransport struct {
	endTime time.Time
	err     error
}

func (f *restartingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	if f.endTime.IsZero() {
		f.endTime = time.Now().Add(40 * time.Second)
	} else if time.Now().Before(f.endTime) {
		return nil, f.err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestRemoteRequestsOutlastARestartBehindAProxy(t *testing.T) {
	t.Parallel()
	for failure, isRepeated := range map[error]bool{
		io.EOF: true, io.ErrUnexpectedEOF: true, &net.OpError{Err: syscall.ECONNRESET}: true, &net.OpError{Err: syscall.EHOSTUNREACH}: true,
		os.ErrDeadlineExceeded: true, &tls.CertificateVerificationError{Err: io.ErrNoProgress}: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			retrying := &retryingTransport{inner: &restartingTransport{err: failure}}
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://localhost/v2/", nil)
			require.NoError(t, err)
			for range 2 {
				var response *http.Response
				if response, err = retrying.RoundTrip(request); err == nil {
					response.Body.Close()
				}
			}
			require.Equal(t, isRepeated, err == nil, failure)
		})
	}
}
