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

// creditStream is the protocol.StreamSegments request of one connection. It is safe for concurrent use.
type creditStream struct {
	// lifetime ends, with the reason as its cause, when the stream can deliver nothing more.
	lifetime context.Context
	// slots leaves room for credits whose withdrawal the registry has not yet read.
	slots *semaphore.Weighted

	// writeMutex guards output and latestPart, the part of the latest credit unless that has failed.
	writeMutex sync.Mutex
	output     *io.PipeWriter
	latestPart *protocol.PartRequest
	link       protocol.LinkHint

	// connection.streamMutex guards the remaining fields.
	receivers map[uint64]*segmentReceiver
	lastID    uint64
	idleTimer *time.Timer
}

type segmentReceiver struct {
	results chan segmentResult
	// done is closed when the credit's caller returns.
	done chan struct{}
}

type segmentResult struct {
	data        []byte
	err         error
	isWithdrawn bool
}

// addReceiver returns the connection's stream, which it opens if necessary, and the ID of a new credit.
func (c *connection) addReceiver(receiver *segmentReceiver) (*creditStream, uint64) {
	c.streamMutex.Lock()
	defer c.streamMutex.Unlock()
	if c.stream == nil || c.stream.lifetime.Err() != nil {
		c.stream = c.openStream()
	}
	c.stream.idleTimer.Stop()
	c.stream.lastID++
	c.stream.receivers[c.stream.lastID] = receiver
	return c.stream, c.stream.lastID
}

func (c *connection) removeReceiver(stream *creditStream, id uint64) {
	c.streamMutex.Lock()
	defer c.streamMutex.Unlock()
	close(stream.receivers[id].done)
	if delete(stream.receivers, id); len(stream.receivers) == 0 {
		stream.idleTimer.Reset(streamIdleTimeout)
	}
}

func (c *connection) openStream() *creditStream {
	lifetime, cancel := context.WithCancelCause(context.Background())
	requestBody, output := io.Pipe()
	stream := &creditStream{
		lifetime: lifetime, slots: semaphore.NewWeighted(protocol.MaxStreamCredits / 2),
		output: output, link: c.linkHint, receivers: map[uint64]*segmentReceiver{},
	}
	stream.idleTimer = time.AfterFunc(streamIdleTimeout, func() { c.endIdleStream(stream) })

	go func() {
		// The transport notices a failed connection only after its read of the request body has returned.
		defer context.AfterFunc(c.lifetime, func() { output.CloseWithError(io.ErrClosedPipe) })()
		err := c.postRequest(c.lifetime, protocol.StreamSegments.Path, requestBody, func(body io.Reader) error {
			return c.receiveSegments(stream, bufio.NewReaderSize(deferWindowUpdates(c.wire, body), protocol.MaxSegmentFrameSize))
		})
		cancel(err)
		requestBody.CloseWithError(err)
	}()
	return stream
}

func (c *connection) endIdleStream(stream *creditStream) {
	c.streamMutex.Lock()
	defer c.streamMutex.Unlock()
	if len(stream.receivers) == 0 && c.stream == stream {
		c.stream = nil
		_ = stream.output.Close() // It always returns nil.
	}
}

// receiveSegments always returns an error.
func (c *connection) receiveSegments(stream *creditStream, input *bufio.Reader) error {
	for {
		frame, result, err := readSegment(input)
		if err != nil {
			return fmt.Errorf("read segment stream: %w", err)
		}
		c.applyStriping(frame.Striping)

		c.streamMutex.Lock()
		receiver := stream.receivers[frame.ID]
		c.streamMutex.Unlock()
		if receiver != nil {
			select {
			case receiver.results <- result:
			case <-receiver.done:
			}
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

// readCredit requests the segments that download lacks, and passes them to it.
func (c *connection) readCredit(ctx context.Context, download *segmentDownload) error {
	select {
	case <-download.Withdrawn:
		return Permanent(context.Canceled)
	default:
	}

	frame := download.buildFrame()
	receiver := &segmentReceiver{make(chan segmentResult, min(frame.SegmentCount, maxBufferedSegments)), make(chan struct{})}
	stream, id := c.addReceiver(receiver)
	defer c.removeReceiver(stream, id)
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
