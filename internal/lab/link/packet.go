package link

import (
	"encoding/binary"
	"net/netip"
)

const (
	minHeaderSize = 20 // of both IPv4 and TCP
	udpHeaderSize = 8
	protocolTCP   = 6
	protocolUDP   = 17
	fragmentMask  = 0x3fff // the more-fragments flag and the fragment offset
	flagSYN       = 0x02
)

// flow identifies one direction of a TCP connection or a UDP exchange. Ports are zero for other protocols.
type flow struct {
	source, destination         netip.Addr
	sourcePort, destinationPort uint16
}

func (f flow) reverseDirection() flow {
	return flow{f.destination, f.source, f.destinationPort, f.sourcePort}
}

// packet is an IPv4 packet and its parsed headers. A function that receives one
// must copy data to retain it after returning.
type packet struct {
	flow
	data  []byte
	isTCP bool
	isUDP bool
	isSYN bool
	// sequence is the TCP sequence number of the first payload byte.
	sequence    uint32
	payloadSize int
}

// parsePacket returns false unless data is an IPv4 packet with complete headers.
func parsePacket(data []byte) (packet, bool) {
	if len(data) < minHeaderSize || data[0]>>4 != 4 {
		return packet{}, false
	}
	parsed := packet{data: data}
	parsed.source = netip.AddrFrom4([4]byte(data[12:16]))
	parsed.destination = netip.AddrFrom4([4]byte(data[16:20]))
	if (data[9] != protocolTCP && data[9] != protocolUDP) || binary.BigEndian.Uint16(data[6:])&fragmentMask != 0 {
		return parsed, true
	}

	ipHeaderSize := 4 * int(data[0]&0x0f)
	parsed.isTCP, parsed.isUDP = data[9] == protocolTCP, data[9] == protocolUDP
	if len(data) < ipHeaderSize+udpHeaderSize || (parsed.isTCP && len(data) < ipHeaderSize+minHeaderSize) {
		return packet{}, false
	}
	segment := data[ipHeaderSize:]
	parsed.sourcePort = binary.BigEndian.Uint16(segment)
	parsed.destinationPort = binary.BigEndian.Uint16(segment[2:])
	if parsed.isUDP {
		parsed.payloadSize = max(len(segment)-udpHeaderSize-DatagramOverhead, 0)
		return parsed, true
	}
	parsed.sequence = binary.BigEndian.Uint32(segment[4:])
	parsed.payloadSize = len(segment) - 4*int(segment[12]>>4)
	if parsed.isSYN = segment[13]&flagSYN != 0; parsed.isSYN {
		parsed.sequence++
	}
	return parsed, parsed.payloadSize >= 0
}
