package client

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var stripeContent = bytes.Repeat([]byte("abcdefg"), stripeSize/7)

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

// readOnAllStripes downloads and verifies stripeContent stripeCount times, concurrently.
func readOnAllStripes(t *testing.T, client *Client) {
	var group errgroup.Group
	descriptor := protocol.NewDescriptor(object.Digest{}, 0, stripeContent)
	for range stripeCount {
		group.Go(func() error {
			return client.ReadSegments(t.Context(), 0, descriptor, 0, descriptor.SegmentCount(), func(int, []byte) error { return nil })
		})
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

func TestStripesCarryOneRequestEachAndCloseWhenIdle(t *testing.T) {
	t.Parallel()
	client := startClient(t, waitForAllStripes(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(stripeContent) // ReadSegments reports a failure.
	}))
	set := startStripes(t, client)
	readOnAllStripes(t, client)
	for _, additional := range set.stripes[1:] {
		<-additional.connection.lifetime.Done()
	}
	require.True(t, set.primary.isOpen())
	require.Nil(t, set.primary.getStripes())
}

func TestFailedStripeResumesOnPrimaryWithoutRepeatingBytes(t *testing.T) {
	t.Parallel()
	var primaryAddress atomic.Value
	var sentBytes atomic.Int64
	client := startClient(t, waitForAllStripes(func(writer http.ResponseWriter, request *http.Request) {
		protocol.ReadPart.NewStreamHandler(func(_ context.Context, part protocol.PartRequest, output *protocol.ResponseStream) error {
			if request.RemoteAddr != primaryAddress.Load() {
				part.Length = 50_000
			}
			sentBytes.Add(part.Length)
			_, err := output.Write(stripeContent[part.Offset:][:part.Length])
			return err
		}).ServeHTTP(writer, request)
	}))
	set := startStripes(t, client)
	primaryAddress.Store(set.primary.socket.LocalAddr().String())
	readOnAllStripes(t, client)
	require.EqualValues(t, stripeCount*len(stripeContent), sentBytes.Load())
	require.True(t, set.primary.isOpen())
}

func TestShouldStripe(t *testing.T) {
	t.Parallel()
	const satellite, cellular = 800 * time.Millisecond, 300 * time.Millisecond
	require.True(t, shouldStripe(10e6, satellite, 0, false))
	require.False(t, shouldStripe(10e6, cellular, 600e3, false), "one connection fills a short link")
	require.False(t, shouldStripe(3e6, satellite, 0, false))
	require.True(t, shouldStripe(3e6, satellite, 600e3, false))
	require.True(t, shouldStripe(3e6, cellular, 0, true))
	require.False(t, shouldStripe(200e3, satellite, 600e3, true), "a small update justifies no handshake")
	require.False(t, shouldStripe(10e6, time.Millisecond, 0, true), "a LAN needs one connection")
}
