package replica

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// throttledBody yields zeros at bytesPerSecond until ctx ends.
type throttledBody struct {
	ctx            context.Context
	bytesPerSecond int
}

func (b throttledBody) Read(buffer []byte) (int, error) {
	count := min(len(buffer), 64<<10)
	if err := notify.Sleep(b.ctx, time.Duration(count)*time.Second/time.Duration(b.bytesPerSecond)); err != nil {
		return 0, err
	}
	return count, nil
}

// throttledNode answers each request with a throttledBody.
type throttledNode struct{ bytesPerSecond int }

func (n throttledNode) RoundTrip(request *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(throttledBody{request.Context(), n.bytesPerSecond})}, nil
}

func TestKnownIssueReadOfAPackTimesOutOnASlowLink(t *testing.T) {
	t.Parallel()
	readPack := func(linkBitsPerSecond int) (err error) {
		const concurrentRepairCount = 4
		synctest.Test(t, func(t *testing.T) {
			client := NewClient(t.Context(), throttledNode{linkBitsPerSecond / 8 / concurrentRepairCount}, "https://node.invalid")
			client.failureDetector = newFailureDetector(t.Context(), func(context.Context) error { return nil })
			_, err = client.ReadRange(t.Context(), Range{Length: 16 << 20})
		})
		return err
	}
	require.NoError(t, readPack(50e6))
	err := readPack(20e6)
	testenv.ExpectFailure(t, err == nil, err)
}
