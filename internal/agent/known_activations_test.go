package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestKnownIssueReturnToAnAgentOfRelease3ActivatesOutsideTheWindow(t *testing.T) {
	s := startSite(t)
	s.closeWindow()
	robot, first, _ := s.newRobotWithDeferredUpdate(s.siteToken, "outside the activation window")

	s.runAsRelease3(func() { robot.startAgent("--follow", followedTag) })
	isActivated := false
	for deadline := time.Now().Add(waitTimeout); !isActivated && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		isActivated = robot.getActiveDigest() != first
	}
	testenv.ExpectFailure(t, !isActivated, "the update is active outside the window")
}

func TestKnownIssueArchiveActivatesOutsideAWindowThatTheSiteHasNotReceived(t *testing.T) {
	s := startSite(t)
	first, robot := s.pushImage(followedTag, fileSizes{"first": 100}), s.newRobot().startAgent("--follow", followedTag)
	require.Empty(t, robot.waitForActivationResult(first))
	robot.restartWithoutUplink()

	s.closeWindow()
	s.pushImage(followedTag, fileSizes{"second": 100})
	directory, _ := s.saveArchive()
	s.runAdmin("archive", "load", directory, "--data-dir", robot.directory)
	s.waitUntil("the robot has decided", func() bool { return robot.getActiveDigest() != first || robot.getStatus().Images[0].IsDeferred })
	testenv.ExpectFailure(t, robot.getActiveDigest() == first, "the update is active outside the window")
}
