package agent_test

import (
	"testing"
	"time"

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
