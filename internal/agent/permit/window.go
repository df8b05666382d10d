package permit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// The boot clock may drift by one part in driftDivisor, which is the most that NTP corrects.
	driftDivisor = 2000
	// refreshInterval keeps that drift below 11 s while the registry answers.
	refreshInterval = 6 * time.Hour
)

var errNoTrustedTime = errors.New("the robot has no trusted time until it reaches the registry")

// schedule is the registry's time and the windows of one policy. It is never stored, because no clock covers a power-off.
type schedule struct {
	protocol.Schedule
	policyRevision uint64
	// The registry read its clock between sendTime and receiveTime, by the boot clock.
	sendTime, receiveTime time.Duration
}

// getTimeBounds returns the earliest and the latest Unix time that the registry's clock can show at now.
func (s schedule) getTimeBounds(now time.Duration) (earliest, latest int64) {
	base, drift := time.UnixMilli(s.UnixMilliseconds), (now-s.sendTime)/driftDivisor
	return base.Add(now - s.receiveTime - drift).Unix(), base.Add(now - s.sendTime + drift + time.Millisecond).Unix()
}

// describes reports whether s has the windows of policy at now.
func (s schedule) describes(policy protocol.ActivationPolicy, now time.Duration) bool {
	earliest, _ := s.getTimeBounds(now)
	return s.policyRevision == policy.Revision && len(s.Windows) > 0 && earliest < s.Windows[len(s.Windows)-1].End
}

// isOpen reports whether now is inside a window, whatever the error of the robot's estimate.
func (s schedule) isOpen(now time.Duration) bool {
	earliest, latest := s.getTimeBounds(now)
	earliest = max(earliest, time.UnixMilli(s.UnixMilliseconds).Unix()) // An open window is listed from that time on.
	return slices.ContainsFunc(s.Windows, func(window protocol.Interval) bool { return window.Start <= earliest && latest < window.End })
}

// CheckWindow returns nil if a window of policy is open.
func (g *Gate) CheckWindow(ctx context.Context, policy protocol.ActivationPolicy) error {
	if now := g.config.ReadClock(); !g.schedule.describes(policy, now) || now-g.schedule.sendTime > refreshInterval {
		if err := g.refreshSchedule(ctx); err == nil && g.schedule.policyRevision != policy.Revision {
			return ErrPolicyChanged
		}
	}

	switch now := g.config.ReadClock(); {
	case !g.schedule.describes(policy, now):
		return errNoTrustedTime
	case !g.schedule.isOpen(now):
		return fmt.Errorf("outside the activation window %s (%s)", strings.Join(policy.Windows, "; "), cmp.Or(policy.TimeZone, "UTC"))
	default:
		return nil
	}
}

// refreshSchedule asks the registry for the time, and for the latest policy.
func (g *Gate) refreshSchedule(ctx context.Context) error {
	permit, sendTime, err := g.sendRequest(ctx, protocol.PermitRequest{NeedsSchedule: true})
	if err == nil && permit.Schedule != nil {
		g.schedule = schedule{Schedule: *permit.Schedule, policyRevision: permit.PolicyRevision, sendTime: sendTime, receiveTime: g.config.ReadClock()}
	}
	return err
}

// RequestPolicy asks for a later policy of which the robot knows. It spaces its requests even if they succeed, because a
// registry that has lost that policy never sends it.
func (g *Gate) RequestPolicy(ctx context.Context) {
	if now := g.config.ReadClock(); now >= g.policyRequests.endTime {
		if now > g.policyRequests.endTime+maxRetryDelay {
			g.policyRequests = retryDelay{}
		}
		g.policyRequests.extend(now)
		_ = g.refreshSchedule(ctx) // The next call repeats it.
	}
}
