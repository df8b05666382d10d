package link

import (
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// Host is one emulated machine: a network namespace with one IPv4 address. It
// shares the machine's filesystem. It is safe for concurrent use.
type Host struct {
	lan               *LAN
	address           netip.Addr
	namespace, device *os.File
	egress, ingress   *shaper
	isDisconnected    atomic.Bool
}

// Address returns the host's address, which is unique in its Network.
func (h *Host) Address() netip.Addr { return h.address }

// CountSentBytes returns the IP bytes that the host has sent. On a shared LAN it returns those of all hosts.
func (h *Host) CountSentBytes() int64 { return h.egress.readCounters().IPBytes }

// SetConnected connects or disconnects the host. Killing a process on a
// disconnected host sends no FIN or RST, so its peers observe a power loss.
func (h *Host) SetConnected(isConnected bool) { h.isDisconnected.Store(!isConnected) }

// RemoveInterface deletes the interface that LAN.AddInterface has created.
func (h *Host) RemoveInterface() error {
	network := h.lan.network
	network.mutex.Lock()
	delete(network.hosts, h.address)
	h.lan.hosts = slices.DeleteFunc(slices.Clone(h.lan.hosts), func(other *Host) bool { return other == h })
	network.mutex.Unlock()
	return h.closeFiles()
}

func (h *Host) isReachable() bool {
	roaming := h.lan.roaming.Load()
	return !h.isDisconnected.Load() && (roaming == nil || !roaming.isOutOfRange(int(h.address.As4()[3]), time.Since(roaming.startTime)))
}

func (h *Host) closeFiles() error {
	return errors.Join(h.device.Close(), h.namespace.Close())
}

// forwardPackets routes what the host sends until its device is closed.
func (h *Host) forwardPackets() {
	route := func(p packet) { h.lan.network.routePacket(h, p) }
	readDevice(h.device, h.lan.config.MTU, func(p packet) {
		if h.isReachable() {
			h.egress.sendPacket(p, route)
		}
	})
}

// readDevice passes each IPv4 packet of a TUN device to deliver until the device is closed.
func readDevice(device *os.File, mtu int, deliver func(packet)) {
	buffer := make([]byte, mtu)
	for {
		size, err := device.Read(buffer)
		if errors.Is(err, syscall.EAGAIN) { // See detachFromPoller.
			time.Sleep(tunnelFlushDelay)
			continue
		}
		if err != nil {
			if !errors.Is(err, os.ErrClosed) {
				slog.Error("read from TUN device", "error", err)
			}
			return
		}
		if p, isValid := parsePacket(buffer[:size]); isValid {
			deliver(p)
		}
	}
}

func (h *Host) receivePacket(source *Host, p packet) {
	switch {
	case !h.isReachable() || h.lan.network.isBlocked(source, h):
	case h.ingress == source.egress: // The packet has already crossed the shared medium.
		h.writePacket(p)
	default:
		h.ingress.sendPacket(p, h.writePacket)
	}
}

func (h *Host) writePacket(p packet) {
	if _, err := h.device.Write(p.data); err != nil && !errors.Is(err, os.ErrClosed) {
		slog.Error("write to TUN device", "host", h.address, "error", err)
	}
}
