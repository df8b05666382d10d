package agent_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHolesNeedNoDiskSpace(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"registry", "peer", "archive", "adoption"} {
		t.Run(source, func(t *testing.T) {
			s, directory := startSite(t), t.TempDir()
			pushSparseFile := func(dataSize int) {
				writeTree(t, directory, fileSizes{"lastlog": dataSize})
				require.NoError(t, os.Truncate(filepath.Join(directory, "lastlog"), 24*mebibyte))
				s.pushSource("rootfs:"+directory, otherTag)
			}
			pushSparseFile(4)

			const usableBytes = 4 * mebibyte
			switch source {
			case "registry":
				robot := s.startSmallRobot(usableBytes)
				first := robot.pullImage(otherTag)
				pushSparseFile(1000)
				require.NotEqual(t, first.Digest, robot.pullImage(otherTag).Digest)
			case "peer":
				holder := s.newRobot().startAgent()
				expected := holder.pullImage(otherTag)
				holder.stopAgent(syscall.SIGTERM)
				plans, err := filepath.Glob(filepath.Join(holder.directory, "*", "transfers"))
				require.NoError(t, err)
				for _, path := range append(plans, filepath.Join(holder.directory, "transfers")) {
					require.NoError(t, os.RemoveAll(path))
				}
				require.Equal(t, expected.Digest, s.startSmallRobot(usableBytes, holder.startAgent().formatPeersFlag()).pullImage(otherTag).Digest)
			case "archive":
				archive := t.TempDir()
				s.runAdmin("archive", "save", otherTag, archive)
				s.runAdmin("archive", "load", archive, "--data-dir", s.startSmallRobot(usableBytes).directory)
			case "adoption":
				s.runAdmin("adopt", "rootfs:"+directory, "--data-dir", s.startSmallRobot(usableBytes).directory)
			}
		})
	}
}

func TestUpdateOfASparseExecutableNeedsNoSpaceForHoles(t *testing.T) {
	s, directory := startSite(t), t.TempDir()
	content, err := os.ReadFile("/bin/true")
	require.NoError(t, err)
	pushExecutable := func(suffix string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "program"), append(content, suffix...), 0o600))
		require.NoError(t, os.Truncate(filepath.Join(directory, "program"), 33*mebibyte))
		s.pushSource("rootfs:"+directory, otherTag)
	}
	pushExecutable("first")
	robot := s.startSmallRobot(4 * mebibyte)
	first := robot.pullImage(otherTag)

	pushExecutable("other")
	require.NotEqual(t, first.Digest, robot.pullImage(otherTag).Digest)
}
