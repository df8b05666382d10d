package agent_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

type fileContents map[string][]byte

func (s *testSite) pushContents(reference string, files fileContents) object.Digest {
	directory := s.TempDir()
	for path, content := range files {
		require.NoError(s, os.WriteFile(filepath.Join(directory, path), content, 0o644))
	}
	return s.pushSource("rootfs:"+directory, reference)
}

// cancelBuild releases files, and rolls them back once the uplink has carried byteCount bytes in all.
func (s *testSite) cancelBuild(robot *testRobot, files fileContents, byteCount int64) {
	digest, sequence := s.pushContents("app:next", files), robot.getStatus().Images[0].Sequence
	s.isUplinkSlow.Store(true)
	s.moveTag(digest)
	s.waitForUplinkBytes(byteCount)

	s.upstreamMutex.Lock()
	s.runAdmin("rollout", "rollback", followedTag)
	s.upstreamMutex.Unlock()
	s.waitUntil("the robot has rolled back", func() bool { return robot.getStatus().Images[0].Sequence == sequence+2 })
	s.isUplinkSlow.Store(false)
}

// startUpdatedRobots returns robots that have installed files.
func (s *testSite) startUpdatedRobots(count int, files fileContents) []*testRobot {
	robots := s.startAgents(count)
	s.waitForVersion(s.pushContents(followedTag, files), robots...)
	s.uplinkBytes.Store(0)
	return robots
}

func (s *testSite) waitForVersion(digest object.Digest, robots ...*testRobot) {
	s.waitUntil("the update is ready", func() bool {
		return !slices.ContainsFunc(robots, func(robot *testRobot) bool { return !robot.hasImage(digest) })
	})
}

func insertText(content []byte, text string, offsets ...int) []byte {
	for _, offset := range offsets {
		content = slices.Concat(content[:offset], []byte(text), content[offset:])
	}
	return content
}

func TestLaterBuildContinuesACancelledFileWithoutTheRestOfItsBundle(t *testing.T) {
	s := startSite(t)
	robots := s.startUpdatedRobots(2, fileContents{"readme.txt": {1}})
	content := testenv.GenerateContent("map", 4*mebibyte)
	s.cancelBuild(robots[0], fileContents{"map": content, "video": testenv.GenerateContent("video", 2*mebibyte)}, mebibyte)

	s.waitForVersion(s.pushContents(followedTag, fileContents{"map": insertText(content, "edit", 1000, mebibyte/2, 3*mebibyte)}), robots...)
	s.requireUplinkBytes(4 * mebibyte)
}

func TestFourBuildsInTwoRepositoriesSendTheEditedFilesOfACancelledOneOnce(t *testing.T) {
	s := startSite(t)
	robots := s.startUpdatedRobots(2, fileContents{"readme.txt": {1}})
	other := s.newRobot().startAgent("--follow", "maps:stable", robots[0].formatPeersFlag())
	buildFiles := func(edit string) fileContents {
		files := fileContents{}
		for _, name := range []string{"first", "second"} {
			files[name] = insertText(testenv.GenerateContent(name, 3*mebibyte), edit, 5000, mebibyte, 2*mebibyte)
		}
		return files
	}

	s.cancelBuild(robots[0], buildFiles("1"), mebibyte)
	s.cancelBuild(robots[0], buildFiles("22"), 3*mebibyte)
	s.isUplinkSlow.Store(true)
	mapsVersion := s.pushContents("maps:stable", buildFiles("333"))
	appVersion := s.pushContents(followedTag, buildFiles("4444"))
	s.isUplinkSlow.Store(false)
	s.waitForVersion(mapsVersion, other)
	s.waitForVersion(appVersion, robots...)
	s.requireUplinkBytes(6 * mebibyte)
}

func TestFollowerOfRelease3DecodesAPlanWithInputs(t *testing.T) {
	s := startSite(t)
	s.pushContents(followedTag, fileContents{"readme.txt": {1}})
	leader := s.newRobot().startAgent()
	leader.waitForLogText("acquired the site lease")
	s.executable = testenv.BuildRelease3(t)
	follower := s.newRobot().startAgent("--follow", followedTag, leader.formatPeersFlag())
	s.waitUntil("the first image is ready", func() bool { return len(follower.getStatus().Images) > 0 })
	s.uplinkBytes.Store(0)

	content := testenv.GenerateContent("map", 4*mebibyte)
	s.cancelBuild(follower, fileContents{"map": content}, mebibyte)
	s.waitForVersion(s.pushContents(followedTag, fileContents{"map": insertText(content, "edit", 1000, 3*mebibyte)}), follower)
	leader.waitForLogText("inputs=1")
	s.requireUplinkBytes(4 * mebibyte)
}
