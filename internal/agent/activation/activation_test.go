package activation

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const followedTag = "app:stable"

// faultyStore calls intercept in place of each write.
type faultyStore struct {
	*store.Store
	intercept func(write func() error) error
}

func (f faultyStore) ActivatePending(ctx context.Context) error {
	return f.intercept(func() error { return f.Store.ActivatePending(ctx) })
}

func (f faultyStore) BeginAnnouncement(ctx context.Context, image store.Image) error {
	return f.intercept(func() error { return f.Store.BeginAnnouncement(ctx, image) })
}

func (f faultyStore) FinishAnnouncement(image store.Image) error {
	return f.intercept(func() error { return f.Store.FinishAnnouncement(image) })
}

func (f faultyStore) BeginStep(ctx context.Context, step store.Activation) error {
	return f.intercept(func() error { return f.Store.BeginStep(ctx, step) })
}

func (f faultyStore) FinishStep(step store.Activation, failure error) error {
	return f.intercept(func() error { return f.Store.FinishStep(step, failure) })
}

// testRobot has an application that the activation hook starts. Files in directory record and control the hooks:
// "running" holds the application's version, and "HOOK-VERSION" makes that hook fail or, if it holds "reboot", reboot.
type testRobot struct {
	*testing.T
	directory  string
	store      *store.Store
	supervisor *Supervisor
	sequence   uint64
	// intercept, unless nil, replaces the supervisor's writes.
	intercept   func(write func() error) error
	crash       context.CancelFunc
	rebootCount int
}

func newTestRobot(t *testing.T) *testRobot {
	t.Helper()
	r := &testRobot{T: t, directory: t.TempDir()}
	var err error
	r.store, err = store.Open(r.directory)
	require.NoError(t, err)

	formatHook := func(name, action string) string {
		return fmt.Sprintf(`cd %s; echo %s >>log; fault=%[2]s-$WISP_DIGEST; grep -qs reboot $fault && touch rebooting; test ! -e $fault && %s`, r.directory, name, action)
	}
	r.startSupervisor(Options{
		ReadyHook: formatHook("ready", "true"), ActivationHook: formatHook("activate", "printf $WISP_DIGEST >running"),
		HealthCheck: formatHook("check", "grep -q $WISP_DIGEST running"), Timeout: time.Minute,
	})
	return r
}

func (r *testRobot) startSupervisor(options Options) {
	r.supervisor = &Supervisor{
		Options: options, maxCheckCount: 1, Store: faultyStore{r.store, r.interceptWrite}, Logger: slog.New(slog.DiscardHandler),
		Followed: []protocol.Reference{{Repository: "app", Tag: "stable"}},
	}
	require.NoError(r, r.supervisor.ConfigureStore())
}

func (r *testRobot) interceptWrite(write func() error) error {
	if os.Remove(filepath.Join(r.directory, "rebooting")) == nil {
		r.rebootCount++
		r.crash()
		return context.Canceled
	}
	if r.intercept != nil {
		return r.intercept(write)
	}
	return write()
}

func (r *testRobot) releaseImage(name string) store.Image {
	r.sequence++
	return storetest.NewImage(name).MakeReady(r, r.store, followedTag, r.sequence)
}

func (r *testRobot) setFault(hookName string, image store.Image, kind string) (clearFault func()) {
	path := filepath.Join(r.directory, hookName+"-"+image.Version.String())
	require.NoError(r, os.WriteFile(path, []byte(kind), 0o600))
	return func() { require.NoError(r, os.Remove(path)) }
}

func (r *testRobot) readFile(name string) string {
	content, _ := os.ReadFile(filepath.Join(r.directory, name)) // It is absent before the first hook.
	return string(content)
}

func (r *testRobot) getStatus() store.ReferenceStatus {
	statuses, err := r.store.ListReferences()
	require.NoError(r, err)
	return statuses[followedTag]
}

// runSteps advances without delays, restarts the supervisor after a crash, and checks after each step that a
// healthy status is true.
func (r *testRobot) runSteps(maxStepCount int) store.ReferenceStatus {
	r.Helper()
	for range maxStepCount {
		ctx, cancel := context.WithCancel(r.Context())
		r.crash, r.supervisor.retries = cancel, nil
		hasAdvanced, err := r.supervisor.advanceAll(ctx)
		if ctx.Err() != nil {
			r.startSupervisor(r.supervisor.Options)
		}
		cancel()

		if status := r.getStatus(); status.HealthFailure == "" && !status.IsHealthCheckPending && status.Active == status.Current {
			require.Equal(r, status.Current.Version.String(), r.readFile("running"))
		}
		if !hasAdvanced && err == nil {
			break
		}
	}
	return r.getStatus()
}

// requireRunning runs all steps, and requires that expected is active, healthy and running.
func (r *testRobot) requireRunning(expected store.Image) store.ReferenceStatus {
	r.Helper()
	actual := r.runSteps(40)
	require.Equal(r, expected, actual.Active)
	require.Equal(r, store.PhaseHealthy, actual.Phase)
	require.Equal(r, expected.Version.String(), r.readFile("running"))
	return actual
}

// TestFaultAtEveryWrite crashes before and after each write of an update, and makes each write fail.
func TestFaultAtEveryWrite(t *testing.T) {
	faults := map[string]func(r *testRobot, write func() error) error{
		"crash before": func(r *testRobot, _ func() error) error { r.crash(); return context.Canceled },
		"crash after":  func(r *testRobot, write func() error) error { defer r.crash(); return write() },
		"write error":  func(*testRobot, func() error) error { return syscall.EIO },
	}
	for _, failingHook := range []string{"none", "ready", "activate", "check"} {
		for faultName, injectFault := range faults {
			t.Run(failingHook+" "+faultName, func(t *testing.T) {
				t.Parallel()
				r := newTestRobot(t)
				expected := r.releaseImage("first")
				r.requireRunning(expected)

				for faultIndex, writeCount := 0, 1; faultIndex <= writeCount; faultIndex++ {
					next := r.releaseImage(fmt.Sprint(faultIndex))
					r.setFault(failingHook, next, "failure")
					if failingHook == "none" || failingHook == "ready" {
						expected = next
					}
					writeCount, r.intercept = 0, func(write func() error) error {
						if writeCount++; writeCount-1 == faultIndex {
							return injectFault(r, write)
						}
						return write()
					}

					require.NoError(t, os.Remove(filepath.Join(r.directory, "log")))
					actual := r.requireRunning(expected)
					require.Equal(t, expected != next, actual.HealthFailure != "")
					require.Equal(t, next.Version, actual.AnnouncedVersion)
					if faultName == "write error" {
						expectedCount := map[bool]int{true: 1, false: 2}[expected == next]
						require.Equal(t, expectedCount, strings.Count(r.readFile("log"), "activate"), "a failed write repeats no hook")
					}
				}
			})
		}
	}
}

func TestImageThatRebootsTheRobotIsRolledBack(t *testing.T) {
	for _, hookName := range []string{"activate", "check"} {
		t.Run(hookName, func(t *testing.T) {
			t.Parallel()
			r := newTestRobot(t)
			first := r.releaseImage("first")
			r.requireRunning(first)
			r.setFault(hookName, r.releaseImage("broken"), "reboot")
			require.Contains(t, r.requireRunning(first).HealthFailure, "restarts interrupted 3 attempts")
			require.Equal(t, store.MaxAttemptCount, r.rebootCount)
		})
	}
}

func TestRebootLoopEndsWhenEveryImageCausesIt(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	first := r.releaseImage("first")
	r.requireRunning(first)
	clearFault := r.setFault("activate", first, "reboot")
	second := r.releaseImage("second")
	r.setFault("activate", second, "reboot")
	r.setFault("ready", second, "reboot")

	actual := r.runSteps(100)
	require.Equal(t, first, actual.Active)
	require.Equal(t, 3*store.MaxAttemptCount, r.rebootCount)
	require.Contains(t, actual.HealthFailure, "after the rollback")

	clearFault()
	require.Empty(t, r.requireRunning(r.releaseImage("first")).HealthFailure)
}

func TestFailedRollbackIsReportedAndRepeated(t *testing.T) {
	for _, hookName := range []string{"activate", "check"} {
		t.Run(hookName, func(t *testing.T) {
			t.Parallel()
			r := newTestRobot(t)
			first := r.releaseImage("first")
			r.requireRunning(first)
			clearFault := r.setFault(hookName, first, "failure")
			r.setFault("activate", r.releaseImage("broken"), "failure")
			require.Contains(t, r.runSteps(8).HealthFailure, "after the rollback")

			first = r.releaseImage("first")
			require.NotEmpty(t, r.runSteps(4).HealthFailure)
			clearFault()
			require.Empty(t, r.requireRunning(first).HealthFailure)
		})
	}
}

func TestBrokenBuildReturnsToAFirstImageThatNeverPassed(t *testing.T) {
	for name, stepCount := range map[string]int{"unchecked": 0, "failed": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newTestRobot(t)
			first := r.releaseImage("first")
			clearFault := r.setFault("check", first, "failure")
			require.Equal(t, stepCount > 0, r.runSteps(stepCount).HealthFailure != "")
			clearFault()
			r.setFault("activate", r.releaseImage("broken"), "failure")
			r.requireRunning(first)
		})
	}
}

func TestRollbackAvoidsADamagedImage(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	r.requireRunning(r.releaseImage("damaged"))
	require.NoError(t, os.Remove(r.store.GetObjectPath(object.ComputeDigest([]byte("damaged")))))
	_, err := r.store.CheckImages(t.Context())
	require.NoError(t, err)

	intact := r.releaseImage("intact")
	r.setFault("activate", r.releaseImage("broken"), "failure")
	r.requireRunning(intact)
}

func TestRejectedVersionStaysInactiveUntilActivated(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	first := r.releaseImage("first")
	r.requireRunning(first)
	clearFault := r.setFault("activate", r.releaseImage("second"), "failure")
	r.requireRunning(first)

	clearFault()
	second := r.releaseImage("second")
	r.requireRunning(first)
	_, err := r.store.Activate(t.Context(), followedTag)
	require.NoError(t, err)
	require.Empty(t, r.requireRunning(second).HealthFailure)
}

func TestRejectionOutlastsAnotherVersionUntilARelease(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	releaseImage := func(name string, retrySequence uint64) store.Image {
		_, err := r.store.RecordTag(followedTag, store.TagRecord{Sequence: r.sequence + 1, RetrySequence: retrySequence})
		require.NoError(t, err)
		return r.releaseImage(name)
	}
	r.requireRunning(releaseImage("first", 1))
	clearFault := r.setFault("activate", releaseImage("second", 2), "failure")
	require.NotEmpty(t, r.runSteps(3).HealthFailure)
	clearFault()

	first := releaseImage("first", 1) // A rollout pauses and resumes.
	releaseImage("second", 2)
	require.NotEmpty(t, r.requireRunning(first).HealthFailure)

	for _, name := range []string{"first fix", "second fix"} { // Both are staged, and then withdrawn.
		r.setFault("activate", releaseImage(name, r.sequence+1), "failure")
		r.requireRunning(first)
	}
	releaseImage("second", 2)
	require.NotEmpty(t, r.requireRunning(first).HealthFailure)

	r.sequence++ // The robot misses the start of another rollout, which also pauses and resumes.
	startSequence := r.sequence
	r.requireRunning(releaseImage("first", 1))
	r.requireRunning(releaseImage("second", startSequence))
}

func TestManualActivationHasNoPendingCheck(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	r.supervisor.IsManual = true
	r.startSupervisor(r.supervisor.Options)
	first := r.releaseImage("first")
	require.True(t, r.runSteps(2).IsHealthCheckPending)

	r.releaseImage("second")
	require.False(t, r.requireRunning(first).IsHealthCheckPending)
	_, err := r.store.Activate(t.Context(), followedTag)
	require.NoError(t, err)
	require.True(t, r.getStatus().IsHealthCheckPending)
}

func TestInterruptedHookRunsAgainAfterTheTagReturns(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	r.requireRunning(r.releaseImage("first"))
	r.setFault("activate", r.releaseImage("second"), "reboot")
	r.runSteps(2)
	require.Equal(t, 1, r.rebootCount)

	require.NoError(t, os.Remove(filepath.Join(r.directory, "running")))
	r.requireRunning(r.releaseImage("first"))
}

func TestHealthCheckLeavesNoProcess(t *testing.T) {
	for name, suffix := range map[string]string{"timeout": "wait", "failure": "false", "success": "true"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "pid")
			s := &Supervisor{Options: Options{Timeout: 3 * time.Second}}
			err := s.runHook(t.Context(), hook{script: fmt.Sprintf(`trap "" TERM; sleep 600 & printf $! >%s; %s`, path, suffix)}, store.Image{})
			require.Equal(t, name == "success", err == nil)

			processID, err := os.ReadFile(path)
			require.NoError(t, err)
			testenv.WaitUntil(t, func() bool {
				commandLine, _ := os.ReadFile("/proc/" + string(processID) + "/cmdline") // It is empty for a zombie.
				return len(commandLine) == 0
			})
		})
	}
}

func TestMovedRobotDoesNotReturnToTheCanaryOfItsFormerSite(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	r.requireRunning(r.releaseImage("first"))
	r.requireRunning(r.releaseImage("canary"))
	require.NoError(t, r.store.ClearSequencesAbove(followedTag, 1))
	first := r.releaseImage("first")
	clearFault := r.setFault("activate", first, "failure")
	require.Equal(t, first, r.runSteps(3).Active)
	clearFault()
	r.requireRunning(first)
}

func TestHookRunsForAReferenceThatIsFollowedAgain(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	first := r.releaseImage("first")
	r.requireRunning(first)
	require.NoError(t, r.store.ConfigureActivation(false, []string{"app:beta"}))
	require.NoError(t, os.Remove(filepath.Join(r.directory, "running")))
	r.startSupervisor(r.supervisor.Options)
	r.requireRunning(first)
}
