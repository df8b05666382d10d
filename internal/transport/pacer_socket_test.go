package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSocketInfoIsReusedOnlyWhileItCannotChange(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		info     *unix.TCPInfo
		elapsed  time.Duration
		expected bool
	}{
		"not sampled":             {nil, 0, false},
		"write not in the kernel": {&unix.TCPInfo{Bytes_sent: 100}, 0, false},
		"partly sent":             {&unix.TCPInfo{Bytes_sent: 600, Notsent_bytes: 500, Unacked: 1}, 0, false},
		"within the round trip":   {&unix.TCPInfo{Bytes_sent: 1100, Unacked: 1}, 599 * time.Millisecond, true},
		"after the round trip":    {&unix.TCPInfo{Bytes_sent: 1100, Unacked: 1}, 600 * time.Millisecond, false},
		"acknowledged":            {&unix.TCPInfo{Bytes_sent: 1100}, time.Hour, true},
	} {
		var socket pacedSocket
		writeTime := time.Now()
		socket.recordWrite(&unix.TCPInfo{Bytes_sent: 100, Min_rtt: 600_000}, 1000, writeTime)
		socket.info = test.info
		require.Equal(t, test.expected, socket.isInfoCurrent(writeTime.Add(test.elapsed)), name)
	}
}

func TestStartupIsResumedWhileThatRaisesARateBelowEveryLink(t *testing.T) {
	t.Parallel()
	const startupWindowGain, probeWindowGain = 739, 1 << 8
	for name, test := range map[string]struct {
		rate, windowGain, unsentBytes uint32
		startupExitRate               float64
		expected                      bool
	}{
		"early exit":           {14e3, steadyWindowGain, 60e3, 0, true},
		"second early exit":    {50e3, steadyWindowGain, 60e3, 14e3, true},
		"full link":            {16e3, steadyWindowGain, 60e3, 14e3, false},
		"rate of a real link":  {minLinkRate, steadyWindowGain, 60e3, 0, false},
		"nothing to send":      {14e3, steadyWindowGain, 0, 0, false},
		"in startup":           {14e3, startupWindowGain, 60e3, 0, false},
		"measuring round trip": {14e3, probeWindowGain, 60e3, 0, false},
	} {
		socket := pacedSocket{info: &unix.TCPInfo{Notsent_bytes: test.unsentBytes}, startupExitRate: test.startupExitRate}
		require.Equal(t, test.expected, socket.needsAnotherStartup(&unix.TCPBBRInfo{Bw_lo: test.rate, Cwnd_gain: test.windowGain}), name)
	}
}
