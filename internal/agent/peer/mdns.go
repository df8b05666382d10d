package peer

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hashicorp/mdns"

	"github.com/wisp-registry/wisp/internal/object"
)

const (
	mdnsResponseTimeout = time.Second
	maxMDNSInterval     = time.Minute
)

// runMDNS answers and sends mDNS queries on the interfaces of the listen address until ctx ends. It lists
// the interfaces before each query, because Wi-Fi may associate after the agent starts.
func (m *Mesh) runMDNS(ctx context.Context) {
	responders := map[localAddress]*mdns.Server{}
	defer m.updateResponders(responders, nil)
	for interval := time.Second; ; interval = min(2*interval, maxMDNSInterval) {
		m.updateResponders(responders, m.listLocalAddresses())
		for local := range responders {
			if err := m.queryMDNS(local); err != nil {
				m.logger.Debug("send mDNS query", "address", local.address, "error", err)
			}
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
	}
}

// updateResponders starts and stops responders so that there is one for each of locals.
func (m *Mesh) updateResponders(responders map[localAddress]*mdns.Server, locals []localAddress) {
	for local, responder := range responders {
		if !slices.Contains(locals, local) {
			_ = responder.Shutdown() // It always returns nil.
			delete(responders, local)
		}
	}
	for _, local := range locals {
		if responders[local] != nil {
			continue
		}
		responder, err := m.startResponder(local)
		if err != nil {
			m.logger.Debug("start mDNS responder", "address", local.address, "error", err)
			continue
		}
		responders[local] = responder
	}
}

func (m *Mesh) startResponder(local localAddress) (*mdns.Server, error) {
	networkInterface, err := net.InterfaceByIndex(local.interfaceIndex)
	if err != nil {
		return nil, err
	}
	instance := computeLabel(m.name + " " + local.address.String())
	zone, err := mdns.NewMDNSService(instance, m.formatServiceName(), "local.", instance+".local.",
		int(local.address.Port()), []net.IP{local.address.Addr().AsSlice()}, []string{"txtvers=1"})
	if err != nil {
		return nil, err
	}
	return mdns.NewServer(&mdns.Config{Zone: zone, Iface: networkInterface, Logger: m.debugLog})
}

// queryMDNS adds the addresses of the agents that respond within mdnsResponseTimeout.
func (m *Mesh) queryMDNS(local localAddress) error {
	networkInterface, err := net.InterfaceByIndex(local.interfaceIndex)
	if err != nil {
		return err
	}
	// The library modifies entries until Query returns, so they are read afterwards.
	entries := make(chan *mdns.ServiceEntry, maxCandidateCount)
	err = mdns.Query(&mdns.QueryParam{
		Service: m.formatServiceName(), Timeout: mdnsResponseTimeout, Interface: networkInterface, Entries: entries,
		DisableIPv4: local.address.Addr().Is6(), DisableIPv6: local.address.Addr().Is4(), Logger: m.debugLog,
	})
	close(entries)
	for entry := range entries {
		ip := entry.AddrV4
		if ip == nil && entry.AddrV6IPAddr != nil {
			ip = entry.AddrV6IPAddr.IP
		}
		// The library also reports unrelated services that it overhears.
		if address, isValid := netip.AddrFromSlice(ip); isValid && strings.HasSuffix(entry.Name, m.formatServiceName()+".local.") {
			m.AddAddresses(net.JoinHostPort(address.Unmap().String(), strconv.Itoa(entry.Port)))
		}
	}
	return err
}

// formatServiceName returns a service name particular to the site, so that sites which share a network do
// not dial each other.
func (m *Mesh) formatServiceName() string { return "_" + computeLabel(m.site) + "._tcp" }

// computeLabel maps any text to a DNS label of 15 characters, the limit for a service name.
func computeLabel(text string) string {
	return "wisp-" + object.ComputeDigest([]byte(text)).Hex()[:10]
}
