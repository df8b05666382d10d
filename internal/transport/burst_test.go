package transport

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBurstsAreShortAndKeepTheRate(t *testing.T) {
	t.Parallel()
	for _, rate := range []float64{minLinkRate, 250e3, 600e3, 5e6} {
		synctest.Test(t, func(t *testing.T) {
			const recordCount = 2000
			var bursts burstPacer
			startTime := time.Now()

			for range recordCount {
				for remainingCount := fullRecordSize; remainingCount > 0; {
					size := bursts.waitForBurst(remainingCount, rate)
					require.LessOrEqual(t, float64(size), rate*maxBurstTime.Seconds())
					remainingCount -= size
				}
			}

			require.InEpsilon(t, recordCount*fullRecordSize/rate, time.Since(startTime).Seconds(), 0.005)
		})
	}
}

func TestBurstsDeliverEveryByte(t *testing.T) {
	t.Parallel()
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	receiver, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer receiver.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	socket, expected := accepted.(*Socket), make([]byte, 8*fullRecordSize+30)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	paced := &pacedSocket{bursts: &socket.bursts, rate: maxSocketRate}
	paced.limitRate(socket.TCPConn, 600e3, true)

	go func() {
		defer socket.Close()
		for record := range slices.Chunk(expected, fullRecordSize) {
			count, err := socket.Write(record)
			assert.NoError(t, err)
			assert.Equal(t, len(record), count)
		}
	}()
	actual, err := io.ReadAll(receiver)

	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestOnlyLinksWithoutALimitTolerateBursts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		modify   func(*pacer)
		expected bool
	}{
		"deep queue":    {func(*pacer) {}, true},
		"unknown queue": {func(p *pacer) { p.ceiling.deepQueueOffset = 0 }, false},
		"saturated node": {func(p *pacer) {
			p.ceiling.deepQueueOffset = 0
			p.permit.throttleTime.Store(new(time.Now().Add(time.Hour)))
		}, true},
		"short queue": {func(p *pacer) { p.ceiling.limit = 500e3 }, false},
		"heavy loss":  {func(p *pacer) { p.ceiling.randomLoss = 0.1 }, false},
		"rate limit":  {func(p *pacer) { p.rateLimit = 500e3 }, false},
		"slow link":   {func(p *pacer) { p.controller.linkRate = minLinkRate }, false},
	} {
		p := newPacer(0)
		p.controller.linkRate, p.ceiling.deepQueueOffset = 600e3, deepQueueBytes

		test.modify(p)

		require.Equal(t, test.expected, p.toleratesBursts(), name)
	}
}
