package client

import (
	"context"
	"errors"
	"net"
	"time"
)

// hedgeDelay is how long a handshake may exceed its expected round trips before another target is tried as well.
// connectHedgeDelay replaces it for a TCP handshake, which is cheap and needs no work of the node's process.
const hedgeDelay, connectHedgeDelay = 250 * time.Millisecond, 100 * time.Millisecond

// hedgedDial returns the first connection to any of its targets. It tries them in order, and starts the next when
// the previous one fails or is overdue. TLS handshakes cost twenty times the bytes of TCP handshakes, so a socket
// waits until the running TLS handshake is overdue too.
type hedgedDial struct {
	options dialOptions
	targets []target
	// urgentCount TLS handshakes start without any delay, so that a lost packet delays nothing.
	urgentCount int

	events                   chan dialEvent
	timer                    *time.Timer
	startTime                time.Time
	startedCount, errorCount int
	waitingSockets           []dialedSocket
	// isHandshakeDue is false while a TLS handshake runs that is not overdue.
	isHandshakeDue bool
}

// dialEvent is the result of a TCP handshake, or of a TLS handshake if isHandshake is set.
type dialEvent struct {
	target      target
	isHandshake bool
	socket      dialedSocket
	connection  *connection
	err         error
}

// runDial returns the most informative error if every target fails.
func (h *hedgedDial) runDial(ctx context.Context) (_ *connection, err error) {
	if len(h.targets) == 1 {
		h.targets = append(h.targets, h.targets[0]) // A load balancer may select another node.
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer func() {
		for _, unused := range h.waitingSockets {
			unused.abortSocket()
		}
	}()

	h.events, h.timer, h.startTime, h.isHandshakeDue = make(chan dialEvent), time.NewTimer(0), time.Now(), true
	for h.errorCount < len(h.targets) {
		select {
		case <-ctx.Done():
			return nil, net.ErrClosed
		case <-h.timer.C:
			h.isHandshakeDue = true
		case event := <-h.events:
			if event.connection != nil {
				h.recordOverdueTargets(event.target)
				return event.connection, nil
			}
			h.applyEvent(event)
			err = selectDialError(err, event.err)
		}
		if h.isHandshakeDue {
			h.startNextStep(ctx)
		}
	}
	return nil, err
}

func (h *hedgedDial) applyEvent(event dialEvent) {
	if event.err == nil {
		h.waitingSockets = append(h.waitingSockets, event.socket)
		return
	}
	event.target.recordFailure()
	h.errorCount++
	h.isHandshakeDue = h.isHandshakeDue || event.isHandshake
}

func (h *hedgedDial) startNextStep(ctx context.Context) {
	switch {
	case len(h.waitingSockets) > 0:
		dialed := h.waitingSockets[0]
		h.waitingSockets, h.urgentCount = h.waitingSockets[1:], h.urgentCount-1
		h.isHandshakeDue = h.urgentCount > 0
		h.timer.Reset(hedgeDelay + 2*max(dialed.connectTime, h.options.roundTrip))
		go func() {
			connection, err := h.options.runHandshake(ctx, dialed)
			h.sendEvent(ctx, dialEvent{target: dialed.target, isHandshake: true, connection: connection, err: err})
		}()
	case h.startedCount < len(h.targets):
		destination := h.targets[h.startedCount]
		if delay := destination.getRefusalDelay() - time.Since(h.startTime); delay > 0 && h.errorCount < h.startedCount {
			h.timer.Reset(delay)
			return
		}
		h.startedCount++
		h.timer.Reset(connectHedgeDelay + 5*h.options.roundTrip/4)
		if h.startedCount < h.urgentCount {
			h.timer.Reset(0)
		}
		go func() {
			dialed, err := h.options.dialSocket(ctx, destination)
			h.sendEvent(ctx, dialEvent{target: destination, socket: dialed, err: err})
		}()
	}
}

// sendEvent closes the event's socket or connection if the dial has ended.
func (h *hedgedDial) sendEvent(ctx context.Context, event dialEvent) {
	select {
	case h.events <- event:
	case <-ctx.Done():
		if event.connection != nil {
			event.connection.close(net.ErrClosed)
		} else if event.err == nil {
			event.socket.abortSocket()
		}
	}
}

// recordOverdueTargets records a failure for each target that started before winner.
func (h *hedgedDial) recordOverdueTargets(winner target) {
	for index := 0; h.targets[index] != winner; index++ {
		h.targets[index].recordFailure()
	}
}

// selectDialError prefers an untrusted certificate, and then a node that accepted the connection. It returns
// errEdgeRefused only if there is no other error.
func selectDialError(previous, latest error) error {
	if previous != nil && errors.Is(latest, errEdgeRefused) {
		return previous
	}
	if latest == nil || isPermanent(previous) || (errors.Is(previous, errNoResponse) && !isPermanent(latest)) {
		return previous
	}
	return latest
}
