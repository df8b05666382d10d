package cluster

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// serveAsRelease2 serves the routes of member with the reports of release 2, which have no lineage.
func (c *testCluster) serveAsRelease2(index int, member *Member) {
	router := newNodeRouter()
	access.Register(router, getMemberState, func(ctx context.Context, _ callerInfo) (memberState, error) {
		state, err := member.getState(ctx, callerInfo{})
		state.HasLineage, state.HistoryID, state.KnownEpochs, state.Position.Epoch = false, "", nil, 0
		return state, err
	})
	router.Handle(admitLearner.Pattern(), admitLearner.Scope, admitLearner.NewStreamHandler(member.admitLearner))
	c.routers[index].Store(router)
}

// Release 2 also establishes a forced quorum whose command has ended, and then serves it.
func TestAbandonedOverrideOfRelease2ReplacesNoMetadata(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.execute(0, clientv3.OpPut(historyIDKey, "id"))
	c.waitForStoredChecksums()
	c.stopMembers(0)
	c.execute(1, clientv3.OpPut("key", "value"))
	c.stopAll()

	c.serveAsRelease2(0, c.runRelease2ForcedQuorum())
	for index := 1; index <= 2; index++ {
		c.launchMember(index)
		c.waitForReason(index, "node a: "+protocol.ErrUnsupportedNode.Error())
	}
	c.stopMembers(0)
	c.startStopped()
	require.Equal(t, "value", c.readAll(0)["key"])
}

func TestNodeOfRelease2GetsNoReportAndFencesNoMember(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	endpoint := c.configs[0].Self.Endpoint
	_, err := getMemberState.Invoke(t.Context(), http.DefaultTransport, endpoint, callerInfo{})
	require.ErrorContains(t, err, "release 1 or 2")
	_, err = fenceMember.Invoke(t.Context(), http.DefaultTransport, endpoint, fenceRequest{Generation: 100 * generationStep, IsExclusion: true})
	require.ErrorContains(t, err, "release 1 or 2")
	require.True(t, c.members[0].instance.Load().isServing())
}
