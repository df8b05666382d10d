package cluster

// A quorum of the voters can be a minority of the nodes, or lie in one zone: a node that rejoins has no vote until it has
// copied the database. So Raft's commit does not make a write safe. A member answers from a state only once a write quorum
// has it: a majority of the nodes that have ever joined, voters or learners, in two zones if there are zones (see confirmation.go).
//
// Both nodes of a pair are a write quorum. Only a forced generation is exempt, until its voters have once been one.

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// isWriteQuorum reports whether names has a majority of nodes, in two zones unless nodes has only one.
func isWriteQuorum(nodes []metadata.Node, names []string) bool {
	nodes = omitJoiningNodes(nodes)
	listed := selectNodes(nodes, names)
	zoneCount := len(metadata.Topology(nodes).GroupByFailureDomain())
	return len(listed) > len(nodes)/2 && len(listed.GroupByFailureDomain()) >= min(2, zoneCount)
}

// omitJoiningNodes drops the added nodes that have never had the metadata. A node of release 4 stays marked as one until
// an upgraded node sees it vote, so it returns all nodes if no other remains.
func omitJoiningNodes(nodes []metadata.Node) []metadata.Node {
	if joined := slices.DeleteFunc(slices.Clone(nodes), func(node metadata.Node) bool { return node.IsJoining }); len(joined) > 0 {
		return joined
	}
	return nodes
}

func selectNodes(nodes []metadata.Node, names []string) metadata.Topology {
	return slices.DeleteFunc(slices.Clone(nodes), func(node metadata.Node) bool { return !slices.Contains(names, node.Name) })
}

// isEveryCommitSafe reports whether each quorum of voterNames is a write quorum of nodes.
func isEveryCommitSafe(nodes []metadata.Node, voterNames []string) bool {
	nodes = omitJoiningNodes(nodes)
	quorumSize := len(voterNames)/2 + 1
	for _, zoneVoters := range selectNodes(nodes, voterNames).GroupByFailureDomain() {
		if len(zoneVoters) >= quorumSize && len(nodes) > 1 {
			return false
		}
	}
	return quorumSize > len(nodes)/2
}

func (i *etcdInstance) listVoterNames() (names []string) {
	for _, member := range i.Cluster().Members() {
		if !member.IsLearner {
			names = append(names, member.Name)
		}
	}
	return names
}

// requiresWriteQuorum is false for a forced generation whose voters have never been a write quorum.
func (m *Member) requiresWriteQuorum(instance *etcdInstance) bool {
	if instance.isForcedMinority.Load() && isWriteQuorum(m.ListNodes(), instance.listVoterNames()) {
		instance.isForcedMinority.Store(false)
	}
	return !instance.isForcedMinority.Load()
}

// probeWriteQuorum makes the member refuse requests while only the lack of a write quorum would make them wait. With enough
// voters, Raft loses its leader instead, and a late confirmation shows only that the nodes are slow.
func (m *Member) probeWriteQuorum(ctx context.Context, instance *etcdInstance) {
	if !m.requiresWriteQuorum(instance) || isEveryCommitSafe(m.ListNodes(), instance.listVoterNames()) {
		instance.lacksWriteQuorum.Store(false)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	_, err := callEtcd(ctx, instance, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, m.confirmState(ctx, instance, instance.AppliedIndex(), instance.checksums.GetRevision())
	})
	instance.lacksWriteQuorum.Store(err != nil)
}

// isInMinority reports whether the nodes that have answered the last comparison of instance are no write quorum.
func (m *Member) isInMinority(instance *etcdInstance) bool {
	names := instance.reachedNames.Load()
	return names != nil && m.requiresWriteQuorum(instance) && !isWriteQuorum(m.ListNodes(), *names)
}

// isMinority reports whether the nodes of states are no write quorum, and none of their established members reaches one.
func isMinority(states []memberState) bool {
	reachesWriteQuorum := func(state memberState) bool { return state.IsEstablished && !state.IsInMinority }
	names := metadata.ListNodeNames(listReportingNodes(states))
	return !slices.ContainsFunc(states, reachesWriteQuorum) && !isWriteQuorum(findNewestState(states).Nodes, names)
}
