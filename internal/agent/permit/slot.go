package permit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// The robot's rules for a restart slot:
//
//  1. It stores a slot's ID before it requests the slot, so that it can release it after a crash.
//  2. It counts the slot's duration from before the request, so the slot ends here before it does in the registry.
//  3. It begins a restart only if the slot lasts until that has ended.
//  4. It durably stops using an ID before it releases it, so a delayed release cannot free a slot in use.
//  5. It terminates a hook that outlasts the slot, as after a suspension.

const (
	// Lifetime is how long after its evaluation a condition may still start a restart.
	Lifetime = 5 * time.Second
	// renewalMargin is the part of a slot that may pass before its restart begins.
	renewalMargin = 30 * time.Second
	// queueTimeout is how long a robot defers to its peers' SlotState before it asks the registry itself.
	queueTimeout = 2 * time.Minute
)

var errSlotUnanswered = errors.New("the robot does not reach the registry, which grants its site's restart slots")

// SlotState is what a robot tells its peers.
type SlotState uint8

// The values of SlotState are part of the wire format.
const (
	SlotUnused SlotState = iota
	SlotAwaited
	SlotHeld
)

// queue limits the requests of a robot that has no slot.
type queue struct {
	// isSlotNeeded is set by AcquireSlot, and cleared by MaintainSlot.
	isSlotNeeded bool
	// isAwaited is set while the robot could restart if it had a slot.
	isAwaited bool
	// timeoutTime is zero from a grant until the next attempt. It outlasts isAwaited, which the update lock may end at each task.
	timeoutTime time.Duration
	refusals    retryDelay
}

// AcquireSlot returns nil if the robot has a slot for the restart of conditions and, unless that is the last one, for its rollback.
func (g *Gate) AcquireSlot(ctx context.Context, conditions store.Conditions) error {
	g.queue.isSlotNeeded = true
	if err := g.loadSlot(); err != nil {
		return err
	}
	defer g.publishSlotState()
	duration := g.config.RestartDuration + Lifetime
	if !conditions.IsLastRestart {
		duration += g.config.RestartDuration
	}
	if g.hasSlotFor(duration) {
		return nil
	}

	if g.shouldRequestSlot(conditions.Policy.MaxConcurrent) {
		if err := g.requestSlot(ctx); err != nil {
			return err
		}
	}
	if !g.hasSlotFor(duration) {
		return fmt.Errorf("all restart slots of the site are in use (--max-concurrent %d)", conditions.Policy.MaxConcurrent)
	}
	return nil
}

// MaintainSlot renews the slot of a robot that is restarting. It releases that of any other, unless AcquireSlot has been called
// since the previous call. Call it about once a second.
func (g *Gate) MaintainSlot(ctx context.Context, isRestarting bool) {
	isSlotNeeded := g.queue.isSlotNeeded
	g.queue.isSlotNeeded = false
	if g.loadSlot() != nil || isSlotNeeded {
		return
	}
	defer g.publishSlotState()

	if !isRestarting {
		g.queue.isAwaited = false
		g.releaseSlot(ctx)
	} else if g.slot.ID != 0 && !g.hasSlotFor(g.config.RestartDuration+Lifetime) && g.config.ReadClock() >= g.queue.refusals.endTime {
		_ = g.requestSlot(ctx) // The next call repeats it.
	}
}

// NewSlotEndCheck returns a function that reports whether the robot's present slot has ended, disregarding any later renewal.
func (g *Gate) NewSlotEndCheck() (hasEnded func() bool) {
	var endTime time.Duration
	if g.slot != nil {
		endTime = g.slot.EndTime
	}
	return func() bool { return g.config.ReadClock() >= endTime }
}

func (g *Gate) loadSlot() error {
	if g.slot != nil {
		return nil
	}
	slot, err := g.config.Store.GetRestartSlot()
	if err == nil {
		g.slot = &slot
	}
	return err
}

// storeSlot may have stored slot although it fails, so the next call then reads the result.
func (g *Gate) storeSlot(slot store.RestartSlot) error {
	err := g.config.Store.SetRestartSlot(slot)
	if g.slot = &slot; err != nil {
		g.slot = nil
	}
	return err
}

func (g *Gate) hasSlotFor(duration time.Duration) bool {
	return g.slot != nil && g.slot.ID != 0 && g.config.ReadClock()+duration <= g.slot.EndTime
}

// shouldRequestSlot lets the waiting robots ask in the order of their names, as slots become free.
func (g *Gate) shouldRequestSlot(slotCount int) bool {
	now := g.config.ReadClock()
	// The robots of a site become ready together, so the first attempt assumes that all are about to wait.
	isFirstAttempt := g.queue.timeoutTime == 0
	if g.queue.isAwaited = true; isFirstAttempt {
		g.queue.timeoutTime = now + queueTimeout
	}
	for name, state := range g.config.Site.ListSlotStates() {
		mayBeWaiting := state == SlotAwaited || isFirstAttempt
		if state == SlotHeld || (mayBeWaiting && name < g.config.Robot) {
			slotCount--
		}
	}
	// A robot whose slot the registry may still record would otherwise wait for peers that wait for that slot.
	mayHoldSlot := (g.slot.ID != 0 && g.queue.refusals.delay == 0) || g.slot.ReleasedID != 0
	if slotCount <= 0 && !mayHoldSlot {
		g.queue.refusals = retryDelay{delay: min(g.queue.refusals.delay, minRetryDelay)}
		return now >= g.queue.timeoutTime
	}
	return now >= g.queue.refusals.endTime
}

// requestSlot acquires or renews the slot. A refusal is no error.
func (g *Gate) requestSlot(ctx context.Context) error {
	slot := *g.slot
	if slot.ID == 0 {
		slot.ID = g.config.GenerateID()
		if err := g.storeSlot(slot); err != nil {
			return err
		}
	}

	duration := 2*g.config.RestartDuration + Lifetime + renewalMargin
	request := protocol.PermitRequest{SlotID: slot.ID, SlotDuration: duration, ReleasedSlotID: slot.ReleasedID}
	permit, sendTime, err := g.sendRequest(ctx, request)
	if err != nil {
		return errSlotUnanswered
	}

	if slot.ReleasedID, g.queue.isAwaited = 0, !permit.IsSlotGranted; permit.IsSlotGranted {
		slot.EndTime, g.queue.timeoutTime, g.queue.refusals = sendTime+duration, 0, retryDelay{}
	} else {
		slot.EndTime, g.queue.timeoutTime = 0, sendTime+queueTimeout
		g.queue.refusals.extend(g.config.ReadClock())
	}
	if slot == *g.slot {
		return nil
	}
	return g.storeSlot(slot)
}

// releaseSlot leaves a failure to the next call, or to the slot's expiry.
func (g *Gate) releaseSlot(ctx context.Context) {
	for g.slot.ID != 0 || g.slot.ReleasedID != 0 {
		// An ID beside an unconfirmed release is dropped only after that, because the store has room for one of each.
		if g.slot.ReleasedID == 0 && g.storeSlot(store.RestartSlot{ReleasedID: g.slot.ID}) != nil {
			return
		}
		if _, _, err := g.sendRequest(ctx, protocol.PermitRequest{ReleasedSlotID: g.slot.ReleasedID}); err != nil {
			return
		}
		if g.storeSlot(store.RestartSlot{ID: g.slot.ID}) != nil {
			return
		}
		g.queue.refusals = retryDelay{}
	}
}

func (g *Gate) publishSlotState() {
	switch {
	case g.hasSlotFor(0):
		g.config.Site.PublishSlotState(SlotHeld)
	case g.queue.isAwaited:
		g.config.Site.PublishSlotState(SlotAwaited)
	default:
		g.config.Site.PublishSlotState(SlotUnused)
	}
}
