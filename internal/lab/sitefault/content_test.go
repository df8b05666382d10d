package sitefault_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/defect"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/link"
)

func TestUpdateSurvivesLossOfOnlyRobotWithBase(t *testing.T) {
	s := startSite(t, 2)
	s.cutPower(s.robots[0])
	s.releaseImage(fileSizes{"library": 4 * mebibyte, "model": 3 * mebibyte})
	s.requireImage(s.robots[1])
	// The robot that missed a version returns when its peer has started the next one.
	s.releaseImage(fileSizes{"library": 4 * mebibyte, "model": 3*mebibyte + 2*changeBytes})
	s.waitForPayload(mebibyte)
	s.restorePower(s.robots[0])
	s.findLeader(1)
	s.waitForPayload(changeBytes * 3 / 2)
	s.waitForReplica(s.robots[0], changeBytes)
	s.cutPower(s.robots[1])
	s.requireImage(s.robots[0])
	s.requirePayload(2*changeBytes + mebibyte)
}

func TestNewPlanWaitsForHolderOfPreviousVersion(t *testing.T) {
	s := startSite(t, 1)
	holder := s.robots[0]
	s.cutPower(holder)
	s.releaseImage(newBuild)
	s.waitForStall(s.startRobot(""), "hold files of this update: "+holder.Name)
	s.restorePower(holder)
	s.requireImage(s.robots...)
	s.requirePayload(changeBytes)
}

func TestBytesAfterHolderTimeoutAreCounted(t *testing.T) {
	s := startSite(t, 1)
	require.Zero(t, s.getStatus(s.robots[0]).RepeatedBytes)
	s.cutPower(s.robots[0])
	successor := s.startRobot("", "--holder-timeout", "2s")
	s.requireImage(successor)
	require.InEpsilon(t, 4*mebibyte, s.getStatus(successor).RepeatedBytes, 0.01)
}

func TestCorruptStoredSegmentIsDownloadedAgain(t *testing.T) {
	s := startSite(t, 1)
	r, _ := s.startUpdate()
	s.cutPower(r)
	corruptCount := testenv.CorruptFiles(t, filepath.Join(r.DataDirectory, "agent/transfers/v1/parts/*"))
	s.restorePower(r)
	s.requireImage(r)
	s.requirePayload(changeBytes + mebibyte + corruptCount<<16)
}

func TestCorruptPeerIsSkipped(t *testing.T) {
	s := newSite(t, buildDefectiveWisp)
	s.startRobot("")
	s.findLeader(0)
	s.startRobot(defect.CorruptResponses)
	s.installOldBuild()
	s.startUpdate()
	s.startRobot("") // It copies segments and bases from both peers.
	s.requireImage(s.robots...)
	s.requireImage(s.startRobot("")) // It copies whole files.
	s.requirePayload(changeBytes)
}

func TestCorruptLeaderIsReplaced(t *testing.T) {
	s := newSite(t, buildDefectiveWisp)
	s.startRobot(defect.CorruptResponses)
	s.findLeader(0)
	s.startRobot("")
	s.startRobot("")
	s.installOldBuild()
	s.requirePayload(2 * 4 * mebibyte)
}

func TestRobotWithOlderCodecsTakesOver(t *testing.T) {
	s := newSite(t, buildDefectiveWisp)
	s.startRobot("")
	s.findLeader(0)
	s.startRobot(defect.OlderCodecs + "," + defect.FailingDeltaDecoder)
	s.installOldBuild()
	leader, followers := s.startUpdate()
	s.cutPower(leader)
	s.requireImage(followers...)
	s.requirePayload(4*mebibyte + changeBytes + mebibyte)
	require.NotContains(t, s.readLog(followers[0]), "decoder failure")
}

func TestDecoderDefectFallsBackToWholeFiles(t *testing.T) {
	s := newSite(t, buildDefectiveWisp)
	s.startRobot(defect.FailingDeltaDecoder)
	s.startRobot(defect.FailingDeltaDecoder)
	s.installOldBuild()
	s.releaseImage(fileSizes{"library": 4*mebibyte + 1000})
	s.requireImage(s.robots...)
	s.requirePayload(4 * mebibyte)
	require.Contains(t, s.readLog(s.robots[0]), "decoder failure")
}

func TestRobotsWithClockIn1970EnrollAndUpdate(t *testing.T) {
	// Only the processes that start after the link is replaced have the wrong clock.
	executable := filepath.Join(t.TempDir(), "wisp")
	s := newSite(t, func(t testing.TB) string {
		require.NoError(t, os.Symlink(testenv.BuildWisp(t), executable))
		return executable
	})
	require.NoError(t, os.Rename(buildWispWithClockIn1970(t), executable))
	s.startRobot("")
	s.startRobot("")
	s.installOldBuild()
	s.requirePayload(4 * mebibyte)
	require.Contains(t, s.readLog(s.robots[0]), "1970-01-0")
}

func TestWipedRobotDoesNotWaitForItsFormerIdentity(t *testing.T) {
	s := startSite(t, 1, "--holder-timeout", "1h")
	r := s.robots[0]
	s.cutPower(r)
	require.NoError(t, r.disk.WipeFilesystem())
	s.restorePower(r)
	s.requireImage(r)
}

func TestLeaderCopiesBasesOnce(t *testing.T) {
	t.Parallel()
	const baseSize, otherTag = 6 * mebibyte, "app:other"
	s := newSiteWithLinks(t, selectWisp, link.Conditions{}, link.LANConfig{Conditions: link.Conditions{BitsPerSecond: 100e6}}, testTimeout)
	bases := fileSizes{}
	for index := range 24 {
		bases[fmt.Sprint("file-", index)] = baseSize / 24
	}
	other := s.pushImage(otherTag, bases)
	s.releaseImage(fileSizes{"small": 1})
	leader := s.startRobot("")
	s.findLeader(0)
	holder := s.startRobot("", "--follow", otherTag)
	require.NoError(t, holder.WaitForImage(s.lifetime, other))
	s.requireImage(leader, holder)

	files, initialBytes := fileSizes{"added": 300_000}, holder.Host.CountSentBytes()
	for path, size := range bases {
		files[path] = size + 10
	}
	s.releaseImage(files)
	s.requireImage(leader, holder)
	require.InEpsilon(t, baseSize, holder.Host.CountSentBytes()-initialBytes, 0.3)
}
