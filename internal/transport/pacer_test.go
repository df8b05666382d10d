package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// addTestSender adds a loopback connection to pacers until lifetime ends.
func addTestSender(lifetime context.Context, t *testing.T, pacers *PacerSet, uplinkID string) *Sender {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = socket.Close(), listener.Close() })
	accepted := &Socket{TCPConn: socket}
	return &Sender{pacer: pacers.getPacer(lifetime, accepted, uplinkID, protocol.LinkHint{}), socket: accepted}
}

func TestConnectionsOfOneUplinkSharePacerUntilTheyClose(t *testing.T) {
	t.Parallel()
	var pacers PacerSet
	lifetime, closeAll := context.WithCancel(t.Context())
	distinctPacers := map[*pacer]bool{}
	for _, uplinkID := range []string{"first", "first", "second"} {
		distinctPacers[addTestSender(lifetime, t, &pacers, uplinkID).pacer] = true
	}
	require.Len(t, distinctPacers, 2)

	closeAll()
	require.Eventually(t, func() bool {
		pacers.mutex.Lock()
		defer pacers.mutex.Unlock()
		return len(pacers.byUplink)+len(pacers.bySocket) == 0
	}, time.Minute, time.Millisecond)
}

func TestWriteWaitsForAnotherSocketOfItsUplink(t *testing.T) {
	t.Parallel()
	var pacers PacerSet
	first, second := addTestSender(t.Context(), t, &pacers, "site"), addTestSender(t.Context(), t, &pacers, "site")
	first.pacer.isSampling = true // A sample would find that nothing was written.
	require.Zero(t, first.RequestTurn(Rank{}, 1<<30))
	require.Positive(t, second.RequestTurn(Rank{}, 1))
}

func TestUnsentBytesOfOneSocketDoNotBlockAnother(t *testing.T) {
	t.Parallel()
	var pacers PacerSet
	first, second := addTestSender(t.Context(), t, &pacers, "site"), addTestSender(t.Context(), t, &pacers, "site")
	p := first.pacer
	p.rateLimit, p.isSampling = 1, true // The test takes the samples.
	require.Zero(t, first.RequestTurn(Rank{}, 1))
	for range 20 { // The kernel paces all but the first 10 packets.
		_, err := first.socket.Write(make([]byte, 500))
		require.NoError(t, err)
	}

	p.busyUntil = time.Now().Add(time.Hour)
	require.Positive(t, second.RequestTurn(Rank{}, 1))
	p.busyUntil = time.Now() // The turn of first has ended.
	p.updateRate()
	require.Positive(t, p.unsentBytes)
	require.False(t, p.busyUntil.After(time.Now()))
}

func TestStartupThatEndsBelowMinLinkRateRestartsOnlyWithoutCongestion(t *testing.T) {
	t.Parallel()
	now, p := time.Now(), newPacer(0)
	p.applySample()
	p.controller.baseRoundTrip, p.controller.deliveryRate = 600*time.Millisecond, 90e3
	socket := &pacedSocket{restartTime: now.Add(-5 * time.Second), info: &unix.TCPInfo{Pacing_rate: 209e3, Max_pacing_rate: 209e3}}
	require.False(t, p.needsRestart(socket, now), "BBR is still in its startup phase")

	socket.info.Pacing_rate = 97e3
	require.True(t, p.needsRestart(socket, now))
	for _, p.ceiling = range []rateCeiling{{deepQueueOffset: 1}, {firstReduction: linkSample{time: now}}} {
		require.False(t, p.needsRestart(socket, now))
	}
}

func TestClientsTakeTurnsAndEachIsServedByRank(t *testing.T) {
	t.Parallel()
	old, recent := &Sender{groupID: 1, rank: Rank{5, 1}}, &Sender{groupID: 1, rank: Rank{5, 2}}
	urgent, otherClient := &Sender{groupID: 1, rank: Rank{1, 3}}, &Sender{groupID: 2, rank: Rank{9, 4}}
	queue := turnQueue{senders: []*Sender{otherClient, recent, old, urgent}}
	for _, expected := range []*Sender{urgent, otherClient, old, recent, nil} {
		actual := queue.selectNext()
		if require.Equal(t, expected, actual); actual != nil {
			queue.latestGroupID = actual.groupID
			queue.removeSender(actual)
		}
	}
}

// Without TCP timestamps, the kernel resets Backoff only when it measures the round trip of new data.
func TestSocketGetsATurnOnceItsRetransmissionsAreAcknowledged(t *testing.T) {
	t.Parallel()
	var pacers PacerSet
	sender := addTestSender(t.Context(), t, &pacers, "site")
	sender.pacer.isSampling = true // The test provides the samples.
	socket := sender.pacer.sockets[sender.socket.TCPConn]

	socket.info = &unix.TCPInfo{Backoff: 1, Unacked: 1}
	require.Equal(t, unresponsiveDelay, sender.RequestTurn(Rank{}, 1))
	socket.info = &unix.TCPInfo{Backoff: 1}
	require.Zero(t, sender.RequestTurn(Rank{}, 1))
}

func TestIdlePacerLeavesItsSocketsAtTheLowestLinkRate(t *testing.T) {
	t.Parallel()
	var pacers PacerSet
	sender := addTestSender(t.Context(), t, &pacers, "site")
	sender.pacer.controller = newPacingController(600e3)
	require.False(t, sender.pacer.updateRate())
	require.NoError(t, controlSocket(sender.socket.TCPConn, func(descriptor int) error {
		rate, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE)
		require.EqualValues(t, minLinkRate, rate)
		return err
	}))
}
