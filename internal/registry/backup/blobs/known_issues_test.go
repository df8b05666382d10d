package blobs

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestKnownIssueStalledResponseIsNotRequestedAgain(t *testing.T) {
	t.Parallel()
	const content = "content"
	var duration time.Duration
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int32
		listener := bufconn.Listen(1 << 16)
		server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) > 1 {
				http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader(content))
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
		client, err := minio.New("bucket.invalid", &minio.Options{Region: "test", Transport: &http.Transport{
			DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) },
		}})
		require.NoError(t, err)

		startTime := time.Now()
		_, err = (&Bucket{client: client, name: "bucket"}).ReadBlob(t.Context(), "packs/a")
		require.Positive(t, requestCount.Load(), err)
		duration = time.Since(startTime)
	})
	testenv.ExpectFailure(t, duration < 5*time.Minute, "the read ends after", duration)
}

func TestKnownIssueBucketOfAnotherRegionIsUnreadable(t *testing.T) {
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
	err := readBlob("eu-west-1")
	testenv.ExpectFailure(t, err == nil, err)
}
