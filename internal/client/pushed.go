package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// maxPushedPieces bounds the pieces that no session message has claimed. It exceeds what an offer allows.
	maxPushedPieces = 256
	// pushTimeout ends the wait for a push, which a node of release 4 may have sent on an earlier channel. It also frees the
	// protocol.FirstSegments of a plan that the leader does not download.
	pushTimeout = time.Minute
)

// pushedParts holds the pieces of protocol.ChannelParts, which may arrive before the session message that names them.
type pushedParts struct {
	added notify.Signal

	mutex  sync.Mutex
	pieces map[pieceID][]byte
	// expectedSegments has the pieces of protocol.FirstSegments that no credit has taken.
	expectedSegments map[segmentID]pieceID
	// The pushes up to claimedID have been named. The IDs of one session ascend, unless it pushes several plans at once.
	claimedID uint64
}

type pieceID struct {
	pushID uint64
	index  uint32
}

func (c *channel) addPushedPiece(frame protocol.SegmentFrame, data []byte) {
	defer c.pushed.added.Broadcast()
	c.pushed.mutex.Lock()
	defer c.pushed.mutex.Unlock()
	if c.pushed.pieces == nil {
		c.pushed.pieces = map[pieceID][]byte{}
	}
	if c.pushed.pieces[pieceID{frame.ID, frame.Index}] = data; len(c.pushed.pieces) > maxPushedPieces {
		c.datagrams.Close(protocol.Errorf(protocol.CodeInvalid, "over %d pushed pieces are unclaimed", maxPushedPieces))
	}
	if frame.Index == 0 {
		time.AfterFunc(time.Second+c.connection.getRoundTrip(), func() { c.testUnclaimedPush(frame.ID) })
	}
}

// testUnclaimedPush finds a dropped connection sooner than its missing heartbeat would.
func (c *channel) testUnclaimedPush(id uint64) {
	c.pushed.mutex.Lock()
	isClaimed := id <= c.pushed.claimedID
	c.pushed.mutex.Unlock()
	if !isClaimed && c.connection.isOpen() {
		c.connection.testConnection(false)
	}
}

// takeContent returns the first pieceCount pieces of a push, joined, once they have all arrived.
func (p *pushedParts) takeContent(id uint64, pieceCount int) (content []byte, isComplete bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.claimedID = max(p.claimedID, id)
	var pieces [][]byte
	for index := range pieceCount {
		piece, isFound := p.pieces[pieceID{id, uint32(index)}]
		if pieces = append(pieces, piece); !isFound {
			return nil, false
		}
	}
	maps.DeleteFunc(p.pieces, func(other pieceID, _ []byte) bool { return other.pushID == id })
	return slices.Concat(pieces...), true
}

// readPushedParts returns nil if the channel fails, or after pushTimeout. The leader then requests those parts like any others. c may be nil.
func (c *channel) readPushedParts(ctx context.Context, pushed protocol.ChannelParts) (parts [][]byte) {
	var size int64
	for _, partSize := range pushed.Sizes {
		size += int64(partSize)
	}
	if c == nil || size > protocol.MaxInlineBytes {
		return nil
	}
	defer c.beginWait()()
	ctx, cancel := context.WithTimeout(ctx, pushTimeout)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()

	var content []byte
	err := c.pushed.added.WaitUntil(ctx, func() (isComplete bool) {
		content, isComplete = c.pushed.takeContent(pushed.ID, int(size+protocol.SegmentSize-1)/protocol.SegmentSize)
		return isComplete
	})
	if err != nil || int64(len(content)) != size {
		return nil
	}
	for _, partSize := range pushed.Sizes {
		parts, content = append(parts, content[:partSize:partSize]), content[partSize:]
	}
	return parts
}

// findChannel returns the latest channel of c, or nil if id names another.
func (c *connection) findChannel(id protocol.ChannelID) *channel {
	if current := c.channel.Load(); current != nil && (id == 0 || id == current.id) {
		return current
	}
	return nil
}

// resolvePushedParts puts the parts that plan names where a node without a channel would have sent them. It returns nil for a
// message that had nothing else.
func (s *Session) resolvePushedParts(plan *protocol.PushedPlan) *protocol.PushedPlan {
	if plan == nil {
		return nil
	}
	if first := plan.FirstSegments; first != nil && plan.Response != nil {
		if current := s.connection.findChannel(first.ChannelID); current != nil {
			current.pushed.expectFirstSegments(*first)
			plan.Response.PushedSegmentCount = first.SegmentCount
		}
	}
	if plan.ChannelParts == nil {
		return plan
	}
	parts := s.connection.findChannel(plan.ChannelParts.ChannelID).readPushedParts(s.lifetime, *plan.ChannelParts)
	if plan.ChannelParts = nil; plan.Response != nil {
		plan.Response.Parts = parts
	} else if plan.EarlyParts = parts; len(parts) == 0 {
		return nil
	}
	return plan
}
