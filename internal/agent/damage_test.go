package agent_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

const otherTag = "app:other"

var damageFunctions = map[string]func(r *testRobot, path string, size int){
	"corrupt": (*testRobot).corruptFile,
	"deleted": func(r *testRobot, path string, size int) {
		require.NoError(r.site, immutable.RemoveAll(r.getObjectPath(path, size)))
	},
}

func TestUpdateSucceedsWhenAnIdlePeerHasLostAFile(t *testing.T) {
	t.Parallel()
	reusingBuild := fileSizes{"base": 2*mebibyte + 1000, "first": mebibyte}
	for role, files := range map[string]fileSizes{"reused file": reusingBuild, "delta base": extendedBuild, "same image": nil} {
		for damage, damageFile := range damageFunctions {
			t.Run(role+" "+damage, func(t *testing.T) {
				s := startSite(t)
				robot := s.startAgents(1)[0]
				idle := s.newRobot().startAgent("--follow", otherTag, robot.formatPeersFlag())
				other := s.pushImage(otherTag, firstBuild)
				s.requireImage(otherTag, other, firstBuild, idle)
				damageFile(idle, "first", mebibyte)
				s.uplinkBytes.Store(0)
				if files == nil {
					s.moveTag(other)
					s.requireImage(followedTag, other, firstBuild, robot)
				} else {
					s.requireImage(followedTag, s.pushImage(followedTag, files), files, robot)
				}
				if role == "delta base" && damage == "corrupt" {
					s.requireUplinkBytes(2 * mebibyte) // The idle peer detects the damage and repairs its own image too.
				} else {
					s.requireUplinkBytes(mebibyte)
				}
			})
		}
	}
}

func TestLostBaseCostsNoOtherFile(t *testing.T) {
	t.Parallel()
	next := fileSizes{"base": 2*mebibyte + 1000, "first": mebibyte + 1000, "added": 3 * mebibyte}
	for damage, damageFile := range damageFunctions {
		t.Run(damage, func(t *testing.T) {
			s := startSite(t)
			robots := s.startAgents(2)
			s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, robots...)
			for _, r := range robots {
				damageFile(r, "first", mebibyte)
			}
			s.uplinkBytes.Store(0)
			s.requireImage(followedTag, s.pushImage(followedTag, next), next, robots...)
			s.requireUplinkBytes(4 * mebibyte)
		})
	}
}

func TestLostManifestPageCostsNoFile(t *testing.T) {
	s := startSite(t)
	robot := s.startAgents(1)[0]
	s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, robot)
	imageStore, err := store.OpenExisting(robot.directory)
	require.NoError(t, err)
	images, err := imageStore.ListImages(t.Context())
	require.NoError(t, err)
	require.NoError(t, immutable.RemoveAll(imageStore.GetObjectPath(images[0].Manifest)))
	s.uplinkBytes.Store(0)
	next := fileSizes{"base": 2*mebibyte + 1000, "added": mebibyte}
	s.requireImage(followedTag, s.pushImage(followedTag, next), next, robot)
	s.requireUplinkBytes(mebibyte)
}

func TestWaitingUpdateDoesNotDelayARepairFromPeers(t *testing.T) {
	s := startSite(t)
	robots := s.startAgents(2)
	s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, robots...)
	s.runAdmin("uplink", "pause", "depot")
	s.pushImage(followedTag, fileSizes{"next": 2 * mebibyte})
	s.waitUntil("the update waits", func() bool { return strings.Contains(robots[0].getStatus().StallReason, "paused") })

	damageTime := time.Now()
	damageFunctions["deleted"](robots[0], "first", mebibyte)
	robots[0].waitUntilRepaired()
	require.Less(t, time.Since(damageTime), time.Minute, "only a repair from the registry waits for maxRepairDelay")
}

func TestOnlyARepairOfTheActiveImageUsesMinFree(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"peer", "registry"} {
		t.Run(source, func(t *testing.T) {
			s := startSite(t)
			robot, arguments := s.newRobot(), []string{"--follow", followedTag, "--min-free", "1PB"}
			digest := s.pushImage(followedTag, firstBuild)
			robot.pullImage(followedTag)
			if source == "peer" {
				holder := s.startAgents(1)[0]
				s.requireImage(followedTag, digest, firstBuild, holder)
				arguments = append(arguments, holder.formatPeersFlag())
			}
			robot.startAgent(arguments...)
			damageFunctions["deleted"](robot, "first", mebibyte)
			robot.waitUntilRepaired()

			s.pushImage(followedTag, fileSizes{"next": mebibyte})
			_, err := robot.runCommand("pull", followedTag)
			require.ErrorContains(t, err, "to leave free (--min-free)")
		})
	}
}

func (r *testRobot) waitUntilRepaired() {
	imageStore, err := store.OpenExisting(r.directory)
	require.NoError(r.site, err)
	r.site.waitUntil("the image is repaired", func() bool {
		pinned, err := imageStore.PinImage(r.site.Context(), followedTag)
		return err == nil && pinned.Close() == nil
	})
}

func TestOlderImageInUseIsRepaired(t *testing.T) {
	s := startSite(t)
	robot := s.startAgents(1)[0]
	s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, robot)
	imageStore, err := store.OpenExisting(robot.directory)
	require.NoError(t, err)
	pinned, err := imageStore.PinImage(t.Context(), followedTag)
	require.NoError(t, err)
	defer pinned.Close()
	for _, files := range []fileSizes{{"second": 100}, {"third": 100}} {
		s.requireImage(followedTag, s.pushImage(followedTag, files), files, robot)
	}

	storetest.CorruptObject(t, imageStore, pinned.Image.Manifest, true)
	s.waitUntil("a collection succeeds", func() bool {
		_, err := imageStore.Collect(t.Context(), store.CollectOptions{})
		return err == nil
	})
	require.Len(t, robot.getStatus().Images, 1)
}

func TestHookReplacesADamagedMountOnceAndAfterTheRepair(t *testing.T) {
	testenv.RequireRoot(t)
	s := startSite(t)
	robot, logPath, mountPoint := s.newRobot(), t.TempDir()+"/hooks", t.TempDir()
	version := s.pushImage(followedTag, firstBuild)
	robot.pullImage(followedTag)
	hook := fmt.Sprintf("if test -e %s; then echo complete; else echo incomplete; fi >>%s", robot.getObjectPath("first", mebibyte), logPath)
	arguments := []string{"--follow", followedTag, "--on-activate", hook}
	readLog := func() string {
		content, _ := os.ReadFile(logPath) // It is absent before the first hook.
		return string(content)
	}
	require.Empty(t, robot.startAgent(arguments...).waitForActivationResult(version))
	require.Equal(t, "complete\n", readLog())
	robot.stopAgent(syscall.SIGTERM)

	s.runAdmin("mount", followedTag, mountPoint, "--data-dir", robot.directory)
	t.Cleanup(func() { _ = syscall.Unmount(mountPoint, syscall.MNT_DETACH) }) // It fails after the test's own unmount.
	robot.corruptFile("first", mebibyte)
	imageStore, err := store.OpenExisting(robot.directory)
	require.NoError(t, err)
	_, err = imageStore.Verify(t.Context())
	require.NoError(t, err)
	robot.isUplinkDown.Store(true)
	robot.startAgent(arguments...)
	isReported := func() bool {
		return strings.Contains(robot.getStatus().RuntimeFailures[followedTag], "may read a damaged file")
	}
	s.waitUntil("the agent reports the mount", isReported)
	require.Equal(t, "complete\n", readLog())

	robot.isUplinkDown.Store(false)
	s.waitUntil("the hook has run again", func() bool { return strings.Count(readLog(), "\n") > 1 })
	require.True(t, isReported(), "the hook has left the mount")
	s.runAdmin("unmount", mountPoint, "--data-dir", robot.directory)
	s.waitUntil("the report ends", func() bool { return !isReported() })
	require.Equal(t, "complete\ncomplete\n", readLog())
}
