package agent_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlanWithBasesFromACancelledBuildIsResumedAfterARestart(t *testing.T) {
	s := startSite(t)
	r := s.newRobot().startAgent("--follow", followedTag)
	s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, r)
	readLog := func() string {
		content, err := os.ReadFile(r.logPath)
		require.NoError(t, err)
		return string(content)
	}

	files := fileSizes{"z-library": 3*mebibyte + 64, "added": 12 * mebibyte}
	digest := s.pushImage("app:second", files)
	cancelled := s.pushImage("app:cancelled", fileSizes{"a-dump": 64 * mebibyte, "z-library": 3 * mebibyte})
	s.uplinkBytes.Store(0)
	s.isUplinkSlow.Store(true)
	s.moveTag(cancelled)
	s.waitForUplinkBytes(mebibyte)
	s.moveTag(digest)
	s.waitUntil("a content-only plan is open", func() bool { return strings.Contains(readLog(), "mode=2") })
	s.waitForUplinkBytes(s.uplinkBytes.Load() + 2*mebibyte)

	r.stopAgent(syscall.SIGKILL)
	s.isUplinkSlow.Store(false)
	s.requireImage(followedTag, digest, files, r.startAgent("--follow", followedTag))
	require.NotContains(t, readLog(), "plan is unusable")
}
