package fleet

import (
	"crypto/ed25519"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

var stableTag = protocol.Reference{Repository: "app", Tag: "stable"}

// testFleet is a Service without background work: getStatus writes the queued reports.
type testFleet struct {
	testing.TB
	*Service
	sessionCount uint64
}

func newTestFleet(t testing.TB) *testFleet {
	store := metadatatest.NewStore(t)
	require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
	return openTestFleet(t, store, "node")
}

func openTestFleet(t testing.TB, store *metadata.Store, nodeName string) *testFleet {
	service, err := NewService(t.Context(), Config{Metadata: store, NodeName: nodeName, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return &testFleet{TB: t, Service: service}
}

type testRobot struct {
	access.Principal
	key ed25519.PrivateKey
}

func (r testRobot) getKeyID() protocol.KeyID {
	return protocol.ComputeKeyID(protocol.EncodeRobotKey(r.key))
}

func newTestRobot(site, name string) testRobot {
	_, key, _ := ed25519.GenerateKey(nil)
	return testRobot{access.Principal{Scope: protocol.ScopeSite, Site: site, Robot: name}, key}
}

// enrollRobot enrolls robot as a new store at the location of all robots with its site and name.
func (f *testFleet) enrollRobot(robot testRobot) testRobot {
	request := protocol.EnrollRequest{
		Robot: robot.Robot, FollowedTags: []protocol.Reference{stableTag}, IsNewStore: true, StoreLocation: object.ComputeDigest([]byte(robot.Site + robot.Robot)),
	}
	record, _, err := f.store.Robots.EnrollRobot(f.Context(), protocol.TokenInfo{Site: robot.Site}, request.Sign(robot.key, ""))
	require.NoError(f, err)
	require.NoError(f, f.store.Robots.SyncRobots(f.Context()))
	robot.TokenID = record.TokenID
	return robot
}

func (f *testFleet) addRobot(name string) testRobot {
	return f.enrollRobot(newTestRobot("depot", name))
}

func (f *testFleet) openSession(leader testRobot, nonce uint32) *Reporter {
	f.sessionCount++
	return f.OpenReporter(f.Context(), leader.Principal, Grant{Key: leader.Site, Epoch: 1, SessionCount: f.sessionCount}, protocol.LeaseRequest{ProcessNonce: nonce})
}

// buildState describes a robot that holds the given version of stableTag.
func buildState(version byte) protocol.RobotState {
	return protocol.RobotState{Images: []protocol.ImageStatus{{Reference: stableTag, Digest: object.Digest{version}, Sequence: uint64(version)}}}
}

func buildReport(state protocol.RobotState, robots ...testRobot) protocol.LeaderMessage {
	group := protocol.StatusGroup{State: state, Agent: protocol.AgentInfo{Version: "2.0"}}
	for _, robot := range robots {
		group.Robots, group.KeyIDs = append(group.Robots, robot.Robot), append(group.KeyIDs, robot.getKeyID())
	}
	return protocol.LeaderMessage{Status: []protocol.StatusGroup{group}}
}

func (f *testFleet) flushReports() {
	clear(f.reports.nextWriteTimes)
	f.saveReports(f.Context())
}

func (f *testFleet) getStatus() protocol.FleetStatus {
	f.flushReports()
	status, err := f.GetStatus(f.Context(), protocol.FleetQuery{})
	require.NoError(f, err)
	return status
}

func (f *testFleet) getRobots() map[string]protocol.RobotStatus {
	robots := map[string]protocol.RobotStatus{}
	for _, robot := range f.getStatus().Robots {
		robots[robot.Name] = robot
	}
	return robots
}

func (f *testFleet) listProtectedVersions() []object.Digest {
	f.flushReports()
	versions, err := f.ListReportedVersions(f.Context())
	require.NoError(f, err)
	return versions
}
