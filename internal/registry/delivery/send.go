package delivery

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

var frameBuffers = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, protocol.MaxSegmentFrameSize)) }}

// sendSegments returns the first error of output, or the cause of ctx.
func (s *stream) sendSegments(ctx context.Context, output *protocol.ResponseStream) error {
	defer s.sender.LeaveQueue()
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()

	for ctx.Err() == nil {
		if err := s.permit.Renew(func() error { return s.service.config.WaitForCPU(ctx) }); err != nil {
			return err
		}
		delay, err := s.sendNextSegment(output)
		if err != nil {
			return err
		}
		if delay == 0 {
			s.permit.CountSegment()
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
func (s *stream) sendNextSegment(output *protocol.ResponseStream) (time.Duration, error) {
	next := s.selectCredit()
	if next == nil {
		s.sender.LeaveQueue()
		return time.Hour, nil
	}
	segment, err := next.getSegment()
	if err != nil {
		return 0, s.sendError(output, next, err)
	}
	if delay := s.sender.RequestTurn(next.rank, len(segment)); delay > 0 {
		return delay, nil
	}
	if err := next.recordSent(); err != nil {
		return 0, s.sendError(output, next, err)
	}

	if next.nextSegment++; next.nextSegment == next.endSegment {
		s.removeCredit(next.id)
	}
	return 0, writeSegment(output, protocol.SegmentFrame{ID: next.id, Size: uint32(len(segment)), Striping: s.sender.GetStriping()}, segment)
}

func (s *stream) sendError(output *protocol.ResponseStream, failed *credit, err error) error {
	s.removeCredit(failed.id)
	return output.SendFrame(protocol.SegmentFrame{ID: failed.id, Error: protocol.ConvertError(err)})
}

// writeSegment joins frame and segment, because each write becomes at least one HTTP/2 frame and one system call.
func writeSegment(output *protocol.ResponseStream, frame protocol.SegmentFrame, segment []byte) error {
	buffer := frameBuffers.Get().(*bytes.Buffer)
	defer frameBuffers.Put(buffer)
	buffer.Reset()
	_ = protocol.WriteFrame(buffer, frame) // A Buffer never fails.
	buffer.Write(segment)

	if _, err := output.Write(buffer.Bytes()); err != nil {
		return err
	}
	sentBytesCounter.Add(float64(len(segment)))
	return output.Flush()
}

func (c *credit) getSegment() ([]byte, error) {
	content := c.part.content
	if err := cmp.Or(c.err, c.part.err); err != nil {
		return nil, err
	}
	if (c.endSegment-1)*protocol.SegmentSize >= int64(len(content)) {
		return nil, protocol.Errorf(protocol.CodeInvalid, "segment %d exceeds the %d bytes of part %s", c.endSegment-1, len(content), c.part.request.Part)
	}
	remainder := content[c.nextSegment*protocol.SegmentSize:]
	return remainder[:min(len(remainder), protocol.SegmentSize)], nil
}

func (c *credit) recordSent() error {
	segments := protocol.SegmentRange{Part: c.part.request.Index, FirstSegment: int(c.nextSegment), SegmentCount: 1}
	return c.sentLog.RecordSent(c.part.request.Plan, protocol.NewSegmentSet(segments, int64(len(c.part.content))))
}
