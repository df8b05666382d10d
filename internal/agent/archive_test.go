package agent_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func (s *testSite) saveArchive(arguments ...string) (directory string, size int64) {
	directory = s.TempDir()
	return directory, decodeJSON[struct{ Size int64 }](s, s.runAdmin(append([]string{"archive", "save", followedTag, directory, "--json"}, arguments...)...)).Size
}

func TestArchivesSeedASiteWithoutUplink(t *testing.T) {
	s := startSite(t)
	robots := s.startAgents(2)
	for _, robot := range robots {
		robot.stopAgent(syscall.SIGTERM)
		robot.isUplinkDown.Store(true)
	}
	robots[1].startAgent("--follow", followedTag, robots[0].startAgent("--follow", followedTag).formatPeersFlag())
	firstFiles, secondFiles := fileSizes{"map": 3 * mebibyte}, fileSizes{"map": 3 * mebibyte, "route": 1000}
	first := s.pushImage(followedTag, firstFiles)
	full, _ := s.saveArchive()
	second := s.pushImage(followedTag, secondFiles)
	incremental, incrementalSize := s.saveArchive("--base", "app@"+first.String())
	require.Less(t, incrementalSize, int64(2000))

	_, err := robots[0].runCommand("archive", "load", incremental)
	require.ErrorContains(t, err, "lacks its base image")
	paths, err := filepath.Glob(full + "/*")
	require.NoError(t, err)
	for _, path := range paths {
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		lastIndex := len(original) - 1
		require.NoError(t, os.WriteFile(path, append(original[:lastIndex:lastIndex], ^original[lastIndex]), 0o600))
		_, err = robots[0].runCommand("archive", "load", full)
		require.Regexp(t, "corrupt|signature", err)
		require.Empty(t, robots[0].getStatus().Images)
		require.NoError(t, os.WriteFile(path, original, 0o600))
	}

	s.runAdmin("archive", "load", full, "--data-dir", robots[0].directory)
	s.requireImage(followedTag, first, firstFiles, robots...)
	s.runAdmin("archive", "load", incremental, "--data-dir", robots[1].directory)
	s.requireImage(followedTag, second, secondFiles, robots...)
	s.runAdmin("archive", "load", full, "--data-dir", robots[0].directory)
	require.Equal(t, second, robots[0].getActiveDigest())
}

func TestOutdatedArchiveIsTheBaseOfTheRunningUpdate(t *testing.T) {
	s := startSite(t)
	s.pushImage(followedTag, fileSizes{"map": 30 * mebibyte})
	outdated, _ := s.saveArchive()
	files := fileSizes{"map": 30 * mebibyte, "route": 1000}
	digest := s.pushImage(followedTag, files)
	s.runAdmin("uplink", "set", "depot", "--mbps", "0.5")
	robots := s.startAgents(2)
	s.waitForUplinkBytes(200_000)

	s.runAdmin("archive", "load", outdated, "--data-dir", robots[1].directory)
	s.uplinkBytes.Store(0)
	s.requireImage(followedTag, digest, files, robots...)
	s.requireUplinkBytes(mebibyte)
}

func TestArchiveDoesNotOverrideAPin(t *testing.T) {
	s := startSite(t)
	pinned := s.pushImage(followedTag, fileSizes{"pinned": 100})
	s.runAdmin("rollout", "pin", followedTag, "--site", "depot")
	robot := s.newRobot().startAgent("--follow", followedTag)
	robot.pullImage(followedTag)
	robot.stopAgent(syscall.SIGTERM)
	robot.isUplinkDown.Store(true)
	robot.startAgent("--follow", followedTag)

	s.pushImage(followedTag, fileSizes{"newer": 100})
	directory, _ := s.saveArchive()
	s.runAdmin("archive", "load", directory, "--data-dir", robot.directory)
	require.Equal(t, pinned, robot.getActiveDigest())
}
