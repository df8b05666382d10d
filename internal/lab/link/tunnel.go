package link

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	// tunnelFlushDelay is the longest that a packet waits for others to share its write.
	tunnelFlushDelay = 5 * time.Millisecond
	// tunnelBufferSize exceeds the largest IPv4 packet.
	tunnelBufferSize = 128 << 10
	// maxTunnelBacklog is the size from which a tunnel drops packets, so that a silent peer blocks no uplink.
	maxTunnelBacklog   = 8 << 20
	tunnelDialInterval = time.Second
)

// tunnel carries concatenated IPv4 packets over a TCP connection. sendPacket is safe for concurrent use.
type tunnel struct {
	connection net.Conn
	mutex      sync.Mutex
	backlog    []byte
	// isWriting reports that writeBacklog is running or scheduled.
	isWriting bool
	// spare is the buffer of the previous write.
	spare []byte
}

func newTunnel(connection net.Conn) *tunnel { return &tunnel{connection: connection} }

// sendPacket does not wait.
func (t *tunnel) sendPacket(p packet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.backlog) < maxTunnelBacklog {
		t.backlog = append(t.backlog, p.data...)
	}
	t.scheduleWriteLocked()
}

func (t *tunnel) scheduleWriteLocked() {
	if !t.isWriting && len(t.backlog) > 0 {
		t.isWriting = true
		time.AfterFunc(tunnelFlushDelay, t.writeBacklog)
	}
}

func (t *tunnel) writeBacklog() {
	t.mutex.Lock()
	t.backlog, t.spare = t.spare[:0], t.backlog
	t.mutex.Unlock()
	_, _ = t.connection.Write(t.spare) // receivePackets reports the failure of the connection.

	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isWriting = false
	t.scheduleWriteLocked()
}

// receivePackets passes each packet to deliver until either fails or ctx ends. It then closes the connection.
func (t *tunnel) receivePackets(ctx context.Context, deliver func(packet) error) error {
	defer t.connection.Close()
	defer context.AfterFunc(ctx, func() { _ = t.connection.Close() })()
	reader := bufio.NewReaderSize(t.connection, tunnelBufferSize)
	for {
		p, err := readPacket(reader)
		if err != nil {
			return err
		}
		if err := deliver(p); err != nil {
			return err
		}
	}
}

// readPacket returns a packet whose data is valid until the next read.
func readPacket(reader *bufio.Reader) (packet, error) {
	header, err := reader.Peek(minHeaderSize)
	if err != nil {
		return packet{}, err
	}
	data, err := reader.Peek(int(binary.BigEndian.Uint16(header[2:])))
	if err != nil {
		return packet{}, err
	}
	p, isValid := parsePacket(data)
	if !isValid {
		return packet{}, errors.New("received an invalid IPv4 packet")
	}
	_, err = reader.Discard(len(data))
	return p, err
}

// SkipSubnets leaves the next count site subnets unused. Networks that share a gateway need distinct subnets.
func (n *Network) SkipSubnets(count int) { n.lanCount.Add(int64(count)) }

// ConnectGateway makes the IP address of gateway, a machine that runs ServeGateway, reachable through every
// uplink until ctx ends. TCP runs end to end. A tunnel that fails, as when that machine loses power, is opened again.
func (n *Network) ConnectGateway(ctx context.Context, gateway netip.AddrPort) error {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp4", gateway.String())
	if err != nil {
		return fmt.Errorf("connect to the gateway: %w", err)
	}
	remote := newTunnel(connection)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.tunnels[gateway.Addr()] = remote
	go func() {
		for err := remote.receivePackets(ctx, n.routeRemotePacket); err != nil && notify.Sleep(ctx, tunnelDialInterval) == nil; {
			slog.Warn("reconnecting a tunnel", "gateway", gateway, "error", err)
			err = n.ConnectGateway(ctx, gateway)
		}
	}()
	return nil
}

func (n *Network) routeRemotePacket(p packet) error {
	n.mutex.RLock()
	destination := n.hosts[p.destination]
	n.mutex.RUnlock()
	if destination != nil && destination.lan != n.dataCenter {
		destination.lan.uplink.sendDownstream(remoteHost, p, func(p packet) { destination.receivePacket(remoteHost, p) })
	}
	return nil
}

// remoteHost is the source of every packet that arrives through a tunnel.
var remoteHost = new(Host)
