package coordinator

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/site"
)

// expectsTakeover reports whether the leader of view is downloading, has since become suspect or left members, and
// would be succeeded by this robot. An idle site dials nothing in advance, because a handshake costs half of its
// hourly traffic.
func expectsTakeover(view site.View, members []peer.Member) bool {
	leader, _ := view.FindLeader()
	isResponsive := slices.ContainsFunc(members, func(member peer.Member) bool { return member.Name == leader.Name && !member.IsSuspect })
	return len(leader.Lease.Downloads) > 0 && !isResponsive && view.IsSuccessor(leader.Name)
}
