package datagram

const (
	// A size is given up after maxMTUProbeCount losses, and tunnelMTU is tried next.
	maxMTUProbeCount, tunnelMTU = 3, 1400
	// A path is useless after minBlackHoleRounds round trips in which only pings arrived, and minBlackHoleLosses other packets did not.
	minBlackHoleRounds, minBlackHoleLosses = 3, 24
	// The second of those rounds has only secondRoundCount large packets, which keep the link in use after a mere outage.
	secondRoundCount, laterRoundCount = 48, 8
)

// mtuSearch finds the largest IP packet of a path by enlarging single fragments. It trusts no ICMP message.
// Invariant: min(baseMTU, limit) <= confirmed <= limit.
type mtuSearch struct {
	confirmed, limit int
	// candidate is not above confirmed once the search has ended.
	candidate, failureCount int
	isProbeInFlight         bool
	// hasLostContent reports the loss of a packet with content since the last arrival of any packet.
	hasLostContent bool
	// roundCount and lossCount are since the last arrival of content.
	roundCount, lossCount int
	// roundStart is the first packet since the size was last reduced. roundPacketCount of the packets from it on are large.
	roundStart, roundPacketCount int
}

func newMTUSearch(limit int) mtuSearch {
	limit = min(limit, maxMTU)
	return mtuSearch{confirmed: min(baseMTU, limit), limit: limit, candidate: limit}
}

func (m *mtuSearch) needsProbe() bool { return m.candidate > m.confirmed && !m.isProbeInFlight }

func (m *mtuSearch) resolveProbe(size int, isLost bool) {
	if m.isProbeInFlight = false; !isLost {
		m.confirmed = max(m.confirmed, size)
	} else if m.failureCount++; m.failureCount == maxMTUProbeCount {
		if m.candidate, m.failureCount = tunnelMTU, 0; size <= tunnelMTU {
			m.candidate = 0
		}
	}
}

// resolvePacket starts again from baseMTU when a ping arrives after the loss of content, and no content does.
func (m *mtuSearch) resolvePacket(number int, sent sentPacket, isLost bool, sentCount int) {
	switch hasContent := sent.kind == kindFragment || sent.kind == kindRepair; {
	case isLost && number < m.roundStart:
	case hasContent && !sent.isLarge && m.isSuspect(): // A filter passes the halves of a lost fragment.
	case hasContent && isLost:
		m.hasLostContent, m.lossCount = true, m.lossCount+1
	case hasContent:
		m.hasLostContent, m.roundCount, m.lossCount = false, 0, 0
	case !isLost && m.hasLostContent:
		m.hasLostContent, m.confirmed, m.candidate, m.failureCount = false, min(baseMTU, m.limit), m.limit, 0
		m.roundCount, m.roundStart, m.roundPacketCount = m.roundCount+1, sentCount, 0
	}
}

// isLarge reports whether a packet of size IP bytes is about as large as those of an evenly divided segment.
func (m *mtuSearch) isLarge(size int) bool { return size >= min(baseMTU, m.limit)*7/8 }

func (m *mtuSearch) isSuspect() bool { return m.roundCount > 0 && m.lossCount >= minBlackHoleLosses }

// allowsContent is false while the packets that test a suspected black hole are in flight.
func (m *mtuSearch) allowsContent() bool {
	return !m.isSuspect() || m.roundPacketCount < laterRoundCount || (m.roundCount == 1 && m.roundPacketCount < secondRoundCount)
}

func (m *mtuSearch) isBlackHole() bool {
	return m.roundCount >= minBlackHoleRounds && m.lossCount >= minBlackHoleLosses
}
