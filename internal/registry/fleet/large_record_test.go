package fleet

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// buildLargeState has a long name and a distinct digest for each of the most references that a report lists.
func buildLargeState(robotIndex int) (state protocol.RobotState) {
	for index := range protocol.MaxRobotImageCount {
		reference := protocol.Reference{Repository: strings.Repeat("r", 200), Tag: fmt.Sprint(strings.Repeat("t", 120), index)}
		state.Images = append(state.Images, protocol.ImageStatus{Reference: reference, Digest: object.ComputeDigest(fmt.Append(nil, robotIndex, index))})
	}
	return state
}

func (f *testFleet) addRobots(count int) (robots []testRobot) {
	for index := range count {
		robots = append(robots, f.addRobot(fmt.Sprint("robot-", index)))
	}
	return robots
}

func TestSiteWithLargeStatesKeepsItsVersionsInUse(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	robots := f.addRobots(40)
	session := f.openSession(robots[0], 1)
	for index, robot := range robots {
		session.HandleMessage(buildReport(buildLargeState(index), robot))
	}

	require.Len(t, f.listProtectedVersions(), len(robots)*protocol.MaxRobotImageCount)
	require.Equal(t, buildLargeState(7).Images, f.getRobots()["robot-7"].Images)
}

func TestReportsThatDoNotFitStopRetentionUntilTheyDo(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	robots := f.addRobots(64)
	session := f.openSession(robots[0], 1)
	session.HandleMessage(buildReport(buildState(1), robots[0]))
	f.flushReports()

	for index, robot := range robots {
		state := buildLargeState(index)
		for imageIndex := range state.Images {
			state.Images[imageIndex].WaitReason = hex.EncodeToString(testenv.GenerateContent(fmt.Sprint(index, "/", imageIndex), 200))
		}
		session.HandleMessage(buildReport(state, robot))
	}
	require.True(t, f.getRobots()["robot-0"].IsOffline)
	versions, err := f.ListReportedVersions(t.Context())
	require.ErrorIs(t, err, metadata.ErrUnsavedReport)
	require.Equal(t, []object.Digest{{1}}, versions)

	// The last robot does not report again.
	session.HandleMessage(buildReport(buildState(2), robots[:len(robots)-1]...))
	require.Contains(t, f.listProtectedVersions(), buildLargeState(len(robots) - 1).Images[0].Digest)
}

func TestDamagedImageStaysInUse(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	robot := f.addRobot("robot")
	state := protocol.RobotState{DamagedImages: []protocol.ImageStatus{{Reference: stableTag, Digest: object.Digest{2}, ActiveDigest: object.Digest{1}}}}
	f.openSession(robot, 1).HandleMessage(buildReport(state, robot))
	require.ElementsMatch(t, []object.Digest{{1}, {2}}, f.listProtectedVersions())
}
