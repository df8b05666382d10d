package activation

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/object"
)

// releaseWhileLocked returns an image that is ready but not active, after a restart of the agent.
func (r *testRobot) releaseWhileLocked(name string) store.Image {
	lock, err := r.store.LockUpdates()
	require.NoError(r, err)
	image := r.releaseImage(name)
	require.NoError(r, lock.Close())

	r.store, err = store.Open(r.directory)
	require.NoError(r, err)
	r.startSupervisor(r.supervisor.Options)
	require.NoError(r, os.Remove(filepath.Join(r.directory, "log")))
	return image
}

// slowStore verifies no image until finished is closed.
type slowStore struct {
	*store.Store
	finished chan struct{}
}

func (s slowStore) VerifyImage(ctx context.Context, image store.Image) error {
	<-s.finished
	return s.Store.VerifyImage(ctx, image)
}

func TestSlowVerificationPrecedesEveryHookAndHoldsNoLock(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	first := r.releaseImage("first")
	r.requireRunning(first)
	second := r.releaseWhileLocked("second")
	finished := make(chan struct{})
	r.supervisor.Store = slowStore{r.store, finished}

	status := r.runSteps(1)
	require.Equal(t, first, status.Active)
	require.Empty(t, r.readFile("log"))
	isUpdateLocked, reason := status.DescribeWait()
	require.False(t, isUpdateLocked)
	require.Equal(t, store.ErrUnverified.Error(), reason)
	require.NoError(t, r.store.RunUnlessLocked(func() error { return nil }))

	close(finished)
	r.requireRunning(second)
	require.Equal(t, "ready\nactivate\ncheck\n", r.readFile("log"))
}

func TestImageThatWasDamagedWhileTheAgentWasStoppedGetsNoHook(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	first := r.releaseImage("first")
	r.requireRunning(first)
	r.releaseWhileLocked("second")
	require.NoError(t, os.Remove(r.store.GetObjectPath(object.ComputeDigest([]byte("second")))))

	require.True(t, r.requireRunning(first).IsDamaged)
	require.Empty(t, r.readFile("log"))
	r.requireRunning(r.releaseImage("second"))
}

func TestHealthCheckIsNotRepeatedOnceItsImageIsDamaged(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	first := r.releaseImage("first")
	r.requireRunning(first)
	r.setFault("check", r.releaseImage("second"), "failure")
	require.Equal(t, store.PhaseChecking, r.runSteps(2).Phase)
	require.NoError(t, os.Remove(filepath.Join(r.directory, "log")))

	r.supervisor.maxCheckCount = 2
	r.intercept = func(beginStep func() error) error {
		r.intercept = nil
		err, digest := beginStep(), object.ComputeDigest([]byte("second"))
		storetest.CorruptObject(t, r.store, digest, false)
		_, readErr := object.ReadAll(t.Context(), r.store, digest, 100)
		require.Error(t, readErr)
		return err
	}
	r.runSteps(1)
	require.Equal(t, "check\n", r.readFile("log"))
	require.Empty(t, r.requireRunning(first).HealthFailure)
}

func TestHealthCheckWaitsForTheRuntime(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	r.requireRunning(r.releaseImage("first"))
	second := r.releaseImage("second")
	require.Equal(t, store.PhaseChecking, r.runSteps(2).Phase)
	require.NoError(t, os.Remove(filepath.Join(r.directory, "log")))

	r.supervisor.RegisterImage = func(context.Context, string) error { return os.ErrDeadlineExceeded }
	require.Equal(t, os.ErrDeadlineExceeded.Error(), r.runSteps(1).WaitReason)
	require.Empty(t, r.readFile("log"))
	r.supervisor.RegisterImage = nil
	r.requireRunning(second)
}
