package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestOnlySuccessorOfDownloadingLeaderExpectsTakeover(t *testing.T) {
	t.Parallel()
	first, second := site.Member{Name: "first"}, site.Member{Name: "second"}
	idle := site.Member{Name: "leader", Lease: site.LeaseState{Role: site.RoleLeader, Epoch: 1}}
	downloading := idle
	downloading.Lease.Downloads = []site.Download{{Plan: object.ComputeDigest([]byte("plan"))}}
	responsive, suspect := []peer.Member{{Name: "leader"}}, []peer.Member{{Name: "leader", IsSuspect: true}}

	require.True(t, expectsTakeover(site.View{first, downloading, second}, suspect))
	require.True(t, expectsTakeover(site.View{first, downloading, second}, nil))
	require.False(t, expectsTakeover(site.View{first, downloading, second}, responsive))
	require.False(t, expectsTakeover(site.View{first, idle, second}, suspect))
	require.False(t, expectsTakeover(site.View{second, downloading, first}, suspect))
	require.False(t, expectsTakeover(site.View{downloading}, nil))
	require.False(t, expectsTakeover(site.View{first}, nil))
}
