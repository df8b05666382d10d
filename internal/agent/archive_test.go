package agent_test

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/wisp-registry/wisp/internal/base/relay"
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

func TestArchiveLoadWithoutAnAgentTakesTheBaseFromPeers(t *testing.T) {
	s := startSite(t)
	robots := s.startAgents(2)
	robots[1].stopAgent(syscall.SIGTERM)
	first := s.pushImage(followedTag, firstBuild)
	s.requireImage(followedTag, first, firstBuild, robots[0])
	robots[0].stopAgent(syscall.SIGTERM)
	second := s.pushImage(followedTag, extendedBuild)
	directory, _ := s.saveArchive("--base", "app@"+first.String())

	holderAddress := robots[0].startAgent().getStatus().Addresses[0]
	s.waitUntil("the holder leads", func() bool { return robots[0].getStatus().IsSiteLeader })
	slowAddress, err := relay.Listen(t.Context(), "127.0.0.1:0", func(connection net.Conn) {
		time.Sleep(300 * time.Millisecond)
		relay.ForwardConnection(connection, holderAddress, robots[1].forwardBytes, robots[1].forwardBytes)
	})
	require.NoError(t, err)
	_, err = robots[1].runCommand("archive", "load", directory, "--peers", strings.TrimPrefix(slowAddress, "https://"))
	require.NoError(t, err)
	s.requireImage(followedTag, second, extendedBuild, robots[1])
}

func TestArchiveOfAPinnedSiteOutlastsCollections(t *testing.T) {
	s := startSite(t)
	s.pushImage(followedTag, fileSizes{"pinned": 100})
	s.runAdmin("rollout", "pin", followedTag, "--site", "depot")
	robot := s.newRobot().startAgent("--follow", followedTag, "--disk-budget", "0")
	robot.pullImage(followedTag)
	digest := s.pushImage(followedTag, firstBuild)
	directory, _ := s.saveArchive()
	s.runAdmin("archive", "load", directory, "--data-dir", robot.directory)

	for index := range 20 { // An adopted image is kept for 16.
		s.pushImage(otherTag, fileSizes{"setting": 100 + index})
		robot.pullImage(otherTag)
	}
	s.uplinkBytes.Store(0)
	s.runAdmin("rollout", "unpin", followedTag, "--site", "depot")
	s.requireImage(followedTag, digest, firstBuild, robot)
	s.requireUplinkBytes(0)
}

func TestArchiveCarriesAKeyRotationToASiteWithoutUplink(t *testing.T) {
	s := startSite(t)
	robots := s.startAgents(2)
	for _, robot := range robots {
		robot.isUplinkDown.Store(true)
	}
	restartNode := func() {
		s.cluster.Nodes[0].Stop()
		require.NoError(t, s.cluster.Nodes[0].Start(t.Context()))
		s.waitUntil("the node answers", func() bool {
			_, err := s.runCommand(s.registryEndpoint, s.cluster.AdminToken, "token", "list")
			return err == nil
		})
	}
	restartNode() // It closes the open connections.
	s.runAdmin("keys", "rotate", "--cluster-dir", filepath.Join(s.clusterDirectory, "config"))
	restartNode()

	digest := s.pushImage(followedTag, firstBuild)
	directory, _ := s.saveArchive()
	s.runAdmin("archive", "load", directory, "--data-dir", robots[1].directory)
	s.requireImage(followedTag, digest, firstBuild, robots...)
}

func TestPeersGetAnArchiveThatTheContainerRuntimeRefuses(t *testing.T) {
	s := startSite(t)
	digest := s.pushImage(followedTag, firstBuild)
	directory, _ := s.saveArchive()
	loader := s.newRobot().startAgent("--docker-address", filepath.Join(t.TempDir(), "absent.sock"))
	_, err := loader.runCommand("archive", "load", directory)
	require.Error(t, err)

	s.requireImage(followedTag, digest, firstBuild, s.newRobot().startAgent("--follow", followedTag, loader.formatPeersFlag()))
	s.requireUplinkBytes(0)
}
