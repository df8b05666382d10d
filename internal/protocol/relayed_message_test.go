package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
)

func TestRelayedLeaderMessageHasTheKeysOfLeaderMessage(t *testing.T) {
	first, second := []Transfer{{Plan: object.Digest{1}}}, []Transfer{{Plan: object.Digest{2}}}
	var actual RelayedLeaderMessage
	require.NoError(t, Unmarshal(Marshal(LeaderMessage{
		Lease: &LeaseRequest{Transfers: TransferUpdate{Transfers: first}}, Transfers: &TransferUpdate{Transfers: second, Offer: &PlanOffer{}}, Heartbeats: HeartbeatsOverUDP,
	}), &actual))
	require.Equal(t, first, actual.Lease.Transfers.Transfers)
	require.Equal(t, second, actual.Transfers.Transfers)
	require.Equal(t, HeartbeatsOverUDP, actual.Heartbeats)
}
