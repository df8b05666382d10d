package delivery

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"sync"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

var frameBuffers = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, protocol.MaxSegmentFrameSize)) }}

// responseSender is the segmentSender of a protocol.StreamSegments request.
type responseSender struct {
	*transport.Sender
	body   io.Closer
	output *protocol.ResponseStream
}

func (s *Service) serveRequest(ctx context.Context, body io.Reader, output *protocol.ResponseStream) error {
	input := bufio.NewReaderSize(body, protocol.StreamSegments.MaxRequestSize)
	frames, err := readFrames(input)
	if err != nil {
		return err
	}
	current := s.newStream(ctx)
	current.sender = responseSender{s.pacers.NewSender(ctx, current.site, frames[0].Link, current.wake), body.(io.Closer), output}
	return current.serveCredits(ctx, input, frames)
}

// SendFrame joins frame and segment, because each write becomes at least one HTTP/2 frame and one system call.
func (s responseSender) SendFrame(frame protocol.SegmentFrame, segment []byte) error {
	buffer := frameBuffers.Get().(*bytes.Buffer)
	defer frameBuffers.Put(buffer)
	buffer.Reset()
	frame.Striping, frame.Index = s.GetStriping(), 0
	_ = protocol.WriteFrame(buffer, frame) // A Buffer never fails.
	buffer.Write(segment)

	if _, err := s.output.Write(buffer.Bytes()); err != nil {
		return err
	}
	return s.output.Flush()
}

func (responseSender) RecordLateCredit() {}

func (s responseSender) CloseInput(error) { _ = s.body.Close() } // Closing a request body never fails.
