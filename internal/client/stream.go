package client

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// streamIdleTimeout ends a stream without credits, which would occupy one of its node's request slots.
	streamIdleTimeout = 5 * time.Second
	// maxBufferedSegments of one credit wait for its receiver. Further ones delay the whole stream.
	maxBufferedSegments = 32
)

// streamSource requests credits and receives their segments, by any transport. It keeps one creditStream open while it
// has credits. It is safe for concurrent use.
type streamSource struct {
	// openStream must not block.
	openStream func() *creditStream

	mutex     sync.Mutex
	current   *creditStream
	receivers map[uint64]*segmentReceiver
	lastID    uint64
	idleTimer *time.Timer
}

// creditStream is one sequence of protocol.CreditFrame values. It is safe for concurrent use.
type creditStream struct {
	// lifetime ends, with the reason as its cause, when the stream can deliver nothing more.
	lifetime context.Context
	// slots leaves room for credits whose withdrawal the registry has not yet read.
	slots *semaphore.Weighted

	// writeMutex guards output and latestPart, the part of the latest credit unless that has failed.
	writeMutex sync.Mutex
	output     io.WriteCloser
	latestPart *protocol.PartRequest
	link       protocol.LinkHint
}

type segmentReceiver struct {
	results chan segmentResult
	// done is closed when the credit's caller returns.
	done chan struct{}
	// earlyResults are those beyond nextIndex. Both belong to the goroutine that receives a channel's messages.
	earlyResults map[uint32]segmentResult
	nextIndex    uint32
}

type segmentResult struct {
	data        []byte
	err         error
	isWithdrawn bool
}

func newStreamSource(openStream func() *creditStream) *streamSource {
	source := &streamSource{openStream: openStream, receivers: map[uint64]*segmentReceiver{}}
	source.idleTimer = time.AfterFunc(streamIdleTimeout, source.endIdleStream)
	source.idleTimer.Stop()
	return source
}

func newCreditStream(lifetime context.Context, output io.WriteCloser, link protocol.LinkHint) *creditStream {
	return &creditStream{lifetime: lifetime, slots: semaphore.NewWeighted(protocol.MaxStreamCredits / 2), output: output, link: link}
}

// addReceiver returns the current stream, which it opens if necessary, and the ID of a new credit.
func (s *streamSource) addReceiver(receiver *segmentReceiver) (*creditStream, uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == nil || s.current.lifetime.Err() != nil {
		s.current = s.openStream()
	}
	s.idleTimer.Stop()
	s.lastID++
	s.receivers[s.lastID] = receiver
	return s.current, s.lastID
}

func (s *streamSource) removeReceiver(id uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.receivers[id].done)
	if delete(s.receivers, id); len(s.receivers) == 0 {
		s.idleTimer.Reset(streamIdleTimeout)
	}
}

// findReceiver returns nil if the credit's caller has returned.
func (s *streamSource) findReceiver(id uint64) *segmentReceiver {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.receivers[id]
}

func (s *streamSource) isIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current == nil
}

func (s *streamSource) endIdleStream() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.receivers) == 0 && s.current != nil {
		_ = s.current.output.Close() // It fails only if the stream has ended.
		s.current = nil
	}
}

func (r *segmentReceiver) deliverResult(result segmentResult) {
	select {
	case r.results <- result:
	case <-r.done:
	}
}

// deliverInOrder takes the frames of a datagram channel.
func (r *segmentReceiver) deliverInOrder(frame protocol.SegmentFrame, data []byte) {
	result := segmentResult{data: data}
	if frame.Error != nil {
		result.err = frame.Error
	}
	if r.earlyResults == nil {
		r.earlyResults = map[uint32]segmentResult{}
	}
	r.earlyResults[frame.Index] = result
	for next, isFound := r.earlyResults[r.nextIndex]; isFound; next, isFound = r.earlyResults[r.nextIndex] {
		delete(r.earlyResults, r.nextIndex)
		r.nextIndex++
		r.deliverResult(next)
	}
}

// openStream starts a protocol.StreamSegments request.
func (c *connection) openStream() *creditStream {
	lifetime, cancel := context.WithCancelCause(context.Background())
	requestBody, output := io.Pipe()
	go func() {
		// The transport notices a failed connection only after its read of the request body has returned.
		defer context.AfterFunc(c.lifetime, func() { output.CloseWithError(io.ErrClosedPipe) })()
		err := c.postRequest(c.lifetime, protocol.StreamSegments.Path, requestBody, func(body io.Reader) error {
			return c.receiveSegments(bufio.NewReaderSize(deferWindowUpdates(c.wire, body), protocol.MaxSegmentFrameSize))
		})
		cancel(err)
		requestBody.CloseWithError(err)
	}()
	return newCreditStream(lifetime, output, c.linkHint)
}

// receiveSegments always returns an error.
func (c *connection) receiveSegments(input *bufio.Reader) error {
	for {
		frame, result, err := readSegment(input)
		if err != nil {
			return fmt.Errorf("read segment stream: %w", err)
		}
		c.applyStriping(frame.Striping)
		if receiver := c.segments.findReceiver(frame.ID); receiver != nil {
			receiver.deliverResult(result)
		}
	}
}

func readSegment(input *bufio.Reader) (frame protocol.SegmentFrame, result segmentResult, err error) {
	switch err := protocol.ReadLimitedFrame(input, &frame, protocol.MaxSegmentFrameSize); {
	case err != nil:
		return frame, result, err
	case frame.Error != nil:
		return frame, segmentResult{err: frame.Error}, nil
	case frame.Size > protocol.SegmentSize:
		return frame, result, fmt.Errorf("segment size %d exceeds the limit of %d", frame.Size, protocol.SegmentSize)
	}
	result.data = make([]byte, frame.Size)
	_, err = io.ReadFull(input, result.data)
	return frame, result, err
}

// sendCredit omits what the registry knows from earlier frames. lifetime reports a failure.
func (s *creditStream) sendCredit(frame protocol.CreditFrame) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	switch {
	case frame.Part == nil:
		s.latestPart = nil // The credit may have failed, so the registry must load its part again.
	case s.latestPart != nil && *s.latestPart == *frame.Part:
		frame.Part = nil
	default:
		s.latestPart = frame.Part
	}
	frame.Link, s.link = s.link, protocol.LinkHint{}
	_ = protocol.WriteFrame(s.output, frame)
}

// readCredit sends frame, which requests the segments that download lacks, and passes them to it.
func (s *streamSource) readCredit(ctx context.Context, download *segmentDownload, frame protocol.CreditFrame) error {
	select {
	case <-download.Withdrawn:
		return Permanent(context.Canceled)
	default:
	}

	receiver := &segmentReceiver{results: make(chan segmentResult, min(frame.SegmentCount, maxBufferedSegments)), done: make(chan struct{})}
	stream, id := s.addReceiver(receiver)
	defer s.removeReceiver(id)
	if err := stream.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer stream.slots.Release(1)

	frame.ID = id
	stream.sendCredit(frame)
	for withdrawn := download.Withdrawn; !download.isComplete(); {
		if result := stream.waitForResult(ctx, receiver, withdrawn); result.isWithdrawn {
			withdrawn = nil
			stream.sendCredit(protocol.CreditFrame{ID: id})
		} else if err := download.acceptResult(result); err != nil {
			stream.sendCredit(protocol.CreditFrame{ID: id})
			return err
		}
	}
	return nil
}

// waitForResult returns the segments that have arrived before it reports a failure, so that none is requested again.
func (s *creditStream) waitForResult(ctx context.Context, receiver *segmentReceiver, withdrawn <-chan struct{}) segmentResult {
	select {
	case <-withdrawn:
		return segmentResult{isWithdrawn: true}
	case result := <-receiver.results:
		return result
	case <-ctx.Done():
		return segmentResult{err: context.Cause(ctx)}
	case <-s.lifetime.Done():
		if len(receiver.results) > 0 {
			return <-receiver.results
		}
		return segmentResult{err: context.Cause(s.lifetime)}
	}
}
