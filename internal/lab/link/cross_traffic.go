package link

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

// crossTrafficPort marks the packets that Counters leave out.
const crossTrafficPort = 9

// StartCrossTraffic keeps uploadCount and downloadCount cubic connections between a host of a site and one of the
// data center busy until ctx ends. They compete for the uplink, and are not counted.
func StartCrossTraffic(ctx context.Context, siteHost, server *Host, uploadCount, downloadCount int) error {
	listener, err := server.listenTCP(ctx, crossTrafficPort)
	if err != nil {
		return err
	}
	defer listener.Close()

	for index := range uploadCount + downloadCount {
		sender, receiver, err := connectSockets(ctx, siteHost, listener)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _, _ = sender.Close(), receiver.Close() })
		if index >= uploadCount {
			sender, receiver = receiver, sender
		}
		if err := selectCongestionControl(sender, "cubic"); err != nil {
			return err
		}
		go func() { _, _ = io.Copy(io.Discard, receiver) }() // It ends with the connection.
		go sendZeros(sender, math.MaxInt64)
	}
	return nil
}

func (h *Host) listenTCP(ctx context.Context, port uint16) (listener net.Listener, err error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	err = h.Run(func() (err error) {
		listener, err = config.Listen(ctx, "tcp4", netip.AddrPortFrom(h.address, port).String())
		return err
	})
	return listener, err
}

func connectSockets(ctx context.Context, host *Host, listener net.Listener) (dialed, accepted net.Conn, err error) {
	err = host.Run(func() (err error) {
		dialed, err = new(net.Dialer).DialContext(ctx, "tcp4", listener.Addr().String())
		return err
	})
	if err == nil {
		accepted, err = listener.Accept()
	}
	return dialed, accepted, err
}

func selectCongestionControl(socket net.Conn, name string) error {
	raw, err := socket.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	})
	return errors.Join(controlErr, err)
}

// sendZeros returns early if output fails.
func sendZeros(output io.Writer, byteCount int64) {
	for buffer, err := make([]byte, 64<<10), error(nil); err == nil && byteCount > 0; byteCount -= int64(len(buffer)) {
		_, err = output.Write(buffer[:min(byteCount, int64(len(buffer)))])
	}
}

func (p packet) isCrossTraffic() bool {
	return p.sourcePort == crossTrafficPort || p.destinationPort == crossTrafficPort
}
