// Package permit evaluates a site's activation policy on a robot: whether a window is open, and whether the robot has a restart
// slot. It never reads the wall clock, and asks the registry only while a restart is due. See docs/internals/activation-policy.md.
package permit

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	requestTimeout = 10 * time.Second
	// The delay after a failed or refused request doubles between these.
	minRetryDelay, maxRetryDelay = time.Second, time.Minute
)

// ErrPolicyChanged reports that the conditions must be read again, because the registry has another policy.
var ErrPolicyChanged = errors.New("the robot does not have its site's latest activation policy")

var errRetryDelayed = errors.New("the previous request has failed")

// Site is the robot's connection to its peers and the registry.
type Site interface {
	// RequestPermit sets request.PolicyRevision, and returns the verified answer once it has stored the policy to which that belongs.
	RequestPermit(ctx context.Context, request protocol.PermitRequest) (protocol.Permit, error)
	// PublishSlotState and ListSlotStates, which returns those of the reachable peers, only save requests. No safety depends on them.
	PublishSlotState(state SlotState)
	ListSlotStates() map[string]SlotState
}

// Store is the part of store.Store that a Gate uses.
type Store interface {
	GetRestartSlot() (store.RestartSlot, error)
	SetRestartSlot(slot store.RestartSlot) error
}

// Config configures a Gate.
type Config struct {
	Robot string
	Site  Site
	Store Store
	// RestartDuration is the longest time that one activation hook and its health check can take.
	RestartDuration time.Duration
	Logger          *slog.Logger
	// ReadClock and GenerateID are nil except in a simulation.
	ReadClock  func() time.Duration
	GenerateID func() uint64
}

// Gate is not safe for concurrent use. The errors of its methods are reasons for the robot's status, so their text stays the same
// while the cause does.
type Gate struct {
	config   Config
	failures retryDelay
	schedule schedule
	// policyRequests belongs to RequestPolicy.
	policyRequests retryDelay
	// slot equals the stored one. It is nil until that has been read.
	slot  *store.RestartSlot
	queue queue
}

// NewGate returns a Gate without a trusted time.
func NewGate(config Config) *Gate {
	if config.ReadClock == nil {
		config.ReadClock = readBootClock
	}
	if config.GenerateID == nil {
		config.GenerateID = func() uint64 { return max(1, rand.Uint64()) }
	}
	config.RestartDuration = min(config.RestartDuration, protocol.MaxSlotDuration/3)
	return &Gate{config: config}
}

// readBootClock returns the time since the boot. Unlike Go's monotonic clock it includes suspensions, and all processes share it.
func readBootClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // It fails only for an invalid clock or address.
	return time.Duration(now.Nano())
}

// retryDelay spaces the repetitions of a request.
type retryDelay struct {
	delay, endTime time.Duration
}

func (r *retryDelay) extend(now time.Duration) {
	r.delay = min(max(2*r.delay, minRetryDelay), maxRetryDelay)
	r.endTime = now + r.delay
}

// sendRequest completes request. sendTime precedes the registry's decision.
func (g *Gate) sendRequest(ctx context.Context, request protocol.PermitRequest) (permit protocol.Permit, sendTime time.Duration, err error) {
	if sendTime = g.config.ReadClock(); sendTime < g.failures.endTime {
		return permit, sendTime, errRetryDelayed
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()

	if request.ReleasedSlotID != 0 { // The next robot's request can then share the leader's message.
		g.publishSlotState()
	}
	request.Robot, request.Nonce = g.config.Robot, g.config.GenerateID()
	if permit, err = g.config.Site.RequestPermit(ctx, request); err == nil {
		g.failures = retryDelay{}
		return permit, sendTime, nil
	}
	if g.failures.delay == 0 {
		g.config.Logger.Warn("request a permit for a restart", "error", err)
	}
	g.failures.extend(g.config.ReadClock())
	return permit, sendTime, err
}
