package site_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
)

// A revoked leader with modified software publishes the same state as a healthy leader of an idle site.
func TestFollowerAsksTheRegistryForRevocationsDaily(t *testing.T) {
	t.Parallel()
	m := newTestMachine(site.Member{Name: "a"}, site.Member{Name: "revoked", Lease: site.LeaseState{Role: site.RoleLeader, Leader: "revoked", Epoch: 1}})
	require.Equal(t, "revoked", m.stepAt(0).Lease.Leader)

	checkCount := 0
	for decision := m.stepAt(0); m.now < 30*24*time.Hour; decision = m.stepAt(decision.Deadline) {
		require.Greater(t, decision.Deadline, m.now)
		for _, action := range decision.Actions {
			require.Equal(t, site.CheckRegistry{}, action.Operation)
			m.HandleResult(m.now, site.Result{ID: action.ID})
			checkCount++
		}
	}
	require.Equal(t, 30, checkCount)
}
