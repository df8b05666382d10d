package protocol

import (
	"encoding/binary"

	"github.com/wisp-registry/wisp/internal/object"
)

// OpenChannel replaces the datagram channel of the request's TLS connection. The channel carries what a StreamSegments request
// does, between the IP addresses of that connection and at the node's own port. A node without channels fails with CodeNotFound.
var OpenChannel = NewRoute[ChannelRequest, Empty]("channel", ScopePull).WithRequestLimit(1 << 10)

// ChannelSaltSize is the size of ChannelRequest.Salt.
const ChannelSaltSize = 16

// ChannelRequest describes a new channel. The zero value only closes the previous one.
type ChannelRequest struct {
	// Salt is random. Both ends derive the channel's keys from it and the TLS connection.
	Salt []byte `cbor:"1,keyasint,omitempty"`
	// ExpectedRate is as in LinkHint.
	ExpectedRate uint32 `cbor:"2,keyasint,omitempty"`
	// RoundTripMilliseconds includes the path beyond a TCP proxy, which the node cannot measure.
	RoundTripMilliseconds uint16 `cbor:"3,keyasint,omitempty"`
}

// ChannelID tells the consecutive channels of a connection apart. It is zero in a message of release 4.
type ChannelID uint16

// GetChannelID returns the ID, which is not zero, of the channel that r opens.
func (r ChannelRequest) GetChannelID() ChannelID {
	return ChannelID(binary.BigEndian.Uint16(r.Salt) | 1)
}

// ChannelParts stands for parts that the channel with ChannelID delivers. Their concatenation is divided into pieces of
// SegmentSize, each after a SegmentFrame with IsPushed and that ID.
type ChannelParts struct {
	ID        uint64    `cbor:"1,keyasint"`
	Sizes     []uint32  `cbor:"2,keyasint"`
	ChannelID ChannelID `cbor:"3,keyasint,omitempty"`
}

// FirstSegments is the start of part 1 of a plan that exceeds its offer's credit. The client uses those segments in place of
// the first credits for Part, so they enter the site under the rules of any credit.
type FirstSegments struct {
	Part object.Digest `cbor:"1,keyasint"`
	// PushID, SegmentCount and ChannelID describe the pieces on the channel, as in ChannelParts.
	PushID       uint64    `cbor:"2,keyasint,omitempty"`
	SegmentCount int       `cbor:"3,keyasint,omitempty"`
	ChannelID    ChannelID `cbor:"6,keyasint,omitempty"`
	// Content replaces them between a core node and an edge. FollowingBytes then estimates the rest of the plan.
	Content        []byte `cbor:"4,keyasint,omitempty"`
	FollowingBytes int64  `cbor:"5,keyasint,omitempty"`
	// Plan, unless zero, replaces Content for an edge that reads the first MaxInlineBytes of Part from its cache.
	Plan object.Digest `cbor:"7,keyasint,omitzero"`
}

// The values of Transport.Name.
const (
	TransportUDP = "udp"
	TransportTCP = "tcp"
)

// Transport states how a client receives segments.
type Transport struct {
	// Name is empty without a connection.
	Name string `cbor:"1,keyasint" json:"name"`
	// Reason states why it is not UDP.
	Reason string `cbor:"2,keyasint,omitempty" json:"reason,omitempty"`
	// IsUnmetered reports a connection through an interface that the robot's operator has marked.
	IsUnmetered bool `cbor:"3,keyasint,omitempty" json:"is_unmetered,omitempty"`
}

// Truncate returns t within the limits of a report.
func (t Transport) Truncate() Transport {
	const maxNameLength, maxReasonLength = 8, 160
	t.Name, t.Reason = TruncateText(t.Name, maxNameLength), TruncateText(t.Reason, maxReasonLength)
	return t
}

// Describe returns t for a reader, or "" if it is zero.
func (t Transport) Describe() string {
	text := t.Name
	if t.IsUnmetered {
		text += ", unmetered"
	}
	if t.Reason != "" {
		text += " (" + t.Reason + ")"
	}
	return text
}
