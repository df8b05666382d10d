package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestPlanWithBasesFromACancelledBuildIsResumedAfterARestartWithCorruptSegments(t *testing.T) {
	s := startSite(t)
	r := s.newRobot().startAgent("--follow", followedTag)
	s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, r)
	readLog := func() string {
		content, err := os.ReadFile(r.logPath)
		require.NoError(t, err)
		return string(content)
	}

	files := fileSizes{"a-library": 3*mebibyte + 64, "added": 12 * mebibyte}
	digest := s.pushImage("app:second", files)
	cancelledFiles := fileSizes{"z-dump": 64 * mebibyte, "a-library": 3 * mebibyte}
	for index := range 12_000 { // They need about 100 manifest pages that the site lacks.
		cancelledFiles[fmt.Sprint("empty-", index)] = 0
	}
	cancelled := s.pushImage("app:cancelled", cancelledFiles)
	s.uplinkBytes.Store(0)
	s.isUplinkSlow.Store(true)
	s.moveTag(cancelled)
	s.waitForUplinkBytes(mebibyte)
	s.moveTag(digest)
	s.waitUntil("a plan with inputs is open", func() bool { return strings.Contains(readLog(), "inputs=1") })
	s.uplinkBytes.Store(0)
	s.waitForUplinkBytes(2 * mebibyte)

	r.stopAgent(syscall.SIGKILL)
	corruptCount := testenv.CorruptFiles(t, filepath.Join(r.directory, "agent/transfers/*/parts/*"))
	s.isUplinkSlow.Store(false)
	s.requireImage(followedTag, digest, files, r.startAgent("--follow", followedTag))
	require.NotContains(t, readLog(), "base is unusable")
	s.requireUplinkBytes((12+1)*mebibyte + corruptCount*protocol.SegmentSize)
}
