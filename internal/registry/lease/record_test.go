package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestDecide(t *testing.T) {
	t.Parallel()
	record := Record{Epoch: 4, Holder: "holder", Transfers: []protocol.Transfer{{Holders: []string{"replica"}}}}
	replica := []string{"replica"}
	for name, test := range map[string]struct {
		challenger     string
		peers          []string
		reply          *protocol.ProbeReply
		expectedHolder string
		expectedEpoch  uint64
	}{
		"holder reconnects":                {"holder", nil, nil, "holder", 4},
		"holder is silent":                 {"challenger", nil, nil, "challenger", 5},
		"holder answers":                   {"challenger", nil, &protocol.ProbeReply{}, "holder", 4},
		"holder is stalled":                {"challenger", nil, &protocol.ProbeReply{IsStalled: true}, "challenger", 5},
		"only challenger reaches the data": {"challenger", replica, &protocol.ProbeReply{}, "challenger", 5},
		"holder downloads":                 {"challenger", replica, &protocol.ProbeReply{IsDownloading: true}, "holder", 4},
		"downloading holder is stalled":    {"challenger", nil, &protocol.ProbeReply{IsDownloading: true, IsStalled: true}, "challenger", 5},
		"both reach the data":              {"replica", nil, &protocol.ProbeReply{Peers: replica}, "holder", 4},
		"stall outweighs a finished image": {"challenger", nil, &protocol.ProbeReply{Peers: replica, IsStalled: true}, "challenger", 5},
	} {
		actual := record.Decide(test.challenger, protocol.LeaseRequest{Peers: test.peers}, test.reply)
		require.True(t, actual.IsHeldBy(test.expectedHolder, test.expectedEpoch), "%s: %+v", name, actual)
	}
}

func TestDecideRanksAwaitedAndRunningTransfersFirst(t *testing.T) {
	t.Parallel()
	finished, stalled := protocol.Transfer{Holders: []string{"holder"}}, &protocol.ProbeReply{IsStalled: true}
	record := Record{Holder: "holder", Transfers: []protocol.Transfer{finished, finished, {Holders: []string{"challenger"}, IsAwaited: true}}}
	require.Equal(t, "challenger", record.Decide("challenger", protocol.LeaseRequest{IsStalled: true}, &protocol.ProbeReply{}).Holder)
	require.Equal(t, "holder", record.Decide("other", protocol.LeaseRequest{IsStalled: true}, stalled).Holder)
	record.Transfers[0].Plan = object.Digest{1}
	require.Equal(t, "holder", record.Decide("other", protocol.LeaseRequest{}, stalled).Holder)
}
