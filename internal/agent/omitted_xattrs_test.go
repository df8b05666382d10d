package agent_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestRobotAndFleetStatusNameAnOmittedXattr(t *testing.T) {
	const expected = `the filesystem of mounts omits the xattr "user.large" of "file"`
	s := startSite(t)
	robot, source := s.newRobot(), filepath.Join(testenv.CreateLoopFilesystem(t, "16M", "-O", "ea_inode").MountPoint, "tree")
	robot.directory = testenv.CreateLoopFilesystem(t, "64M", "-O", "^ea_inode").MountPoint
	t.Cleanup(func() { robot.stopAgent(syscall.SIGKILL) })
	require.NoError(t, os.Mkdir(source, 0o755))
	writeTree(t, source, fileSizes{"file": 1})
	require.NoError(t, unix.Setxattr(source+"/file", "user.large", make([]byte, 8000), 0))
	s.runAdmin("push", "--allow-large-xattrs", "rootfs:"+source, followedTag)

	robot.startAgent("--follow", followedTag)
	s.runAdmin("rollout", "wait", followedTag, "--timeout", "1m") // The omission must not hold back a rollout.
	s.waitUntil("the fleet's status has the omission", func() bool {
		return strings.Contains(s.runAdmin("fleet", "status"), "up to date; warning: "+followedTag+": "+expected)
	})
	robot.stopAgent(syscall.SIGTERM)
	require.Contains(t, s.runAdmin("status", "--data-dir", robot.directory), expected)

	files := fileSizes{"file": 1}
	s.requireImage(followedTag, s.pushImage(followedTag, files), files, robot.startAgent("--follow", followedTag))
	require.Empty(t, robot.getStatus().Images[0].OmittedXattrs)
	s.waitUntil("the fleet's status has no warning", func() bool { return s.getFleetStatus().Robots[0].Warning == "" })
}
