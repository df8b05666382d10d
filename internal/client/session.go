package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// Session is a site leader's control channel. It shares the Client's connection and fails with it; the caller
// then opens a new one. Send is safe for concurrent use; Receive is for one goroutine.
type Session struct {
	// Decision answers the lease request. If it is not granted, the session has ended.
	Decision protocol.LeaseDecision
	// Uplink is the site's policy at the time of a granted Decision.
	Uplink protocol.UplinkPolicy

	output *io.PipeWriter
	input  *bufio.Reader
	// lifetime ends when the caller closes the session.
	lifetime   context.Context
	cancel     context.CancelFunc
	connection *connection
	// maxIdleTime is the longest period without traffic that the session has survived.
	maxIdleTime time.Duration
	// siteInterval is the latest protocol.UplinkPolicy.HeartbeatInterval. stopStandby belongs to the goroutine that receives.
	siteInterval atomic.Int64
	stopStandby  context.CancelFunc
}

// leaseRequestCount belongs to the process, as protocol.LeaseRequest.ProcessNonce does.
var leaseRequestCount atomic.Uint64

// OpenSession requests the site lease. The session lasts until ctx ends or Close is called. The registry may
// answer watches right after a grant, or ignore them, so the caller must send them again.
func (c *Client) OpenSession(ctx context.Context, request protocol.LeaseRequest, watches ...protocol.TagWatch) (*Session, error) {
	var session *Session
	c.closeMeteredConnection()
	err := c.retryCall(ctx, func(current *connection) (err error) {
		request := request // An earlier attempt may still be sending its own.
		request.IsUnmetered = current.isUnmetered()
		if request.ProcessNonce != 0 {
			request.Number = leaseRequestCount.Add(1)
		}
		session, err = openSession(ctx, current, protocol.LeaderMessage{Lease: &request, Watch: watches, Version: protocol.SessionVersion, Heartbeats: c.selectHeartbeatMode()})
		return err
	})
	if err == nil && session.Decision.IsGranted {
		c.prepareChannel(session.connection)
		session.applyHeartbeatInterval(c, session.Uplink.HeartbeatInterval)
		go session.watchHeartbeats()
	}
	return session, err
}

func openSession(ctx context.Context, current *connection, first protocol.LeaderMessage) (*Session, error) {
	ctx, cancel := context.WithCancel(ctx)
	requestBody, output := io.Pipe()
	context.AfterFunc(ctx, func() { output.CloseWithError(context.Cause(ctx)) })
	session := &Session{output: output, lifetime: ctx, cancel: cancel, connection: current}
	go func() { _ = session.Send(first) }() // Post reports the failure.
	if err := session.readDecision(ctx, current, requestBody); err != nil {
		session.Close()
		return nil, err
	}
	return session, nil
}

func (s *Session) readDecision(ctx context.Context, current *connection, requestBody io.Reader) error {
	body, err := protocol.Post(ctx, current, current.baseURL+protocol.OpenSession.Path, requestBody)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = body.Close() })
	s.input = bufio.NewReader(body)
	message, err := s.Receive()
	if err != nil {
		return err
	}
	if message.Decision == nil {
		return errors.New("site session did not start with a lease decision")
	}
	if message.Version == 0 {
		return protocol.Errorf(protocol.CodeInvalid, "registry node %s: %w", current.baseURL, protocol.ErrUnsupportedNode)
	}
	s.Decision = *message.Decision
	if message.Uplink != nil {
		s.Uplink = *message.Uplink
	}
	return nil
}

// Send sends one message. A nil result does not prove that it arrived.
func (s *Session) Send(message protocol.LeaderMessage) error {
	return protocol.WriteFrame(s.output, message)
}

// Receive waits for the next message. It returns io.EOF when the registry ends the session.
func (s *Session) Receive() (protocol.RegistryMessage, error) {
	var message protocol.RegistryMessage
	err := protocol.ReadFrame(s.input, &message)
	if message.Uplink != nil && s.Decision.IsGranted {
		s.applyHeartbeatInterval(s.connection.owner.Load(), message.Uplink.HeartbeatInterval)
	}
	message.Plan = s.resolvePushedParts(message.Plan)

	idleTime := time.Since(*s.connection.activeTime.Swap(new(time.Now())))
	if s.connection.callCount.Load() > s.connection.idlePingCount.Load() {
		idleTime = 0
	}
	if err == nil {
		s.maxIdleTime = max(s.maxIdleTime, idleTime)
	} else if owner := s.connection.owner.Load(); owner != nil && s.lifetime.Err() == nil {
		if cause := context.Cause(s.connection.lifetime); cause != nil {
			err = fmt.Errorf("%w: %s", err, cause.Error()) // The read has found only a closed socket.
		}
		owner.recordSessionFailure(s.connection, idleTime, s.maxIdleTime, err)
	}
	return message, err
}

// Close ends the session without releasing the lease. To release it, send Yield and receive until io.EOF first.
func (s *Session) Close() { s.cancel() }
