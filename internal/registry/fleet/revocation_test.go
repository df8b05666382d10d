package fleet

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

// buildDisk describes an offline key that was in use from creationTime to lastUseTime. Adapter 0 stands for none.
func buildDisk(name string, adapter byte, creationTime, lastUseTime int64) observedRobot {
	robot := metadata.Robot{Name: name, CreationTime: creationTime, Machine: protocol.Machine{HardwareIDs: protocol.HardwareIDs{1}}}
	if adapter != 0 {
		robot.Machine.Adapters = [][6]byte{{0, adapter}}
	}
	return observedRobot{Robot: robot, lastUseTime: lastUseTime}
}

func TestHardwareIDSelectsEarlierDisksUnlessSeveralMachinesHaveIt(t *testing.T) {
	t.Parallel()
	robot, earlier := buildDisk("robot", 1, 100, 200), buildDisk("earlier", 1, 10, 50)
	online, lostInRestore := buildDisk("online", 1, 10, 300), buildDisk("lost", 2, 10, 10)
	online.isOnline, lostInRestore.isUseUnknown = true, true
	withoutAdapter, withFirstID, withSecondID := buildDisk("none", 0, 10, 20), buildDisk("first", 1, 10, 20), buildDisk("second", 1, 30, 40)
	withFirstID.Machine.HardwareIDs[protocol.HardwareSourceSoC], withSecondID.Machine.HardwareIDs[protocol.HardwareSourceSoC] = 1, 2

	for name, test := range map[string]struct {
		others   []observedRobot
		expected []string
	}{
		"the same adapter":                 {[]observedRobot{earlier}, []string{"earlier"}},
		"another adapter":                  {[]observedRobot{earlier, buildDisk("first", 2, 1, 9)}, []string{"earlier", "first"}},
		"a spare disk in between":          {[]observedRobot{buildDisk("spare", 1, 120, 130)}, nil},
		"an older disk that has returned":  {[]observedRobot{buildDisk("original", 1, 10, 150)}, nil},
		"two others that ran concurrently": {[]observedRobot{earlier, buildDisk("peer", 2, 20, 40)}, nil},
		"different IDs of another source":  {[]observedRobot{withFirstID, withSecondID}, nil},
		"a later disk":                     {[]observedRobot{earlier, buildDisk("later", 1, 210, 300)}, []string{"earlier"}},
		"a robot that is online":           {[]observedRobot{earlier, online}, nil},
		"a robot that ran concurrently":    {[]observedRobot{buildDisk("peer", 2, 10, 150)}, nil},
		"contacts that a restore lost":     {[]observedRobot{lostInRestore}, nil},
		"a series enrolled one by one":     {[]observedRobot{buildDisk("first", 2, 10, 20), buildDisk("second", 3, 30, 40)}, nil},
		"a series without adapters":        {[]observedRobot{withoutAdapter, withoutAdapter, withoutAdapter, withoutAdapter, withoutAdapter}, nil},
	} {
		var actual []string
		for _, disk := range selectEarlierDisks(robot, test.others) {
			actual = append(actual, disk.Name)
		}
		require.Equal(t, test.expected, actual, name)
	}
	require.Empty(t, selectEarlierDisks(buildDisk("converted", 1, 0, 200), []observedRobot{buildDisk("removed", 1, 0, 0)}), "unknown times order nothing")
}

func TestKnownIssueRevocationCoversAnotherMachineWhoseEqualHardwareIDLeftNoEvidence(t *testing.T) {
	t.Parallel()
	disks := selectEarlierDisks(buildDisk("stolen", 1, 100, 200), []observedRobot{buildDisk("other-machine", 2, 10, 50)})
	testenv.ExpectFailure(t, len(disks) == 0, "selected disks:", len(disks))
}

func TestRevocationSparesARobotWithTheSameHardwareIDWhileItsSessionIsOpen(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	peer, stolen := newTestRobot("depot", "peer"), newTestRobot("depot", "stolen")
	enrollRobot := func(robot testRobot) {
		request := protocol.EnrollRequest{Robot: robot.Robot, Machine: protocol.Machine{HardwareIDs: protocol.HardwareIDs{1}, Adapters: [][6]byte{{1}}}}
		_, _, err := f.store.Robots.EnrollRobot(t.Context(), protocol.TokenInfo{Site: "depot"}, request.Sign(robot.key, ""))
		require.NoError(t, err)
	}
	enrollRobot(peer)
	enrollRobot(stolen)
	session := f.openSession(peer, 1)
	session.HandleMessage(buildReport(buildState(1), peer))
	f.flushReports()

	request := protocol.RobotRequest{Site: "depot", Robot: "stolen"}
	revoked, err := f.revokeRobot(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, revoked, 1)
	related, err := f.listRelatedRobots(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, related, 1)
	require.Equal(t, []any{"peer", true, []string{"hardware ID", "MAC address"}}, []any{related[0].Name, related[0].IsOnline, related[0].SharedFacts})

	session.Close()
	observed, err := f.observeRobots(t.Context(), f.store.Robots.ListRobots("depot")[:1])
	require.NoError(t, err)
	require.False(t, observed[0].isOnline)

	enrollRobot(newTestRobot("depot", "later"))
	revoked, err = f.revokeRobot(t.Context(), protocol.RobotRequest{Site: "depot", Robot: "later"})
	require.NoError(t, err)
	require.Len(t, revoked, 2)
	require.Equal(t, "peer", revoked[0].Robot, "its last use precedes the enrollment of the named key")
}

func TestSessionOfASupersededLeaderEnds(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	leader := f.addRobot("leader")
	session, result := f.openSession(leader, 1), make(chan error)
	go func() {
		result <- notify.RunWatcher(t.Context(), session.NewUnlistedKeysCheck(func(context.Context, protocol.RegistryMessage) error { return nil }))
	}()
	f.addRobot("leader")
	require.True(t, protocol.HasCode(<-result, protocol.CodeUnauthenticated))
}

func TestWipeAndRevocationWorkInTheFormatOfRelease3(t *testing.T) {
	t.Parallel()
	f := openTestFleet(t, metadatatest.NewStore(t), "node")
	f.addRobot("picker")
	present := f.addRobot("picker")
	records, _, err := kv.NewTable[metadata.Robot](f.store.KV, "robots").List(t.Context(), "depot/")
	require.NoError(t, err)
	require.Len(t, records, 2, "release 3 stores robots under their sites and names")

	f.openSession(present, 1).HandleMessage(buildReport(buildState(1), present))
	f.flushReports()
	observed, err := f.observeRobots(t.Context(), f.store.Robots.ListRobots("depot"))
	require.NoError(t, err)
	for _, robot := range observed {
		require.Equal(t, robot.KeyID == present.getKeyID(), robot.isOnline, robot.Name)
	}

	revoked, err := f.revokeRobot(t.Context(), protocol.RobotRequest{Site: "depot", Robot: "picker"})
	require.NoError(t, err)
	require.Len(t, revoked, 2)
}
