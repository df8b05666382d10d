package agent_test

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// budgetInterval exceeds the inventory interval, in which an agent enforces --disk-budget once.
const budgetInterval = 12 * time.Second

func TestLaterUpdatesDoNotDownloadTheManifestOfARolledBackBuild(t *testing.T) {
	s := startSite(t)
	robot, cancelled := s.startAgents(1)[0], fileSizes{}
	for index := range 4000 {
		cancelled[fmt.Sprint("tile", index)] = 4000
	}
	s.rollBackDownload(robot, cancelled, 5*mebibyte)

	for index := range 2 {
		files := fileSizes{fmt.Sprint("video", index): 2 * mebibyte}
		s.uplinkBytes.Store(0)
		s.requireImage(followedTag, s.pushImage(followedTag, files), files, robot)
	}
	s.requireUplinkBytes(2 * mebibyte)

	for path := range cancelled {
		cancelled[path]++
	}
	s.uplinkBytes.Store(0)
	digest := s.pushImage(followedTag, cancelled)
	s.waitUntil("the corrected build is ready", func() bool { return robot.hasImage(digest) })
	s.requireUplinkBytes(12 * mebibyte)
}

func TestLeaderNeedsNoSpaceForTheCancelledDownloadOfAPeer(t *testing.T) {
	s := startSite(t)
	holder := s.startAgents(1)[0]
	s.rollBackDownload(holder, generateLargeBuild("model", 16*mebibyte), 9*mebibyte)
	holder.stopAgent(syscall.SIGTERM)
	leader := s.startSmallRobot(8*mebibyte, "--follow", followedTag)
	s.waitUntil("the small robot leads", func() bool { return leader.getStatus().IsSiteLeader })
	holder.startAgent("--follow", followedTag, leader.formatPeersFlag())
	s.waitUntil("the small robot has the first image", func() bool { return len(leader.getStatus().Images) == 1 })

	for index := range 2 {
		files := fileSizes{fmt.Sprint("video", index): 3 * mebibyte / 2}
		s.uplinkBytes.Store(0)
		s.requireImage(followedTag, s.pushImage(followedTag, files), files, leader, holder)
		s.requireUplinkBytes(3 * mebibyte / 2)
	}
}

func TestPruneRemovesCancelledDownloadsOnRequest(t *testing.T) {
	t.Parallel()
	for _, hasAgent := range []bool{true, false} {
		t.Run(fmt.Sprint("agent=", hasAgent), func(t *testing.T) {
			s := startSite(t)
			robot, _ := s.startRolledBackRobot()
			if !hasAgent {
				robot.stopAgent(syscall.SIGTERM)
			}
			s.runAdmin("prune", "--data-dir", robot.directory)
			require.NotZero(t, robot.countParts())
			s.runAdmin("prune", "--downloads", "--data-dir", robot.directory)
			require.Zero(t, robot.countParts())
		})
	}
}

// listBundleParts omits the small parts, because plans without bundles are not kept.
func (r *testRobot) listBundleParts() []string {
	return slices.DeleteFunc(r.listParts(), func(path string) bool {
		info, err := os.Stat(path)
		return err != nil || info.Size() < controlBytes
	})
}

func (r *testRobot) hasAnyPart(paths []string) bool {
	return slices.ContainsFunc(r.listParts(), func(path string) bool { return slices.Contains(paths, path) })
}

func TestDiskBudgetDeletesOnlyAbandonedDownloads(t *testing.T) {
	s := startSite(t)
	robot, _ := s.startRolledBackRobot("--disk-budget", "1MiB")
	s.requireImage(otherTag, s.pushImage(otherTag, fileSizes{"map": 1}), fileSizes{"map": 1}, robot)
	s.waitForSilence()
	abandoned := robot.listParts()

	s.isUplinkSlow.Store(true)
	s.uplinkBytes.Store(0)
	s.pushImage(otherTag, generateLargeBuild("map", 12*mebibyte))
	s.waitForUplinkBytes(3 * mebibyte)
	s.upstreamMutex.Lock()
	s.runAdmin("rollout", "rollback", otherTag) // To a robot, this is a pause.
	s.upstreamMutex.Unlock()

	s.pushImage("video:next", generateLargeBuild("video", 12*mebibyte))
	s.uplinkBytes.Store(0)
	pull := s.buildCommand(t.Context(), robot.endpoint, robot.token, "pull", "video:next", "--data-dir", robot.directory)
	require.NoError(t, pull.Start())
	s.waitForUplinkBytes(4 * mebibyte)
	require.NoError(t, pull.Process.Kill())
	require.Error(t, pull.Wait())
	kept := slices.DeleteFunc(robot.listBundleParts(), func(path string) bool { return slices.Contains(abandoned, path) })
	require.NotEmpty(t, kept)

	digest := s.pushImage(followedTag, fileSizes{"fix": 1})
	s.waitUntil("the abandoned download is deleted", func() bool { return robot.hasImage(digest) && !robot.hasAnyPart(abandoned) })
	require.Subset(t, robot.listParts(), kept)
}

func TestDiskBudgetKeepsAPausedDownloadOfARobotWithoutTheTagsVersion(t *testing.T) {
	s := startSite(t)
	baseFiles, files := fileSizes{"base": 1}, fileSizes{"model": 16 * mebibyte}
	base, candidate := s.pushImage(followedTag, baseFiles), s.pushImage("app:next", files)
	robot := s.newRobot()
	s.runAdmin("rollout", "start", "app:next", followedTag, "--site", "depot")
	s.isUplinkSlow.Store(true)
	robot.startAgent("--follow", followedTag, "--disk-budget", "1MiB")
	s.waitForUplinkBytes(5 * mebibyte)

	s.upstreamMutex.Lock()
	s.runAdmin("rollout", "pause", followedTag)
	s.upstreamMutex.Unlock()
	s.requireImage(followedTag, base, baseFiles, robot)
	s.isUplinkSlow.Store(false)
	time.Sleep(budgetInterval)

	s.uplinkBytes.Store(0)
	s.runAdmin("rollout", "resume", followedTag)
	s.requireImage(followedTag, candidate, files, robot)
	s.requireUplinkBytes(12 * mebibyte)
}

func TestDiskBudgetDeletesReplicasOfAbandonedDownloads(t *testing.T) {
	t.Parallel()
	for name, isStopped := range map[string]bool{"running replica": false, "stopped replica": true} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t)
			follower := s.newRobot().startAgent("--follow", followedTag, "--disk-budget", "1MiB")
			arguments := []string{"--disk-budget", "1MiB", follower.formatPeersFlag()}
			replica := s.newRobot().startAgent(arguments...)
			s.waitUntil("the agents are connected", func() bool { return follower.getStatus().PeerCount == 1 })
			s.rollBackDownload(follower, generateLargeBuild("model", 16*mebibyte), 5*mebibyte)
			paths, replicated := follower.listParts(), replica.listBundleParts()
			require.NotEmpty(t, replicated)
			if isStopped {
				replica.stopAgent(syscall.SIGTERM)
			}

			s.pushImage(followedTag, fileSizes{"fix": 1})
			s.waitUntil("the follower has deleted the download", func() bool { return !follower.hasAnyPart(paths) })
			if isStopped {
				replica.startAgent(arguments...)
			}
			s.waitUntil("the replica has deleted the download", func() bool { return !replica.hasAnyPart(replicated) })
		})
	}
}

func TestDiskBudgetKeepsAnInterruptedPullOfARolledBackBuild(t *testing.T) {
	s := startSite(t)
	robot := s.newRobot().startAgent("--follow", followedTag, "--disk-budget", "1MiB")
	s.rollBackDownload(robot, generateLargeBuild("model", 32*mebibyte), 3*mebibyte)
	s.waitForSilence()

	s.isUplinkSlow.Store(true)
	s.uplinkBytes.Store(0)
	pull := s.buildCommand(t.Context(), robot.endpoint, robot.token, "pull", "app:next", "--data-dir", robot.directory)
	require.NoError(t, pull.Start())
	s.waitForUplinkBytes(mebibyte)
	require.NoError(t, pull.Process.Kill())
	require.Error(t, pull.Wait())
	s.waitForSilence()
	kept := robot.listParts()

	// The budget deletes the oldest download first, so the deletion of a later one shows that it has been applied.
	s.uplinkBytes.Store(0)
	s.pushImage(followedTag, buildSmallFiles("tile", 400, 40_000))
	s.waitForUplinkBytes(3 * mebibyte)
	s.upstreamMutex.Lock()
	s.runAdmin("rollout", "rollback", followedTag)
	s.upstreamMutex.Unlock()
	s.waitUntil("the robot has rolled back", func() bool { return robot.getStatus().Images[0].Sequence == 5 })
	abandoned := slices.DeleteFunc(robot.listBundleParts(), func(path string) bool { return slices.Contains(kept, path) })
	require.NotEmpty(t, abandoned)

	s.pushImage(followedTag, fileSizes{"fix": 1})
	s.waitUntil("the abandoned download is deleted", func() bool { return !robot.hasAnyPart(abandoned) })
	require.Subset(t, robot.listParts(), kept)
}

// Release 2 does not record which manifests a robot has requested.
func TestDiskBudgetKeepsAnInterruptedPullOfRelease2(t *testing.T) {
	s := startSite(t)
	follower, currentExecutable := s.newRobot().startAgent("--follow", followedTag), s.executable
	s.rollBackDownload(follower, generateLargeBuild("model", 32*mebibyte), 3*mebibyte)

	robot := s.newRelease2Robot().startAgent(follower.formatPeersFlag())
	s.isUplinkSlow.Store(true)
	pull := s.buildCommand(t.Context(), robot.endpoint, robot.token, "pull", "app:next", "--data-dir", robot.directory)
	require.NoError(t, pull.Start())
	s.waitUntil("the pull has stored a bundle", func() bool { return len(robot.listBundleParts()) > 0 })
	require.NoError(t, pull.Process.Kill())
	require.Error(t, pull.Wait())
	robot.stopAgent(syscall.SIGTERM)

	s.executable = currentExecutable
	s.isUplinkSlow.Store(false)
	robot.startAgent("--disk-budget", "1KiB", follower.formatPeersFlag())
	paths := robot.listBundleParts()
	require.NotEmpty(t, paths)
	s.requireImage(followedTag, s.pushImage(followedTag, fileSizes{"fix": 1}), fileSizes{"fix": 1}, follower)
	time.Sleep(2 * budgetInterval) // The follower publishes the abandonment, and then the robot applies it.
	require.Subset(t, robot.listParts(), paths)
}

func TestDiskBudgetDeletesAnUpdateOfRelease2ThatIsAbandonedAfterTheUpgrade(t *testing.T) {
	s := startSite(t)
	currentExecutable, baseFiles := s.executable, fileSizes{"base": 1}
	base := s.pushImage(followedTag, baseFiles)
	robot := s.newRelease2Robot().startAgent("--follow", followedTag)
	s.executable = currentExecutable
	s.waitUntil("the base is ready", func() bool { return robot.hasImage(base) })
	s.isUplinkSlow.Store(true)
	s.pushImage(followedTag, generateLargeBuild("model", 32*mebibyte))
	s.waitUntil("the update has stored a bundle", func() bool { return len(robot.listBundleParts()) > 0 })
	robot.stopAgent(syscall.SIGTERM)
	paths := robot.listBundleParts()
	require.NotEmpty(t, paths)

	s.runAdmin("rollout", "rollback", followedTag)
	robot.startAgent("--follow", followedTag, "--disk-budget", "1KiB")
	s.waitUntil("the robot has rolled back", func() bool { return robot.getStatus().Images[0].Sequence == 3 })
	s.pushImage(followedTag, fileSizes{"fix": 1})
	s.waitUntil("the abandoned download is deleted", func() bool { return !robot.hasAnyPart(paths) })
}

func TestDiskBudgetKeepsAPausedDownloadUntilEveryTagAbandonsIt(t *testing.T) {
	s := startSite(t)
	robot := s.newRobot().startAgent("--follow", followedTag, "--follow", otherTag, "--disk-budget", "1KiB")
	tags, baseFiles := []string{followedTag, otherTag}, fileSizes{"base": 1}
	for _, tag := range tags {
		s.requireImage(tag, s.pushImage(tag, baseFiles), baseFiles, robot)
	}
	s.pushImage("app:next", generateLargeBuild("model", 64*mebibyte))
	s.isUplinkSlow.Store(true)
	for _, tag := range tags {
		s.runAdmin("rollout", "start", "app:next", tag, "--site", "depot")
		s.uplinkBytes.Store(0)
		s.waitForUplinkBytes(2 * mebibyte)
	}
	for _, tag := range tags {
		s.runAdmin("rollout", "pause", tag)
		s.waitUntil("the robot has returned to the base of "+tag, func() bool {
			for _, image := range robot.getStatus().Images {
				if fmt.Sprint(image.Reference) == tag && image.Sequence > 1 {
					return true
				}
			}
			return false
		})
	}
	paths := robot.listBundleParts()
	require.NotEmpty(t, paths)

	s.isUplinkSlow.Store(false)
	files := fileSizes{"fix": 1}
	s.requireImage(otherTag, s.pushImage(otherTag, files), files, robot)
	time.Sleep(budgetInterval)
	require.Subset(t, robot.listParts(), paths)

	s.pushImage(followedTag, files)
	s.waitUntil("the abandoned download is deleted", func() bool { return !robot.hasAnyPart(paths) })
}

func TestSmallEditUsesTheCancelledDownloadOfAPeer(t *testing.T) {
	s := startSite(t)
	holder := s.startAgents(1)[0]
	s.rollBackDownload(holder, buildSmallFiles("tile", 100, 100_000), 3*mebibyte)
	holder.stopAgent(syscall.SIGTERM)
	leader := s.startAgents(1)[0]
	holder.startAgent("--follow", followedTag, leader.formatPeersFlag())
	s.waitUntil("the leader has the first image", func() bool { return len(leader.getStatus().Images) == 1 && leader.getStatus().PeerCount == 1 })
	s.waitForSilence()

	files := fileSizes{"tile0": 100_001, "tile1": 100_001, "tile10": 100_001}
	s.uplinkBytes.Store(0)
	s.requireImage(followedTag, s.pushImage(followedTag, files), files, leader, holder)
	s.requireUplinkBytes(0)
}
