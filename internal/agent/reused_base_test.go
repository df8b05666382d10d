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

	"github.com/wisp-registry/wisp/internal/agent/site"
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
	cancelledContent := testenv.GenerateContent("z-dump", cancelledFiles["z-dump"])
	neededContent := slices.Concat(testenv.GenerateContent("a-library", files["a-library"]), testenv.GenerateContent("added", files["added"]))
	s.uplinkBytes.Store(0)
	s.isUplinkSlow.Store(true)
	s.moveTag(cancelled)
	s.waitForUplinkBytes(mebibyte)
	s.moveTag(digest)
	s.waitUntil("a plan with inputs is open", func() bool { return strings.Contains(readLog(), "inputs=1") })
	killOffset := s.uplinkBytes.Load() + 2*mebibyte

	// How much of z-dump arrives depends on how soon the robot switches, so the limits start from what it has stored.
	partPattern := filepath.Join(r.directory, "agent/transfers/*/parts/*")
	s.waitUntil("the cancelled plan has stopped", func() bool { return strings.Contains(readLog(), "site.ReviewPlan") })
	partsAtSwitch := readFiles(t, partPattern)
	s.waitForUplinkBytes(killOffset)

	r.stopAgent(syscall.SIGKILL)
	parts := readFiles(t, partPattern)
	storedBytes, cancelledBytes := countStoredBytes(parts, neededContent), countStoredBytes(parts, cancelledContent)
	require.LessOrEqual(t, cancelledBytes, countStoredBytes(partsAtSwitch, cancelledContent)+site.WindowSize)
	s.requireUplinkBytes(storedBytes + cancelledBytes + mebibyte)

	corruptCount := testenv.CorruptFiles(t, partPattern)
	s.isUplinkSlow.Store(false)
	s.requireImage(followedTag, digest, files, r.startAgent("--follow", followedTag))
	require.NotContains(t, readLog(), "base is unusable")
	s.requireUplinkBytes((3+12)*mebibyte - storedBytes + corruptCount*protocol.SegmentSize)
}

func readFiles(t *testing.T, pattern string) (contents [][]byte) {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		contents = append(contents, content)
	}
	return contents
}

// countStoredBytes returns the size of the whole segments of parts that come from content.
func countStoredBytes(parts [][]byte, content []byte) (byteCount int64) {
	for _, part := range parts {
		for segment := range slices.Chunk(part, protocol.SegmentSize) {
			if len(segment) == protocol.SegmentSize && bytes.Contains(content, segment[protocol.SegmentSize/2:][:32]) {
				byteCount += protocol.SegmentSize
			}
		}
	}
	return byteCount
}
