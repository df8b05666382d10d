package packstore

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

const (
	// replacementDelay is how long a node is unreachable before other nodes replace its replicas. A restart is shorter.
	replacementDelay = time.Minute
	// zoneReplacementDelay applies instead while no node of the zone is reachable. Such an outage rarely damages a
	// disk, and the copies would load the other zones while they also serve its sites.
	zoneReplacementDelay = 6 * time.Hour
)

type nodeHealth uint8

const (
	nodeWritable nodeHealth = iota
	// nodeFull lacks space or inodes, or its writes fail.
	nodeFull
	// nodeUnreachable becomes nodeFailed once no other node has reached it for replacementDelay.
	nodeUnreachable
	// nodeInZoneOutage is unreachable like all nodes of its zone. It becomes nodeFailed after zoneReplacementDelay.
	nodeInZoneOutage
	nodeFailed
)

type nodeCondition struct {
	health           nodeHealth
	isDraining       bool
	zone             string
	unreachableSince time.Time
	// packSizeLimit, unless 0, is the size of the largest pack that a writable node has space for.
	packSizeLimit int64
}

func (c nodeCondition) canStore(packSize int64) bool {
	return c.health == nodeWritable && (c.packSizeLimit == 0 || packSize <= c.packSizeLimit)
}

// nodeConditions has the condition of every member, by name.
type nodeConditions map[string]nodeCondition

// listFullNodes returns the reachable nodes that cannot store a pack of packSize.
func (n nodeConditions) listFullNodes(packSize int64) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n)), func(name string) bool { return n[name].health > nodeFull || n[name].canStore(packSize) })
}

// probeNodes updates the cluster's conditions and reports whether they changed. Calls must not overlap.
func (s *Store) probeNodes(ctx context.Context) (hasChanged bool) {
	c := s.cluster
	spaceByNode, nodes := c.measureNodes(ctx), c.getLayout().nodes
	previous := *c.conditions.Load()
	current := previous.applyProbes(nodes, spaceByNode, s.pingIndirectly(ctx, nodes, spaceByNode), time.Now())
	c.conditions.Store(&current)
	return !maps.Equal(previous, current)
}

// pingIndirectly returns those of nodes that spaceByNode lacks, and that answer another node. Without that, the two ends of a
// broken link would replace each other's replicas, and the other nodes would delete those copies again.
func (s *Store) pingIndirectly(ctx context.Context, nodes metadata.Topology, spaceByNode map[string]replica.Space) []string {
	hasAnswered := func(name string) bool {
		_, found := spaceByNode[name]
		return found
	}
	unreachable := slices.DeleteFunc(metadata.ListNodeNames(nodes), hasAnswered)
	if len(unreachable) == 0 {
		return nil
	}
	responses := queryNodes(s.cluster, func(name string) ([]string, error) {
		if name == s.cluster.localName || !hasAnswered(name) {
			return nil, nil
		}
		return s.calls.pingNodes.invokeOnNode(ctx, s.cluster, name, unreachable)
	})
	return slices.Concat(slices.Collect(maps.Values(responses))...)
}

// pingNodes returns those of names that answer this node.
func (s *Store) pingNodes(ctx context.Context, names []string) ([]string, error) {
	answers := queryNodes(s.cluster, func(name string) (bool, error) {
		return slices.Contains(names, name) && s.cluster.pingNode(ctx, name) == nil, nil
	})
	return slices.DeleteFunc(names, func(name string) bool { return !answers[name] }), nil
}

// applyProbes returns the conditions that follow n. spaceByNode has an entry for each of nodes that has answered, and
// indirectNames lists those that answer only other nodes.
func (n nodeConditions) applyProbes(nodes metadata.Topology, spaceByNode map[string]replica.Space, indirectNames []string, now time.Time) nodeConditions {
	isZoneReachable := map[string]bool{}
	for _, node := range nodes {
		if _, isReachable := spaceByNode[node.Name]; isReachable || slices.Contains(indirectNames, node.Name) {
			isZoneReachable[node.Zone] = true
		}
	}

	current := nodeConditions{}
	for _, node := range nodes {
		condition := nodeCondition{isDraining: node.IsDraining, zone: node.Zone}
		switch space, isReachable := spaceByNode[node.Name]; {
		case slices.Contains(indirectNames, node.Name):
			condition.health = nodeUnreachable
		case !isReachable:
			isZoneOutage := node.Zone != "" && !isZoneReachable[node.Zone]
			condition.health, condition.unreachableSince = n[node.Name].continueOutage(isZoneOutage, now)
		case !space.IsWritable:
			condition.health = nodeFull
		default:
			condition.packSizeLimit = computePackSizeLimit(space)
		}
		current[node.Name] = condition
	}
	return current
}

// continueOutage returns the state of a node that had condition c, and does not answer now.
func (c nodeCondition) continueOutage(isZoneOutage bool, now time.Time) (health nodeHealth, unreachableSince time.Time) {
	health, delay := nodeUnreachable, replacementDelay
	unreachableSince = cmp.Or(c.unreachableSince, now)
	if isZoneOutage {
		health, delay = nodeInZoneOutage, zoneReplacementDelay
	} else if c.health == nodeInZoneOutage {
		unreachableSince = now // The nodes of a zone do not all return in the same second.
	}
	if now.Sub(unreachableSince) > delay {
		health = nodeFailed
	}
	return health, unreachableSince
}

// assignNodes returns the nodes that should hold a pack, each in another failure domain: the first in its rendezvous
// order that are not draining and hold it, can store it, or are listed and expected to return.
func (c *cluster) assignNodes(value catalog.Pack, holders []string) []string {
	current, conditions := c.getLayout(), *c.conditions.Load()
	eligible := make([]string, 0, metadata.MaxNodeCount)
	for _, node := range current.rankNodes(value.ID) {
		var isEligible bool
		isListed := isListedOn(value, node.Name)
		switch conditions[node.Name].health {
		case nodeWritable:
			isEligible = conditions[node.Name].canStore(value.Summary.Size)
		case nodeUnreachable:
			isEligible = isListed
		case nodeInZoneOutage:
			isEligible = isListed && current.countDomains(holders) >= current.writeQuorum
		}
		if (isEligible || slices.Contains(holders, node.Name)) && !node.IsDraining {
			eligible = append(eligible, node.Name)
		}
	}
	return current.selectOnePerDomain(eligible)
}

// selectNewestReplicas returns one of replicas on each of nodes that has one.
func selectNewestReplicas(replicas []catalog.Replica, nodes ...string) (selected []catalog.Replica) {
	for _, node := range nodes {
		// The newest is selected because its writer may be about to unlist the others.
		for _, listed := range slices.Backward(replicas) {
			if listed.Node == node {
				selected = append(selected, listed)
				break
			}
		}
	}
	return selected
}
