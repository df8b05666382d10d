package link

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"time"
)

const firstExternalPort, externalPortCount = 1024, 60000

// udpTranslator gives each UDP socket of a site an external port, and drops the datagrams to other ports.
// Invariant: byInternal and byExternal hold the same mappings. It is safe for concurrent use.
type udpTranslator struct {
	// timeout, unless zero, expires a mapping without an outbound datagram.
	timeout time.Duration

	mutex                  sync.Mutex
	mappingCount           int
	byInternal, byExternal map[netip.AddrPort]*udpMapping
}

type udpMapping struct {
	internal, external netip.AddrPort
	outboundTime       time.Time
}

func (t *udpTranslator) dropMappings() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byInternal, t.byExternal = nil, nil
}

// findLocked removes an expired mapping, and returns nil for it.
func (t *udpTranslator) findLocked(mappings map[netip.AddrPort]*udpMapping, address netip.AddrPort) *udpMapping {
	mapping := mappings[address]
	if mapping != nil && t.timeout > 0 && time.Since(mapping.outboundTime) > t.timeout {
		delete(t.byInternal, mapping.internal)
		delete(t.byExternal, mapping.external)
		return nil
	}
	return mapping
}

// translateOutbound replaces the source port in the data of a datagram.
func (t *udpTranslator) translateOutbound(p packet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byInternal == nil {
		t.byInternal, t.byExternal = map[netip.AddrPort]*udpMapping{}, map[netip.AddrPort]*udpMapping{}
	}
	internal := netip.AddrPortFrom(p.source, p.sourcePort)
	mapping := t.findLocked(t.byInternal, internal)
	if mapping == nil {
		t.mappingCount++
		mapping = &udpMapping{internal: internal, external: netip.AddrPortFrom(p.source, uint16(firstExternalPort+t.mappingCount%externalPortCount))}
		t.byInternal[internal], t.byExternal[mapping.external] = mapping, mapping
	}
	mapping.outboundTime = time.Now()
	p.setUDPPorts(mapping.external.Port(), p.destinationPort)
}

// translateInbound replaces the destination port in the data of a datagram. It returns false without a mapping.
func (t *udpTranslator) translateInbound(p packet) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	mapping := t.findLocked(t.byExternal, netip.AddrPortFrom(p.destination, p.destinationPort))
	if mapping != nil {
		p.setUDPPorts(p.sourcePort, mapping.internal.Port())
	}
	return mapping != nil
}

func (p packet) setUDPPorts(source, destination uint16) {
	header := p.data[4*int(p.data[0]&0x0f):]
	binary.BigEndian.PutUint16(header, source)
	binary.BigEndian.PutUint16(header[2:], destination)
	clear(header[6:udpHeaderSize]) // IPv4 allows datagrams without a checksum.
}
