package site_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var (
	offeredTags    = []protocol.Reference{{Repository: "app", Tag: "stable"}}
	offeredTargets = []protocol.OfferedTarget{{Reference: offeredTags[0]}}
)

func TestOfferOfALimitedOrHeldSiteOnlyPredictsItsPlans(t *testing.T) {
	t.Parallel()
	for _, policy := range []protocol.UplinkPolicy{{BitsPerSecond: 1e6}, {HoldReason: "the download window is closed"}} {
		m := newTestLeader(nil, site.Member{Name: "a", FollowedTags: offeredTags})
		m.HandlePolicy(policy)
		require.Equal(t, &protocol.PlanOffer{PredictedTargets: offeredTargets}, m.stepAt(0).Update.Offer)
	}
}

func TestOnlyADepartureChangesTheFollowerCountOfAnOffer(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, site.Member{Name: "a", FollowedTags: offeredTags}, site.Member{Name: "b", FollowedTags: offeredTags})
	update, members := m.stepAt(time.Second).Update, m.View
	require.Equal(t, []int{2}, update.Offer.FollowerCounts)
	m.HandleTransfersSaved(update.ID)

	m.View = members[:1]
	update = m.stepAt(time.Hour).Update
	require.Equal(t, []int{1}, update.Offer.FollowerCounts)
	m.HandleTransfersSaved(update.ID)

	m.View = members
	require.Zero(t, m.stepAt(2*time.Hour).Update.ID)
}
