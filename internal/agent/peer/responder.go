package peer

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"strings"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"
)

// mdnsRecordLifetime is the limit, in seconds, that RFC 6762, section 6.7, sets for replies to one-shot queries.
const mdnsRecordLifetime = 10

// listenForQueries returns a socket that receives the mDNS queries of one interface. It is bound to the group's
// address. The net package would bind the wildcard, and take unicast packets from another responder such as Avahi.
func listenForQueries(local localAddress) (*net.UDPConn, error) {
	group, family := local.getMDNSGroup().Addr(), unix.AF_INET
	if group.Is6() {
		family = unix.AF_INET6
	}
	descriptor, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), "mDNS socket")
	defer file.Close()

	err = errors.Join(unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), joinGroup(descriptor, group, local.interfaceIndex))
	if err != nil {
		return nil, err
	}
	connection, err := net.FilePacketConn(file)
	if err != nil {
		return nil, err
	}
	return connection.(*net.UDPConn), nil
}

func joinGroup(descriptor int, group netip.Addr, interfaceIndex int) error {
	if group.Is6() {
		return errors.Join(
			unix.Bind(descriptor, &unix.SockaddrInet6{Addr: group.As16(), Port: mdnsPort, ZoneId: uint32(interfaceIndex)}),
			unix.SetsockoptIPv6Mreq(descriptor, unix.IPPROTO_IPV6, unix.IPV6_JOIN_GROUP, &unix.IPv6Mreq{Multiaddr: group.As16(), Interface: uint32(interfaceIndex)}))
	}
	return errors.Join(
		unix.Bind(descriptor, &unix.SockaddrInet4{Addr: group.As4(), Port: mdnsPort}),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_MULTICAST_ALL, 0),
		unix.SetsockoptIPMreqn(descriptor, unix.IPPROTO_IP, unix.IP_ADD_MEMBERSHIP, &unix.IPMreqn{Multiaddr: group.As4(), Ifindex: int32(interfaceIndex)}))
}

// answerQueries replies by unicast until connection is closed. Members get no reply, so a connected site sends none.
func (m *Mesh) answerQueries(connection *net.UDPConn, local localAddress) {
	buffer := make([]byte, dns.DefaultMsgSize)
	for {
		size, source, err := connection.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if reply := buildReply(buffer[:size], m.formatServiceName(), local.address); reply != nil && !m.hasMemberAt(source.String()) {
			_, _ = connection.WriteToUDPAddrPort(reply, source) // The query is repeated.
		}
	}
}

// buildReply returns nil unless packet is a query for service.
func buildReply(packet []byte, service string, address netip.AddrPort) []byte {
	var query dns.Msg
	if query.Unpack(packet) != nil || query.Response || len(query.Question) == 0 || !strings.EqualFold(query.Question[0].Name, service) {
		return nil
	}

	label := computeLabel(address.String())
	instance, host := label+"."+service, label+".local."
	buildHeader := func(name string, recordType uint16) dns.RR_Header {
		return dns.RR_Header{Name: name, Rrtype: recordType, Class: dns.ClassINET, Ttl: mdnsRecordLifetime}
	}
	var hostRecord dns.RR = &dns.A{Hdr: buildHeader(host, dns.TypeA), A: address.Addr().AsSlice()}
	if address.Addr().Is6() {
		hostRecord = &dns.AAAA{Hdr: buildHeader(host, dns.TypeAAAA), AAAA: address.Addr().AsSlice()}
	}

	reply := (&dns.Msg{Compress: true}).SetReply(&query)
	reply.Authoritative, reply.Answer = true, []dns.RR{
		&dns.PTR{Hdr: buildHeader(service, dns.TypePTR), Ptr: instance},
		&dns.SRV{Hdr: buildHeader(instance, dns.TypeSRV), Port: address.Port(), Target: host},
		hostRecord,
	}
	encoded, _ := reply.Pack() // It is nil after a failure.
	return encoded
}
