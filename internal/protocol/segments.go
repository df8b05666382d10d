package protocol

import "github.com/wisp-registry/wisp/internal/object"

// StreamSegments carries CreditFrame frames up and SegmentFrame frames down. The registry sends only credited
// segments, most urgent first, and checks the epoch of each credit after it has arrived.
var StreamSegments = NewRoute[Stream, Stream]("segments", ScopePull).WithRequestLimit(1 << 10)

// MaxStreamCredits limits the unfinished credits of one stream.
const MaxStreamCredits = 256

// PartRequest names a part.
type PartRequest struct {
	Epoch uint64        `cbor:"1,keyasint,omitempty"`
	Part  object.Digest `cbor:"2,keyasint"`
	// Plan and Index state the part's position.
	Plan  object.Digest `cbor:"5,keyasint,omitzero"`
	Index int           `cbor:"6,keyasint,omitempty"`
}

// CreditFrame allows the registry to send a range of segments. Without SegmentCount, it withdraws the credit ID,
// which then ends with a SegmentFrame.Error unless it is complete.
type CreditFrame struct {
	// ID is unique in its stream.
	ID uint64 `cbor:"1,keyasint"`
	// Part is nil if it is that of the previous credit.
	Part         *PartRequest `cbor:"2,keyasint,omitempty"`
	FirstSegment uint32       `cbor:"3,keyasint,omitempty"`
	SegmentCount uint32       `cbor:"4,keyasint,omitempty"`
	// Priority orders the credits of all streams with one LinkHint.GroupID: lowest first, then oldest first.
	// It is the remaining bytes of the download, or zero. The registry raises the rate of a large one faster.
	Priority uint64 `cbor:"5,keyasint,omitempty"`
	// Link is set in the first frame.
	Link LinkHint `cbor:"6,keyasint,omitzero"`
	// UnrequestedBytes is set on a datagram channel. It is about how much the client will request, from this credit on.
	UnrequestedBytes uint64 `cbor:"7,keyasint,omitempty"`
	// IsEnd, without other fields, ends a stream. On a datagram channel, the next one may follow.
	IsEnd bool `cbor:"8,keyasint,omitempty"`
}

// LinkHint describes the uplink of a client. It affects only the pacing of downloads to that client's site.
type LinkHint struct {
	// ExpectedRate is the bytes per second of the site's previous download, or zero.
	ExpectedRate uint32 `cbor:"1,keyasint,omitempty"`
	// GroupID is a random value that the connections of one client share.
	GroupID uint64 `cbor:"2,keyasint"`
}

// SegmentFrame precedes the Size bytes of the next segment of the credit ID, or ends that credit with an Error.
type SegmentFrame struct {
	ID       uint64   `cbor:"1,keyasint"`
	Size     uint32   `cbor:"2,keyasint,omitempty"`
	Striping Striping `cbor:"3,keyasint,omitempty"`
	Error    *Error   `cbor:"4,keyasint,omitempty"`
	// Index is the number of earlier frames with this ID. It is set on a datagram channel, which keeps no order.
	Index uint32 `cbor:"5,keyasint,omitempty"`
	// IsPushed means that ID is that of ChannelParts.
	IsPushed bool `cbor:"6,keyasint,omitempty"`
	// PathSegmentCount is set on a datagram channel. It is how many segments must be credited and not received to keep it busy.
	PathSegmentCount uint8 `cbor:"7,keyasint,omitempty"`
}

// MaxSegmentFrameSize limits a SegmentFrame with a segment, including its size prefix and that segment.
const MaxSegmentFrameSize = SegmentSize + 32

// Striping is the registry's advice on the number of connections. The zero value advises no change.
type Striping uint8

const (
	// StripingOn means that waiting for retransmissions would keep one connection from filling the uplink.
	StripingOn Striping = iota + 1
	// StripingOff means that the packets of several connections would overflow the uplink's short queue.
	StripingOff
)
