package client

import (
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// startStripes opens all connections of a set, as a client behind an uplink would.
func startStripes(t *testing.T, client *Client) *stripeSet {
	primary, err := client.getConnection(t.Context())
	require.NoError(t, err)
	set := newStripeSet(primary)
	set.idleTimer.Stop()
	primary.stripes.Store(set)
	require.NoError(t, set.capacity.Acquire(t.Context(), stripeCount*stripeSize))
	set.capacity.Release(stripeCount * stripeSize)
	return set
}

// readOnAllStripes downloads and verifies the server's content stripeCount times, concurrently.
func readOnAllStripes(t *testing.T, client *Client, server *partServer) {
	var group errgroup.Group
	for range stripeCount {
		group.Go(func() error { return client.ReadCredit(t.Context(), server.buildCredit("plan"), discardSegment) })
	}
	require.NoError(t, group.Wait())
}

// waitForAllStripes delays the first request of each connection until stripeCount connections have sent one.
func waitForAllStripes(next http.HandlerFunc) http.HandlerFunc {
	var addresses sync.Map
	var arrivals sync.WaitGroup
	arrivals.Add(stripeCount)
	return func(writer http.ResponseWriter, request *http.Request) {
		if _, isKnown := addresses.LoadOrStore(request.RemoteAddr, true); !isKnown {
			arrivals.Done()
		}
		arrivals.Wait()
		next(writer, request)
	}
}

func TestStripesCarryOneCreditEachAndCloseWhenIdle(t *testing.T) {
	t.Parallel()
	server := &partServer{content: make([]byte, stripeSize)}
	client := startClient(t, waitForAllStripes(server.newHandler().ServeHTTP))
	set := startStripes(t, client)
	readOnAllStripes(t, client, server)
	for _, additional := range set.stripes[1:] {
		<-additional.connection.lifetime.Done()
	}
	require.True(t, set.primary.isOpen())
	require.Nil(t, set.primary.getStripes())
}

// truncatingWriter ends a stream after its first segment.
type truncatingWriter struct{ http.ResponseWriter }

func (w truncatingWriter) FlushError() error {
	return errors.Join(http.NewResponseController(w.ResponseWriter).Flush(), io.EOF)
}

func TestFailedStripeResumesOnPrimaryWithoutRepeatingBytes(t *testing.T) {
	t.Parallel()
	var primaryAddress atomic.Value
	server := &partServer{content: make([]byte, stripeSize)}
	handler := server.newHandler()
	client := startClient(t, waitForAllStripes(func(writer http.ResponseWriter, request *http.Request) {
		if request.RemoteAddr != primaryAddress.Load() {
			writer = truncatingWriter{writer}
		}
		handler.ServeHTTP(writer, request)
	}))
	set := startStripes(t, client)
	primaryAddress.Store(set.primary.socket.LocalAddr().String())
	readOnAllStripes(t, client, server)
	require.EqualValues(t, stripeCount*stripeSize/protocol.SegmentSize, server.sentCount.Load())
	require.True(t, set.primary.isOpen())
}

func TestShouldStripe(t *testing.T) {
	t.Parallel()
	const satellite, cellular = 800 * time.Millisecond, 300 * time.Millisecond
	require.False(t, shouldStripe(3e6, satellite, false, 0), "the registry has given no advice")
	require.True(t, shouldStripe(3e6, satellite, false, protocol.StripingOn))
	require.True(t, shouldStripe(3e6, cellular, true, 0))
	require.False(t, shouldStripe(200e3, satellite, true, protocol.StripingOn), "a small update justifies no handshake")
	require.False(t, shouldStripe(10e6, time.Millisecond, true, 0), "a LAN needs one connection")
}
