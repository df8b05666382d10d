package replica

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/notify"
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

// throttledNode reads each request at the rate of a throttledBody, and answers with one.
type throttledNode struct{ bytesPerSecond int }

func (n throttledNode) RoundTrip(request *http.Request) (*http.Response, error) {
	body := throttledBody{request.Context(), n.bytesPerSecond}
	if _, err := io.Copy(body, request.Body); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body)}, nil
}

func (b throttledBody) Write(data []byte) (int, error) {
	return len(data), notify.Sleep(b.ctx, time.Duration(len(data))*time.Second/time.Duration(b.bytesPerSecond))
}

func TestTransferOfAPackTimesOutOnlyWithoutProgress(t *testing.T) {
	t.Parallel()
	const packSize = 16 << 20
	for bytesPerSecond, expected := range map[int]error{100_000: nil, 100: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			client := &Client{transport: throttledNode{bytesPerSecond}, endpoint: "https://node.invalid"}
			client.failureDetector = newFailureDetector(t.Context(), func(context.Context) error { return nil })
			_, err := client.ReadRange(t.Context(), Range{Length: packSize})
			require.ErrorIs(t, err, expected)
			require.ErrorIs(t, client.WriteFile(t.Context(), WriteRequest{}, bytes.NewReader(make([]byte, packSize))), expected)
		})
	}
}
