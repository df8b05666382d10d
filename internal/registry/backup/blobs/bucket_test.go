package blobs

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// openTestBucket returns a Bucket whose server answers listings with serveListing, and other requests with serveObject.
func openTestBucket(t *testing.T, serveObject, serveListing http.HandlerFunc) *Bucket {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("list-type") {
			serveListing(writer, request)
		} else {
			serveObject(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	for name, value := range map[string]string{"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "test", "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"} {
		t.Setenv(name, value)
	}
	bucket, err := OpenBucket("s3://bucket/wisp")
	require.NoError(t, err)
	return bucket
}

func newListingHandler(key string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, "<ListBucketResult><Contents><Key>%s</Key></Contents></ListBucketResult>", key)
	}
}

func TestBlobIsAbsentOnlyIfTheBucketSaysSo(t *testing.T) {
	serveNoSuchKey := func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}
	for name, test := range map[string]struct {
		serveObject, serveListing http.HandlerFunc
		expected                  error
	}{
		"error document":             {serveNoSuchKey, http.NotFound, fs.ErrNotExist},
		"proxy replaces error pages": {http.NotFound, newListingHandler("wisp/packs/ab"), fs.ErrNotExist},
		"proxy has no route":         {http.NotFound, http.NotFound, errUnavailable},
		"route returns":              {http.NotFound, newListingHandler("wisp/packs/a"), errUnavailable},
	} {
		bucket := openTestBucket(t, test.serveObject, test.serveListing)
		_, err := bucket.ReadBlob(t.Context(), "packs/a")
		assert.ErrorIs(t, err, test.expected, name)
		_, err = bucket.ReadRange(t.Context(), "packs/a", 1, 2)
		assert.ErrorIs(t, err, test.expected, name)
		assert.ErrorIs(t, bucket.PutBlob(t.Context(), "packs/a", nil), errUnavailable, name)
	}
}

func TestIgnoredRangeIsNoDamage(t *testing.T) {
	for _, ignoresRange := range []bool{false, true} {
		bucket := openTestBucket(t, func(writer http.ResponseWriter, request *http.Request) {
			if ignoresRange {
				request.Header.Del("Range")
			}
			http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader("content"))
		}, http.NotFound)

		content, err := bucket.ReadRange(t.Context(), "packs/a", 0, 7)
		require.NoError(t, err)
		require.Equal(t, "content", string(content))
		_, err = bucket.ReadRange(t.Context(), "packs/a", 1, 7)
		require.ErrorIs(t, err, map[bool]error{false: io.ErrUnexpectedEOF, true: errUnavailable}[ignoresRange])
	}
}
