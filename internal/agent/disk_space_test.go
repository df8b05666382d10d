package agent_test

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	minFreeBytes = 16 * mebibyte
	// maxUncheckedBytes covers the download window and the state files.
	maxUncheckedBytes = 2 * mebibyte
)

// startSmallRobot starts an agent whose filesystem has usableBytes above --min-free. The test fails if it uses more.
func (s *testSite) startSmallRobot(usableBytes int, arguments ...string) *testRobot {
	testenv.RequireRoot(s)
	r := s.newRobot()
	require.NoError(s, unix.Mount("tmpfs", r.directory, "tmpfs", 0, fmt.Sprint("size=", minFreeBytes+usableBytes)))
	var leastFreeBytes atomic.Int64
	leastFreeBytes.Store(math.MaxInt64)
	go func() {
		var stat unix.Statfs_t
		for notify.Sleep(s.Context(), time.Millisecond) == nil && unix.Statfs(r.directory, &stat) == nil {
			leastFreeBytes.Store(min(leastFreeBytes.Load(), int64(stat.Bavail)*stat.Frsize))
		}
	}()
	s.Cleanup(func() {
		r.stopAgent(syscall.SIGKILL)
		require.NoError(s, unix.Unmount(r.directory, unix.MNT_DETACH))
		require.GreaterOrEqual(s, leastFreeBytes.Load(), int64(minFreeBytes-maxUncheckedBytes), "least free bytes")
	})
	return r.startAgent(append(arguments, fmt.Sprint("--min-free=", minFreeBytes))...)
}

func generateLargeBuild(prefix string, byteCount int) fileSizes {
	files := fileSizes{}
	for index := range byteCount / (2 * mebibyte) {
		files[fmt.Sprint(prefix, index)] = 2 * mebibyte
	}
	return files
}

func (r *testRobot) waitForStallReason(expected string) {
	r.site.Helper()
	r.site.waitUntil("the stall reason contains "+expected, func() bool { return strings.Contains(r.getStatus().StallReason, expected) })
}

func TestUpdateWaitsUntilItsSegmentsAndFilesFitTogether(t *testing.T) {
	s := startSite(t)
	robot, files := s.startSmallRobot(30*mebibyte, "--follow", followedTag), generateLargeBuild("video", 24*mebibyte)
	digest := s.pushImage(followedTag, files)
	robot.waitForStallReason("insufficient disk space")

	require.NoError(t, unix.Mount("", robot.directory, "", unix.MS_REMOUNT, fmt.Sprint("size=", minFreeBytes+52*mebibyte)))
	robot.pullImage(followedTag) // It must not return the earlier failure.
	s.requireImage(followedTag, digest, files, robot)
	s.requireUplinkBytes(25 * mebibyte)
}

func TestConcurrentCopiesDoNotCountTheSameFreeSpace(t *testing.T) {
	s := startSite(t)
	holder := s.startAgents(1)[0]
	for _, reference := range []string{followedTag, otherTag} {
		s.pushImage(reference, generateLargeBuild(reference, 16*mebibyte))
		holder.pullImage(reference)
	}
	robot := s.startSmallRobot(20*mebibyte, "--follow", followedTag, "--follow", otherTag, holder.formatPeersFlag())
	robot.waitForStallReason("insufficient disk space")
	s.waitUntil("one image is ready", func() bool { return len(robot.getStatus().Images) == 1 })
}

func TestFollowersReplicateOnlyWhatFits(t *testing.T) {
	s := startSite(t)
	leader, files := s.startAgents(1)[0], generateLargeBuild("model", 16*mebibyte)
	s.startSmallRobot(4*mebibyte, leader.formatPeersFlag())
	// This robot has space for the files, but not for the segments too.
	follower := s.startSmallRobot(20*mebibyte, "--follow", followedTag, leader.formatPeersFlag())
	s.waitUntil("the agents are connected", func() bool { return leader.getStatus().PeerCount == 2 })
	s.requireImage(followedTag, s.pushImage(followedTag, files), files, leader, follower)
	s.requireUplinkBytes(16 * mebibyte)
}

func TestOversizedBuildCostsOtherTagsNothing(t *testing.T) {
	s := startSite(t)
	arguments := []string{"--follow", followedTag, "--follow", otherTag}
	first := s.startSmallRobot(12*mebibyte, arguments...)
	robots := []*testRobot{first, s.startSmallRobot(12*mebibyte, append(arguments, first.formatPeersFlag())...)}
	s.pushImage(otherTag, generateLargeBuild("map", 16*mebibyte))
	for _, robot := range robots {
		robot.waitForStallReason("insufficient disk space")
	}

	files := fileSizes{"model": 3 * mebibyte}
	s.requireImage(followedTag, s.pushImage(followedTag, files), files, robots...)
}

func TestRobotWithoutSpaceLeavesTheUplinkIdle(t *testing.T) {
	s := startSite(t)
	robot := s.startSmallRobot(12*mebibyte, "--follow", otherTag, s.startAgents(1)[0].formatPeersFlag())
	s.isUplinkSlow.Store(true)
	s.pushImage(otherTag, generateLargeBuild("map", 32*mebibyte))
	robot.waitForStallReason("insufficient disk space")
	waitForRetries := func(retryCount int) {
		countFailures := func() int {
			log, err := os.ReadFile(robot.logPath)
			require.NoError(t, err)
			return strings.Count(string(log), "installation failed")
		}
		expected := countFailures() + retryCount
		s.waitUntil("the installation is retried", func() bool { return countFailures() >= expected })
	}

	waitForRetries(2)
	s.uplinkBytes.Store(0)
	waitForRetries(2)
	require.Less(t, s.uplinkBytes.Load(), int64(8<<10))
}

// startRolledBackRobot returns a small robot that has received at least 5 MiB of files before their rollback.
func (s *testSite) startRolledBackRobot(arguments ...string) (robot *testRobot, files fileSizes) {
	robot, files = s.startSmallRobot(48*mebibyte, append(arguments, "--follow", followedTag, "--follow", otherTag)...), generateLargeBuild("model", 16*mebibyte)
	s.rollBackDownload(robot, files, 5*mebibyte)
	return robot, files
}

// rollBackDownload releases files, and rolls them back once byteCount bytes have crossed the uplink.
func (s *testSite) rollBackDownload(robot *testRobot, files fileSizes, byteCount int64) object.Digest {
	s.requireImage(followedTag, s.pushImage(followedTag, fileSizes{"base": 1}), fileSizes{"base": 1}, robot)
	digest := s.pushImage("app:next", files)
	s.isUplinkSlow.Store(true)
	s.moveTag(digest)
	s.waitForUplinkBytes(byteCount)

	s.upstreamMutex.Lock()
	s.runAdmin("rollout", "rollback", followedTag)
	s.upstreamMutex.Unlock()
	s.waitUntil("the robot has rolled back", func() bool { return robot.getStatus().Images[0].Sequence == 3 })
	s.isUplinkSlow.Store(false)
	return digest
}

func TestCancelledDownloadOutlivesABuildThatCannotFit(t *testing.T) {
	s := startSite(t)
	robot, files := s.startRolledBackRobot()
	paths := robot.listParts()
	s.pushImage(otherTag, generateLargeBuild("map", 64*mebibyte))
	robot.waitForStallReason("insufficient disk space")
	s.waitForSilence()
	require.Subset(t, robot.listParts(), paths)
	s.requireImage(otherTag, s.pushImage(otherTag, fileSizes{"map": 1}), fileSizes{"map": 1}, robot)

	s.uplinkBytes.Store(0)
	s.requireImage(followedTag, s.pushImage(followedTag, files), files, robot)
	s.requireUplinkBytes(12 * mebibyte)
}

// The peer's request keeps the download running after the leader's installation has failed. The build's segments
// would fit without the cancelled download, but its files would not.
func TestLeaderKeepsItsCancelledDownloadIfABuildFitsOnlyOnAPeer(t *testing.T) {
	const mapsTag = "maps:stable"
	s := startSite(t)
	leader, _ := s.startRolledBackRobot("--follow", mapsTag)
	peer := s.newRobot().startAgent("--follow", mapsTag, leader.formatPeersFlag())
	s.waitUntil("the agents are connected", func() bool { return leader.getStatus().PeerCount == 1 })
	paths := leader.listBundleParts()
	require.NotEmpty(t, paths)

	directory := t.TempDir()
	writeTree(t, directory, generateLargeBuild("map", 46*mebibyte))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "text"), bytes.Repeat([]byte("a"), 8*mebibyte), 0o644))
	digest := s.pushSource("rootfs:"+directory, mapsTag)
	s.waitUntil("the peer has the build", func() bool { return peer.hasImage(digest) })
	require.Subset(t, leader.listParts(), paths)
}

func TestBuildGetsTheSpaceOfTheSegmentsAndTheFilesOfACancelledOne(t *testing.T) {
	s := startSite(t)
	robot := s.startSmallRobot(48*mebibyte, "--follow", followedTag)
	s.rollBackDownload(robot, buildSmallFiles("tile", 100, 200_000), 10*mebibyte)

	// These files need few segments, so the whole shortage is known at once.
	directory := t.TempDir()
	const fileSize = 32 << 10
	for index := range 44 * mebibyte / fileSize {
		name := fmt.Sprintf("log%05d", index)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), bytes.Repeat([]byte(name), fileSize/len(name)), 0o644))
	}
	digest := s.pushSource("rootfs:"+directory, followedTag)
	s.waitUntil("the build is ready", func() bool { return robot.hasImage(digest) })
}

func TestLeaderKeepsTheLeaseIfAnEvictionFreesEnoughSpace(t *testing.T) {
	s := startSite(t)
	leader := s.startSmallRobot(18*mebibyte, "--follow", followedTag)
	s.requireImage(followedTag, s.pushImage(followedTag, fileSizes{"base": 1}), fileSizes{"base": 1}, leader)
	canary := s.newRobot().startAgent("--follow", followedTag, leader.formatPeersFlag())
	s.waitUntil("the canary has the first image", func() bool { return len(canary.getStatus().Images) == 1 })
	s.runAdmin("robot", "label", canary.getStatus().Name, "--site", "depot", "ring=canary")

	for _, prefix := range []string{"model", "video"} {
		candidate := s.pushImage("app:candidate", generateLargeBuild(prefix, 12*mebibyte))
		s.requireVersionAt(s.changeRollout("start", "app:candidate", followedTag, "--selector", "ring=canary"), candidate, canary)
		require.True(t, leader.getStatus().IsSiteLeader, prefix)
		s.changeRollout("rollback", followedTag)
	}
	leader.waitForLogText("deleting a stored download")
}

func TestArchiveGetsTheSpaceOfACancelledDownload(t *testing.T) {
	s := startSite(t)
	robot, _ := s.startRolledBackRobot()
	s.runAdmin("uplink", "pause", "depot")
	files := buildSmallFiles("map", 88, mebibyte/2)
	digest := s.pushImage(followedTag, files)
	archive, _ := s.saveArchive()
	for range 2 { // The second load needs no space.
		s.runAdmin("archive", "load", archive, "--data-dir", robot.directory)
	}
	s.requireImage(followedTag, digest, files, robot)
}

func TestArchiveGetsTheSpaceThatItsDownloadHasReserved(t *testing.T) {
	s := startSite(t)
	robot, files := s.startSmallRobot(52*mebibyte, "--follow", followedTag), buildSmallFiles("map", 44, mebibyte/2)
	s.runAdmin("uplink", "set", "depot", "--mbps", "0.5")
	digest := s.pushImage(followedTag, files)
	archive, _ := s.saveArchive()
	s.waitForUplinkBytes(200_000)
	s.runAdmin("archive", "load", archive, "--data-dir", robot.directory)
	s.requireImage(followedTag, digest, files, robot)
}

func TestOutdatedArchiveTakesNoSpaceFromARunningDownload(t *testing.T) {
	s := startSite(t)
	s.pushImage(followedTag, buildSmallFiles("tile", 72, mebibyte/2))
	archive, _ := s.saveArchive()
	s.pushImage(followedTag, buildSmallFiles("map", 44, mebibyte/2))
	s.runAdmin("uplink", "set", "depot", "--mbps", "0.5")
	robot := s.startSmallRobot(52*mebibyte, "--follow", followedTag)
	s.waitForUplinkBytes(300_000)
	_, err := robot.runCommand("archive", "load", archive)
	require.ErrorContains(t, err, "insufficient disk space")
}

func TestInterruptedDownloadIsFinishedInLittleSpace(t *testing.T) {
	t.Parallel()
	for name, isResumed := range map[string]bool{"same build": true, "later build": false} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t)
			robot, files := s.startSmallRobot(39*mebibyte, "--follow", followedTag), fileSizes{"first": 8 * mebibyte, "second": 8 * mebibyte}
			digest := s.rollBackDownload(robot, files, 12*mebibyte)

			if isResumed {
				s.moveTag(digest)
			} else {
				files["fix"] = 1
				digest = s.pushImage(followedTag, files)
			}
			s.requireImage(followedTag, digest, files, robot)
			s.requireUplinkBytes(17 * mebibyte)
		})
	}
}

func TestBasesFromACancelledDownloadNeedNoSpaceForCopies(t *testing.T) {
	s := startSite(t)
	robot := s.startSmallRobot(42*mebibyte, "--follow", followedTag)
	s.rollBackDownload(robot, fileSizes{"first": 8 * mebibyte, "second": 7 * mebibyte}, 12*mebibyte)

	files := fileSizes{"first": 8*mebibyte + 1, "second": 7*mebibyte + 1}
	s.requireImage(followedTag, s.pushImage(followedTag, files), files, robot)
	s.requireUplinkBytes(16 * mebibyte)
}

func TestArchiveThatLacksInodesKeepsACancelledDownload(t *testing.T) {
	s := startSite(t)
	robot, _ := s.startRolledBackRobot()
	s.runAdmin("uplink", "pause", "depot")
	paths := robot.listBundleParts()
	require.NotEmpty(t, paths)
	require.NoError(t, unix.Mount("", robot.directory, "", unix.MS_REMOUNT, "nr_inodes=1500"))

	s.pushImage(followedTag, buildSmallFiles("tile", 2000, 100))
	archive, _ := s.saveArchive()
	_, err := robot.runCommand("archive", "load", archive)
	require.ErrorContains(t, err, "inodes required")
	require.Subset(t, robot.listParts(), paths)
}

func TestCancelledDownloadBlocksNoSmallUpdateAndRespectsMinFree(t *testing.T) {
	s := startSite(t)
	robot, _ := s.startRolledBackRobot()
	setFreeBytes := func(byteCount int64) {
		var stat unix.Statfs_t
		require.NoError(t, unix.Statfs(robot.directory, &stat))
		excessBytes := int64(stat.Bavail)*stat.Frsize - byteCount
		require.NoError(t, unix.Mount("", robot.directory, "", unix.MS_REMOUNT, fmt.Sprint("size=", int64(stat.Blocks)*stat.Frsize-excessBytes)))
	}

	setFreeBytes(minFreeBytes + 3*mebibyte)
	s.requireImage(followedTag, s.pushImage(followedTag, fileSizes{"fix": 200_000}), fileSizes{"fix": 200_000}, robot)
	require.Greater(t, robot.countParts(), 3, "the cancelled download is kept")

	s.waitUntil("the cancelled download is deleted", func() bool {
		setFreeBytes(minFreeBytes - mebibyte) // A collection may have freed other files.
		return robot.countParts() == 0
	})
}

func (r *testRobot) countParts() int { return len(r.listParts()) }

func (r *testRobot) listParts() []string {
	paths, err := filepath.Glob(filepath.Join(r.directory, "agent/transfers/*/parts/*"))
	require.NoError(r.site, err)
	return paths
}

func TestSegmentsDoNotEnlargeTheDefaultMargin(t *testing.T) {
	s := startSite(t)
	testenv.RequireRoot(t)
	robot, files := s.newRobot(), fileSizes{}
	for index := range 16 {
		files[fmt.Sprint("video", index)] = mebibyte / 2
	}
	require.NoError(t, unix.Mount("tmpfs", robot.directory, "tmpfs", 0, fmt.Sprint("size=", 200*mebibyte)))
	t.Cleanup(func() {
		robot.stopAgent(syscall.SIGKILL)
		require.NoError(t, unix.Unmount(robot.directory, unix.MNT_DETACH))
	})
	require.NoError(t, os.WriteFile(filepath.Join(robot.directory, "filler"), make([]byte, 176*mebibyte), 0o600))
	s.requireImage(followedTag, s.pushImage(followedTag, files), files, robot.startAgent("--follow", followedTag))
}

func TestBasesFromACancelledDownloadAreDecodedWithinMinFree(t *testing.T) {
	s := startSite(t)
	robot := s.startSmallRobot(47*mebibyte, "--follow", followedTag)
	s.rollBackDownload(robot, fileSizes{"first": 12 * mebibyte, "second": 10 * mebibyte}, 19*mebibyte)

	files := fileSizes{"first": 12*mebibyte + 1, "second": 10*mebibyte + 1}
	s.requireImage(followedTag, s.pushImage(followedTag, files), files, robot)
	s.requireUplinkBytes(23 * mebibyte)
}

// The hotfix takes the space of the cancelled plan, so only its committed files remain as bases.
func TestResumedHotfixKeepsItsBasesFromACancelledDownload(t *testing.T) {
	s := startSite(t)
	robot := s.startSmallRobot(24*mebibyte, "--follow", followedTag)
	s.rollBackDownload(robot, fileSizes{"first": 4 * mebibyte, "second": 3 * mebibyte}, 6*mebibyte)

	files := fileSizes{"first": 4*mebibyte + 1, "second": 3*mebibyte + 1, "third": 4 * mebibyte}
	s.isUplinkSlow.Store(true)
	digest := s.pushImage(followedTag, files)
	s.waitForUplinkBytes(8 * mebibyte)
	s.upstreamMutex.Lock()
	s.runAdmin("rollout", "rollback", followedTag)
	s.upstreamMutex.Unlock()
	s.waitUntil("the robot has rolled back", func() bool { return robot.getStatus().Images[0].Sequence == 5 })
	s.isUplinkSlow.Store(false)

	s.moveTag(digest)
	s.requireImage(followedTag, digest, files, robot)
	s.requireUplinkBytes(11*mebibyte + mebibyte/4)
}
