package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestRemovedRobotIsListedOnlyAfterARestartOrAnAbsence(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		instanceBefore, instanceAfter           uint32
		absentSecondsBefore, absentSecondsAfter uint32
		isListed                                bool
	}{
		"kept running":           {instanceBefore: 7, instanceAfter: 7},
		"short absence":          {instanceBefore: 7, instanceAfter: 7, absentSecondsAfter: 20},
		"long absence":           {instanceBefore: 7, instanceAfter: 7, absentSecondsAfter: 600, isListed: true},
		"offline at the removal": {instanceBefore: 7, instanceAfter: 7, absentSecondsBefore: 20, isListed: true},
		"restarted":              {instanceBefore: 7, instanceAfter: 8, isListed: true},
		"release 2":              {isListed: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newTestFleet(t)
			leader, retired := f.addRobot("leader"), f.addRobot("retired")
			var session *Reporter
			reportInNewSession := func(instance uint32) {
				report := buildReport(buildState(1), leader, retired)
				report.Status[0].Instances, session = []uint32{1, instance}, f.openSession(leader, 1)
				session.HandleMessage(report)
				f.flushReports()
			}
			reportAbsence := func(seconds uint32) {
				if seconds > 0 {
					session.HandleMessage(protocol.LeaderMessage{Status: []protocol.StatusGroup{{Robots: []string{"retired"}, State: protocol.RobotState{IsOffline: true}, AbsentSeconds: seconds}}})
					f.flushReports()
				}
				require.NoError(t, f.sites.mirror.Sync(t.Context()))
			}

			reportInNewSession(testCase.instanceBefore)
			reportAbsence(testCase.absentSecondsBefore)
			_, err := f.removeRobot(t.Context(), protocol.RobotRequest{Site: "depot", Robot: "retired"})
			require.NoError(t, err)
			require.NotContains(t, f.getRobots(), "retired")
			reportAbsence(testCase.absentSecondsAfter)
			reportInNewSession(testCase.instanceAfter)

			_, isListed := f.getRobots()["retired"]
			require.Equal(t, testCase.isListed, isListed)
		})
	}
}
