package agent_test

import (
	"archive/tar"
	"bytes"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

var (
	firstBuild  = fileSizes{"base": 2 * mebibyte, "first": mebibyte, "empty": 0}
	secondBuild = fileSizes{"base": 2 * mebibyte, "second": mebibyte}
	// largeBuild adds one file to firstBuild, so an interruption is in the middle of that file.
	largeBuild = fileSizes{"base": 2 * mebibyte, "large": 16 * mebibyte}
)

func TestUpdateJoinAndRollbackTransferEachFileOnce(t *testing.T) {
	s := startSite(t)
	robots := s.startAgents(4)
	first := s.pushImage(followedTag, firstBuild)
	s.requireImage(followedTag, first, firstBuild, robots...)
	s.requireUplinkBytes(3 * mebibyte)

	second := s.pushImage(followedTag, secondBuild)
	s.requireImage(followedTag, second, secondBuild, robots...)
	s.requireUplinkBytes(mebibyte)

	// This robot knows no peer, so it learns the leader's address from the registry.
	robots = append(robots, s.newRobot().startAgent("--follow", followedTag))
	s.requireImage(followedTag, second, secondBuild, robots[4])
	s.requireUplinkBytes(0)

	s.moveTag(first)
	s.requireImage(followedTag, first, firstBuild, robots...)
	s.requireUplinkBytes(0)
	for _, r := range robots {
		require.Equal(t, uint64(3), r.getStatus().Images[0].Sequence)
		require.Zero(t, r.stopAgent(syscall.SIGTERM))
	}
}

// startLargeUpdate returns robots that hold firstBuild and have received a quarter of largeBuild.
func (s *testSite) startLargeUpdate(robotCount int) (robots []*testRobot, first, large object.Digest) {
	s.Helper()
	robots = s.startAgents(robotCount)
	first, large = s.pushImage(followedTag, firstBuild), s.pushImage("app:large", largeBuild)
	s.requireImage(followedTag, first, firstBuild, robots...)
	s.uplinkBytes.Store(0)
	s.isUplinkSlow.Store(true)
	s.moveTag(large)
	s.waitForUplinkBytes(4 * mebibyte)
	return robots, first, large
}

func TestLeaderFailureCostsOneWindow(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP, "shutdown": syscall.SIGTERM} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t)
			robots, _, large := s.startLargeUpdate(3)
			require.NoError(t, robots[0].process.Process.Signal(signal))
			s.isUplinkSlow.Store(false)
			s.requireImage(followedTag, large, largeBuild, robots[1:]...)
			if signal == syscall.SIGSTOP {
				require.NoError(t, robots[0].process.Process.Signal(syscall.SIGCONT))
			} else {
				robots[0].stopAgent(signal)
				robots[0].startAgent("--follow", followedTag)
			}
			s.requireImage(followedTag, large, largeBuild, robots[0])
			s.requireUplinkBytes(17 * mebibyte)
			s.waitUntil("the old leader follows", func() bool { return !robots[0].getStatus().IsSiteLeader })
		})
	}
}

func TestRestartedRobotFinishesUpdateAfterTagMoved(t *testing.T) {
	s := startSite(t)
	newestBuild := fileSizes{"added": mebibyte, "base": 2 * mebibyte, "large": 16 * mebibyte}
	newest := s.pushImage("app:newest", newestBuild)
	skipped := s.pushImage("app:skipped", fileSizes{"skipped": 4 * mebibyte})
	robots, _, _ := s.startLargeUpdate(1)
	s.moveTag(skipped)
	s.moveTag(newest)
	s.waitForUplinkBytes(8 * mebibyte)
	robots[0].stopAgent(syscall.SIGKILL)
	s.isUplinkSlow.Store(false)
	s.requireImage(followedTag, newest, newestBuild, robots[0].startAgent("--follow", followedTag))
	s.requireUplinkBytes((16 + 1 + 1) * mebibyte)
}

func TestRollbackCancelsUpdateAndKeepsItsBytes(t *testing.T) {
	s := startSite(t)
	robots, first, large := s.startLargeUpdate(2)
	s.moveTag(first)
	for _, r := range robots {
		s.waitUntil("the rollback is ready", func() bool {
			status := r.getStatus()
			return status.Images[0].Sequence == 3 && len(status.Updates) == 0
		})
	}
	require.Less(t, s.uplinkBytes.Load(), int64(16*mebibyte))
	s.isUplinkSlow.Store(false)
	s.moveTag(large)
	s.requireImage(followedTag, large, largeBuild, robots...)
	s.requireUplinkBytes(16 * mebibyte)
}

func TestRollbackCancelsUpdateAtSiteWithoutThatVersion(t *testing.T) {
	s := startSite(t)
	withdrawnBuild := fileSizes{"withdrawn": 64 * mebibyte}
	first := s.pushImage(followedTag, firstBuild)
	s.pushImage(followedTag, withdrawnBuild)
	s.isUplinkSlow.Store(true)
	robots := s.startAgents(1)
	s.waitForUplinkBytes(mebibyte)
	s.moveTag(first)
	s.requireImage(followedTag, first, firstBuild, robots...)
	require.Less(t, s.uplinkBytes.Load(), int64(withdrawnBuild["withdrawn"]))
}

func TestFilesOfDeletedVersionAreReused(t *testing.T) {
	s := startSite(t)
	robots := s.startAgents(3)
	deleted := s.pushImage("old:1", firstBuild)
	robots[2].pullImage("old:1")
	s.runAdmin("tag", "delete", "old:1")
	s.runAdmin("image", "delete", "old@"+deleted.String())
	s.requireUplinkBytes(3 * mebibyte)
	s.requireImage(followedTag, s.pushImage(followedTag, secondBuild), secondBuild, robots...)
	s.requireUplinkBytes(mebibyte)
}

func TestSiteWithoutUplinkSpreadsImage(t *testing.T) {
	s := startSite(t)
	robots := s.startAgents(2)
	robots[1].stopAgent(syscall.SIGKILL)
	first := s.pushImage(followedTag, firstBuild)
	s.requireImage(followedTag, first, firstBuild, robots[0])
	robots[0].stopAgent(syscall.SIGKILL)
	s.cluster.Nodes[0].Stop()

	robots[0].startAgent()
	robots[1].startAgent("--follow", followedTag, robots[0].formatPeersFlag())
	s.requireImage(followedTag, first, firstBuild, robots...)
	_, err := robots[1].runCommand("pull", followedTag)
	require.ErrorContains(t, err, "registry is unreachable", "a pull must not use the stored record")
	require.Contains(t, robots[0].getStatus().StallReason, "registry is unreachable")
}

func TestUnreachableHolderPostponesDownload(t *testing.T) {
	s := startSite(t)
	holder := s.newRobot().startAgent("--follow", followedTag, "--name", "holder-1")
	s.isUplinkSlow.Store(true)
	large := s.pushImage(followedTag, largeBuild)
	s.waitForUplinkBytes(6 * mebibyte)
	holder.stopAgent(syscall.SIGKILL)
	s.isUplinkSlow.Store(false)

	successor := s.newRobot().startAgent("--follow", followedTag)
	s.waitUntil("the successor names the holder", func() bool { return strings.Contains(successor.getStatus().StallReason, "holder-1") })
	holder.startAgent("--name", "holder-1", successor.formatPeersFlag())
	s.requireImage(followedTag, large, largeBuild, successor)
	s.requireUplinkBytes((18 + 1) * mebibyte)
}

// writeLayout returns a push source with one image for each architecture.
func writeLayout(t *testing.T, builds map[string]fileSizes) string {
	t.Helper()
	var index v1.ImageIndex = empty.Index
	for architecture, files := range builds {
		contents := fstest.MapFS{}
		for path, size := range files {
			contents[path] = &fstest.MapFile{Data: testenv.GenerateContent(path, size), Mode: 0o644}
		}
		var archive bytes.Buffer
		writer := tar.NewWriter(&archive)
		require.NoError(t, writer.AddFS(contents))
		require.NoError(t, writer.Close())
		config := &v1.ConfigFile{OS: "linux", Architecture: architecture, RootFS: v1.RootFS{Type: "layers"}}
		image, err := mutate.ConfigFile(empty.Image, config)
		require.NoError(t, err)
		image, err = mutate.AppendLayers(image, static.NewLayer(archive.Bytes(), types.OCIUncompressedLayer))
		require.NoError(t, err)
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: config.Platform()}})
	}
	path, err := layout.Write(t.TempDir(), empty.Index)
	require.NoError(t, err)
	require.NoError(t, path.AppendIndex(index, layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": "all"})))
	return "oci:" + string(path) + ":all"
}

func TestLeaderDownloadsOtherReferencesAndPlatforms(t *testing.T) {
	s := startSite(t)
	leader := s.startAgents(1)[0]
	builds := map[string]fileSizes{"amd64": firstBuild, "arm64": secondBuild}
	digest := s.pushSource(writeLayout(t, builds), "maps:1")
	byDigest := "maps@" + digest.String()
	amd64Robot := s.newRobot().startAgent("--follow", "maps:1", "--platform", "linux/amd64", leader.formatPeersFlag())
	arm64Robot := s.newRobot().startAgent("--follow", byDigest, "--platform", "linux/arm64", leader.formatPeersFlag())
	otherRobot := s.newRobot().startAgent("--follow", "maps:1", "--platform", "linux/riscv64", leader.formatPeersFlag())
	s.requireImage("maps:1", digest, builds["amd64"], amd64Robot)
	s.requireImage(byDigest, digest, builds["arm64"], arm64Robot)
	s.requireUplinkBytes(4 * mebibyte)
	require.Empty(t, leader.getStatus().Images)
	s.waitUntil("the missing platform is reported", func() bool { return strings.Contains(otherRobot.getStatus().StallReason, "linux/riscv64") })
}
