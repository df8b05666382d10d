package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

// newRobotWithDeferredUpdate returns a stopped robot on which first is active, and second waits for reason.
func (s *testSite) newRobotWithDeferredUpdate(token, reason string, flags ...string) (robot *testRobot, first, second object.Digest) {
	robot, first = s.newRobot(), s.pushImage(followedTag, fileSizes{"first": 100})
	robot.token = token
	require.Empty(s, robot.startAgent(append(flags, "--follow", followedTag)...).waitForActivationResult(first))
	second = s.pushImage(followedTag, fileSizes{"second": 100})
	robot.waitForDeferral(second, reason)
	robot.stopAgent(syscall.SIGTERM)
	require.Equal(s, first, robot.getActiveDigest())
	return robot, first, second
}

// runAsRelease3 calls run while the site's commands and agents are those of release 3.
func (s *testSite) runAsRelease3(run func()) {
	defer func(current string) { s.executable = current }(s.executable)
	s.executable = testenv.BuildRelease3(s)
	run()
}

func TestKnownIssueLockOfRelease3ActivatesOutsideTheWindow(t *testing.T) {
	s := startSite(t)
	s.closeWindow()
	robot, first, _ := s.newRobotWithDeferredUpdate(s.siteToken, "outside the activation window")

	s.runAsRelease3(func() { s.runAdmin("lock", "--data-dir", robot.directory, "--", "true") })
	testenv.ExpectFailure(t, robot.getActiveDigest() == first, "the update is active outside the window")
}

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

func TestKnownIssuePullOfRelease3IgnoresThePinOfItsRobot(t *testing.T) {
	s := startSite(t)
	pinned := s.pushImage(followedTag, fileSizes{"pinned": 100})
	robot := s.newRobot().startAgent("--name", "picker", "--follow", followedTag)
	s.runAdmin("rollout", "wait", followedTag)
	s.requireVersionAt(s.changeRollout("pin", followedTag, "--site", "depot", "--robot", "picker"), pinned, robot)
	robot.stopAgent(syscall.SIGTERM)

	s.pushImage(followedTag, fileSizes{"later": 100})
	s.runAsRelease3(func() { _, _ = robot.runCommand("pull", followedTag) }) // A refusal would be correct.
	testenv.ExpectFailure(t, robot.getActiveDigest() == pinned, "the pinned robot has activated the tag's version")
}

func TestKnownIssueMovedRobotActivatesOutsideTheWindowOfItsNewSite(t *testing.T) {
	s := startSite(t)
	s.closeWindow()
	s.pushImage("tools:stable", fileSizes{"tool": 100})
	robot, first, _ := s.newRobotWithDeferredUpdate(s.createToken("--site", "harbor"), "the activation check", "--activation-check", "false")

	// The robot has enrolled at its new site, whose policy and tag record have not yet arrived.
	robot.token = s.siteToken
	robot.pullImage("tools:stable")
	imageStore, err := store.OpenExisting(robot.directory)
	require.NoError(t, err)
	require.NoError(t, imageStore.SetActivationPolicy(store.ActivationPolicy{}))
	robot.isUplinkDown.Store(true)

	robot.startAgent("--follow", followedTag, "--activation-check", "true")
	s.waitUntil("the robot has decided", func() bool {
		return robot.getActiveDigest() != first || strings.Contains(robot.getStatus().Images[0].WaitReason, "activation policy")
	})
	testenv.ExpectFailure(t, robot.getActiveDigest() == first, "the update is active outside the window")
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
