package agent_test

import (
	"syscall"
	"testing"

	"github.com/wisp-registry/wisp/internal/agent/site"
)

func TestImageThatArrivesDuringADownloadShortensItAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	files := fileSizes{"a-library": mebibyte, "m-model": 12 * mebibyte, "z-map": 8 * mebibyte}
	for name, test := range map[string]struct {
		adopted       fileSizes
		isPushed      bool
		expectedBytes int64
	}{
		"unrelated":               {fileSizes{"other": 1}, true, 21 * mebibyte},
		"with a base":             {fileSizes{"z-map": 8*mebibyte - 64}, true, 13 * mebibyte},
		"unknown to the registry": {fileSizes{"z-map": 8 * mebibyte}, false, 13 * mebibyte},
	} {
		t.Run(name, func(t *testing.T) {
			s, directory := startSite(t), t.TempDir()
			if writeTree(t, directory, test.adopted); test.isPushed {
				s.pushSource("rootfs:"+directory, "app:adopted")
			}
			robots, digest := s.startSlowDownload(files)
			s.waitForUplinkBytes(7 * mebibyte)

			s.upstreamMutex.Lock()
			s.runAdmin("adopt", "rootfs:"+directory, "--data-dir", robots[1].directory)
			s.upstreamMutex.Unlock()
			s.requireImage(followedTag, digest, files, robots...)
			s.requireUplinkBytes(test.expectedBytes)
		})
	}
}

func TestDownloadContinuesAfterARestartWithoutTheOnlyHolderOfABase(t *testing.T) {
	t.Parallel()
	for name, addedSize := range map[string]int{"of the manifest": 0, "of a delta": 64} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t)
			r := s.newRobot().startAgent("--follow", followedTag)
			s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, r)
			holder, canaryFiles := s.newRobot().startAgent("--follow", "app:canary", r.formatPeersFlag()), fileSizes{"feature": 200_000}
			s.requireImage("app:canary", s.pushImage("app:canary", canaryFiles), canaryFiles, holder)

			files := fileSizes{"a-library": mebibyte, "feature": 200_000 + addedSize, "model": 14 * mebibyte}
			digest := s.pushImage("app:next", files)
			s.uplinkBytes.Store(0)
			s.isUplinkSlow.Store(true)
			s.moveTag(digest)
			s.waitForUplinkBytes(9 * mebibyte)
			r.stopAgent(syscall.SIGKILL)
			holder.stopAgent(syscall.SIGKILL)

			s.isUplinkSlow.Store(false)
			s.requireImage(followedTag, digest, files, r.startAgent("--follow", followedTag, "--holder-timeout", "1s"))
			s.requireUplinkBytes(15*mebibyte + 200_000 + site.WindowSize)
		})
	}
}
