package fleet

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

func TestStoredSiteHasEachDistinctStateOnce(t *testing.T) {
	t.Parallel()
	expected := siteRecord{Robots: map[string]robotRecord{}}
	for index := range 30 {
		digest := object.Digest{1, byte(index % 2)}
		expected.Robots[fmt.Sprint("robot-", index)] = robotRecord{
			State: protocol.RobotState{Images: []protocol.ImageStatus{{Digest: digest}}, IsOffline: index == 7}, ReadyTimes: []int64{int64(index)},
			PreviousVersions: []protocol.Reference{{Repository: "app", Digest: digest}}, Agent: protocol.AgentInfo{Platform: "linux/arm64"}, KeyID: protocol.KeyID(index),
		}
	}
	stored := protocol.Marshal(expected.deduplicate(metadata.FormatVersion))
	require.Less(t, len(stored), len(protocol.Marshal(expected))/2)

	var actual siteRecord
	require.NoError(t, protocol.Unmarshal(stored, &actual))
	actual.Expand()
	require.Equal(t, expected, actual)
}

func TestSiteIsStoredInFullWhileANodeRunsRelease1(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	_, err := f.store.Nodes.Table().CompareAndPut(t.Context(), "old", 0, metadata.Node{Name: "old"})
	require.NoError(t, err)
	leader, follower := f.addRobot("leader"), f.addRobot("second")
	f.openSession(leader, 1).HandleMessage(buildReport(buildState(1), leader, follower))
	f.flushReports()

	// This type has no Expand method, as in release 1.
	type storedSite siteRecord
	stored, err := kv.NewView[storedSite](f.sites.table).Get(t.Context(), "depot")
	require.NoError(t, err)
	require.Equal(t, buildState(1).Images, stored.Value.Robots["second"].State.Images)
}
