package delivery

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/transport"
)

const maxLoadCount = 16

// stream is the state of one sequence of credits. One goroutine receives its credits, and another sends its segments.
type stream struct {
	service *Service
	site    string
	sender  segmentSender
	// wake has capacity 1. It tells the sending goroutine to select a credit again.
	wake  chan struct{}
	tasks sync.WaitGroup
	// loadSlots limits the parts that are opened at once.
	loadSlots chan struct{}
	// latestPart belongs to the receiving goroutine.
	latestPart *part

	mutex   sync.Mutex
	credits []*credit
	// unrequestedBytes is that of the latest credit.
	unrequestedBytes int64
}

// part is shared by consecutive credits. stream.mutex guards the result of opening it.
type part struct {
	request protocol.PartRequest
	isOpen  bool
	Part
	err error
}

// credit is a checked protocol.CreditFrame. Only the sending goroutine changes it, apart from its blocks.
type credit struct {
	id                      uint64
	rank                    transport.Rank
	part                    *part
	nextSegment, endSegment int64
	// frameCount is shared with the credit that replaces a withdrawn one.
	frameCount *uint32
	// sentLog and err are the result of Config.BeginRead.
	sentLog SentLog
	err     error
	// currentBlock and nextBlock are guarded by stream.mutex. Each is nil until it is needed.
	currentBlock, nextBlock *blockRead
}

// newStream returns a stream without a sender.
func (s *Service) newStream(ctx context.Context) *stream {
	return &stream{service: s, site: access.GetPrincipal(ctx).Site, wake: make(chan struct{}, 1), loadSlots: make(chan struct{}, maxLoadCount)}
}

// serveCredits serves frames, and then those of input, until the client ends the stream.
func (s *stream) serveCredits(ctx context.Context, input *bufio.Reader, frames []protocol.CreditFrame) error {
	s.service.streamCount.Add(1)
	defer s.service.streamCount.Add(-1)

	ctx, cancel := context.WithCancelCause(ctx)
	defer s.removeCredits(func(*credit) bool { return true })
	defer s.tasks.Wait()
	defer cancel(nil)
	defer func() { s.sender.CloseInput(context.Cause(ctx)) }()

	s.tasks.Go(func() { cancel(s.receiveCredits(ctx, input, frames)) })
	if err := s.sendSegments(ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// readFrames returns one frame, and those that have arrived with it.
func readFrames(input *bufio.Reader) (frames []protocol.CreditFrame, err error) {
	for len(frames) == 0 || (input.Buffered() > 0 && len(frames) < protocol.MaxStreamCredits) {
		var frame protocol.CreditFrame
		if err := protocol.ReadLimitedFrame(input, &frame, protocol.StreamSegments.MaxRequestSize); err != nil {
			return nil, err
		}
		if frames = append(frames, frame); frame.IsEnd {
			break // Later frames belong to the next stream.
		}
	}
	return frames, nil
}

// receiveCredits always returns an error, which is io.EOF if the client has ended the stream.
func (s *stream) receiveCredits(ctx context.Context, input *bufio.Reader, frames []protocol.CreditFrame) (err error) {
	for ; err == nil; frames, err = readFrames(input) {
		if creditedBytes, _ := s.countUnsentBytes(); creditedBytes == 0 {
			s.sender.RecordLateCredit()
		}
		s.service.waitForCheck()
		if err := s.applyFrames(ctx, frames); err != nil {
			return err
		}
		if s.site != "" {
			s.sender.SetRateLimit(s.service.config.GetUplinkPolicy(s.site).BitsPerSecond)
		}
		s.wakeSender()
	}
	return err
}

// applyFrames checks each epoch once, because all of frames have arrived before that check begins.
func (s *stream) applyFrames(ctx context.Context, frames []protocol.CreditFrame) error {
	var previous *credit
	for _, frame := range frames {
		if frame.IsEnd {
			return io.EOF
		}
		if frame.SegmentCount == 0 {
			s.withdrawCredit(frame.ID)
			continue
		}
		if err := s.selectPart(frame.Part); err != nil {
			return err
		}

		added := &credit{
			id: frame.ID, rank: transport.Rank{Priority: frame.Priority, Sequence: s.service.creditCount.Add(1)}, part: s.latestPart,
			nextSegment: int64(frame.FirstSegment), endSegment: int64(frame.FirstSegment) + int64(frame.SegmentCount), frameCount: new(uint32),
		}
		if epoch := added.part.request.Epoch; previous != nil && previous.part.request.Epoch == epoch {
			added.sentLog, added.err = previous.sentLog, previous.err
		} else {
			added.sentLog, added.err = s.service.config.BeginRead(ctx, epoch)
		}
		if frame.Part != nil {
			s.startOpening(ctx, added)
		}
		if err := s.addCredit(added, int64(min(frame.UnrequestedBytes, math.MaxInt64/2))); err != nil {
			return err
		}
		previous = added
	}
	return nil
}

func (s *stream) selectPart(request *protocol.PartRequest) error {
	if request != nil {
		s.latestPart = &part{request: *request}
	} else if s.latestPart == nil {
		return protocol.Errorf(protocol.CodeInvalid, "the first credit of a stream names no part")
	}
	return nil
}

// startOpening opens the part of a credit in the background, so that a slow disk delays no other part.
func (s *stream) startOpening(ctx context.Context, first *credit) {
	opened := first.part
	if first.err != nil {
		opened.isOpen, opened.err = true, first.err
		return
	}
	s.loadSlots <- struct{}{}
	s.tasks.Go(func() {
		source, err := s.service.config.OpenPart(ctx, opened.request)
		<-s.loadSlots

		defer s.wakeSender()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		opened.isOpen, opened.Part, opened.err = true, source, err
	})
}

func (s *stream) addCredit(added *credit, unrequestedBytes int64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.credits) == protocol.MaxStreamCredits {
		return protocol.Errorf(protocol.CodeInvalid, "stream exceeds the limit of %d unfinished credits", protocol.MaxStreamCredits)
	}
	s.credits, s.unrequestedBytes = append(s.credits, added), unrequestedBytes
	return nil
}

// withdrawCredit ends an unfinished credit with an error, which tells the client that no further segment follows.
func (s *stream) withdrawCredit(id uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.credits, func(candidate *credit) bool { return candidate.id == id }); index >= 0 {
		s.credits[index].releaseBlocks()
		s.credits[index] = &credit{
			id: id, part: &part{isOpen: true}, frameCount: s.credits[index].frameCount, err: protocol.Errorf(protocol.CodeConflict, "credit %d was withdrawn", id),
		}
	}
}

func (s *stream) removeCredit(id uint64) {
	s.removeCredits(func(candidate *credit) bool { return candidate.id == id })
}

func (s *stream) removeCredits(isRemoved func(*credit) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.credits {
		if isRemoved(candidate) {
			candidate.releaseBlocks()
		}
	}
	s.credits = slices.DeleteFunc(s.credits, isRemoved)
}

// selectSegment returns the most urgent credit that can send a frame, or nil, and that frame's segment or error.
func (s *stream) selectSegment(ctx context.Context) (best *credit, segment []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.credits {
		if s.prepareSegment(ctx, candidate) && (best == nil || candidate.rank.Precedes(best.rank)) {
			best = candidate
		}
	}
	if best != nil {
		segment, err = best.getSegment()
	}
	return best, segment, err
}

// countUnsentBytes takes each segment for a full one.
func (s *stream) countUnsentBytes() (creditedBytes, unrequestedBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, unfinished := range s.credits {
		creditedBytes += (unfinished.endSegment - unfinished.nextSegment) * protocol.SegmentSize
	}
	return creditedBytes, s.unrequestedBytes
}

func (s *stream) wakeSender() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}
