package activation

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// newSoakingRobot returns a robot on which candidate has replaced previous, has passed its first check, and is in its soak.
func newSoakingRobot(t *testing.T) (r *testRobot, previous, candidate store.Image) {
	t.Parallel()
	r = newTestRobot(t)
	r.supervisor.HealthFailureCount = 2
	r.supervisor.HealthCheck = "echo starting; echo motor $$ is hot >&2; " + r.supervisor.HealthCheck
	previous = r.releaseImage("previous")
	r.requireRunning(previous)
	candidate = r.releaseImage("candidate")
	r.recordTag(candidate, protocol.FormatVersionPrefix(candidate.Version))
	r.requireRunning(candidate)
	return r, previous, candidate
}

func (r *testRobot) recordTag(image store.Image, soaking protocol.VersionPrefixes) {
	record := protocol.TagRecord{Sequence: r.sequence, Version: image.Version, Soaking: soaking, StageSoakSeconds: 3600}
	signer := protocol.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	signed := protocol.Marshal(protocol.Resolution{Record: protocol.Sign(signer, record)})
	_, err := r.store.RecordTag(followedTag, store.TagRecord{Sequence: record.Sequence, Version: image.Version, Signed: signed})
	require.NoError(r, err)
}

// repeatChecks lets checkCount intervals pass, and returns how often the check has run.
func (r *testRobot) repeatChecks(checkCount int) int {
	initialCount := strings.Count(r.readFile("log"), "check")
	r.supervisor.updateMonitors(map[string]store.ReferenceStatus{followedTag: r.getStatus()})
	for range checkCount {
		for _, current := range r.supervisor.monitors {
			current.lastCheckTime = time.Now().Add(-current.Interval)
		}
		r.supervisor.repeatHealthChecks(r.Context())
	}
	return strings.Count(r.readFile("log"), "check") - initialCount
}

func TestRepeatedFailureDuringASoakRevertsTheRobot(t *testing.T) {
	r, previous, candidate := newSoakingRobot(t)
	require.Equal(t, 2, r.repeatChecks(2))
	r.setFault("check", candidate, "failure")
	r.repeatChecks(1)
	require.Empty(t, r.requireRunning(candidate).HealthFailure)
	require.True(t, r.supervisor.monitors[followedTag].IsFailing)

	r.repeatChecks(1)
	require.Regexp(t, `failed: exit status 1: motor \d+ is hot$`, r.requireRunning(previous).HealthFailure)
	require.Zero(t, r.repeatChecks(2), "the previous image is in no soak")
}

func TestRepeatedFailureAfterASoakIsOnlyReported(t *testing.T) {
	r, _, candidate := newSoakingRobot(t)
	r.supervisor.HealthInterval = time.Minute
	r.recordTag(candidate, "")
	clearFault := r.setFault("check", candidate, "failure")
	r.repeatChecks(2)
	failure := r.requireRunning(candidate).HealthFailure
	require.Contains(t, failure, "is hot")
	require.Equal(t, 3, r.repeatChecks(3))
	require.Equal(t, failure, r.requireRunning(candidate).HealthFailure, "other output is no change")

	clearFault()
	r.repeatChecks(1)
	require.Empty(t, r.requireRunning(candidate).HealthFailure)

	next := r.releaseImage("next")
	r.setFault("check", next, "failure")
	r.requireRunning(candidate)
}

func TestRobotThatHasOutlastedAllSoaksRevertsOnlyIfTheRolloutStillRuns(t *testing.T) {
	t.Parallel()
	for _, isCompleted := range []bool{false, true} {
		t.Run(fmt.Sprint("completed=", isCompleted), func(t *testing.T) {
			r, previous, candidate := newSoakingRobot(t)
			for range 2 { // The healthy time outlasts a restart.
				r.repeatChecks(1)
				r.supervisor.monitors[followedTag].HealthyDuration = r.getStatus().SoakDuration / 2
				r.repeatChecks(1)
				r.startSupervisor(r.supervisor.Options)
			}
			r.supervisor.RefreshTag = func(context.Context, protocol.Reference) error { return errors.New("the registry is unreachable") }
			r.repeatChecks(1)
			r.setFault("check", candidate, "failure")
			r.repeatChecks(3)
			require.Contains(t, r.requireRunning(candidate).HealthFailure, "is hot")

			expected := previous
			r.supervisor.RefreshTag = func(context.Context, protocol.Reference) error {
				if isCompleted {
					expected = candidate
					r.recordTag(candidate, "")
				}
				return nil
			}
			r.repeatChecks(1)
			r.requireRunning(expected)
		})
	}
}

func TestRepeatedCheckWaitsForTheApplicationAfterARestart(t *testing.T) {
	r, previous, candidate := newSoakingRobot(t)
	r.startSupervisor(r.supervisor.Options)
	r.setFault("check", candidate, "failure")
	require.Equal(t, 4, r.repeatChecks(4))
	r.requireRunning(candidate)

	r.supervisor.monitors[followedTag].firstCheckTime = time.Now().Add(-r.supervisor.Timeout)
	r.repeatChecks(2)
	r.requireRunning(previous)
}

func TestSlowRepeatedCheckGivesWayToAnotherVersion(t *testing.T) {
	r, _, _ := newSoakingRobot(t)
	startedPath := filepath.Join(r.directory, "started")
	r.supervisor.HealthCheck, r.supervisor.Timeout, r.supervisor.HealthFailureCount = "touch "+startedPath+"; sleep 3600", time.Hour, 1
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		r.repeatChecks(1)
	}()
	require.Eventually(t, func() bool { return os.Remove(startedPath) == nil }, time.Minute, 10*time.Millisecond)
	r.releaseImage("next")
	<-ended
	require.Empty(t, r.getStatus().Rejections)
}

// newSoakingRobotWithCamera returns a robot on which a first image of the further reference camera awaits its steps.
func newSoakingRobotWithCamera(t *testing.T) *testRobot {
	r, _, _ := newSoakingRobot(t)
	camera := protocol.Reference{Repository: "camera", Tag: "stable"}
	r.supervisor.Followed = append(r.supervisor.Followed, camera)
	r.supervisor.ActivationHook, r.supervisor.HealthCheck = "true", "true"
	require.NoError(t, r.supervisor.ConfigureStore())
	storetest.NewImage("camera").MakeReady(r, r.store, camera.String(), 1)
	return r
}

func TestKnownIssueStepOfAnotherReferenceSuspendsTheRepeatedCheck(t *testing.T) {
	r := newSoakingRobotWithCamera(t)
	r.supervisor.HealthInterval = time.Nanosecond
	r.supervisor.HealthCheck = fmt.Sprintf(`case $WISP_REFERENCE in camera*) sleep 3;; *) echo >>%s/passed;; esac`, r.directory)
	r.runSteps(10)
	testenv.ExpectFailure(t, r.readFile("passed") != "", "the application had no check during the camera's first one")
}

func TestSlowCheckOfAFailedReferenceWaitsForTheSoak(t *testing.T) {
	for name, hasPassed := range map[string]bool{"first check": false, "repeated check": true} {
		t.Run(name, func(t *testing.T) {
			r := newSoakingRobotWithCamera(t)
			if hasPassed {
				r.runSteps(10)
			}
			r.supervisor.HealthInterval, r.supervisor.HealthFailureCount = time.Nanosecond, 1
			r.supervisor.HealthCheck = fmt.Sprintf(`case $WISP_REFERENCE in camera*) printf x >>%s/camera; sleep 2.1; false;; esac`, r.directory)
			runChecks := func() (cameraCheckCount int) {
				initialCount := len(r.readFile("camera"))
				r.supervisor.repeatHealthChecks(t.Context())
				r.runSteps(3)
				return len(r.readFile("camera")) - initialCount
			}
			require.NotZero(t, runChecks())
			require.Zero(t, runChecks())

			r.recordTag(r.getStatus().Active, "")
			require.NotZero(t, runChecks())
		})
	}
}

func TestRepeatedChecksOfTwoReferencesDoNotOverlap(t *testing.T) {
	r := newSoakingRobotWithCamera(t)
	r.runSteps(10)

	r.supervisor.HealthInterval = time.Nanosecond
	r.supervisor.HealthCheck = fmt.Sprintf(`cd %s; mkdir lock && sleep 0.3 && rmdir lock && echo >>passed`, r.directory)
	r.supervisor.repeatHealthChecks(t.Context())
	require.Equal(t, "\n\n", r.readFile("passed"))
}

func TestSoakCheckDoesNotOverlapAnUnusuallySlowCheck(t *testing.T) {
	r := newSoakingRobotWithCamera(t)
	r.runSteps(10)
	r.supervisor.HealthInterval, r.supervisor.monitors, r.supervisor.Timeout = time.Nanosecond, nil, time.Minute
	r.supervisor.repeatHealthChecks(t.Context())

	r.supervisor.HealthCheck = fmt.Sprintf(`cd %s; case $WISP_REFERENCE in
		camera*) touch busy; sleep 4; rm busy; echo camera >>results;;
		*) if test -e busy; then echo collision; else echo application; fi >>results;;
	esac`, r.directory)
	r.supervisor.repeatHealthChecks(t.Context())
	require.ElementsMatch(t, []string{"camera", "application"}, strings.Fields(r.readFile("results")))
}

func TestCrashLoopDuringASoakRevertsTheRobot(t *testing.T) {
	r, previous, candidate := newSoakingRobot(t)
	clearFault := r.setFault("check", candidate, "failure")
	r.repeatChecks(1)
	clearFault()
	r.repeatChecks(2)
	r.requireRunning(candidate)

	r.setFault("check", candidate, "failure")
	r.repeatChecks(1)
	require.Contains(t, r.requireRunning(previous).HealthFailure, "is hot")
}

func TestLastLineOfOutputIsBoundedText(t *testing.T) {
	for output, expected := range map[string]string{
		"":                               "",
		"first\r\n  last  \r\n \n\n":     "last",
		"10%\r20%\rno newline":           "no newline",
		"a\xffb\n":                       "ab",
		"x" + strings.Repeat("é", 1<<16): "x" + strings.Repeat("é", maxOutputLineLength/2-1),
	} {
		var writer lastLineWriter
		fmt.Fprint(&writer, output[:len(output)/2])
		fmt.Fprint(&writer, output[len(output)/2:])
		require.Equal(t, expected, writer.finishLine())
	}
}
