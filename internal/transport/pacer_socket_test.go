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
