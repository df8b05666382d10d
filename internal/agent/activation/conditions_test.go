package activation

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// addActivationCheck returns a function that sets the result of the check, which fails at first.
func (r *testRobot) addActivationCheck() (setDocked func(bool)) {
	path, options := filepath.Join(r.directory, "docked"), r.supervisor.Options
	options.ActivationCheck = "test -e " + path
	r.startSupervisor(options)
	return func(isDocked bool) {
		require.NoError(r, os.RemoveAll(path))
		if isDocked {
			require.NoError(r, os.WriteFile(path, nil, 0o600))
		}
	}
}

func TestInterruptedHookIsRepeatedWithoutTheActivationCheck(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	setDocked, healthy := r.addActivationCheck(), r.releaseImage("healthy")
	r.requireRunning(healthy)

	broken := r.releaseImage("broken")
	r.setFault("check", broken, "fail")
	endReboots := r.setFault("activate", broken, "reboot")
	setDocked(true)
	for stepCount := 0; r.rebootCount == 0; stepCount++ {
		require.Less(t, stepCount, 20)
		r.runSteps(1)
	}
	endReboots()
	setDocked(false)
	require.NotEmpty(t, r.requireRunning(healthy).HealthFailure)
}

func TestSelfUpdateFollowsTheRestartOfTheApplication(t *testing.T) {
	t.Parallel()
	r, agentTag := newTestRobot(t), protocol.Reference{Repository: "agent", Tag: "stable"}
	setDocked, healthy := r.addActivationCheck(), r.releaseImage("healthy")
	storetest.NewImage("old agent").MakeReady(t, r.store, agentTag.String(), 1)
	hasRestarted := false
	r.supervisor.Followed = append([]protocol.Reference{agentTag}, r.supervisor.Followed...)
	r.supervisor.StepFuncs = map[string]StepFunc{agentTag.String(): func(_ context.Context, step store.Activation) (failure, err error) {
		if hasRestarted = step.Active.Sequence == 2; hasRestarted {
			setDocked(false) // The robot leaves during the trial of the new agent.
		}
		return nil, nil
	}}
	require.NoError(t, r.supervisor.ConfigureStore())
	r.requireRunning(healthy)

	storetest.NewImage("new agent").MakeReady(t, r.store, agentTag.String(), 2)
	r.setFault("check", r.releaseImage("broken"), "fail")
	r.requireRunning(healthy)
	setDocked(true)
	r.runSteps(20)
	require.True(t, hasRestarted)
	require.NotEmpty(t, r.requireRunning(healthy).HealthFailure)
}

func TestRebuiltStateKeepsTheActivationCheck(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	r.addActivationCheck()
	r.requireRunning(r.releaseImage("first"))

	require.EqualValues(t, 3, testenv.CorruptFiles(t, filepath.Join(store.GetDirectory(r.directory), "state*.json")))
	_, err := r.store.RepairLocally(t.Context())
	require.NoError(t, err)
	first := r.releaseImage("first")
	r.requireRunning(first)

	r.releaseImage("second")
	r.requireRunning(first)
}

func TestChangeIsRevertedWhileItsHookIsDeferred(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	setDocked, first := r.addActivationCheck(), r.releaseImage("first")
	r.requireRunning(first)

	second := r.releaseImage("second")
	setDocked(true)
	require.Equal(t, second, r.runSteps(1).Active)
	setDocked(false)
	status := r.requireRunning(first)
	require.True(t, status.IsDeferred())
	require.False(t, status.IsRestarting())
	require.Equal(t, 1, strings.Count(r.readFile("log"), "activate"))

	setDocked(true)
	r.requireRunning(second)
}

func TestRequestedHookKeepsTheImageHealthyUntilItMayRun(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	setDocked, image := r.addActivationCheck(), r.releaseImage("first")
	require.NoError(t, r.store.RequestHook(r.requireRunning(image).Activation))
	require.True(t, r.requireRunning(image).NeedsRepeatedCheck())
	require.Equal(t, 1, strings.Count(r.readFile("log"), "activate"))

	setDocked(true)
	r.requireRunning(image)
	require.Equal(t, 2, strings.Count(r.readFile("log"), "activate"))
}

func TestHookRunsForARevertedImageWhoseSuccessorIsRolledBack(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	setDocked := r.addActivationCheck()
	r.requireRunning(r.releaseImage("first"))
	second := r.releaseImage("second")
	setDocked(true)
	require.Equal(t, second, r.runSteps(1).Active)
	setDocked(false)
	r.runSteps(10)

	first := r.releaseImage("first")
	setDocked(true)
	r.requireRunning(first)
	require.Equal(t, 2, strings.Count(r.readFile("log"), "activate"))
}

// newRobotUndockedBetweenHooks has changed two references, and has left its dock during the hook of the other one.
func newRobotUndockedBetweenHooks(t *testing.T) (_ *testRobot, first, second store.Image) {
	t.Parallel()
	r, camera := newTestRobot(t), protocol.Reference{Repository: "camera", Tag: "stable"}
	setDocked := r.addActivationCheck()
	r.supervisor.Followed = append([]protocol.Reference{camera}, r.supervisor.Followed...)
	r.supervisor.ReadyHook = ""
	r.supervisor.ReferenceActions = map[string]Actions{camera.String(): {ActivationHook: "rm -f " + filepath.Join(r.directory, "docked")}}
	require.NoError(t, r.supervisor.ConfigureStore())
	storetest.NewImage("old camera").MakeReady(t, r.store, camera.String(), 1)
	first = r.releaseImage("first")
	r.requireRunning(first)

	storetest.NewImage("new camera").MakeReady(t, r.store, camera.String(), 2)
	second = r.releaseImage("second")
	r.runSteps(10)
	setDocked(true)
	r.runSteps(20)
	require.NoFileExists(t, filepath.Join(r.directory, "docked"))
	return r, first, second
}

func TestChangeThatAnotherHookMayHaveStartedWaitsAndIsNotReverted(t *testing.T) {
	r, first, second := newRobotUndockedBetweenHooks(t)
	require.Equal(t, first.Version.String(), r.readFile("running"))
	require.Equal(t, second, r.getStatus().Active)
	require.True(t, r.getStatus().IsDeferred())
	require.False(t, r.getStatus().IsRestarting())
}

func TestKnownIssueHookOfAnotherReferenceLeavesAnUncheckedImageActive(t *testing.T) {
	r, first, _ := newRobotUndockedBetweenHooks(t)
	status := r.getStatus()
	testenv.ExpectFailure(t, status.StartImage == first || status.Phase == store.PhaseHealthy, "starts use an image whose hook waits because", status.DeferralReason)
}
