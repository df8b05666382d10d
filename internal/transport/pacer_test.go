package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// addTestSocket adds a loopback connection to pacers until lifetime ends.
func addTestSocket(lifetime context.Context, t *testing.T, pacers *pacerSet, header string) (*pacer, *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = socket.Close(), listener.Close() })
	return pacers.getPacer(context.WithValue(lifetime, connectionLifetimeKey{}, lifetime), socket, parseLinkHint(header)), socket
}

func TestConnectionsOfOneGroupSharePacerUntilTheyClose(t *testing.T) {
	t.Parallel()
	var pacers pacerSet
	lifetime, closeAll := context.WithCancel(t.Context())
	distinctPacers := map[*pacer]bool{}
	for _, header := range []string{"0 first", "5 first", "0 second", "", "invalid"} {
		added, _ := addTestSocket(lifetime, t, &pacers, header)
		distinctPacers[added] = true
	}
	require.Len(t, distinctPacers, 4)
	closeAll()
	require.Eventually(t, func() bool {
		pacers.mutex.Lock()
		defer pacers.mutex.Unlock()
		return len(pacers.byGroup)+len(pacers.bySocket) == 0
	}, time.Minute, time.Millisecond)
}

func TestWriteWaitsForAnotherSocketOfItsGroup(t *testing.T) {
	t.Parallel()
	var pacers pacerSet
	shared, first := addTestSocket(t.Context(), t, &pacers, "0 group")
	_, second := addTestSocket(t.Context(), t, &pacers, "0 group")
	require.Zero(t, shared.admitWrite(first, 1<<30))
	require.Greater(t, shared.admitWrite(second, 1), time.Minute)
}

func FuzzParseLinkHint(f *testing.F) {
	f.Add("600000 group")
	f.Add("99999999999999999999")
	f.Fuzz(func(t *testing.T, header string) {
		expected := parseLinkHint(header)
		require.Less(t, expected.ExpectedRate, uint64(1<<32))
		require.Equal(t, expected, parseLinkHint(expected.String()))
	})
}
