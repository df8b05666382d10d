package client

import (
	"context"
	"maps"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// segmentID names one segment of a part.
type segmentID struct {
	part  object.Digest
	index int
}

// expectFirstSegments makes the credits for those segments wait for their push.
func (p *pushedParts) expectFirstSegments(first protocol.FirstSegments) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.claimedID = max(p.claimedID, first.PushID); p.expectedSegments == nil {
		p.expectedSegments = map[segmentID]pieceID{}
	}
	for index := range min(first.SegmentCount, protocol.MaxInlineBytes/protocol.SegmentSize) {
		p.expectedSegments[segmentID{first.Part, index}] = pieceID{first.PushID, uint32(index)}
	}

	time.AfterFunc(pushTimeout, func() {
		defer p.added.Broadcast()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		maps.DeleteFunc(p.expectedSegments, func(_ segmentID, piece pieceID) bool { return piece.pushID == first.PushID })
		maps.DeleteFunc(p.pieces, func(piece pieceID, _ []byte) bool { return piece.pushID == first.PushID })
	})
}

// takeSegment returns a pushed segment once, or reports whether it is still to arrive.
func (p *pushedParts) takeSegment(id segmentID) (data []byte, isPending bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	piece, isExpected := p.expectedSegments[id]
	if data = p.pieces[piece]; !isExpected || data == nil {
		return nil, isExpected
	}
	delete(p.expectedSegments, id)
	delete(p.pieces, piece)
	return data, false
}

// readFirstSegments passes the next segments to download for as long as they have been pushed.
func (c *channel) readFirstSegments(ctx context.Context, download *segmentDownload) error {
	for !download.isComplete() {
		added := c.pushed.added.Wait()
		data, isPending := c.pushed.takeSegment(segmentID{download.Descriptor.Part.Digest, download.index})
		switch {
		case data != nil:
			if err := download.acceptResult(segmentResult{data: data}); err != nil {
				return err
			}
			continue
		case !isPending:
			return nil
		}

		select {
		case <-added:
		case <-c.lifetime.Done():
			return context.Cause(c.lifetime)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
