package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// followUpPingDelay is when a ping follows the only request on an uplink, for the same reason as sendStartupPings.
const followUpPingDelay = 250 * time.Millisecond

// An attempt is interrupted if it fails without an answer after minInterruptedTime on a connection. A command tolerates
// maxInterruptionCount of those, because a proxy may end every long request.
const (
	minInterruptedTime   = time.Second
	maxInterruptionCount = 16
)

// maxResetCount attempts of one call may fail without an answer on a connection that stays open. The call then tries another node, once.
const maxResetCount = 2

// maxUnavailableDelay is the longest interval between the attempts of a Client that every node refuses as unavailable. Each costs a TLS handshake.
const maxUnavailableDelay = 30 * time.Second

// Call invokes route with retries and failover, so a write needs a request ID, in its message or its header.
func Call[Request, Response any](ctx context.Context, client *Client, route protocol.Route[Request, Response], request Request) (Response, error) {
	if route.HasRequestIDHeader {
		ctx = protocol.WithOutgoingRequestID(ctx, protocol.GenerateRequestID())
	}
	var response Response
	body := protocol.Marshal(request)
	err := client.Do(ctx, route.Path,
		func() io.Reader { return bytes.NewReader(body) },
		func(input io.Reader) error { return route.ReadResponse(input, &response) })
	return response, err
}

// Do is Call for streamed bodies. Each attempt sends a new openBody() and passes the response to consume.
// An error of either is retried like a network failure unless it is marked with Permanent.
func (c *Client) Do(ctx context.Context, path string, openBody func() io.Reader, consume func(io.Reader) error) error {
	return c.retryCall(ctx, func(current *connection) error {
		if path == protocol.CreatePlan.Path {
			c.prepareChannel(current) // It is established when the plan arrives.
		}
		if current.callCount.Load() == 1 && current.isUplink() {
			defer time.AfterFunc(followUpPingDelay, current.sendPing).Stop()
		}
		return current.postRequest(ctx, path, openBody(), consume)
	})
}

func (c *connection) postRequest(ctx context.Context, path string, requestBody io.Reader, consume func(io.Reader) error) error {
	body, err := protocol.Post(ctx, c, c.baseURL+path, requestBody)
	if err != nil {
		return err
	}
	defer body.Close()
	return consume(body)
}

// Permanent marks a local failure that another attempt cannot fix.
func Permanent(err error) error { return backoff.Permanent(err) }

// retryCall runs attempt until it succeeds, fails permanently, or has failed for Config.RetryTimeout. An overloaded
// registry is alive, so its delays do not count toward that timeout. See also Config.IsCommand.
func (c *Client) retryCall(ctx context.Context, attempt func(*connection) error) error {
	delays := backoff.ExponentialBackOff{InitialInterval: 20 * time.Millisecond, RandomizationFactor: 0.5, Multiplier: 2, MaxInterval: time.Second}
	var deadline time.Time
	var lastRefusal error
	for interruptionCount, resetCount := 0, 0; ; {
		attemptTime := time.Now()
		connectedTime, err := c.runAttempt(ctx, attempt, &resetCount)
		if err == nil || isPermanent(err) {
			return err
		}
		if _, isRefusal := findRefusal(err); isRefusal {
			lastRefusal = err
		} else if c.config.IsCommand && connectedTime >= minInterruptedTime && interruptionCount < maxInterruptionCount {
			interruptionCount, deadline = interruptionCount+1, time.Time{}
		}
		if hasReachedInterruptionLimit(ctx, interruptionCount) {
			return fmt.Errorf("%w: %w", ErrInterrupted, err)
		}
		isOverloaded := protocol.HasCode(err, protocol.CodeOverloaded)
		if deadline.IsZero() || isOverloaded {
			deadline = time.Now().Add(c.config.RetryTimeout)
		}
		if closed, found := errors.AsType[*closedError](err); found && errors.Is(closed.cause, errPathSilent) {
			deadline = attemptTime.Add(c.config.RetryTimeout) // The watchdog has been dialing meanwhile.
		}
		if time.Now().After(deadline) || c.isUnreachable() {
			return c.describeFailure(err, lastRefusal)
		}
		if c.hasFoundOnlyEdges(err) {
			if c.config.edgeGuard.hasExhaustedDials() {
				return err
			}
			continue // No node has failed, so a delay would not help.
		}
		delay := delays.NextBackOff()
		if refusal, found := findRefusal(err); found && refusal.RetryAfter > 0 {
			delay = refusal.RetryAfter + rand.N(refusal.RetryAfter)
		}
		if isOverloaded {
			deadline = deadline.Add(delay)
		}
		if cause := notify.Sleep(ctx, delay); errors.Is(err, cause) {
			return err
		} else if cause != nil {
			return fmt.Errorf("%w (%w)", cause, c.describeFailure(err, lastRefusal))
		}
	}
}

// runAttempt also returns the duration of attempt, without that of a dial. resetCount belongs to the call.
func (c *Client) runAttempt(ctx context.Context, attempt func(*connection) error, resetCount *int) (time.Duration, error) {
	if delay := c.unavailability.GetRemainingDelay(maxUnavailableDelay); delay > 0 {
		if err := notify.Sleep(ctx, delay); err != nil {
			return 0, err
		}
	}
	current, err := c.getConnection(ctx)
	if err != nil {
		return 0, err
	}
	defer current.beginCall()()
	startTime := time.Now()
	if err = attempt(current); err != nil && ctx.Err() == nil && !isPermanent(err) {
		err = current.handleFailure(err)
		if _, isRefusal := findRefusal(err); !isRefusal && current.isOpen() {
			if *resetCount++; *resetCount == maxResetCount && c.endpoints.hasSeveralTargets() {
				current.target.recordRefusal(time.Now().Add(-refusalDelayDivisor * maxRefusalDelay)) // The call moves only once.
				current.close(err)
			}
		}
	}
	switch {
	case err == nil:
		c.unavailability.Reset()
	case protocol.HasCode(err, protocol.CodeUnavailable) || protocol.HasCode(err, protocol.CodeInternal):
		c.unavailability.RecordFailure()
	}
	return time.Since(startTime), err
}

// describeFailure includes lastRefusal, if any, because the last attempt may have dialed a stopped node.
func (c *Client) describeFailure(err, lastRefusal error) error {
	if _, isRefusal := findRefusal(err); isRefusal {
		return fmt.Errorf("registry is unavailable: %w", err)
	}
	if lastRefusal != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "registry is unavailable: %s; last attempt: %w", lastRefusal.Error(), err)
	}
	return protocol.Errorf(protocol.CodeUnavailable, "registry is unreachable at %s: %w", strings.Join(c.config.Endpoints, ", "), err)
}

func findRefusal(err error) (*protocol.Error, bool) { return errors.AsType[*protocol.Error](err) }

// IsUntrusted reports whether err is a failure to verify a server's certificate. Calls do not retry it.
func IsUntrusted(err error) bool { return errors.As(err, new(*tls.CertificateVerificationError)) }

func isPermanent(err error) bool {
	_, isMarked := errors.AsType[*backoff.PermanentError](err)
	_, isRefusal := findRefusal(err)
	isPermanentRefusal := isRefusal && !protocol.IsRetryable(err)
	return isMarked || IsUntrusted(err) || isPermanentRefusal
}
