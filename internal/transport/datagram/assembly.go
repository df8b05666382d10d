package datagram

import "slices"

// typicalMessageSize is the initial capacity of a message of several fragments: a segment and its frame.
const typicalMessageSize = 32<<10 + 64

type byteRange struct{ start, end int }

// partialMessage is a message of which some fragments have arrived. Invariant: ranges ascend, and do not touch.
type partialMessage struct {
	data   []byte
	ranges []byteRange
	// size is zero until the last fragment has arrived.
	size int
}

func (m *partialMessage) isComplete() bool { return m.size > 0 && m.ranges[0] == byteRange{0, m.size} }

func (m *partialMessage) addFragment(added fragment) {
	merged := byteRange{added.offset, added.offset + len(added.data)}
	if m.data == nil && !added.isLast {
		m.data = make([]byte, 0, typicalMessageSize)
	}
	m.data = append(m.data, make([]byte, max(merged.end-len(m.data), 0))...)
	if copy(m.data[added.offset:], added.data); added.isLast {
		m.size = merged.end
	}

	start := 0
	for start < len(m.ranges) && m.ranges[start].end < merged.start {
		start++
	}
	end := start
	for ; end < len(m.ranges) && m.ranges[end].start <= merged.end; end++ {
		merged = byteRange{min(merged.start, m.ranges[end].start), max(merged.end, m.ranges[end].end)}
	}
	m.ranges = slices.Replace(m.ranges, start, end, merged)
}

// assembler joins fragments, and yields each message once. The zero value is ready.
type assembler struct {
	// partial holds the messages from completeCount on. An element is nil until a fragment arrives.
	partial       []*partialMessage
	completeCount int
	// messages are complete, and wait for the caller.
	messages [][]byte
}

func (a *assembler) addFragment(added fragment) {
	index := int((added.messageID - uint16(a.completeCount)) & messageIDMask)
	if index >= messageWindow {
		return // The message is complete.
	}
	a.partial = append(a.partial, make([]*partialMessage, max(index+1-len(a.partial), 0))...)
	if a.partial[index] == nil {
		a.partial[index] = &partialMessage{}
	}
	message := a.partial[index]
	if message.isComplete() {
		return
	}
	if message.addFragment(added); message.isComplete() {
		a.messages, message.data = append(a.messages, message.data[:message.size]), nil
	}
	for len(a.partial) > 0 && a.partial[0] != nil && a.partial[0].isComplete() {
		a.partial, a.completeCount = a.partial[1:], a.completeCount+1
	}
}

// recentCount packets are remembered, to refuse replays and to recover the others of their groups.
const recentCount = 512

// recentPackets holds the shards of the latest packets. The zero value is ready.
type recentPackets struct {
	// A slot belongs to packet end-1, or to none if end is zero.
	slots [recentCount]struct {
		end   int
		shard []byte
	}
	endPacket, releasedEnd int
	// repairs belong to the group that starts at groupStart.
	repairs    []repair
	groupStart int
}

// releaseShards frees memory. The packets up to endPacket can then repair no other.
func (r *recentPackets) releaseShards() {
	for index := range r.slots {
		r.slots[index].shard = nil
	}
	r.repairs, r.releasedEnd = nil, r.endPacket
}

func (r *recentPackets) isFresh(number int) bool {
	return number >= r.endPacket-recentCount && r.slots[number%recentCount].end != number+1
}

// addPacket takes a fresh packet, and returns the fragments that it lets the receiver recover.
func (r *recentPackets) addPacket(number int, added packet) []fragment {
	slot := &r.slots[number%recentCount]
	slot.end, slot.shard, r.endPacket = number+1, slot.shard[:0], max(r.endPacket, number+1)
	switch added.kind {
	case kindFragment:
		slot.shard = appendShard(slot.shard, added.body)
	case kindRepair:
		r.addRepair(number-added.repair.distance, added.repair)
	default:
	}
	return r.recoverFragments()
}

func (r *recentPackets) addRepair(groupStart int, added repair) {
	if len(r.repairs) == 0 || groupStart != r.groupStart || added.count != r.repairs[0].count {
		r.repairs, r.groupStart = nil, groupStart
	}
	if groupStart >= 0 && !slices.ContainsFunc(r.repairs, func(other repair) bool { return other.row == added.row }) {
		added.shard = slices.Clone(added.shard)
		r.repairs = append(r.repairs, added)
	}
}

func (r *recentPackets) recoverFragments() (fragments []fragment) {
	if len(r.repairs) == 0 || r.groupStart < max(r.endPacket-recentCount, r.releasedEnd) {
		r.repairs = nil
		return nil
	}
	shards, missingColumns := make([][]byte, r.repairs[0].count), []int(nil)
	for column := range shards {
		if slot := &r.slots[(r.groupStart+column)%recentCount]; slot.end == r.groupStart+column+1 {
			shards[column] = slot.shard
		} else {
			missingColumns = append(missingColumns, column)
		}
	}
	if len(missingColumns) > len(r.repairs) {
		return nil
	}

	recoverShards(shards, missingColumns, r.repairs)
	r.repairs = nil
	for _, column := range missingColumns {
		if recovered, err := parseFragment(getShardBody(shards[column])); err == nil { // The others were pings.
			fragments = append(fragments, recovered)
		}
	}
	return fragments
}
