package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// overheadPercent converts payload to the IP bytes that an uplink policy limits.
	overheadPercent = 10
	// policyPollInterval bounds how long a request waits under a rate limit that has been raised.
	policyPollInterval = time.Second
)

// ErrHeld reports that the site's uplink policy forbids downloads.
var ErrHeld = errors.New("the uplink policy holds downloads")

// rateLimiter spaces requests by their transmission time at the current limit. The zero value has no limit.
type rateLimiter struct {
	bitsPerSecond int64
	// requestTime and requestBytes describe the latest request.
	requestTime  time.Time
	requestBytes int64
}

func (l *rateLimiter) computeDelay() time.Duration {
	if l.bitsPerSecond <= 0 {
		return 0
	}
	return time.Duration(8*l.requestBytes*int64(time.Second)/l.bitsPerSecond) - time.Since(l.requestTime)
}

func (c *Coordinator) applyUplinkPolicy(policy protocol.UplinkPolicy) {
	c.applyEvent(func() {
		c.machine.HandlePolicy(policy)
		c.limiter.bitsPerSecond = policy.BitsPerSecond
	})
}

// IsRateLimited reports whether the site's uplink policy has a rate limit.
func (c *Coordinator) IsRateLimited() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.limiter.bitsPerSecond > 0
}

// ReserveUplink waits until the site's rate limit allows a request for payloadBytes, and deducts it from the
// site's budget. It fails with ErrHeld or the cause of ctx.
func (c *Coordinator) ReserveUplink(ctx context.Context, payloadBytes int64) error {
	for {
		delay, isHeld := c.tryReserveUplink(payloadBytes * (100 + overheadPercent) / 100)
		if isHeld {
			c.applyEvent(func() {}) // Publish the stall.
			return ErrHeld
		}
		if delay <= 0 {
			return nil
		}
		if err := notify.Sleep(ctx, min(delay, policyPollInterval)); err != nil {
			return err
		}
	}
}

func (c *Coordinator) tryReserveUplink(ipBytes int64) (delay time.Duration, isHeld bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if delay = c.limiter.computeDelay(); delay > 0 {
		return delay, false
	}
	c.limiter.requestTime, c.limiter.requestBytes = time.Now(), ipBytes
	return 0, !c.machine.ReserveBytes(ipBytes)
}
