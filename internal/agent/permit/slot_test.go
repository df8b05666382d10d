package permit_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/permit"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// idleSite has one peer, which needs no slot, and grants every request.
type idleSite struct{}

func (idleSite) RequestPermit(context.Context, protocol.PermitRequest) (protocol.Permit, error) {
	return protocol.Permit{IsSlotGranted: true}, nil
}

func (idleSite) PublishSlotState(permit.SlotState) {}

func (idleSite) ListSlotStates() map[string]permit.SlotState {
	return map[string]permit.SlotState{"picker-1": permit.SlotUnused}
}

func TestRobotWithConsecutiveTasksGetsAFreeSlotAfterOneTask(t *testing.T) {
	t.Parallel()
	imageStore, err := store.Open(t.TempDir())
	require.NoError(t, err)
	now := time.Second
	gate := permit.NewGate(permit.Config{
		Robot: "picker-2", Site: idleSite{}, Store: imageStore, RestartDuration: time.Minute,
		Logger: slog.New(slog.DiscardHandler), ReadClock: func() time.Duration { return now },
	})
	conditions := store.Conditions{NeedsSlot: true, Policy: protocol.ActivationPolicy{Revision: 1, MaxConcurrent: 1}}

	// The supervisor calls AcquireSlot only between two tasks, when it gets the update lock.
	const taskDuration = 30 * time.Second
	for err = gate.AcquireSlot(t.Context(), conditions); err != nil && now < time.Hour; err = gate.AcquireSlot(t.Context(), conditions) {
		for endTime := now + taskDuration; now < endTime; now += time.Second {
			gate.MaintainSlot(t.Context(), false)
		}
	}
	require.NoError(t, err)
	require.Less(t, now, 2*taskDuration)
}
