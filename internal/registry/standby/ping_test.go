package standby

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/transport"
)

func TestMachineIsSilentOnlyIfItsKernelAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer socket.Close()
	peer, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer peer.Close()

	_, err = socket.Write([]byte("ping"))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		info, err := transport.ReadTCPInfo(socket)
		return err == nil && time.Duration(info.Last_ack_recv)*time.Millisecond > pingTimeout
	}, time.Minute, machinePollInterval)
	require.False(t, isMachineSilent(socket, time.Hour), "the process does not read, but its kernel has answered")

	raw, err := peer.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	_, err = socket.Write([]byte("ping"))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return isMachineSilent(socket, time.Hour) }, time.Minute, machinePollInterval)
	require.False(t, isMachineSilent(socket, minMachineTimeout-time.Millisecond))
}
