package delivery

import (
	"cmp"
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// segmentSender carries the frames of one stream to its client, and decides when. The stream decides what may be sent.
type segmentSender interface {
	// RequestTurn returns zero if the caller must send byteCount bytes now. Otherwise the caller repeats the request
	// after the returned delay or a value on stream.wake, or calls LeaveQueue.
	RequestTurn(rank transport.Rank, byteCount int) time.Duration
	LeaveQueue()
	// RecordLateCredit follows the arrival of a credit after all earlier ones have been served.
	RecordLateCredit()
	// SetRateLimit limits the IP bits per second of the uplink. Zero removes the limit.
	SetRateLimit(bitsPerSecond int64)
	GetPermit() *transport.Permit
	// SendFrame sends frame and, unless that has an Error, segment, which must not change afterward.
	SendFrame(frame protocol.SegmentFrame, segment []byte) error
	// CloseInput ends a blocked read of the stream's credits. cause is io.EOF if the client has ended the stream.
	CloseInput(cause error)
}

// sendSegments returns the first error of s.sender, or the cause of ctx.
func (s *stream) sendSegments(ctx context.Context) error {
	defer s.sender.LeaveQueue()
	permit := s.sender.GetPermit()
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()

	for ctx.Err() == nil {
		if err := permit.Renew(func() error { return s.service.config.WaitForCPU(ctx) }); err != nil {
			return err
		}
		delay, err := s.sendNextSegment(ctx)
		if err != nil {
			return err
		}
		if delay == 0 {
			permit.CountSegment()
			continue
		}

		timer.Reset(delay)
		select {
		case <-s.wake:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// sendNextSegment sends one frame, or returns how long to wait for a wakeup.
func (s *stream) sendNextSegment(ctx context.Context) (time.Duration, error) {
	next, segment, err := s.selectSegment(ctx)
	if next == nil {
		s.sender.LeaveQueue()
		return time.Hour, nil
	}
	if err != nil {
		return 0, s.sendError(next, err)
	}
	if delay := s.sender.RequestTurn(next.rank, len(segment)); delay > 0 {
		return delay, nil
	}
	if err := next.recordSent(); err != nil {
		return 0, s.sendError(next, err)
	}

	s.mutex.Lock() // The receiving goroutine calls countUnsentBytes too.
	next.nextSegment++
	s.mutex.Unlock()
	if next.nextSegment == next.endSegment {
		s.removeCredit(next.id)
	}
	sentBytesCounter.Add(float64(len(segment)))
	return 0, s.sender.SendFrame(protocol.SegmentFrame{ID: next.id, Index: next.countFrame(), Size: uint32(len(segment))}, segment)
}

func (s *stream) sendError(failed *credit, err error) error {
	s.removeCredit(failed.id)
	return s.sender.SendFrame(protocol.SegmentFrame{ID: failed.id, Index: failed.countFrame(), Error: protocol.ConvertError(err)}, nil)
}

// countFrame returns the index of the next frame of c.
func (c *credit) countFrame() uint32 {
	*c.frameCount++
	return *c.frameCount - 1
}

// checkRange returns the error with which c ends before any read.
func (c *credit) checkRange() error {
	err := cmp.Or(c.err, c.part.err)
	if err == nil && (c.endSegment-1)*protocol.SegmentSize >= c.part.Size {
		return protocol.Errorf(protocol.CodeInvalid, "segment %d exceeds the %d bytes of part %s", c.endSegment-1, c.part.Size, c.part.request.Part)
	}
	return err
}

// getSegment needs stream.mutex, and a true result of prepareSegment.
func (c *credit) getSegment() ([]byte, error) {
	if err := c.checkRange(); err != nil {
		return nil, err
	}
	if c.currentBlock.err != nil {
		return nil, c.currentBlock.err
	}
	remainder := c.currentBlock.content[c.nextSegment%segmentsPerBlock*protocol.SegmentSize:]
	return remainder[:min(len(remainder), protocol.SegmentSize)], nil
}

func (c *credit) recordSent() error {
	segments := protocol.SegmentRange{Part: c.part.request.Index, FirstSegment: int(c.nextSegment), SegmentCount: 1}
	return c.sentLog.RecordSent(c.part.request.Plan, protocol.NewSegmentSet(segments, c.part.Size))
}
