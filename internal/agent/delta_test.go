package agent_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// extendedBuild appends to one file of firstBuild and adds another.
var extendedBuild = fileSizes{"base": 2 * mebibyte, "first": mebibyte + 3000, "empty": 0, "added": 1000}

func TestUpdateCostsWhatDiffReports(t *testing.T) {
	s := startSite(t)
	robots := s.startAgents(2)
	s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, robots...)
	extended := s.pushImage("app:next", extendedBuild)

	diff := decodeJSON[protocol.ImageDiff](t, s.runAdmin("diff", followedTag, "app:next", "--json", "--limit=1"))
	require.InDelta(t, 4200, diff.DownloadBytes, 200)
	require.Equal(t, 2, diff.ChangedFileCount)
	require.Len(t, diff.Files, 1)
	require.Equal(t, "first", diff.Files[0].BasePath)
	require.Regexp(t, `3\.0 kB +1\.1 MB +delta +/first +same path +-\n.* /added +none +.*\n$`, s.runAdmin("diff", followedTag, "app:next"))
	require.Contains(t, s.runAdmin("diff", followedTag, followedTag, "--json"), `"files":[]`)
	s.runAdmin("diff", followedTag, "app:next", "--max-bytes=5kB")
	_, err := s.runCommand(s.cluster.Nodes[0].Endpoint, s.cluster.AdminToken, "diff", followedTag, "app:next", "--max-bytes=3kB")
	require.ErrorContains(t, err, "exceeds --max-bytes of 3000 bytes")

	s.uplinkBytes.Store(0)
	s.moveTag(extended)
	s.requireImage(followedTag, extended, extendedBuild, robots...)
	s.requireUplinkBytes(diff.DownloadBytes)
}

func TestUpdateSucceedsWhenTheOnlyBaseIsCorrupt(t *testing.T) {
	s := startSite(t)
	robot := s.startAgents(1)[0]
	s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, robot)
	robot.corruptFile("first", mebibyte)
	s.uplinkBytes.Store(0)
	s.requireImage(followedTag, s.pushImage(followedTag, extendedBuild), extendedBuild, robot)
	// The repair of the old image and the new file may each need a download.
	s.requireUplinkBytes(2 * mebibyte)
}

func TestUpdateRestoresReusedFileThatWasDeleted(t *testing.T) {
	for robotCount, uplinkBytes := range map[int]int64{1: 3 * mebibyte, 2: mebibyte} {
		t.Run(strconv.Itoa(robotCount), func(t *testing.T) {
			s := startSite(t)
			robots := s.startAgents(robotCount)
			s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, robots...)
			require.NoError(t, immutable.RemoveAll(robots[0].getObjectPath("base", 2*mebibyte)))
			s.uplinkBytes.Store(0)
			s.requireImage(followedTag, s.pushImage(followedTag, secondBuild), secondBuild, robots...)
			s.requireUplinkBytes(uplinkBytes)
		})
	}
}

func TestEachBuildIsADeltaAgainstThePreviousOne(t *testing.T) {
	s := startSite(t)
	const buildCount, editSize = 8, 256 << 10
	r, directory, content := s.startAgents(1)[0], t.TempDir(), testenv.GenerateContent("map", buildCount*editSize)
	for build := range buildCount {
		copy(content[build*editSize:], testenv.GenerateContent(build, editSize))
		// The setting alternates, so the build before the previous one has more equal files.
		for name, data := range map[string][]byte{"map": content, "setting": {byte(build % 2)}} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), data, 0o644))
		}
		digest := s.pushSource("rootfs:"+directory, followedTag)
		require.Equal(t, digest, r.pullImage(followedTag).Digest)
		if build == 0 {
			s.uplinkBytes.Store(0)
		}
		s.requireUplinkBytes(editSize)
	}
}

func TestEditedFilesUseTheirClosestHeldVersion(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		fileCount int
		// seeds and settings have one element for each build.
		seeds    []int
		settings string
	}{"reverted file": {1, []int{0, 1, 0}, "aaa"}, "small files": {50, []int{0, 1, 1}, "aba"}} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t)
			r, directory := s.startAgents(1)[0], t.TempDir()
			for build, seed := range testCase.seeds {
				require.NoError(t, os.WriteFile(filepath.Join(directory, "setting"), []byte{testCase.settings[build]}, 0o644))
				for index := range testCase.fileCount {
					content := append(testenv.GenerateContent(1000*seed+index, mebibyte/testCase.fileCount), byte(build))
					require.NoError(t, os.WriteFile(filepath.Join(directory, strconv.Itoa(index)), content, 0o644))
				}
				s.uplinkBytes.Store(0)
				require.Equal(t, s.pushSource("rootfs:"+directory, followedTag), r.pullImage(followedTag).Digest)
			}
			s.requireUplinkBytes(0)
		})
	}
}

func TestPartlyRevertedFileUsesItsEarlierVersion(t *testing.T) {
	s := startSite(t)
	r, directory := s.startAgents(1)[0], t.TempDir()
	for build, seed := range []int{1, 2, 1} {
		content := append(testenv.GenerateContent(0, mebibyte), testenv.GenerateContent(seed, mebibyte/2)...)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "map"), append(content, byte(build)), 0o644))
		s.uplinkBytes.Store(0)
		require.Equal(t, s.pushSource("rootfs:"+directory, followedTag), r.pullImage(followedTag).Digest)
	}
	s.requireUplinkBytes(0)
}
