package agent_test

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

const (
	// copiedFileSize differs from the size of every other file of a robot.
	copiedFileSize = 3*mebibyte + 17
	videoSize      = 16 * mebibyte
)

func (r *testRobot) hasFileOfSize(size int64) (found bool) {
	_ = filepath.WalkDir(r.directory, func(_ string, entry fs.DirEntry, err error) error { // The agent moves files meanwhile.
		if err == nil {
			info, err := entry.Info()
			found = found || (err == nil && info.Size() == size)
		}
		return nil
	})
	return found
}

// startUpdateWithCopiedFile returns a leader that has copied content for a running update, from an image whose only robot has left.
func (s *testSite) startUpdateWithCopiedFile(content []byte, arguments ...string) (leader *testRobot) {
	readme := fileContents{"readme.txt": {1}}
	appVersion, toolsVersion := s.pushContents(followedTag, readme), s.pushContents("tools:stable", fileContents{"readme.txt": {2}})
	leader = s.newRobot().startAgent(arguments...)
	s.waitForVersion(appVersion, leader)
	s.waitForVersion(toolsVersion, leader)
	holder := s.newRobot().startAgent("--follow", "maps:stable", leader.formatPeersFlag())
	s.waitForVersion(s.pushContents("maps:stable", fileContents{"map": content}), holder)

	s.uplinkBytes.Store(0)
	s.isUplinkSlow.Store(true)
	s.pushContents(followedTag, fileContents{"map": content, "video": testenv.GenerateContent("video", videoSize)})
	s.waitUntil("the leader has copied the file", func() bool { return leader.hasFileOfSize(copiedFileSize) })
	s.upstreamMutex.Lock()
	defer s.upstreamMutex.Unlock()
	holder.stopAgent(syscall.SIGKILL)
	s.waitUntil("the holder has left", func() bool { return leader.getStatus().PeerCount == 0 })
	return leader
}

func TestCopiedFileOfAnAbsentRobotsImageIsABaseAfterItsUpdateIsCancelled(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"same process": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			s, content := startSite(t), testenv.GenerateContent("map", copiedFileSize)
			arguments := []string{"--follow", followedTag, "--follow", "tools:stable"}
			leader := s.startUpdateWithCopiedFile(content, arguments...)

			sequence := leader.getStatus().Images[0].Sequence
			s.upstreamMutex.Lock()
			s.runAdmin("rollout", "rollback", followedTag)
			s.upstreamMutex.Unlock()
			s.waitUntil("the leader has rolled back", func() bool { return leader.getStatus().Images[0].Sequence == sequence+2 })
			if isRestarted {
				leader.stopAgent(syscall.SIGKILL)
				leader.startAgent(arguments...)
			}

			s.uplinkBytes.Store(0)
			s.waitForVersion(s.pushContents("tools:stable", fileContents{"map": insertText(content, "edit", 1000, mebibyte)}), leader)
			s.requireUplinkBytes(mebibyte) // The rest of a window of the cancelled update may still arrive.
		})
	}
}

func TestCopiedFileOfAnAbsentRobotsImageIsABaseDuringItsUpdate(t *testing.T) {
	s, content := startSite(t), testenv.GenerateContent("map", copiedFileSize)
	leader := s.startUpdateWithCopiedFile(content, "--follow", followedTag, "--follow", "tools:stable")

	s.upstreamMutex.Lock()
	version := s.pushContents("tools:stable", fileContents{"map": insertText(content, "edit", 1000, mebibyte)})
	s.upstreamMutex.Unlock()
	s.waitForVersion(version, leader)
	s.isUplinkSlow.Store(false)
	s.waitUntil("the other update is ready", func() bool { return leader.getStatus().Images[0].Sequence == 2 })
	s.requireUplinkBytes(videoSize)
}
