package edge

import (
	"context"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestKnownIssueHungCacheDiskWithholdsAFetchedPart(t *testing.T) {
	t.Parallel()
	cache, content := openTestCache(t, t.TempDir(), 2), testenv.GenerateContent(1, testPartSize)
	digest := object.ComputeDigest(content)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, loadErr := cache.loadPart(ctx, digest, func() ([]byte, error) {
		time.AfterFunc(time.Second, cancel)
		return content, unix.Mkfifo(cache.getPath(digest), 0o600) // Opening it for the write blocks until it has a reader.
	})

	pipe, err := os.OpenFile(cache.getPath(digest), os.O_RDWR, 0)
	require.NoError(t, err)
	defer pipe.Close()
	_, err = io.ReadFull(pipe, make([]byte, testPartSize))
	require.NoError(t, err)
	testenv.ExpectFailure(t, loadErr == nil, "the fetched part waits for its write to the cache:", loadErr)
}
