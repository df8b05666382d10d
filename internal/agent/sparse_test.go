package agent_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/gpu/gputest"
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

func TestSparseExecutableWithGPUCodeOrSeveralBasesNeedsNoSpaceForHoles(t *testing.T) {
	t.Parallel()
	data := make([]byte, 2*mebibyte)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It cannot fail.
	buildExecutable := func(section string, content []byte) []byte {
		return gputest.BuildELF(gputest.Section{Name: section, Data: content})
	}
	for name, versions := range map[string][2]map[string][]byte{
		"several bases": {
			{"first": buildExecutable(".data", data[:mebibyte]), "second": buildExecutable(".data", data[mebibyte:])},
			{"program": buildExecutable(".data", data)},
		},
		"GPU code": {
			{"program": buildExecutable(".nv_fatbin", gputest.GenerateFatbins(2000, 0))},
			{"program": buildExecutable(".nv_fatbin", gputest.GenerateFatbins(2000, 1))},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t)
			pushSparseFiles := func(files map[string][]byte) {
				directory := t.TempDir()
				for path, content := range files {
					require.NoError(t, os.WriteFile(filepath.Join(directory, path), content, 0o600))
				}
				if files["program"] != nil {
					require.NoError(t, os.Truncate(filepath.Join(directory, "program"), 33*mebibyte))
				}
				s.pushSource("rootfs:"+directory, otherTag)
			}
			pushSparseFiles(versions[0])
			robot := s.startSmallRobot(16 * mebibyte)
			robot.pullImage(otherTag)

			pushSparseFiles(versions[1])
			robot.pullImage(otherTag)
		})
	}
}
