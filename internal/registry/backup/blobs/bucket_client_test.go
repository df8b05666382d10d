package blobs

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"
)

func TestStalledOrThrottledResponseIsRequestedAgain(t *testing.T) {
	t.Parallel()
	const content, slowDownCount = "content", 30
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int32
		listener := bufconn.Listen(1 << 16)
		server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch count := requestCount.Add(1); {
			case count > slowDownCount+1:
				http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader(content))
				return
			case count > 1:
				http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
				return
			}
			writer.Header().Set("Last-Modified", time.Unix(1, 0).UTC().Format(http.TimeFormat))
			writer.Header().Set("Content-Length", fmt.Sprint(len(content)))
			fmt.Fprint(writer, content[:3])
			_ = http.NewResponseController(writer).Flush() // The read stalls in either case.
			<-request.Context().Done()
		})}
		go func() { _ = server.Serve(listener) }() // The request reports a failure.
		defer server.Close()
		client, err := newBucketClient(&url.URL{Host: "bucket.invalid"}, &http.Transport{
			DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) },
		}, nil, "test")
		require.NoError(t, err)

		startTime := time.Now()
		actual, err := (&Bucket{client: client, name: "bucket"}).ReadBlob(t.Context(), "packs/a")
		require.NoError(t, err)
		require.Equal(t, content, string(actual))
		require.Less(t, time.Since(startTime), 2*time.Minute)
	})
}

func TestBucketOfAnotherRegionIsReadable(t *testing.T) {
	readBlob := func(bucketRegion string) error {
		_, err := openTestBucket(t, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.URL.Query().Has("location"):
				fmt.Fprintf(writer, "<LocationConstraint>%s</LocationConstraint>", bucketRegion)
			case strings.Contains(request.Header.Get("Authorization"), "/"+bucketRegion+"/s3/"):
				http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader("content"))
			default:
				http.Error(writer, "<Error><Code>AuthorizationHeaderMalformed</Code><Region>"+bucketRegion+"</Region></Error>", http.StatusBadRequest)
			}
		}, http.NotFound).ReadBlob(t.Context(), "packs/a")
		return err
	}
	require.NoError(t, readBlob("test"))
	require.NoError(t, readBlob("eu-west-1"))
}

func TestProfileOfAnotherServerNeedsItsEndpoint(t *testing.T) {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"AWS_CONFIG_FILE":             "[profile private]\nendpoint_url = https://storage.invalid\n",
		"AWS_SHARED_CREDENTIALS_FILE": "[private]\naws_access_key_id = a\naws_secret_access_key = b\n[public]\naws_access_key_id = a\naws_secret_access_key = b\n",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		t.Setenv(name, filepath.Join(directory, name))
	}
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"} {
		t.Setenv(name, "")
	}
	openBucket := func(profile string) error {
		t.Setenv("AWS_PROFILE", profile)
		_, err := OpenBucket("s3://bucket")
		return err
	}
	require.NoError(t, openBucket("public"))
	require.ErrorContains(t, openBucket("private"), "set AWS_ENDPOINT_URL")
	t.Setenv("AWS_ENDPOINT_URL", "https://storage.invalid")
	require.NoError(t, openBucket("private"))
}
