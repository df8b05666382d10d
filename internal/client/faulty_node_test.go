package client

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestNameIsLookedUpAgainAfterAFailureOfItsAddress(t *testing.T) {
	t.Parallel()
	const formerAddress, currentAddress = "127.0.0.2", "127.0.0.3"
	var dialedAddress string
	synctest.Test(t, func(t *testing.T) {
		moveTime := time.Now().Add(time.Second)
		list := endpointList{endpoints: []*endpoint{{address: "moved.invalid:443", needsLookup: true}}, lookupHost: func(context.Context, string) ([]string, error) {
			return []string{map[bool]string{true: formerAddress, false: currentAddress}[time.Now().Before(moveTime)]}, nil
		}}
		for deadline := moveTime.Add(defaultRetryTimeout); time.Now().Before(deadline) && dialedAddress != currentAddress; time.Sleep(time.Second) {
			targets, err := list.listTargets(t.Context())
			require.NoError(t, err)
			targets[0].recordFailure()
			dialedAddress = strings.TrimSuffix(targets[0].socketAddress, ":443")
		}
	})
	require.Equal(t, currentAddress, dialedAddress)
}

// callFaultyNode passes a client of two nodes to call. The first node that gets a request of pattern answers with faulty. It returns the
// first error of three clients, because on an overloaded machine the watchdog can move one of them to the healthy node.
func callFaultyNode(t *testing.T, pattern string, faulty, healthy http.Handler, call func(*Client) error) error {
	for range 3 {
		var faultyHost atomic.Pointer[string]
		routes := http.NewServeMux()
		routes.Handle(protocol.Ping.Pattern(), protocol.Ping.NewHandler(func(context.Context, protocol.Empty) (protocol.Empty, error) { return protocol.Empty{}, nil }))
		routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			faultyHost.CompareAndSwap(nil, new(request.Host))
			map[bool]http.Handler{true: faulty, false: healthy}[request.Host == *faultyHost.Load()].ServeHTTP(writer, request)
		})
		server := startServer(t, routes, "127.0.0.1:0")
		client := newTestClient(t, server, server.URL, "https://"+startRelay(t, server.Listener.Addr().String()).address)
		client.config.RetryTimeout = time.Second
		if err := call(client); err != nil {
			return err
		}
	}
	return nil
}

func TestFailedJobRestartsOnAnotherNode(t *testing.T) {
	t.Parallel()
	newHandler := func(status protocol.JobStatus) http.Handler {
		return echoJob.Start.NewHandler(func(context.Context, protocol.JobRequest[string]) (protocol.JobStatus, error) { return status, nil })
	}
	faulty := newHandler(protocol.JobStatus{State: protocol.JobFailed, Failure: &protocol.Error{Code: protocol.CodeUnavailable, Message: "the pack index has failed"}})
	healthy := newHandler(protocol.JobStatus{State: protocol.JobSucceeded, Result: protocol.Marshal("text")})
	err := callFaultyNode(t, echoJob.Start.Pattern(), faulty, healthy, func(client *Client) error {
		_, err := RunJob(t.Context(), client, echoJob, "text", ignoreProgress)
		return err
	})
	require.NoError(t, err)
}

func TestCallLeavesANodeThatResetsEveryResponse(t *testing.T) {
	t.Parallel()
	faulty := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(writer).Flush() // The call fails in either case.
		panic(http.ErrAbortHandler)
	})
	err := callFaultyNode(t, echoRoute.Pattern(), faulty, echoHandler, func(client *Client) error {
		_, err := Call(t.Context(), client, echoRoute, "text")
		return err
	})
	require.NoError(t, err)
}

func TestClientThatIsRefusedForLongDialsLessOften(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	startTime := time.Now()
	client := startClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == echoRoute.Path {
			requestCount.Add(1)
		}
		protocol.WriteError(writer, protocol.Errorf(protocol.CodeUnavailable, "no quorum"))
	}))
	synctest.Test(t, func(*testing.T) { // Its clock starts in the past.
		time.Sleep(time.Until(startTime) - 30*time.Minute)
		client.unavailability.RecordFailure()
	})

	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		assert.Eventually(t, func() bool { return client.unavailability.GetRemainingDelay(time.Hour) > 0 }, time.Minute, time.Millisecond)
		time.Sleep(500 * time.Millisecond)
	}()
	_, err := Call(ctx, client, echoRoute, "text")
	require.ErrorIs(t, err, context.Canceled)
	require.EqualValues(t, 1, requestCount.Load())
}
