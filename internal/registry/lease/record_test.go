package lease

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestLeaseLeavesALiveLeaderOnlyForABetterGroup(t *testing.T) {
	t.Parallel()
	names := strings.Fields
	for name, test := range map[string]struct {
		reply    protocol.ProbeReply
		request  protocol.LeaseRequest
		expected bool
	}{
		"equal groups":              {protocol.ProbeReply{Followers: names("a")}, protocol.LeaseRequest{Peers: names("b")}, false},
		"larger group":              {protocol.ProbeReply{Followers: names("a")}, protocol.LeaseRequest{Peers: names("b c")}, true},
		"stale view of challenger":  {protocol.ProbeReply{Followers: names("a b")}, protocol.LeaseRequest{Peers: names("a b c")}, false},
		"stale view of leader":      {protocol.ProbeReply{Followers: names("challenger")}, protocol.LeaseRequest{Peers: names("a")}, true},
		"late confirmation":         {protocol.ProbeReply{UnconfirmedPeers: names("a")}, protocol.LeaseRequest{Peers: names("b")}, false},
		"leader with a firewall":    {protocol.ProbeReply{UnconfirmedPeers: names("a challenger")}, protocol.LeaseRequest{Peers: names("a")}, true},
		"reachable leader":          {protocol.ProbeReply{}, protocol.LeaseRequest{Peers: names("leader a")}, false},
		"stalled leader":            {protocol.ProbeReply{Followers: names("a"), IsStalled: true}, protocol.LeaseRequest{}, true},
		"stalled challenger":        {protocol.ProbeReply{}, protocol.LeaseRequest{Peers: names("a"), IsStalled: true}, false},
		"awaited holder":            {protocol.ProbeReply{AwaitedHolders: names("challenger")}, protocol.LeaseRequest{}, true},
		"holder in a smaller group": {protocol.ProbeReply{Followers: names("a"), AwaitedHolders: names("challenger")}, protocol.LeaseRequest{}, false},
	} {
		require.Equal(t, test.expected, Record{Leader: "leader"}.ShouldTransferLease(test.reply, "challenger", test.request), name)
	}
}

func TestTakeoverKnowsTheSentSegmentsOnlyIfEverySenderAnswers(t *testing.T) {
	t.Parallel()
	planID := object.Digest{1}
	record := Record{Leader: "leader", Transfers: []protocol.Transfer{{Plan: planID, Sent: protocol.NewPartSet(0, 1)}}, Senders: []ProcessID{1, 2}}
	closed := map[ProcessID]SentSegments{1: {planID: protocol.NewPartSet(1, 3)}, 3: nil}
	require.Equal(t, protocol.NewFullSegmentSet(), record.TakeOver("next", protocol.LeaseRequest{}, 3, closed).Transfers[0].Sent)

	closed[2] = nil
	actual := record.TakeOver("next", protocol.LeaseRequest{}, 3, closed)
	require.Equal(t, protocol.NewPartSet(0, 3), actual.Transfers[0].Sent)
	require.Equal(t, []ProcessID{3}, actual.Senders)

	record.Senders = nil // A record of release 1.
	require.Equal(t, protocol.NewFullSegmentSet(), record.TakeOver("next", protocol.LeaseRequest{}, 3, closed).Transfers[0].Sent)
}

func TestDelayedReconnectionKeepsLaterSendersAndTransfers(t *testing.T) {
	t.Parallel()
	request := protocol.LeaseRequest{Transfers: protocol.TransferUpdate{ID: 5, Transfers: make([]protocol.Transfer, 1)}}
	record := Record{UpdateID: 4, Senders: []ProcessID{1}}.AddSession(request, 2)
	require.Equal(t, []ProcessID{2}, record.Senders)

	request.Transfers.Transfers = nil
	record = record.AddSession(request, 3)
	require.Equal(t, []ProcessID{2, 3}, record.Senders)
	require.Len(t, record.Transfers, 1)
}
