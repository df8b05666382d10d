// Package datagram carries messages from a registry node to one client over UDP, reliably and in any order, and a small
// byte stream in the other direction. A TLS connection provides its keys and the client's IP address.
// docs/internals/datagram-channel.md describes the protocol.
package datagram

import (
	"encoding/binary"
	"errors"
	"time"
)

const (
	// MaxMessageSize is the limit on one message.
	MaxMessageSize = 1<<16 - 1
	// messageWindow limits the messages from the oldest incomplete one on. It is far below the range of their IDs on the wire.
	messageWindow, messageIDMask = 1024, 1<<15 - 1

	// A packet, from the node, is its number and then, sealed, its kind and flags, an acknowledgment and a body.
	packetHeaderSize, fragmentHeaderSize, repairHeaderSize = 3, 4, 4
	// fragmentOverhead is the part of a fragment's UDP payload that is not content.
	fragmentOverhead = numberSize + packetHeaderSize + fragmentHeaderSize + tagSize
	// repairOverhead is how much longer a repair packet is than the longest fragment that it protects.
	repairOverhead = repairHeaderSize + shardPrefixSize

	// Every path carries IP packets of baseMTU bytes.
	baseMTU, maxMTU = 1280, 1500
	// minMTU is the least that a node accepts from a TCP connection.
	minMTU                         = 576
	ipv4HeaderSize, ipv6HeaderSize = 28, 48
	// maxReportSize fits baseMTU with all headers.
	maxReportSize = baseMTU - ipv6HeaderSize - channelIDSize - numberSize - tagSize

	// tickDuration is the unit of arrival times. maxTick keeps them far from an overflow.
	tickDuration = 250 * time.Microsecond
	maxTick      = 1 << 44
)

var errMalformed = errors.New("malformed datagram")

type packetKind uint8

const (
	kindFragment packetKind = iota
	kindRepair
	// kindPing reveals the loss of earlier packets, and carries an acknowledgment or flags.
	kindPing
	// kindHeartbeat is a ping that needs no report.
	kindHeartbeat
	kindClose
	kindMask = 0x0f
)

type packetFlags uint8

const (
	// flagReportNow requests a report without delay.
	flagReportNow packetFlags = 0x10 << iota
	// flagPoliced means that the path drops datagrams above a certain rate without queueing them.
	flagPoliced
	// flagTestConnection means that the TLS connection has probably been dropped.
	flagTestConnection
	// flagNodeLimited means that the cause is not the path. On a fragment, the node has recently left the path unused. On a
	// ping, the channel waits for its turn. On a packet that closes the channel, the path has not failed.
	flagNodeLimited
)

// fragment is a range of a message. On the wire, messageID has only the bits of messageIDMask.
type fragment struct {
	messageID uint16
	offset    int
	isLast    bool
	data      []byte
}

// repair is one row of the erasure code over count packets, of which the first is distance before this one.
type repair struct {
	distance, count, row int
	shard                []byte
}

// packet is a decoded packet. Its slices alias the plaintext.
type packet struct {
	kind  packetKind
	flags packetFlags
	// inputEnd has the low bits of the number of bytes that the node has received of the client's stream.
	inputEnd uint16
	body     []byte
	fragment fragment
	repair   repair
}

func appendPacketHeader(output []byte, kind packetKind, flags packetFlags, inputEnd uint16) []byte {
	return binary.BigEndian.AppendUint16(append(output, byte(kind)|byte(flags)), inputEnd)
}

func appendFragmentHeader(output []byte, messageID uint16, offset int, isLast bool) []byte {
	if messageID &= messageIDMask; isLast {
		messageID |= messageIDMask + 1
	}
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(output, messageID), uint16(offset))
}

func appendRepair(output []byte, r repair) []byte {
	return append(append(binary.BigEndian.AppendUint16(output, uint16(r.distance)), byte(r.count), byte(r.row)), r.shard...)
}

func parsePacket(plaintext []byte) (parsed packet, err error) {
	if len(plaintext) < packetHeaderSize {
		return parsed, errMalformed
	}
	parsed.kind, parsed.flags = packetKind(plaintext[0]&kindMask), packetFlags(plaintext[0]&^kindMask)
	parsed.inputEnd, parsed.body = binary.BigEndian.Uint16(plaintext[1:]), plaintext[packetHeaderSize:]
	switch parsed.kind {
	case kindFragment:
		parsed.fragment, err = parseFragment(parsed.body)
	case kindRepair:
		parsed.repair, err = parseRepair(parsed.body)
	case kindPing, kindHeartbeat, kindClose:
	default:
		err = errMalformed
	}
	return parsed, err
}

func parseFragment(body []byte) (fragment, error) {
	if len(body) <= fragmentHeaderSize {
		return fragment{}, errMalformed
	}
	id := binary.BigEndian.Uint16(body)
	parsed := fragment{messageID: id & messageIDMask, isLast: id > messageIDMask, offset: int(binary.BigEndian.Uint16(body[2:])), data: body[fragmentHeaderSize:]}
	if parsed.offset+len(parsed.data) > MaxMessageSize {
		return fragment{}, errMalformed
	}
	return parsed, nil
}

func parseRepair(body []byte) (repair, error) {
	if len(body) < repairOverhead {
		return repair{}, errMalformed
	}
	parsed := repair{distance: int(binary.BigEndian.Uint16(body)), count: int(body[2]), row: int(body[3]), shard: body[repairHeaderSize:]}
	if parsed.count == 0 || parsed.count > min(maxGroupSize, parsed.distance) || parsed.row >= maxRepairCount {
		return repair{}, errMalformed
	}
	return parsed, nil
}

type reportFlags uint8

const (
	// flagReply requests a packet, so that the client can tell an idle node from a broken path.
	flagReply reportFlags = 1 << iota
	flagClose
	// flagPadding requests packets of the size of content, so that the first to arrive shows a usable path. Release 4 ignores it.
	flagPadding
)

// untimedTick replaces the arrival time of a packet that arrived out of order.
const untimedTick = -1

// packetRun is a range of packet numbers.
type packetRun struct{ start, end int }

// report is the only datagram of a client. It states that the packets from firstPacket to endPacket have arrived,
// except missingRuns. The node must take earlier ones for lost unless it has heard of them.
type report struct {
	flags                  reportFlags
	firstPacket, endPacket int
	// missingRuns ascend, and lie within that range.
	missingRuns []packetRun
	// ticks has the arrival times of the last len(ticks) received packets. Except for untimedTick, it ascends.
	ticks []int64
	// completeCount has the low bits of the ID of the oldest incomplete message.
	completeCount uint16
	// input is a range of the client's stream, and inputOffset has the low bits of its position.
	inputOffset uint16
	input       []byte
}

func appendReport(output []byte, r report) []byte {
	output = binary.BigEndian.AppendUint16(append(output, byte(r.flags)), r.completeCount)
	appendValue := func(value int64) { output = binary.AppendUvarint(output, uint64(value)) }
	appendValue(int64(r.firstPacket))
	appendValue(int64(r.endPacket - r.firstPacket))
	appendValue(int64(len(r.missingRuns)))
	position := r.firstPacket
	for _, run := range r.missingRuns {
		appendValue(int64(run.start - position))
		appendValue(int64(run.end - run.start))
		position = run.end
	}
	appendValue(int64(len(r.ticks)))
	var previousTick int64
	for _, tick := range r.ticks {
		if tick == untimedTick {
			appendValue(0)
		} else {
			appendValue(tick - previousTick + 1)
			previousTick = tick
		}
	}
	if len(r.input) == 0 {
		return output
	}
	return append(binary.BigEndian.AppendUint16(output, r.inputOffset), r.input...)
}

// valueReader reads bounded varints. After an error, all values are zero.
type valueReader struct {
	data []byte
	err  error
}

func (r *valueReader) readValue(limit int64) int64 {
	value, size := binary.Uvarint(r.data)
	if r.err != nil || size <= 0 || value > uint64(limit) {
		r.err = errMalformed
		return 0
	}
	r.data = r.data[size:]
	return int64(value)
}

func (r *valueReader) readCount(limit int) int { return int(r.readValue(int64(limit))) }

// parseReport returns a report whose input aliases plaintext.
func parseReport(plaintext []byte) (parsed report, err error) {
	if len(plaintext) < 3 {
		return parsed, errMalformed
	}
	parsed.flags, parsed.completeCount = reportFlags(plaintext[0]), binary.BigEndian.Uint16(plaintext[1:])
	reader := valueReader{data: plaintext[3:]}
	parsed.firstPacket = reader.readCount(maxPacketCount)
	parsed.endPacket = parsed.firstPacket + reader.readCount(maxPacketCount-parsed.firstPacket)
	position := parsed.firstPacket
	for range reader.readCount(len(reader.data)) {
		start := position + reader.readCount(parsed.endPacket-position)
		position = start + reader.readCount(parsed.endPacket-start)
		parsed.missingRuns = append(parsed.missingRuns, packetRun{start, position})
	}

	var tick int64
	for range reader.readCount(len(reader.data)) {
		if code := reader.readValue(maxTick - tick + 1); code == 0 {
			parsed.ticks = append(parsed.ticks, untimedTick)
		} else {
			tick += code - 1
			parsed.ticks = append(parsed.ticks, tick)
		}
	}
	if len(reader.data) > 2 {
		parsed.inputOffset, parsed.input = binary.BigEndian.Uint16(reader.data), reader.data[2:]
	} else if len(reader.data) > 0 {
		return report{}, errMalformed
	}
	return parsed, reader.err
}
