package agent_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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
	s.waitForUplinkBytes(s.uplinkBytes.Load() + 2*mebibyte)

	// How much of z-dump arrives depends on how soon the robot switches, so both limits start from what it has stored.
	r.stopAgent(syscall.SIGKILL)
	partPattern := filepath.Join(r.directory, "agent/transfers/*/parts/*")
	storedBytes := countStoredBytes(t, partPattern, files)
	s.requireUplinkBytes(storedBytes + countStoredBytes(t, partPattern, fileSizes{"z-dump": cancelledFiles["z-dump"]}) + mebibyte)

	corruptCount := testenv.CorruptFiles(t, partPattern)
	s.isUplinkSlow.Store(false)
	s.requireImage(followedTag, digest, files, r.startAgent("--follow", followedTag))
	require.NotContains(t, readLog(), "base is unusable")
	s.requireUplinkBytes((3+12)*mebibyte - storedBytes + corruptCount*protocol.SegmentSize)
}

// countStoredBytes returns the size of the whole segments, in the parts that match partPattern, that have content of files.
func countStoredBytes(t *testing.T, partPattern string, files fileSizes) (byteCount int64) {
	t.Helper()
	var content []byte
	for path, size := range files {
		content = append(content, testenv.GenerateContent(path, size)...)
	}
	paths, err := filepath.Glob(partPattern)
	require.NoError(t, err)
	for _, path := range paths {
		part, err := os.ReadFile(path)
		require.NoError(t, err)
		for segment := range slices.Chunk(part, protocol.SegmentSize) {
			if len(segment) == protocol.SegmentSize && bytes.Contains(content, segment[protocol.SegmentSize/2:][:32]) {
				byteCount += protocol.SegmentSize
			}
		}
	}
	return byteCount
}
