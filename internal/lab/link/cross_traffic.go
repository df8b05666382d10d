package link

import (
	"context"
	"errors"
	"io"
	"net"

	"golang.org/x/sys/unix"
)

// crossTrafficPort marks the packets that Counters leave out.
const crossTrafficPort = 9

// StartCrossTraffic keeps uploadCount and downloadCount cubic connections between a host of a site and one of the
// data center busy until ctx ends. They compete for the uplink, and are not counted.
func StartCrossTraffic(ctx context.Context, siteHost, server *Host, uploadCount, downloadCount int) error {
	var listener net.Listener
	err := server.Run(func() (err error) {
		listener, err = net.ListenTCP("tcp4", &net.TCPAddr{IP: server.address.AsSlice(), Port: crossTrafficPort})
		return err
	})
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
		if err := selectCubic(sender.(*net.TCPConn)); err != nil {
			return err
		}
		go func() { _, _ = io.Copy(io.Discard, receiver) }() // It ends with the connection.
		go sendZeros(sender)
	}
	return nil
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

func selectCubic(socket *net.TCPConn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
	})
	return errors.Join(controlErr, err)
}

func sendZeros(output io.Writer) {
	for buffer, err := make([]byte, 64<<10), error(nil); err == nil; {
		_, err = output.Write(buffer)
	}
}

func (p packet) isCrossTraffic() bool {
	return p.sourcePort == crossTrafficPort || p.destinationPort == crossTrafficPort
}
