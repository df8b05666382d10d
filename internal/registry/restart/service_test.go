package restart_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// startSite returns the enrollment of a robot whose site has two slots.
func startSite(t *testing.T, nodeCount int) (*servertest.Cluster, protocol.Enrollment) {
	t.Parallel()
	cluster := servertest.Start(t, nodeCount)
	cluster.CreateToken(protocol.ScopeSite, "depot")
	servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.ChangeActivationPolicy, protocol.ActivationChange{Site: "depot", MaxConcurrent: new(2)})
	return cluster, cluster.EnrollRobot("depot", "picker")
}

func requestPermit(t *testing.T, registry *client.Client, request protocol.PermitRequest) protocol.Permit {
	request.SlotDuration = time.Hour
	response, err := client.Call(t.Context(), registry, protocol.RequestPermit, request)
	assert.NoError(t, err)
	permit, err := response.Permit.DecodeUnverified()
	assert.NoError(t, err)
	return permit
}

func TestConcurrentRequestsAtAllNodesShareTheSlots(t *testing.T) {
	cluster, robot := startSite(t, 3)
	var grantCount atomic.Int64
	var group sync.WaitGroup
	for index := range 12 {
		config := cluster.NewClientConfig(robot.Token)
		config.Endpoints = []string{cluster.Endpoints[index%3]}
		registry, err := client.New(config)
		require.NoError(t, err)
		defer registry.Close()
		group.Go(func() {
			if requestPermit(t, registry, protocol.PermitRequest{SlotID: uint64(1 + index)}).IsSlotGranted {
				grantCount.Add(1)
			}
		})
	}
	group.Wait()
	require.EqualValues(t, 2, grantCount.Load())
}

func TestSessionAnswersABatchOfPermitRequestsInOrder(t *testing.T) {
	cluster, robot := startSite(t, 1)
	session, err := cluster.NewClient(robot.Token).OpenSession(t.Context(), protocol.LeaseRequest{FeatureLevel: protocol.CurrentFeatureLevel})
	require.NoError(t, err)
	defer session.Close()
	requests := []protocol.PermitRequest{{SlotID: 1}, {SlotID: 2}, {SlotID: 3}, {ReleasedSlotID: 1}, {SlotID: 4, SlotDuration: -1}, {SlotID: 5}}
	require.NoError(t, session.Send(protocol.LeaderMessage{Permits: requests}))

	var message protocol.RegistryMessage
	for len(message.Permits) == 0 {
		message, err = session.Receive()
		require.NoError(t, err)
	}
	var isGranted []bool
	for index, response := range message.Permits {
		permit, err := response.Permit.DecodeUnverified()
		require.Equal(t, requests[index].SlotDuration < 0, err != nil)
		isGranted = append(isGranted, permit.IsSlotGranted)
	}
	require.Equal(t, []bool{true, true, false, false, false, true}, isGranted)

	require.NoError(t, session.Send(protocol.LeaderMessage{Permits: make([]protocol.PermitRequest, protocol.MaxPermitBatchSize+1)}))
	for err == nil {
		message, err = session.Receive()
		require.Empty(t, message.Permits)
	}
}

func TestDelayedRequestDoesNotAcquireAReleasedSlot(t *testing.T) {
	cluster, robot := startSite(t, 1)
	registry := cluster.NewClient(robot.Token)
	require.True(t, requestPermit(t, registry, protocol.PermitRequest{SlotID: 1}).IsSlotGranted)
	require.True(t, requestPermit(t, registry, protocol.PermitRequest{SlotID: 2, ReleasedSlotID: 1}).IsSlotGranted)
	require.False(t, requestPermit(t, registry, protocol.PermitRequest{SlotID: 1}).IsSlotGranted)
	require.True(t, requestPermit(t, registry, protocol.PermitRequest{SlotID: 3, ReleasedSlotID: 1}).IsSlotGranted)

	// Another site's robot cannot release these slots, and a token that enrolls robots gets no permit.
	requestPermit(t, cluster.NewClient(cluster.EnrollRobot("other", "picker").Token), protocol.PermitRequest{ReleasedSlotID: 2})
	require.False(t, requestPermit(t, registry, protocol.PermitRequest{SlotID: 4}).IsSlotGranted)
	_, err := client.Call(t.Context(), cluster.NewClient(cluster.CreateToken(protocol.ScopeSite, "depot")), protocol.RequestPermit, protocol.PermitRequest{})
	require.True(t, protocol.HasCode(err, protocol.CodeForbidden), err)
	_, err = client.Call(t.Context(), registry, protocol.RequestPermit, protocol.PermitRequest{SlotID: 5, SlotDuration: 2 * protocol.MaxSlotDuration})
	require.True(t, protocol.HasCode(err, protocol.CodeInvalid), err)
}

func TestPolicySupersedesLostOnesAndSlotsWaitAfterALossOfWrites(t *testing.T) {
	cluster, robot := startSite(t, 1)
	floor := metadata.ComputeCounterFloor(0)
	require.NoError(t, cluster.Nodes[0].Metadata.Counters.AdvanceCounters(t.Context(), floor))
	permit := requestPermit(t, cluster.NewClient(robot.Token), protocol.PermitRequest{SlotID: 1, PolicyRevision: 7})
	require.Equal(t, floor, permit.PolicyRevision)
	require.False(t, permit.IsSlotGranted)
}
