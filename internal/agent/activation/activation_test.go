package activation

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const followedTag = "app:stable"

// newSupervisor returns a Supervisor whose store has a first image, for which no step has run.
func newSupervisor(t *testing.T, options Options) (Supervisor, store.Image) {
	t.Helper()
	images, err := store.Open(t.TempDir())
	require.NoError(t, err)
	options.Timeout = time.Hour
	s := Supervisor{Options: options, Store: images, Followed: []protocol.Reference{{Repository: "app", Tag: "stable"}}, Logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, s.ConfigureStore())
	return s, storetest.NewImage("first").MakeReady(t, images, followedTag, 1)
}

func runSteps(t *testing.T, s Supervisor, stepCount int) store.Pointer {
	t.Helper()
	for range stepCount {
		require.NoError(t, s.advanceAll(t.Context()))
	}
	pointers, err := s.Store.ListPointers()
	require.NoError(t, err)
	return pointers[followedTag]
}

// interruptStep starts the next step, whose result is not recorded.
func interruptStep(t *testing.T, s Supervisor) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, s.advancePointer(ctx, runSteps(t, s, 0)), context.Canceled)
}

func TestHealthCheckIsPendingUntilItPasses(t *testing.T) {
	s, _ := newSupervisor(t, Options{HealthCheck: "true", IsManual: true})
	require.True(t, runSteps(t, s, 2).IsHealthCheckPending)
	require.False(t, runSteps(t, s, 1).IsHealthCheckPending)

	storetest.NewImage("second").MakeReady(t, s.Store, followedTag, 2)
	require.False(t, runSteps(t, s, 1).IsHealthCheckPending, "no check is due before manual activation")
	_, err := s.Store.Activate(followedTag)
	require.NoError(t, err)
	require.True(t, runSteps(t, s, 0).IsHealthCheckPending)
}

func TestFailureReturnsToAnImageThatWasReplacedBeforeItsCheck(t *testing.T) {
	s, expected := newSupervisor(t, Options{ActivationHook: "test $WISP_SEQUENCE = 1"})
	storetest.NewImage("broken").MakeReady(t, s.Store, followedTag, 2)
	actual := runSteps(t, s, 10)
	require.Equal(t, expected, actual.Active)
	require.Equal(t, expected.Version, actual.AppliedVersion)
}

func TestImageThatRebootsTheRobotIsRolledBack(t *testing.T) {
	s, expected := newSupervisor(t, Options{HealthCheck: "true"})
	runSteps(t, s, 3)
	storetest.NewImage("broken").MakeReady(t, s.Store, followedTag, 2)
	runSteps(t, s, 2)
	for range maxAttemptCount {
		interruptStep(t, s)
	}
	actual := runSteps(t, s, 10)
	require.Equal(t, expected, actual.Active)
	require.Contains(t, actual.Failure, "restarts interrupted 3 attempts")
}

func TestInterruptedHookRunsAgainAfterTheTagReturns(t *testing.T) {
	s, first := newSupervisor(t, Options{ActivationHook: "true"})
	runSteps(t, s, 3)
	storetest.NewImage("second").MakeReady(t, s.Store, followedTag, 2)
	runSteps(t, s, 1)
	interruptStep(t, s)
	storetest.NewImage("first").MakeReady(t, s.Store, followedTag, 3)
	require.NotEqual(t, first.Version, runSteps(t, s, 1).AppliedVersion)
	require.Equal(t, first.Version, runSteps(t, s, 1).AppliedVersion)
}
