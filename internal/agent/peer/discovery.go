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

	"github.com/wisp-registry/wisp/internal/durable"
)

const (
	// maxCandidateCount limits the addresses that are dialed; further ones are ignored.
	maxCandidateCount = 1024
	// maxDialFailures is the number of consecutive failures (about an hour) after which an address that is
	// not a static peer is discarded.
	maxDialFailures    = 360
	maxRedialInterval  = 10 * time.Second
	addressFileVersion = 1
)

// errOwnAddress reports that a candidate address leads to this agent.
var errOwnAddress = errors.New("address belongs to this robot")

// candidate is an address at which a member may listen. One goroutine dials it.
type candidate struct {
	address  string
	isStatic bool
	redial   chan struct{} // ends the current backoff interval
}

// AddAddresses adds IP:PORT addresses at which members may listen, and ignores invalid ones. It does not
// block.
func (m *Mesh) AddAddresses(addresses ...string) {
	for _, address := range addresses {
		if parsed, err := netip.ParseAddrPort(address); err == nil && !parsed.Addr().IsUnspecified() {
			m.addCandidate(parsed.String(), false)
		}
	}
}

// addCandidate returns the candidate for address, or nil if there are too many.
func (m *Mesh) addCandidate(address string, isStatic bool) *candidate {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.candidates[address] == nil && len(m.candidates) < maxCandidateCount {
		m.candidates[address] = &candidate{address: address, isStatic: isStatic, redial: make(chan struct{}, 1)}
		m.newCandidates <- m.candidates[address] // The capacity is maxCandidateCount.
	}
	return m.candidates[address]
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
	for failureCount := 0; target.isStatic || failureCount < maxDialFailures; failureCount++ {
		wasConnected, err := m.runSubscription(ctx, target.address)
		m.logger.Debug("peer subscription ended", "address", target.address, "error", err)
		if wasConnected {
			failureCount = 0
			delays.Reset()
		}
		var retry <-chan time.Time
		if !errors.Is(err, errOwnAddress) {
			retry = time.After(delays.NextBackOff())
		}
		select {
		case <-retry:
		case <-target.redial:
		case <-ctx.Done():
			return
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.candidates, target.address)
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
	return addresses
}

// localAddress is an address at which the listener accepts connections from other hosts.
type localAddress struct {
	address        netip.AddrPort
	interfaceIndex int
}

// listLocalAddresses returns the non-loopback addresses that the listen address covers. A wildcard covers
// the IPv4 addresses of broadcast interfaces, which excludes point-to-point modems and tunnels.
func (m *Mesh) listLocalAddresses() []localAddress {
	interfaces, err := net.Interfaces()
	if err != nil {
		m.logger.Warn("list network interfaces", "error", err)
	}
	var locals []localAddress
	listenIP := m.listenAddress.Addr()
	for _, networkInterface := range interfaces {
		addresses, _ := networkInterface.Addrs() // An interface that was just removed has no address.
		for _, address := range addresses {
			prefix, err := netip.ParsePrefix(address.String())
			if err != nil || prefix.Addr().IsLoopback() || networkInterface.Flags&net.FlagUp == 0 {
				continue
			}
			ip := prefix.Addr()
			if ip == listenIP || listenIP.IsUnspecified() && ip.Is4() && networkInterface.Flags&net.FlagBroadcast != 0 {
				locals = append(locals, localAddress{netip.AddrPortFrom(ip, m.listenAddress.Port()), networkInterface.Index})
			}
		}
	}
	return locals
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
	m.AddAddresses(stored...)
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

func (m *Mesh) listMemberAddresses() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.memberAddresses)
}
