package agent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
)

func (r *testRobot) hasImage(digest object.Digest) bool {
	for _, image := range r.getStatus().Images {
		if image.Digest == digest {
			return true
		}
	}
	return false
}

// startSlowDownload returns two robots that have received 1 MiB of files, and also follow the tag other:stable.
func (s *testSite) startSlowDownload(files fileSizes) (robots []*testRobot, digest object.Digest) {
	s.Helper()
	first := s.newRobot().startAgent("--follow", followedTag, "--follow", "other:stable")
	robots = []*testRobot{first, s.newRobot().startAgent("--follow", followedTag, "--follow", "other:stable", first.formatPeersFlag())}
	s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, robots...)

	digest = s.pushImage("app:next", files)
	s.uplinkBytes.Store(0)
	s.isUplinkSlow.Store(true)
	s.moveTag(digest)
	s.waitForUplinkBytes(mebibyte)
	return robots, digest
}

func TestUpdateOfAnotherTagOvertakesALargeOneAndSharesItsFiles(t *testing.T) {
	t.Parallel()
	largeFiles := fileSizes{"a-dump": 40 * mebibyte, "z-library": 2 * mebibyte}
	for name, files := range map[string]fileSizes{"independent": {"fix": 6}, "shared": {"z-library": 2 * mebibyte, "fix": 100_000}} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t)
			robots, large := s.startSlowDownload(largeFiles)
			s.requireImage("other:stable", s.pushImage("other:stable", files), files, robots...)
			require.False(t, robots[0].hasImage(large))

			s.isUplinkSlow.Store(false)
			s.requireImage(followedTag, large, largeFiles, robots...)
			s.requireUplinkBytes(42*mebibyte + 100_000)
		})
	}
}

func TestSupersededBuildCostsOnlyWhatHasArrivedAndWhatIsShared(t *testing.T) {
	t.Parallel()
	for name, sharedSize := range map[string]int{"independent": 0, "shared": 3 * mebibyte} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t)
			files := fileSizes{"base": 2 * mebibyte, "z-library": sharedSize, "fix": 200_000}
			robots, _ := s.startSlowDownload(fileSizes{"base": 2 * mebibyte, "a-dump": 64 * mebibyte, "z-library": sharedSize})
			digest := s.pushImage(followedTag, files)
			s.requireImage(followedTag, digest, files, robots...)
			require.Less(t, s.uplinkBytes.Load(), int64(32*mebibyte+sharedSize))
		})
	}
}

func TestPinToABuildThatHasAPartlyDownloadedFileResumesIt(t *testing.T) {
	t.Parallel()
	for name, appendedSize := range map[string]int{"equal": 0, "longer": 64} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t)
			files := fileSizes{"large": 12*mebibyte + appendedSize, "fix": 64}
			digest := s.pushImage("app:pinned", files)
			robots, _ := s.startSlowDownload(fileSizes{"large": 12 * mebibyte, "other-fix": 64})
			s.waitForUplinkBytes(4 * mebibyte)
			s.runAdmin("rollout", "pin", "app:pinned", followedTag, "--site", "depot")

			s.requireImage(followedTag, digest, files, robots...)
			s.requireUplinkBytes(12 * mebibyte)
		})
	}
}

func TestFrequentBuildsDoNotStarveALargeUpdate(t *testing.T) {
	s := startSite(t)
	newBuild := func(number int) fileSizes {
		return fileSizes{"large": 8 * mebibyte, fmt.Sprint("z-", number): 3 * site.WindowSize}
	}
	robots, _ := s.startSlowDownload(newBuild(0))
	firstSequence := robots[0].getStatus().Images[0].Sequence

	for number := 1; robots[0].getStatus().Images[0].Sequence == firstSequence; number++ {
		require.Less(t, s.uplinkBytes.Load(), int64(8*mebibyte+4*3*site.WindowSize), "build %d", number)
		s.pushImage(followedTag, newBuild(number))
		time.Sleep(200 * time.Millisecond)
	}
}
