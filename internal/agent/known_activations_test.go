package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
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

func TestKnownIssueRegistryAcceptsAnUnsignedVersionForTheKeyOfAReference(t *testing.T) {
	s := startSite(t)
	first, configPath := s.pushImage(followedTag, fileSizes{"first": 100}), filepath.Join(t.TempDir(), "wisp.toml")
	config := fmt.Sprintf("[[agent.reference]]\nfollow = '%s'\nsite_data = false\npublisher_key = ['%s']\n", followedTag, s.newPublisher().publicKeyPath)
	require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	s.newRobot().startAgent("--config-file", configPath).waitForMissingSignature("app", first)
	s.waitUntil("the registry has the robot's report", func() bool {
		return strings.Contains(s.runAdmin("fleet", "status", "--json"), unsignedReason)
	})

	s.pushImage("app:unsigned", fileSizes{"unsigned": 100})
	_, err := s.runCommand(s.registryEndpoint, s.cluster.AdminToken, "tag", "set", "app:unsigned", followedTag)
	testenv.ExpectFailure(t, err != nil, "the tag names an unsigned version")
}
