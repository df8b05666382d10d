package coordinator

import (
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// permitBatchDelay collects the requests of robots that proceed together.
	permitBatchDelay = 100 * time.Millisecond
	// slotHandoverDelay lets the release of a slot share a message with the request of the next robot, which polls once a second.
	slotHandoverDelay = 1300 * time.Millisecond
	// permitAnswerTimeout allows for a retransmission. The call that follows it also finds a dropped connection.
	permitAnswerTimeout = 3 * time.Second
)

// permitRelay sends a site's permit requests in the messages of one session, one batch at a time. A call of its own would
// cost each request about 400 bytes more. It is safe for concurrent use.
type permitRelay struct {
	lifetime context.Context
	requests chan queuedPermitRequest
	answers  chan []protocol.PermitResponse
}

type queuedPermitRequest struct {
	request protocol.PermitRequest
	dueTime time.Time
	// response has capacity 1.
	response chan protocol.PermitResponse
}

// startPermitRelay returns a relay that works until ctx ends or send fails.
func startPermitRelay(ctx context.Context, send func(protocol.LeaderMessage) error) *permitRelay {
	lifetime, cancel := context.WithCancel(ctx)
	relay := &permitRelay{lifetime: lifetime, requests: make(chan queuedPermitRequest), answers: make(chan []protocol.PermitResponse, 1)}
	go func() {
		defer cancel()
		for relay.exchangeBatch(send) {
		}
	}()
	return relay
}

// requestPermit lets request wait for others for up to maxDelay. Unless isAnswered, the caller must use protocol.RequestPermit,
// which also yields the registry's error. r may be nil.
func (r *permitRelay) requestPermit(ctx context.Context, request protocol.PermitRequest, maxDelay time.Duration) (response protocol.PermitResponse, isAnswered bool) {
	if r == nil || r.lifetime.Err() != nil {
		return response, false
	}
	ctx, cancel := context.WithTimeout(ctx, maxDelay+permitAnswerTimeout)
	defer cancel()
	defer context.AfterFunc(r.lifetime, cancel)()

	queued := queuedPermitRequest{request, time.Now().Add(maxDelay), make(chan protocol.PermitResponse, 1)}
	select {
	case r.requests <- queued:
	case <-ctx.Done():
	}
	select {
	case response = <-queued.response:
	case <-ctx.Done():
	}
	return response, !response.Permit.IsZero()
}

// receiveAnswers takes a protocol.RegistryMessage.Permits.
func (r *permitRelay) receiveAnswers(responses []protocol.PermitResponse) {
	select {
	case r.answers <- responses:
	default: // Only one batch is unanswered.
	}
}

// exchangeBatch reports whether the session continues.
func (r *permitRelay) exchangeBatch(send func(protocol.LeaderMessage) error) bool {
	var message protocol.LeaderMessage
	batch := r.collectBatch()
	for _, queued := range batch {
		message.Permits = append(message.Permits, queued.request)
	}
	if r.lifetime.Err() != nil || send(message) != nil {
		return false
	}

	select {
	case responses := <-r.answers:
		for index, response := range responses[:min(len(responses), len(batch))] {
			batch[index].response <- response
		}
		return true
	case <-r.lifetime.Done():
		return false
	}
}

// collectBatch returns the requests, in order of arrival, when the first of them is due.
func (r *permitRelay) collectBatch() (batch []queuedPermitRequest) {
	var dueTime time.Time
	var due <-chan time.Time
	for len(batch) < protocol.MaxPermitBatchSize {
		select {
		case queued := <-r.requests:
			if batch = append(batch, queued); due == nil || queued.dueTime.Before(dueTime) {
				// Requests that have waited for the previous batch are all overdue.
				dueTime, due = queued.dueTime, time.After(max(time.Until(queued.dueTime), time.Millisecond))
			}
		case <-due:
			return batch
		case <-r.lifetime.Done():
			return nil
		}
	}
	return batch
}
