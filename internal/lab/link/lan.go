package link

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/osthread"
)

// MaxHostsPerLAN is the number of host addresses in a /24 subnet.
const MaxHostsPerLAN = 254

// LAN is the subnet of a site or of the data center. Multicast reaches all of
// its hosts and no others. It is safe for concurrent use.
type LAN struct {
	network *Network
	index   int
	config  LANConfig
	uplink  *Uplink
	// medium carries every packet once if config.IsShared is set.
	medium       *shaper
	addressCount atomic.Int64
	hosts        []*Host
	roaming      atomic.Pointer[activeRoaming]
}

type activeRoaming struct {
	Roaming
	startTime time.Time
}

// StartRoaming applies roaming to all hosts until ctx ends.
func (l *LAN) StartRoaming(ctx context.Context, roaming Roaming) {
	active := &activeRoaming{roaming, time.Now()}
	l.roaming.Store(active)
	context.AfterFunc(ctx, func() { l.roaming.CompareAndSwap(active, nil) })
}

func (n *Network) newLAN(index int, config LANConfig, uplink *Uplink) *LAN {
	config.MTU = cmp.Or(config.MTU, maxLANMTU)
	return &LAN{network: n, index: index, config: config, uplink: uplink, medium: n.newShaper(config.Conditions)}
}

// Uplink returns the site's uplink, or nil for the data center.
func (l *LAN) Uplink() *Uplink { return l.uplink }

// Hosts returns the hosts in the order in which they were added.
func (l *LAN) Hosts() []*Host {
	l.network.mutex.RLock()
	defer l.network.mutex.RUnlock()
	return slices.Clone(l.hosts)
}

// AddHost creates a network namespace with the LAN's next address.
func (l *LAN) AddHost() (*Host, error) { return l.addHost((*Host).createNamespace) }

// AddInterface connects existing to this LAN too, through an interface with the given name. The result describes that
// interface. Its default route has a higher metric, so only a socket that is bound to it uses it.
func (l *LAN) AddInterface(existing *Host, name string) (*Host, error) {
	return l.addHost(func(added *Host) error { return added.joinNamespace(existing, name) })
}

// addHost calls createInterface on a dedicated thread.
func (l *LAN) addHost(createInterface func(*Host) error) (*Host, error) {
	hostNumber := l.addressCount.Add(1)
	if hostNumber > MaxHostsPerLAN {
		return nil, fmt.Errorf("add host: the limit is %d hosts per LAN", MaxHostsPerLAN)
	}
	host := &Host{
		lan:     l,
		address: netip.AddrFrom4([4]byte{10, byte(l.index >> 8), byte(l.index), byte(hostNumber)}),
		egress:  l.medium,
		ingress: l.medium,
	}
	if !l.config.IsShared {
		host.egress = l.network.newShaper(l.config.Conditions)
		host.ingress = l.network.newShaper(Conditions{BitsPerSecond: l.config.BitsPerSecond, Queue: l.config.getQueueDepth()})
	}
	if err := osthread.RunDedicated(func() error { return createInterface(host) }); err != nil {
		_ = host.closeFiles() // Reports an error for the files that were never opened.
		return nil, fmt.Errorf("add host %s: %w", host.address, err)
	}

	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	l.network.hosts[host.address] = host
	l.hosts = append(l.hosts, host)
	go host.forwardPackets()
	return host, nil
}

// getExternalMTU returns the MTU of the path to other LANs.
func (l *LAN) getExternalMTU() int {
	if l.uplink == nil {
		return maxUplinkMTU
	}
	return min(l.uplink.mtu, l.config.MTU)
}
