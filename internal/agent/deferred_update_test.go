package agent_test

import (
	"strings"
	"syscall"
	"testing"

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

func TestLockOfRelease3ActivatesNothingOutsideTheWindow(t *testing.T) {
	s := startSite(t)
	s.closeWindow()
	robot, first, _ := s.newRobotWithDeferredUpdate(s.siteToken, "outside the activation window")

	s.runAsRelease3(func() { s.runAdmin("lock", "--data-dir", robot.directory, "--", "true") })
	require.Equal(t, first, robot.getActiveDigest())
}

func TestPullOfRelease3KeepsThePinOfItsRobot(t *testing.T) {
	s := startSite(t)
	pinned := s.pushImage(followedTag, fileSizes{"pinned": 100})
	robot := s.newRobot().startAgent("--name", "picker", "--follow", followedTag)
	s.runAdmin("rollout", "wait", followedTag)
	s.requireVersionAt(s.changeRollout("pin", followedTag, "--site", "depot", "--robot", "picker"), pinned, robot)
	robot.stopAgent(syscall.SIGTERM)

	s.pushImage(followedTag, fileSizes{"later": 100})
	s.runAsRelease3(func() { _, _ = robot.runCommand("pull", followedTag) }) // A refusal would be correct.
	require.Equal(t, pinned, robot.getActiveDigest())

	s.runAdmin("lock", "--data-dir", robot.directory, "--", "true")
	require.Equal(t, pinned, robot.getActiveDigest())
	require.Empty(t, robot.startAgent("--name", "picker", "--follow", followedTag).waitForActivationResult(pinned))
}

func TestMovedRobotWaitsForThePolicyOfItsNewSite(t *testing.T) {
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
	require.Equal(t, first, robot.getActiveDigest())
}

func TestUrgentRollbackAtAnotherSiteExemptsNoLaterRollback(t *testing.T) {
	s := startSite(t)
	s.createToken("--site", "harbor")
	first := s.pushImage(followedTag, fileSizes{"first": 100})
	robot := s.newRobot().startAgent("--follow", followedTag)
	second := s.pushImage(followedTag, fileSizes{"second": 100})
	require.Empty(t, robot.waitForActivationResult(second))
	s.closeWindow()
	robot.waitForDeferral(s.pushImage(followedTag, fileSizes{"third": 100}), "outside the activation window")

	s.pushImage("app:candidate", fileSizes{"candidate": 100})
	s.runAdmin("rollout", "start", "app:candidate", followedTag, "--site", "harbor")
	s.runAdmin("rollout", "rollback", followedTag, "--ignore-window")
	s.runAdmin("tag", "set", "app@"+first.String(), followedTag)
	robot.waitForDeferral(first, "outside the activation window")
	require.Equal(t, second, robot.getActiveDigest())
}

func TestArchiveWaitsForAPolicyThatTheSiteHasNotReceived(t *testing.T) {
	s := startSite(t)
	first := s.pushImage(followedTag, fileSizes{"first": 100})
	robots := s.startAgents(2)
	for _, robot := range robots {
		require.Empty(t, robot.waitForActivationResult(first))
	}
	robots[1].stopAgent(syscall.SIGTERM)
	robots[0].restartWithoutUplink()
	robots[1].restartWithoutUplink(robots[0])

	s.closeWindow()
	second := s.pushImage(followedTag, fileSizes{"second": 100})
	directory, _ := s.saveArchive()
	s.runAdmin("archive", "load", directory, "--data-dir", robots[0].directory)
	for _, robot := range robots {
		robot.waitForDeferral(second, "latest activation policy")
		require.Equal(t, first, robot.getActiveDigest())
	}
}

func TestUrgentRollbackOutlastsAPauseAndARolloutToAnotherSite(t *testing.T) {
	s := startSite(t)
	s.createToken("--site", "harbor")
	startRollout := func(name, site string) object.Digest {
		candidate := s.pushImage("app:candidate", fileSizes{name: 100})
		s.runAdmin("rollout", "start", "app:candidate", followedTag, "--site", site)
		return candidate
	}
	first := s.pushImage(followedTag, fileSizes{"first": 100})
	robot := s.newRobot().startAgent("--follow", followedTag)
	require.Empty(t, robot.waitForActivationResult(first))
	second := startRollout("second", "depot")
	require.Empty(t, robot.waitForActivationResult(second))
	s.closeWindow()
	robot.waitForDeferral(startRollout("third", "depot"), "outside the activation window")
	robot.stopAgent(syscall.SIGTERM)

	s.runAdmin("rollout", "pause", followedTag)
	s.runAdmin("rollout", "rollback", followedTag, "--ignore-window")
	s.runAdmin("rollout", "start", "app@"+second.String(), followedTag, "--site", "harbor")
	robot.startAgent("--follow", followedTag)
	s.waitUntil("the robot has returned", func() bool { return robot.getActiveDigest() == first })
}

func TestUrgentRollbackOfTheTagIncludesAWithdrawnCandidate(t *testing.T) {
	s := startSite(t)
	first, second := s.pushImage(followedTag, fileSizes{"first": 100}), s.pushImage(followedTag, fileSizes{"second": 100})
	robot := s.newRobot().startAgent("--follow", followedTag)
	require.Empty(t, robot.waitForActivationResult(second))
	candidate := s.pushImage("app:candidate", fileSizes{"candidate": 100})
	s.runAdmin("rollout", "start", "app:candidate", followedTag, "--site", "depot")
	require.Empty(t, robot.waitForActivationResult(candidate))
	s.closeWindow()

	s.runAdmin("rollout", "rollback", followedTag)
	s.runAdmin("rollout", "rollback", followedTag, "--ignore-window")
	s.waitUntil("the robot has returned", func() bool { return robot.getActiveDigest() == first })
}

func TestStagesStartNoSoakOfAPinnedVersion(t *testing.T) {
	s := startSite(t)
	s.pushImage(followedTag, fileSizes{"first": 100})
	robot, canary := s.newRobot().startAgent("--follow", followedTag), s.newRobot()
	canary.token = s.createToken("--site", "harbor")
	canary.startAgent("--follow", followedTag, "--health-check", "true")
	neighbor := s.newRobot()
	neighbor.token = canary.token
	neighbor.startAgent("--name", "neighbor", "--follow", followedTag, "--health-check", "true", canary.formatPeersFlag())
	s.waitUntil("the registry lists the neighbor", func() bool { return strings.Contains(s.runAdmin("fleet", "status", "--json"), "neighbor") })
	s.runAdmin("rollout", "wait", followedTag)
	candidate := s.pushImage("app:candidate", fileSizes{"candidate": 100})
	s.runAdmin("rollout", "pin", "app:candidate", followedTag, "--site", "depot")
	s.runAdmin("rollout", "pin", "app:candidate", followedTag, "--site", "harbor", "--robot", "neighbor")
	s.runAdmin("rollout", "start", "app:candidate", followedTag, "--stage", "site=harbor")

	for _, current := range []*testRobot{robot, neighbor, canary} {
		current.pullImage(followedTag) // It stores the latest record.
		require.Empty(t, current.waitForActivationResult(candidate))
		imageStore, err := store.OpenExisting(current.directory)
		require.NoError(t, err)
		statuses, err := imageStore.ListReferences()
		require.NoError(t, err)
		require.Equal(t, current == canary, statuses[followedTag].IsSoaking)
	}
}
