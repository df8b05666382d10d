// Package link emulates a data center and sites behind slow uplinks on one Linux machine.
//
// Every host is an anonymous network namespace whose only interfaces are
// loopback and a TUN device. This process forwards IPv4 packets between the TUN
// devices, so nothing can reach the machine's own network, and the kernel
// removes everything when the process exits. Creating a host requires root.
// Only Network.ConnectGateway adds a route to another machine.
package link

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// maxLANCount is the number of /24 subnets in 10.0.0.0/8.
const maxLANCount = 1 << 16

// Network is a data center and any number of sites. Sites cannot reach each
// other. All methods are safe for concurrent use.
type Network struct {
	seed        uint64
	shaperCount atomic.Uint64
	lanCount    atomic.Int64
	dataCenter  *LAN
	// ExcludedRange contains no site. Set it before the first call of AddSite.
	ExcludedRange netip.Prefix

	// mutex also guards each LAN's hosts.
	mutex   sync.RWMutex
	hosts   map[netip.Addr]*Host
	blocked map[hostPair]bool
	tunnels map[netip.Addr]*tunnel
}

type hostPair struct{ source, destination *Host }

// NewNetwork returns a network without hosts. seed determines each link's sequence of losses and jitter.
func NewNetwork(seed uint64) *Network {
	network := &Network{seed: seed, hosts: map[netip.Addr]*Host{}, blocked: map[hostPair]bool{}, tunnels: map[netip.Addr]*tunnel{}}
	network.dataCenter = network.newLAN(0, LANConfig{}, nil)
	return network
}

// DataCenter returns the unshaped LAN that every uplink leads to.
func (n *Network) DataCenter() *LAN { return n.dataCenter }

// AddSite adds a LAN behind its own uplink.
func (n *Network) AddSite(uplink UplinkConfig, lan LANConfig) (*LAN, error) {
	if err := errors.Join(uplink.Validate(), lan.Validate()); err != nil {
		return nil, fmt.Errorf("add site: %w", err)
	}
	index := n.skipExcludedRange(int(n.lanCount.Add(1)))
	if index >= maxLANCount {
		return nil, fmt.Errorf("add site: the limit is %d sites", maxLANCount-1)
	}
	added := &Uplink{
		down: n.newShaper(uplink.Down),
		up:   n.newShaper(uplink.Up),
		mtu:  cmp.Or(uplink.MTU, maxUplinkMTU),
		udp:  udpTranslator{timeout: uplink.UDP.MappingTimeout},

		udpPolicer: newShaper(uplink.UDP.buildPolicer(), 0, 0),
	}
	added.SetUDPBlocked(uplink.UDP.IsBlocked)
	return n.newLAN(index, lan, added), nil
}

func (n *Network) newShaper(conditions Conditions) *shaper {
	return newShaper(conditions, n.seed, n.shaperCount.Add(1))
}

// SetBlocked starts or stops silently dropping packets from sources to
// destinations, in that direction only. They are dropped at the destination,
// after the links have counted them.
func (n *Network) SetBlocked(sources, destinations []*Host, isBlocked bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, source := range sources {
		for _, destination := range destinations {
			n.blocked[hostPair{source, destination}] = isBlocked
		}
	}
}

// SetPartitioned calls SetBlocked for both directions between two groups, such as the halves of a LAN.
func (n *Network) SetPartitioned(first, second []*Host, isPartitioned bool) {
	n.SetBlocked(first, second, isPartitioned)
	n.SetBlocked(second, first, isPartitioned)
}

// HealPartitions unblocks all pairs of hosts.
func (n *Network) HealPartitions() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.blocked)
}

// Close removes all TUN devices. A namespace remains until its last process has exited and its last socket is closed.
func (n *Network) Close() error {
	n.mutex.Lock()
	hosts := n.hosts
	n.hosts = map[netip.Addr]*Host{}
	n.mutex.Unlock()

	// Removing a device waits for an RCU grace period; concurrent removals share it.
	var group errgroup.Group
	group.SetLimit(64)
	for _, host := range hosts {
		group.Go(host.closeFiles)
	}
	return group.Wait()
}

// routePacket forwards a packet that source sent, and drops it if it has no route.
func (n *Network) routePacket(source *Host, p packet) {
	if p.destination.IsMulticast() {
		for _, neighbor := range source.lan.Hosts() {
			if neighbor != source {
				neighbor.receivePacket(source, p)
			}
		}
		return
	}

	n.mutex.RLock()
	destination, remote := n.hosts[p.destination], n.tunnels[p.destination]
	n.mutex.RUnlock()
	deliver := func(p packet) { destination.receivePacket(source, p) }
	switch {
	case remote != nil && source.lan != n.dataCenter:
		source.lan.uplink.sendUpstream(p, remote.sendPacket)
	case destination == nil:
	case destination.lan == source.lan:
		deliver(p)
	case destination.lan == n.dataCenter:
		source.lan.uplink.sendUpstream(p, deliver)
	case source.lan == n.dataCenter:
		destination.lan.uplink.sendDownstream(source, p, deliver)
	}
}

func (n *Network) isBlocked(source, destination *Host) bool {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.blocked[hostPair{source, destination}]
}

// skipExcludedRange returns the index of the /24 subnet that is the given one outside n.ExcludedRange.
func (n *Network) skipExcludedRange(index int) int {
	if !n.ExcludedRange.Overlaps(siteAddressRange) {
		return index
	}
	start := n.ExcludedRange.Masked().Addr().As4()
	if n.ExcludedRange.Bits() > siteAddressRange.Bits() && index < int(start[1])<<8|int(start[2]) {
		return index
	}
	return index + 1<<max(0, 24-n.ExcludedRange.Bits())
}
