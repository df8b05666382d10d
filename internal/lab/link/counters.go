package link

// DatagramOverhead is the part of a UDP payload that corresponds to a TCP header: Wisp's packet number, acknowledgment,
// fragment header and authentication tag.
const DatagramOverhead = 23

// Counters describe the traffic in one direction of a link. A packet is counted when it is offered to the link.
type Counters struct {
	// Packets and IPBytes include packets that are then dropped or lost, as a carrier's meter does.
	Packets int64 `json:"packets"`
	IPBytes int64 `json:"ip_bytes"`
	// PayloadBytes counts each byte of a TCP stream once, however often it is retransmitted. Datagrams are
	// encrypted, so it counts each one that the link delivers, less DatagramOverhead. A needless repetition counts again.
	PayloadBytes int64 `json:"payload_bytes"`
	// DatagramBytes is the part of IPBytes that is UDP.
	DatagramBytes int64 `json:"udp_bytes"`
	// LostPackets counts random and burst loss.
	LostPackets int64 `json:"lost_packets"`
	// QueueDropBytes counts the IP bytes that arrived while the queue or the policer was full.
	QueueDropBytes int64 `json:"queue_drop_bytes"`
}

// Add returns the sum of c and other.
func (c Counters) Add(other Counters) Counters { return c.addMultiple(other, 1) }

// Sub returns the traffic between the earlier reading and c.
func (c Counters) Sub(earlier Counters) Counters { return c.addMultiple(earlier, -1) }

func (c Counters) addMultiple(other Counters, factor int64) Counters {
	c.Packets += factor * other.Packets
	c.IPBytes += factor * other.IPBytes
	c.PayloadBytes += factor * other.PayloadBytes
	c.DatagramBytes += factor * other.DatagramBytes
	c.LostPackets += factor * other.LostPackets
	c.QueueDropBytes += factor * other.QueueDropBytes
	return c
}

// sequenceTracker holds, for each TCP flow, the sequence number after the highest byte seen.
type sequenceTracker map[flow]uint32

// countNewPayload returns how many bytes p extends its stream by. A gap counts
// immediately, so the retransmission that fills it does not.
func (t sequenceTracker) countNewPayload(p packet) int64 {
	if !p.isTCP {
		return 0
	}
	if _, isKnown := t[p.flow]; !isKnown || p.isSYN {
		t[p.flow] = p.sequence
	}
	end := p.sequence + uint32(p.payloadSize)
	advance := int32(end - t[p.flow]) // Sequence numbers wrap.
	if p.payloadSize == 0 || advance <= 0 {
		return 0
	}
	t[p.flow] = end
	return int64(advance)
}
