package agent_test

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxCompletionBytes bounds the traffic of a site whose canary already has the version.
const maxCompletionBytes = 10_000

// changeRollout runs a rollout command, and returns the highest sequence that a site sees after it.
func (s *testSite) changeRollout(arguments ...string) uint64 {
	s.Helper()
	output := s.runAdmin(slices.Concat([]string{"rollout"}, arguments, []string{"--json"})...)
	return decodeJSON[protocol.RolloutStatus](s, output).Tag.GetLastSequence()
}

// requireVersionAt waits until each robot has applied sequence, and checks the version that it has then.
func (s *testSite) requireVersionAt(sequence uint64, expected object.Digest, robots ...*testRobot) {
	s.Helper()
	for _, r := range robots {
		var image protocol.ImageStatus
		s.waitUntil("a robot has the sequence", func() bool {
			if images := r.getStatus().Images; len(images) > 0 {
				image = images[0]
			}
			return image.Sequence >= sequence
		})
		require.Equal(s, expected, image.Digest, r.getStatus().Name)
	}
}

func TestLeaderDownloadsACandidateThatOnlyTheSelectedRobotGets(t *testing.T) {
	s := startSite(t)
	robots := s.startAgents(3)
	leader, canary, other := robots[0], robots[1], robots[2]
	first, second := s.pushImage(followedTag, firstBuild), s.pushImage("app:candidate", secondBuild)
	s.requireImage(followedTag, first, firstBuild, robots...)
	s.runAdmin("robot", "label", canary.getStatus().Name, "--site", "depot", "ring=canary")
	s.uplinkBytes.Store(0)

	sequence := s.changeRollout("start", "app:candidate", followedTag, "--selector", "ring=canary")
	s.requireImage(followedTag, second, secondBuild, canary)
	s.requireVersionAt(sequence, first, leader, other)
	require.Contains(t, s.runAdmin("rollout", "wait", followedTag, "--active"), "1 of 1")
	require.True(t, leader.getStatus().IsSiteLeader)
	s.requireUplinkBytes(mebibyte)

	// Neither other labels, nor a pull, a new robot, a new leader or a new name changes the selection.
	s.runAdmin("robot", "label", canary.getStatus().Name, "--site", "depot", "ring-")
	s.runAdmin("site", "label", "depot", "ring=canary")
	require.Equal(t, first, other.pullImage(followedTag).Digest)
	require.Equal(t, second, canary.pullImage(followedTag).Digest)
	added := s.newRobot().startAgent("--follow", followedTag, canary.formatPeersFlag())
	s.requireVersionAt(sequence, first, added)
	leader.stopAgent(syscall.SIGKILL)
	canary.stopAgent(syscall.SIGTERM)
	require.Equal(t, second, canary.pullImage(followedTag).Digest, "a pull without the agent")
	canary.startAgent("--follow", followedTag, "--name", "renamed", other.formatPeersFlag())
	leader.startAgent("--follow", followedTag, other.formatPeersFlag())
	sequence = s.changeRollout("expand", followedTag, "--robots-per-site", "1")
	s.requireVersionAt(sequence, second, canary)
	s.requireVersionAt(sequence, first, leader, other, added)
	require.Contains(t, s.runAdmin("rollout", "wait", followedTag), "depot/renamed")

	robots = append(robots, added)
	s.waitUntil("the site has reported", func() bool {
		status := decodeJSON[struct{ Tags []protocol.TagCounts }](t, s.runAdmin("fleet", "status", "--json"))
		return status.Tags[0].UpToDateCount == len(robots)
	})
	s.uplinkBytes.Store(0)
	s.changeRollout("expand", followedTag, "--percent", "100")
	s.requireImage(followedTag, second, secondBuild, robots...)
	require.Contains(t, s.runAdmin("rollout", "wait", followedTag), "4 of 4")
	t.Logf("completion: %d bytes", s.uplinkBytes.Load())
	require.Less(t, s.uplinkBytes.Load(), int64(maxCompletionBytes))
}

func TestPinOfOneRobotOutlastsMovesAndIsNotCopiedWithItsRecord(t *testing.T) {
	s := startSite(t)
	robots := s.startAgents(2)
	first, fix := s.pushImage(followedTag, firstBuild), s.pushImage("app:fix", fileSizes{"fix": 1000})
	s.requireImage(followedTag, first, firstBuild, robots...)
	pinned, name := robots[0], robots[0].getStatus().Name

	s.requireVersionAt(s.changeRollout("pin", "app:fix", followedTag, "--site", "depot", "--robot", name), fix, pinned)
	second := s.pushImage(followedTag, secondBuild)
	s.requireImage(followedTag, second, secondBuild, robots[1])
	s.requireVersionAt(robots[1].getStatus().Images[0].Sequence, fix, pinned)
	_, err := s.runCommand(s.registryEndpoint, s.cluster.AdminToken, "image", "delete", "app@"+fix.String())
	require.ErrorContains(t, err, "stable")

	// A copy of the disk that enrolls with another key has the same signed record, and must not keep the pinned version.
	pinned.stopAgent(syscall.SIGTERM)
	copied := s.newRobot()
	require.NoError(t, exec.Command("cp", "--archive", pinned.directory+"/.", copied.directory).Run())
	identityPaths, err := filepath.Glob(filepath.Join(copied.directory, "agent", "identity*"))
	require.NoError(t, err)
	require.NotEmpty(t, identityPaths)
	for _, path := range identityPaths {
		require.NoError(t, os.Remove(path))
	}
	copied.startAgent("--follow", followedTag, "--name", "copy", robots[1].formatPeersFlag())
	s.requireImage(followedTag, second, secondBuild, copied)

	pinned.startAgent("--follow", followedTag, robots[1].formatPeersFlag())
	require.Equal(t, fix, pinned.pullImage(followedTag).Digest)
	s.requireVersionAt(s.changeRollout("unpin", followedTag, "--site", "depot", "--robot", name), second, pinned)
}

func TestFailedCanaryPausesTheRolloutAndReturnsToTheTagsVersion(t *testing.T) {
	s := startSite(t)
	first, second := s.pushImage(followedTag, firstBuild), s.pushImage("app:candidate", secondBuild)
	hookLog := filepath.Join(t.TempDir(), "hooks")
	flags := []string{"--follow", followedTag, "--on-activate", "echo $WISP_DIGEST >> " + hookLog, "--hook-timeout", "1s", "--health-check", "test $WISP_DIGEST != " + second.String()}
	robots := []*testRobot{s.newRobot().startAgent(flags...)}
	robots = append(robots, s.newRobot().startAgent(append(flags, robots[0].formatPeersFlag())...))
	require.Contains(t, s.runAdmin("rollout", "wait", followedTag, "--active"), "2 of 2")

	s.changeRollout("start", "app:candidate", followedTag, "--robots-per-site", "1")
	s.waitUntil("the rollout has paused", func() bool {
		return decodeJSON[protocol.RolloutStatus](t, s.runAdmin("rollout", "status", followedTag, "--json")).Tag.Rollout.IsPaused
	})
	_, err := s.runCommand(s.registryEndpoint, s.cluster.AdminToken, "rollout", "wait", followedTag)
	require.ErrorContains(t, err, "failed on 1 robot")
	s.requireVersionAt(s.changeRollout("rollback", followedTag), first, robots...)

	hooks, err := os.ReadFile(hookLog)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(hooks), second.String()))
}

func TestPinnedRobotRequiresTheSignatureOfItsOwnVersion(t *testing.T) {
	s := startSite(t)
	trusted := s.newPublisher()
	first, fix := s.pushImage(followedTag, fileSizes{"first": 100}), s.pushImage("app:fix", fileSizes{"fix": 100})
	trusted.signVersion("app", first)
	s.moveTag(first)
	leader := s.startAgents(1)[0]
	pinned := s.newRobot().startAgent("--follow", followedTag, "--name", "pinned", trusted.formatKeyFlag(), leader.formatPeersFlag())
	require.Contains(t, s.runAdmin("rollout", "wait", followedTag), "2 of 2")

	pin := []string{"pin", "app:fix", followedTag, "--site", "depot", "--robot", "pinned"}
	s.requireAdminError("depot/pinned", append([]string{"rollout"}, pin...)...)
	sequence := s.changeRollout(append(pin, "--force")...)
	pinned.waitForMissingSignature("app", fix)
	trusted.signVersion("app", fix)
	s.requireVersionAt(sequence, fix, pinned)
	s.requireVersionAt(sequence, first, leader)
}

func TestRolloutCompletesWithoutADownloadWhileTheCanaryIsOff(t *testing.T) {
	t.Parallel()
	for name, canaryIndex := range map[string]int{"leader": 0, "follower": 1} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t)
			robots := s.startAgents(3)
			canary, others := robots[canaryIndex], slices.Delete(slices.Clone(robots), canaryIndex, canaryIndex+1)
			first, second := s.pushImage(followedTag, firstBuild), s.pushImage("app:candidate", secondBuild)
			s.requireImage(followedTag, first, firstBuild, robots...)
			s.runAdmin("robot", "label", canary.getStatus().Name, "--site", "depot", "ring=canary")
			s.requireVersionAt(s.changeRollout("start", "app:candidate", followedTag, "--selector", "ring=canary"), second, canary)
			s.runAdmin("rollout", "wait", followedTag)

			canary.stopAgent(syscall.SIGKILL)
			s.waitUntil("another robot leads", func() bool {
				return slices.ContainsFunc(others, func(r *testRobot) bool { status := r.getStatus(); return status.IsSiteLeader && status.PeerCount == 1 })
			})
			s.uplinkBytes.Store(0)
			s.changeRollout("expand", followedTag, "--percent", "100")
			s.requireImage(followedTag, second, secondBuild, others...)
			t.Logf("completion: %d bytes", s.uplinkBytes.Load())
			require.Less(t, s.uplinkBytes.Load(), int64(maxCompletionBytes))
		})
	}
}

func TestRolloutAfterARolledBackCandidateCompletesWithoutADownloadWhileTheCanaryIsOff(t *testing.T) {
	s := startSite(t)
	robots := s.startAgents(3)
	canary, others := robots[2], robots[:2]
	fixedBuild := fileSizes{"fix": 100}
	maps.Copy(fixedBuild, secondBuild)
	first, second := s.pushImage(followedTag, firstBuild), s.pushImage("app:candidate", secondBuild)
	s.requireImage(followedTag, first, firstBuild, robots...)
	s.runAdmin("robot", "label", canary.getStatus().Name, "--site", "depot", "ring=canary")
	s.requireVersionAt(s.changeRollout("start", "app:candidate", followedTag, "--selector", "ring=canary"), second, canary)
	s.requireVersionAt(s.changeRollout("rollback", followedTag), first, robots...)
	fixed := s.pushImage("app:candidate", fixedBuild)
	s.requireVersionAt(s.changeRollout("start", "app:candidate", followedTag, "--selector", "ring=canary"), fixed, canary)
	s.runAdmin("rollout", "wait", followedTag)

	canary.stopAgent(syscall.SIGKILL)
	s.waitUntil("another robot leads", func() bool {
		return slices.ContainsFunc(others, func(r *testRobot) bool { status := r.getStatus(); return status.IsSiteLeader && status.PeerCount == 1 })
	})
	s.uplinkBytes.Store(0)
	s.changeRollout("expand", followedTag, "--percent", "100")
	s.requireImage(followedTag, fixed, fixedBuild, others...)
	require.Less(t, s.uplinkBytes.Load(), int64(maxCompletionBytes))
}

func TestKnownIssuePinOfOneRobotKeepsAnArchiveFromMovingTheTagOfAnother(t *testing.T) {
	s := startSite(t)
	s.pushImage(followedTag, fileSizes{"first": 100})
	robot := s.newRobot().startAgent("--follow", followedTag)
	s.newRobot().startAgent("--name", "pinned").stopAgent(syscall.SIGTERM)
	s.runAdmin("rollout", "pin", followedTag, "--site", "depot", "--robot", "pinned")
	robot.pullImage(followedTag)
	robot.restartWithoutUplink()

	second := s.pushImage(followedTag, fileSizes{"second": 100})
	directory, _ := s.saveArchive()
	s.runAdmin("archive", "load", directory, "--data-dir", robot.directory)
	testenv.ExpectFailure(t, robot.getActiveDigest() == second, "the robot without a pin keeps the earlier version")
}

func TestSiteWhoseRobotsAreAllPinnedReceivesNoSmallUpdate(t *testing.T) {
	const fileSize = 40_000
	s := startSite(t)
	first := s.pushImage(followedTag, fileSizes{"first": 100})
	robot := s.startAgents(1)[0]
	s.requireVersionAt(s.changeRollout("pin", followedTag, "--site", "depot", "--robot", robot.getStatus().Name), first, robot)

	// The registry needs the leader's offer, which follows an update within a second, and sends the bytes after the record.
	const maxPushCount, pushInterval = 3, 1500 * time.Millisecond
	s.uplinkBytes.Store(0)
	hasReceivedFile := func() bool { return s.uplinkBytes.Load() >= fileSize }
	for index := 0; index < maxPushCount && !hasReceivedFile(); index++ {
		s.pushImage(followedTag, fileSizes{"first": 100, fmt.Sprint("unused", index): fileSize})
		for deadline := time.Now().Add(pushInterval); !hasReceivedFile() && time.Now().Before(deadline); {
			time.Sleep(20 * time.Millisecond)
		}
	}
	require.Equal(t, first, robot.getActiveDigest())
	require.Less(t, s.uplinkBytes.Load(), int64(fileSize))
}
