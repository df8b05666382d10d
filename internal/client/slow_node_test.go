package client

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestCallReturnsToTheOnlyNodeThoughItIsSlow(t *testing.T) {
	t.Parallel()
	var servedCount atomic.Int32
	slowHandler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != echoRoute.Path || request.Header.Get(protocol.SlowNodeHeader) == "" {
			writer.Header().Set(protocol.SlowNodeHeader, "1")
			protocol.WriteError(writer, protocol.Errorf(protocol.CodeUnavailable, "disk is slow"))
			return
		}
		servedCount.Add(1)
		echoHandler.ServeHTTP(writer, request)
	})

	actual, err := Call(t.Context(), startClient(t, slowHandler), echoRoute, "text")
	require.NoError(t, err)
	require.Equal(t, "text", actual)
	require.EqualValues(t, 1, servedCount.Load())
}
