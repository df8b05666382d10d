package peer

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/wisp-registry/wisp/internal/base/durable"
)

const (
	// maxCandidateCount limits the addresses that are dialed; further ones are ignored.
	maxCandidateCount = 1024
	// An address at which a member has listened is discarded after maxKnownDialFailures consecutive failures, which
	// is about an hour. Any other may belong to a peer's modem, which is dialed through the metered uplink.
	maxKnownDialFailures, maxUnknownDialFailures = 360, 6
	// maxAddressCount limits the addresses that this agent advertises.
	maxAddressCount    = 8
	maxRedialInterval  = 10 * time.Second
	addressFileVersion = 1
)

// errOwnAddress reports that a candidate address leads to this agent.
var errOwnAddress = errors.New("address belongs to this robot")

// candidate is an address at which a member may listen. One goroutine dials it.
type candidate struct {
	address         string
	maxFailureCount int           // Mesh.mutex guards it.
	redial          chan struct{} // ends the current backoff interval
}

// AddAddresses adds IP:PORT addresses at which members may listen, and ignores invalid ones. It does not
// block.
func (m *Mesh) AddAddresses(addresses ...string) { m.addAddresses(maxUnknownDialFailures, addresses) }

func (m *Mesh) addAddresses(maxFailureCount int, addresses []string) {
	for _, address := range addresses {
		if parsed, err := netip.ParseAddrPort(address); err == nil && !parsed.Addr().IsUnspecified() {
			m.addCandidate(parsed.String(), maxFailureCount)
		}
	}
}

// addCandidate returns the candidate for address, or nil if there are too many.
func (m *Mesh) addCandidate(address string, maxFailureCount int) *candidate {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.candidates[address] == nil && len(m.candidates) < maxCandidateCount {
		m.candidates[address] = &candidate{address: address, redial: make(chan struct{}, 1)}
		m.newCandidates <- m.candidates[address] // The capacity is maxCandidateCount.
	}
	target := m.candidates[address]
	if target != nil {
		target.maxFailureCount = max(target.maxFailureCount, maxFailureCount)
	}
	return target
}

// discardCandidate removes target, and reports that, if it has failed too often.
func (m *Mesh) discardCandidate(target *candidate, failureCount int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if failureCount < target.maxFailureCount {
		return false
	}
	delete(m.candidates, target.address)
	return true
}

// dialCandidates dials each new candidate until ctx ends.
func (m *Mesh) dialCandidates(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for {
		select {
		case target := <-m.newCandidates:
			group.Go(func() { m.dialCandidate(ctx, target) })
		case <-ctx.Done():
			return
		}
	}
}

// dialCandidate keeps a subscription to the agent at target until ctx ends or the address is discarded.
func (m *Mesh) dialCandidate(ctx context.Context, target *candidate) {
	delays := backoff.NewExponentialBackOff()
	delays.InitialInterval, delays.MaxInterval = 100*time.Millisecond, maxRedialInterval
	for failureCount := 0; !m.discardCandidate(target, failureCount) && ctx.Err() == nil; failureCount++ {
		wasConnected, err := m.runSubscription(ctx, target.address)
		m.logger.Debug("peer subscription ended", "address", target.address, "error", err)
		if wasConnected {
			failureCount = 0
			delays.Reset()
			m.addCandidate(target.address, maxKnownDialFailures)
		} else if isCertificateRefusal(err) && m.config.HandleTrustChain != nil {
			if err := m.fetchTrustChain(ctx, target.address); err != nil {
				m.logger.Debug("fetch key changes", "address", target.address, "error", err)
			}
		}

		if !errors.Is(err, errOwnAddress) {
			target.waitForRedial(ctx, delays.NextBackOff())
			continue
		}
		// DHCP can give this agent's address to a peer.
		ownAddresses := m.listLocalAddresses()
		for target.waitForRedial(ctx, maxRedialInterval) && slices.Equal(ownAddresses, m.listLocalAddresses()) {
			failureCount = 0
		}
	}
}

// waitForRedial reports whether the whole delay has passed.
func (c *candidate) waitForRedial(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-c.redial:
	case <-ctx.Done():
	}
	return false
}

// Addresses returns the addresses at which peers may reach this agent, for the registry to relay.
func (m *Mesh) Addresses() []string {
	if !m.listenAddress.Addr().IsUnspecified() {
		return []string{m.listenAddress.String()}
	}
	var addresses []string
	for _, local := range m.listLocalAddresses() {
		addresses = append(addresses, local.address.String())
	}
	return addresses[:min(len(addresses), maxAddressCount)]
}

// localAddress is an address at which the listener accepts connections from other hosts.
type localAddress struct {
	address        netip.AddrPort
	interfaceIndex int
	// isPointToPoint marks a tunnel or a modem, which gets no mDNS queries.
	isPointToPoint bool
}

// listLocalAddresses returns the non-loopback addresses that the listen address covers.
func (m *Mesh) listLocalAddresses() (locals []localAddress) {
	interfaces, err := net.Interfaces()
	if err != nil {
		m.logger.Warn("list network interfaces", "error", err)
	}
	for _, networkInterface := range interfaces {
		for _, ip := range selectInterfaceIPs(networkInterface, m.listenAddress.Addr()) {
			isPointToPoint := networkInterface.Flags&net.FlagBroadcast == 0 && !m.isBoundTo(ip)
			locals = append(locals, localAddress{netip.AddrPortFrom(ip, m.listenAddress.Port()), networkInterface.Index, isPointToPoint})
		}
	}
	return locals
}

func (m *Mesh) isBoundTo(ip netip.Addr) bool { return ip == m.listenAddress.Addr() }

// selectInterfaceIPs returns the addresses of an interface that listenIP covers. A wildcard covers its IPv4
// addresses or, if it has none, its global IPv6 addresses.
func selectInterfaceIPs(networkInterface net.Interface, listenIP netip.Addr) (ips []netip.Addr) {
	addresses, _ := networkInterface.Addrs() // An interface that was just removed has no address.
	for _, address := range addresses {
		prefix, err := netip.ParsePrefix(address.String())
		ip := prefix.Addr()
		if err != nil || ip.IsLoopback() || networkInterface.Flags&net.FlagUp == 0 {
			continue
		}
		matchesWildcard := listenIP.IsUnspecified() && networkInterface.Flags&net.FlagLoopback == 0 && (ip.Is4() || ip.IsGlobalUnicast())
		if ip == listenIP || matchesWildcard {
			ips = append(ips, ip)
		}
	}
	if slices.ContainsFunc(ips, netip.Addr.Is4) {
		return slices.DeleteFunc(ips, netip.Addr.Is6)
	}
	return ips
}

// addressFile is the content of Config.AddressFile.
type addressFile struct {
	Version   int      `json:"version"`
	Addresses []string `json:"addresses"`
}

// readAddressFile returns no addresses if the file is unreadable: discovery replaces them.
func (m *Mesh) readAddressFile() []string {
	var file addressFile
	content, err := os.ReadFile(m.config.AddressFile)
	if err == nil {
		err = json.Unmarshal(content, &file)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.logger.Warn("read peer addresses", "path", m.config.AddressFile, "error", err)
	}
	if file.Version != addressFileVersion {
		return nil
	}
	return file.Addresses
}

// persistAddresses dials the stored addresses, then stores the address of each new member until ctx ends.
func (m *Mesh) persistAddresses(ctx context.Context) {
	const maxStoredCount = 256
	stored := m.readAddressFile()
	m.addAddresses(maxKnownDialFailures, stored)
	for {
		changed := m.Changed(membershipTopic)
		added := slices.DeleteFunc(m.listMemberAddresses(), func(address string) bool { return slices.Contains(stored, address) })
		if len(added) > 0 {
			stored = append(stored, added...)
			stored = stored[max(0, len(stored)-maxStoredCount):]
			content, _ := json.Marshal(addressFile{addressFileVersion, stored}) // Strings always encode.
			if err := durable.WriteFile(m.config.AddressFile, content, 0o600); err != nil {
				m.logger.Warn("store peer addresses", "error", err)
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (m *Mesh) listMemberAddresses() (addresses []string) {
	for _, member := range m.Members() {
		addresses = append(addresses, member.Address)
	}
	return addresses
}
