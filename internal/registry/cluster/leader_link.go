package cluster

// A member that hears no leader while other nodes serve may be defective, which a new copy of the database repairs. It may
// also lack a link to the leader. It then keeps its member: a learner in its place would never be promoted, so the voters
// would shrink to the nodes around the leader, and the majority could no longer elect another.
// The leader in turn hands over to a node that reaches more nodes.

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const leaderProbeInterval = time.Second

// leaderTimer measures for how long a member has heard no leader although it reaches the leader's Raft port.
type leaderTimer struct {
	stallTimer
	probeTime time.Time
	// linkError is the result of the last probe.
	linkError error
}

// isMemberDefective counts one step of timer. A source of release 3 or 4 does not name the leader, and stands in for it.
func (m *Member) isMemberDefective(ctx context.Context, source memberState, timer *leaderTimer) bool {
	if timer.probeTime.IsZero() {
		timer.probeTime = time.Now()
	}
	if time.Since(timer.probeTime) >= leaderProbeInterval {
		timer.linkError = m.probeRaftPort(ctx, cmp.Or(source.LeaderRaftAddress, source.Node.RaftAddress))
		timer.probeTime = time.Now()
	}
	if timer.linkError != nil {
		timer.stallTimer = stallTimer{}
	}
	return timer.isExpired()
}

func (m *Member) probeRaftPort(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, stateQueryTimeout)
	defer cancel()
	tlsConfig, err := buildListenerTLSInfo(m.config.TLS).ClientConfig() // The probe sends nothing, so any node may answer.
	if err != nil {
		return err
	}
	connection, err := (&tls.Dialer{Config: tlsConfig}).DialContext(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("other nodes serve, but this one cannot reach their Raft leader at %s: %w", address, err)
	}
	_ = connection.Close() // The handshake has proved the link.
	return nil
}

// getLeaderRaftAddress returns "" if the instance knows no leader.
func (i *etcdInstance) getLeaderRaftAddress() string {
	if leader := i.Cluster().Member(i.Leader()); leader != nil && len(leader.PeerURLs) > 0 {
		if parsed, err := url.Parse(leader.PeerURLs[0]); err == nil {
			return parsed.Host
		}
	}
	return ""
}

// countLinkedNodes returns the number of names, without the other members to which the instance has no Raft connection.
func (i *etcdInstance) countLinkedNodes(names []string) int {
	count := len(names)
	for _, member := range i.Cluster().Members() {
		if member.ID != i.MemberID() && slices.Contains(names, member.Name) && i.getTransport().ActiveSince(member.ID).IsZero() {
			count--
		}
	}
	return count
}

// connectivityCounts has, for each node, in how many consecutive comparisons it has reached more nodes than this one.
type connectivityCounts map[string]int

// listBetterConnectedNodes counts one comparison. It returns the nodes with which more nodes could serve than with selfName
// as the leader. It omits slow ones, which would hand the leadership back.
func (c *connectivityCounts) listBetterConnectedNodes(statuses map[string]protocol.MetadataStatus, selfName string) (names []string) {
	const minComparisonCount = 3 // Nodes notice a stop or a start at different times.
	previous := *c
	*c = connectivityCounts{}
	for name, status := range statuses {
		isSlow := max(status.CommitDuration, status.QuorumRoundTrip) >= slowCommitDuration || !isResponsive(status)
		if name == selfName || isSlow || status.ReachedCount <= statuses[selfName].ReachedCount {
			continue
		}
		if (*c)[name] = previous[name] + 1; (*c)[name] >= minComparisonCount {
			names = append(names, name)
		}
	}
	return names
}
