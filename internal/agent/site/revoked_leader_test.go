package site_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/testenv"
)

// A revoked leader with modified software publishes the same state as a healthy leader of an idle site.
func TestKnownIssueFollowerNeverVerifiesTheLeaseOfItsLeader(t *testing.T) {
	t.Parallel()
	m := newTestMachine(site.Member{Name: "a"}, site.Member{Name: "revoked", Lease: site.LeaseState{Role: site.RoleLeader, Leader: "revoked", Epoch: 1}})
	require.Equal(t, "revoked", m.stepAt(0).Lease.Leader)

	contactsRegistry := false
	for now := time.Hour; now <= 30*24*time.Hour && !contactsRegistry; now += time.Hour {
		decision := m.stepAt(now)
		contactsRegistry = decision.Lease.Role != site.RoleFollower || len(decision.Actions) > 0
	}
	testenv.ExpectFailure(t, contactsRegistry, "the follower did not contact the registry in 30 days")
}
