package peer

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/miekg/dns"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	mdnsPort            = 5353
	mdnsResponseTimeout = time.Second
	maxMDNSInterval     = time.Minute
	// Every robot receives every query, so the interval grows with each mdnsSiteSize members.
	mdnsSiteSize = 32
)

// runMDNS answers and sends mDNS queries on the interfaces of the listen address until ctx ends. It lists
// the interfaces before each query, because Wi-Fi may associate after the agent starts.
func (m *Mesh) runMDNS(ctx context.Context) {
	responders := map[localAddress]*net.UDPConn{}
	defer m.updateResponders(responders, nil)
	for interval := time.Second; ; interval = min(2*interval, maxMDNSInterval) {
		m.updateResponders(responders, m.listLocalAddresses())
		for local := range responders {
			if err := m.queryMDNS(ctx, local); err != nil {
				m.logger.Debug("send mDNS query", "address", local.address, "error", err)
			}
		}
		if notify.Sleep(ctx, interval*time.Duration(1+m.countMembers()/mdnsSiteSize)) != nil {
			return
		}
	}
}

// updateResponders starts and stops responders so that there is one for each of locals.
func (m *Mesh) updateResponders(responders map[localAddress]*net.UDPConn, locals []localAddress) {
	for local, responder := range responders {
		if !slices.Contains(locals, local) {
			_ = responder.Close() // It has no unsent data.
			delete(responders, local)
		}
	}
	for _, local := range locals {
		if responders[local] != nil || local.isPointToPoint {
			continue
		}
		responder, err := listenForQueries(local)
		if err != nil {
			m.logger.Debug("start mDNS responder", "address", local.address, "error", err)
			continue
		}
		responders[local] = responder
		go m.answerQueries(responder, local)
	}
}

// getMDNSGroup returns the multicast address for the interface and IP version of a.
func (a localAddress) getMDNSGroup() netip.AddrPort {
	if a.address.Addr().Is6() {
		return netip.AddrPortFrom(netip.MustParseAddr("ff02::fb").WithZone(strconv.Itoa(a.interfaceIndex)), mdnsPort)
	}
	return netip.AddrPortFrom(netip.MustParseAddr("224.0.0.251"), mdnsPort)
}

// queryMDNS sends a one-shot query (RFC 6762, section 5.1) and adds the agents that respond within
// mdnsResponseTimeout.
func (m *Mesh) queryMDNS(ctx context.Context, local localAddress) error {
	// Linux sends IPv4 multicast through the interface of the source address.
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(local.address))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, mdnsResponseTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })

	query, err := (&dns.Msg{Question: []dns.Question{{Name: m.formatServiceName(), Qtype: dns.TypePTR, Qclass: dns.ClassINET}}}).Pack()
	if err != nil {
		return err
	}
	if _, err := connection.WriteToUDPAddrPort(query, local.getMDNSGroup()); err != nil {
		return err
	}
	m.readResponses(connection)
	return nil
}

// readResponses adds the addresses in each response until connection is closed.
func (m *Mesh) readResponses(connection *net.UDPConn) {
	buffer := make([]byte, dns.DefaultMsgSize)
	for {
		size, err := connection.Read(buffer)
		if err != nil {
			return
		}
		var response dns.Msg
		if response.Unpack(buffer[:size]) == nil {
			m.AddAddresses(findAddress(response.Answer))
		}
	}
}

// findAddress returns the IP:PORT that records advertise, or an invalid address.
func findAddress(records []dns.RR) string {
	var host, port string
	for _, record := range records {
		switch record := record.(type) {
		case *dns.A:
			host = record.A.String()
		case *dns.AAAA:
			host = record.AAAA.String()
		case *dns.SRV:
			port = strconv.Itoa(int(record.Port))
		}
	}
	return net.JoinHostPort(host, port)
}

// formatServiceName returns a service name particular to the site, so that sites which share a network do
// not dial each other.
func (m *Mesh) formatServiceName() string { return "_" + computeLabel(m.site) + "._tcp.local." }

// computeLabel maps any text to a DNS label of 15 characters, the limit for a service name.
func computeLabel(text string) string {
	return "wisp-" + object.ComputeDigest([]byte(text)).Hex()[:10]
}
