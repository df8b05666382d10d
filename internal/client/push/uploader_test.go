package push

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestRefusedUploadLimitsTheUnacknowledgedBatches(t *testing.T) {
	t.Parallel()
	const refusedRequestNumber = 2
	var current atomic.Pointer[uploader]
	var isSenderHeld atomic.Bool
	registry := interceptRoute(t, servertest.Start(t, 1), protocol.UploadObjects.Path, func(number int32, writer http.ResponseWriter, forward func(http.ResponseWriter)) {
		if number == refusedRequestNumber {
			protocol.WriteError(writer, protocol.Errorf(protocol.CodeOverloaded, "node is at its limit of uploads"))
			return
		}
		response, senders := httptest.NewRecorder(), current.Load().senders
		forward(response)
		if isSenderHeld.Store(!senders.TryAcquire(requestConcurrency)); !isSenderHeld.Load() {
			senders.Release(requestConcurrency)
		}
		writer.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(writer) // The client repeats the request.
	})
	current.Store(newUploader(t.Context(), registry, 0, nil, new(atomic.Int64)))

	var body bytes.Buffer
	content := []byte("content")
	require.NoError(t, compressStream(&body, 1, func(output io.Writer) error {
		return object.WriteStreamObject(output, object.ComputeInfo(content), bytes.NewReader(content))
	}))
	postBatch := func() {
		require.NoError(t, current.Load().postBatch(t.Context(), bytes.NewReader(body.Bytes()), int64(body.Len())))
	}

	postBatch()
	require.False(t, isSenderHeld.Load(), "before the refusal")
	postBatch()
	postBatch()
	require.True(t, isSenderHeld.Load(), "after the refusal")
}

func TestRepeatedUploadSendsItsBodyOnlyOnceItIsAdmitted(t *testing.T) {
	t.Parallel()
	const refusalCount = 6
	registry := interceptRoute(t, servertest.Start(t, 1), protocol.UploadObjects.Path, func(number int32, writer http.ResponseWriter, forward func(http.ResponseWriter)) {
		if number > refusalCount {
			forward(writer)
			return
		}
		time.Sleep(50 * time.Millisecond) // A body that is not deferred arrives meanwhile.
		protocol.WriteError(writer, protocol.Errorf(protocol.CodeOverloaded, "node is at its limit of uploads"))
	})
	var body bytes.Buffer
	content := testenv.GenerateContent(1, 100_000)
	require.NoError(t, compressStream(&body, 1, func(output io.Writer) error {
		return object.WriteStreamObject(output, object.ComputeInfo(content), bytes.NewReader(content))
	}))

	var sentCount atomic.Int32
	observed := observedBody{bytes.NewReader(body.Bytes()), int64(body.Len()), func() { sentCount.Add(1) }}
	require.NoError(t, newUploader(t.Context(), registry, 0, nil, new(atomic.Int64)).postBatch(t.Context(), observed, observed.size))
	require.LessOrEqual(t, sentCount.Load(), int32(3), "the first attempt, the admitted one, and at most one that has timed out")
}
