package datagram

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var (
	testKeys = Keys{channelID: 7, packets: [keySize]byte{1}, reports: [keySize]byte{2}}
	loopback = netip.MustParseAddr("127.0.0.1")
)

func openTestChannel(t *testing.T, address string, host netip.Addr) (*Channel, *net.UDPAddr) {
	listener, err := Listen(t.Context(), address, func() error { return nil })
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	channel, err := listener.OpenChannel(t.Context(), ChannelConfig{
		Keys: testKeys, Local: host, Remote: loopback, Path: Path{MTU: maxMTU, RoundTrip: time.Millisecond}, CountIPBytes: func(int) {},
	})
	require.NoError(t, err)
	return channel, &net.UDPAddr{IP: host.AsSlice(), Port: listener.workers[0].socket.LocalAddr().(*net.UDPAddr).Port}
}

func TestChannelAnswersFromTheAddressThatWasDialed(t *testing.T) {
	t.Parallel()
	channel, address := openTestChannel(t, ":0", netip.MustParseAddr("127.0.0.2"))
	socket, err := net.DialUDP("udp", &net.UDPAddr{IP: loopback.AsSlice()}, address)
	require.NoError(t, err)
	client, err := NewClient(socket, ClientConfig{Keys: testKeys, RoundTrip: time.Millisecond})
	require.NoError(t, err)
	defer client.Close(io.EOF)
	defer client.BeginWait()()

	// The stream exceeds the range of its positions on the wire.
	expected := slices.Repeat(segmentContent, 2)[:70_000]
	_, err = client.Write(expected)
	require.NoError(t, err)
	actual := make([]byte, len(expected))
	_, err = io.ReadFull(channel, actual)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	require.NoError(t, channel.SendMessage([]byte("header"), segmentContent[:MaxMessageSize-6], 0))
	require.Equal(t, append([]byte("header"), segmentContent[:MaxMessageSize-6]...), <-client.GetMessages())
}

func sealReport(key [keySize]byte, number int, plaintext []byte) []byte {
	return newPacketCipher(key).appendSealed(nil, number, plaintext)
}

func describeChannel(channel *Channel) string {
	channel.mutex.Lock()
	defer channel.mutex.Unlock()
	return fmt.Sprint(channel.config.Remote, channel.port, channel.nextReport, channel.reportTime, channel.lifetime.Err(), string(channel.sender.input),
		channel.sender.resolvedCount, channel.sender.completeCount)
}

func TestOnlyAFreshAuthenticReportChangesAChannel(t *testing.T) {
	t.Parallel()
	channel, _ := openTestChannel(t, "127.0.0.1:0", loopback)
	var ports []uint16
	for range 2 {
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: loopback.AsSlice()})
		require.NoError(t, err)
		defer socket.Close()
		ports = append(ports, uint16(socket.LocalAddr().(*net.UDPAddr).Port))
	}
	original, moved := netip.AddrPortFrom(loopback, ports[0]), netip.AddrPortFrom(loopback, ports[1])
	channel.handleDatagram(sealReport(testKeys.reports, 5, appendReport(nil, report{})), original, channel.listener.workers[0])
	expected := describeChannel(channel)

	harmful := appendReport(nil, report{flags: flagClose, input: []byte("credit")})
	rejected := map[string][]byte{
		"empty":                nil,
		"replayed":             sealReport(testKeys.reports, 5, harmful),
		"older":                sealReport(testKeys.reports, 4, harmful),
		"another key":          sealReport([keySize]byte{3}, 6, harmful),
		"reflected":            sealReport(testKeys.packets, 6, harmful),
		"exhausted number":     sealReport(testKeys.reports, maxPacketCount, harmful),
		"truncated report":     sealReport(testKeys.reports, 6, harmful[:5]),
		"packet never sent":    sealReport(testKeys.reports, 6, appendReport(nil, report{flags: flagClose, endPacket: 1000})),
		"message never sent":   sealReport(testKeys.reports, 6, appendReport(nil, report{flags: flagClose, completeCount: 1})),
		"run beyond the range": sealReport(testKeys.reports, 6, appendReport(nil, report{flags: flagClose, missingRuns: []packetRun{{0, 9}}})),
	}
	authentic := sealReport(testKeys.reports, 6, harmful)
	for index := range authentic {
		flipped := slices.Clone(authentic)
		flipped[index] ^= 1
		rejected[fmt.Sprint("flipped byte ", index)], rejected[fmt.Sprint("cut at ", index)] = flipped, slices.Clone(authentic[:index])
	}
	for name, datagram := range rejected {
		channel.handleDatagram(datagram, moved, channel.listener.workers[0])
		require.Equal(t, expected, describeChannel(channel), name)
	}
	channel.handleDatagram(authentic, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), ports[1]), channel.listener.workers[0])
	require.Equal(t, expected, describeChannel(channel), "another IP address")

	channel.handleDatagram(sealReport(testKeys.reports, 6, appendReport(nil, report{})), moved, channel.listener.workers[0])
	channel.mutex.Lock()
	defer channel.mutex.Unlock()
	require.Equal(t, moved, netip.AddrPortFrom(channel.config.Remote, channel.port))
}

func TestClientTakesOnlyFreshAuthenticPackets(t *testing.T) {
	t.Parallel()
	node, err := net.ListenUDP("udp", &net.UDPAddr{IP: loopback.AsSlice()})
	require.NoError(t, err)
	defer node.Close()
	socket, err := net.DialUDP("udp", nil, node.LocalAddr().(*net.UDPAddr))
	require.NoError(t, err)
	client, err := NewClient(socket, ClientConfig{Keys: testKeys, RoundTrip: time.Second})
	require.NoError(t, err)
	defer client.Close(io.EOF)

	sealMessage := func(key [keySize]byte, number int, id uint16, text string) []byte {
		return newPacketCipher(key).appendSealed(nil, number, append(appendFragmentHeader(appendPacketHeader(nil, kindFragment, 0, 0), id, 0, true), text...))
	}
	closing := appendPacketHeader(nil, kindClose, 0, 0)
	for _, datagram := range [][]byte{
		sealMessage(testKeys.packets, 0, 0, "first"),
		sealMessage(testKeys.packets, 0, 1, "replayed number"),
		sealMessage(testKeys.packets, 1, 0, "repeated message"),
		sealMessage(testKeys.reports, 2, 1, "reflected"),
		newPacketCipher([keySize]byte{3}).appendSealed(nil, 2, closing),
		newPacketCipher(testKeys.packets).appendSealed(nil, 1, closing),
		newPacketCipher(testKeys.packets).appendSealed(nil, 2, appendPacketHeader(nil, kindMask, 0, 0)),
		binary.BigEndian.AppendUint32(nil, 2),
		sealMessage(testKeys.packets, 2, 1, "second"),
	} {
		_, err := node.WriteTo(datagram, socket.LocalAddr())
		require.NoError(t, err)
	}
	require.Equal(t, "first", string(<-client.GetMessages()))
	require.Equal(t, "second", string(<-client.GetMessages()))
	require.NoError(t, client.GetLifetime().Err())
}

func TestMessagesWaitForAReportOnceTheMappingMayHaveExpired(t *testing.T) {
	t.Parallel()
	channel, _ := openTestChannel(t, "127.0.0.1:0", loopback)
	reportCount := 0
	sendReport := func() {
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: loopback.AsSlice()})
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		reportCount++
		channel.handleDatagram(sealReport(testKeys.reports, reportCount, appendReport(nil, report{})), socket.LocalAddr().(*net.UDPAddr).AddrPort(), channel.listener.workers[0])
	}
	ageReport := func() {
		channel.mutex.Lock()
		defer channel.mutex.Unlock()
		channel.reportTime -= time.Hour
	}
	isHeld := func() bool {
		channel.mutex.Lock()
		defer channel.mutex.Unlock()
		return channel.isHeld
	}
	require.False(t, channel.SetHeartbeats(true))
	sendReport()
	ageReport()
	require.False(t, channel.IsReachable())
	require.True(t, channel.SetHeartbeats(true))
	require.True(t, channel.IsReachable())

	sendReport() // Its new port shows that the heartbeats did not keep the mapping.
	ageReport()
	require.False(t, channel.SetHeartbeats(true))
	require.False(t, isHeld())
	require.NoError(t, channel.SendMessage(nil, []byte{1}, 0))
	require.True(t, isHeld(), "the message must wait for a report")
	require.False(t, channel.IsReachable())
	sendReport()
	require.True(t, channel.IsReachable())
}

func TestNodeEndsAWaitForWhichItHasNothingToSend(t *testing.T) {
	t.Parallel()
	for _, hasStream := range []bool{false, true} {
		channel, _ := openTestChannel(t, "127.0.0.1:0", loopback)
		channel.SetHasStream(hasStream)
		channel.mutex.Lock()
		for now := time.Second; now < time.Hour; now += 2 * maxReplyInterval { // These are separate waits.
			channel.recordWaitLocked(now)
		}
		isOpen := channel.lifetime.Err() == nil
		for now := time.Hour; now < time.Hour+2*futileWaitTimeout; now += time.Second {
			channel.recordWaitLocked(now)
		}
		channel.mutex.Unlock()
		require.True(t, isOpen)
		require.Equal(t, hasStream, channel.lifetime.Err() == nil)
	}
}

func TestPrivilegedProcessExceedsTheLimitOnSocketBuffers(t *testing.T) {
	t.Parallel()
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: loopback.AsSlice()})
	require.NoError(t, err)
	defer socket.Close()
	raw, err := socket.SyscallConn()
	require.NoError(t, err)
	if err := setSocketOption(raw, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 0); err != nil {
		t.Skip("the process lacks CAP_NET_ADMIN:", err)
	}

	const size = 512 << 20
	for _, buffer := range []socketBuffer{receiveBuffer, sendBuffer} {
		require.NoError(t, setBufferSize(raw, buffer, size))
		var actual int
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			actual, err = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, buffer.option)
		}))
		require.NoError(t, err)
		require.Equal(t, 2*size, actual)
	}
}
