package agent_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/immutable"
)

func TestLaterBuildFinishesAStartedFileWithAUselessBase(t *testing.T) {
	s := startSite(t)
	robot := s.startAgents(1)[0]
	s.rollBackDownload(robot, fileSizes{"base1": 4 * mebibyte, "base2": 11 * mebibyte}, 2*mebibyte)
	s.waitForSilence()

	files := fileSizes{"base1": 4 * mebibyte}
	s.uplinkBytes.Store(0)
	s.requireImage(followedTag, s.pushImage(followedTag, files), files, robot)
	s.requireUplinkBytes(5 * mebibyte / 2)
}

// These files fill one bundle, because all have the base "base".
const bundledFileCount, bundledFileSize = 70, 200_000

func TestReceivedFilesOfAPartialBundleAreBasesAfterAHotfix(t *testing.T) {
	s := startSite(t)
	robot, hotfix := s.startAgents(1)[0], fileSizes{"base": 1, "fix": 3 * mebibyte / 2}
	s.rollBackDownload(robot, buildSmallFiles("base", bundledFileCount, bundledFileSize), 3*mebibyte)
	s.requireImage(followedTag, s.pushImage(followedTag, hotfix), hotfix, robot)

	s.uplinkBytes.Store(0)
	digest := s.pushImage(followedTag, buildSmallFiles("base", bundledFileCount, bundledFileSize+1))
	s.waitUntil("the corrected build is ready", func() bool { return robot.hasImage(digest) })
	s.requireUplinkBytes(bundledFileCount*bundledFileSize - 2*mebibyte)
}

func TestAnotherRepositoryUsesTheReceivedFilesOfAPartialBundle(t *testing.T) {
	s := startSite(t)
	robot, files := s.startAgents(1)[0], buildSmallFiles("base", 2, bundledFileSize)
	s.rollBackDownload(robot, buildSmallFiles("base", bundledFileCount, bundledFileSize), 3*mebibyte)
	robot.stopAgent(syscall.SIGTERM)
	for path, size := range files { // Collection removes the files that were decoded during the download long before the plan.
		if objectPath := robot.getObjectPath(path, size); immutable.ClearFlag(objectPath) == nil {
			require.NoError(t, os.RemoveAll(objectPath))
		}
	}

	digest := s.pushImage("tools:stable", files)
	s.uplinkBytes.Store(0)
	s.requireImage("tools:stable", digest, files, robot.startAgent("--follow", "tools:stable"))
	s.requireUplinkBytes(0)
}
