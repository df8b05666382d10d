package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	progressPollInterval = 200 * time.Millisecond
	// redialDelay separates the dials of a replacement that fail at once.
	redialDelay = time.Second
)

var (
	errNoResponse = errors.New("no response")
	// errPathSilent means that neither a connection nor any dial was answered for the whole retry timeout.
	errPathSilent = fmt.Errorf("%w on any connection", errNoResponse)
)

// silence is the period for which a connection with waiting calls has made no progress. Silence alone does not
// close a connection: a stalled link delivers everything later, and another connection would repeat those bytes.
// The connection is pinged, and closed only when another one has shown that the path works.
type silence struct {
	// duration is counted in polls, so that a pause of this process is not taken for silence.
	duration  time.Duration
	hasPinged bool
	// evidenceDuration is the part of duration since another stripe first received data after the ping.
	evidenceDuration time.Duration
	replacement      *pendingDial
	nextDialDuration time.Duration
}

func (c *connection) runWatchdog() {
	for c.callStarted.WaitUntil(c.lifetime, func() bool { return c.callCount.Load() > 0 }) == nil {
		if err := c.watchCalls(); err != nil {
			c.close(err)
			return
		}
	}
}

// watchCalls returns nil when no call is waiting, and an error when the connection is dead.
func (c *connection) watchCalls() error {
	lastProgress, _ := c.readProgress() // The next call reports a failure.
	var current silence
	for c.callCount.Load() > 0 {
		if err := notify.Sleep(c.lifetime, progressPollInterval); err != nil {
			return err
		}
		progress, err := c.readProgress()
		if err != nil {
			return err
		}

		hasStripeProgressed := c.shareProgress(progress != lastProgress)
		if progress != lastProgress {
			if current.replacement != nil {
				c.owner.Load().cancelDial(current.replacement)
			}
			lastProgress, current = progress, silence{}
		} else if err := c.extendSilence(&current, hasStripeProgressed); err != nil {
			c.target.recordFailure()
			return err
		}
	}
	return nil
}

// extendSilence applies one poll without progress. It returns an error when the connection is dead.
func (c *connection) extendSilence(s *silence, hasStripeProgressed bool) error {
	if hasStripeProgressed && !s.hasPinged {
		s.duration += progressPollInterval / 8 // The registry sends on one stripe at a time.
	} else {
		s.duration += progressPollInterval
	}
	if s.hasPinged && (hasStripeProgressed || s.evidenceDuration > 0) {
		s.evidenceDuration += progressPollInterval
	}

	roundTrip, owner := c.getRoundTrip(), c.owner.Load()
	overdueTime, minTimeout := time.Second+2*max(roundTrip, progressPollInterval), 2500*time.Millisecond+5*roundTrip/2
	if c.suspicionCount.Load() > 0 {
		overdueTime, minTimeout, s.hasPinged = 0, 3*roundTrip/2+progressPollInterval, true
	}
	isReplaced := s.replacement != nil && s.replacement.isDone() && s.replacement.err == nil
	switch {
	case s.duration > minTimeout && (isReplaced || (owner == nil && s.evidenceDuration > overdueTime)):
		return fmt.Errorf("%w for %s", errNoResponse, s.duration)
	case s.duration > minTimeout+max(c.options.config.RetryTimeout, defaultRetryTimeout):
		return fmt.Errorf("%w for %s", errPathSilent, s.duration)
	case s.duration > time.Second+roundTrip/2 && !s.hasPinged:
		s.hasPinged = true
		go c.sendPing()
	case s.duration > max(overdueTime, s.nextDialDuration) && owner != nil && !isReplaced:
		s.replacement, s.nextDialDuration = owner.dialReplacement(c), s.duration+redialDelay
	}
	return nil
}

// readProgress returns a number that changes when data arrives or an upload advances. The kernel's counters
// include out-of-order segments, so loss recovery on a slow link is not mistaken for silence.
func (c *connection) readProgress() (uint64, error) {
	info, err := transport.ReadTCPInfo(c.socket)
	if err != nil {
		return 0, err
	}
	// The kernel of a paused node acknowledges a ping, so only whole 4 KiB units of upload count.
	return uint64(info.Data_segs_in) + info.Bytes_acked>>12, nil
}
