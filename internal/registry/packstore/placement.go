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
	// nodeUnreachable becomes nodeFailed after replacementDelay.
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
}

// nodeConditions has the condition of every member, by name.
type nodeConditions map[string]nodeCondition

func (n nodeConditions) listFullNodes() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n)), func(name string) bool { return n[name].health != nodeFull })
}

// probeNodes updates c.conditions and reports whether they changed. Calls must not overlap.
func (c *cluster) probeNodes(ctx context.Context) (hasChanged bool) {
	responses := queryNodes(c, func(name string) (hasSpace bool, err error) {
		err = c.callNode(name, func(node replica.Node) (err error) {
			hasSpace, err = node.HasSpace(ctx)
			return err
		})
		return hasSpace, err
	})
	previous := *c.conditions.Load()
	current := previous.applyProbes(c.getLayout().nodes, responses, time.Now())
	c.conditions.Store(&current)
	return !maps.Equal(previous, current)
}

// applyProbes returns the conditions that follow n. hasSpaceByNode has an entry for each of nodes that has answered.
func (n nodeConditions) applyProbes(nodes metadata.Topology, hasSpaceByNode map[string]bool, now time.Time) nodeConditions {
	isZoneReachable := map[string]bool{}
	for _, node := range nodes {
		if _, isReachable := hasSpaceByNode[node.Name]; isReachable {
			isZoneReachable[node.Zone] = true
		}
	}

	current := nodeConditions{}
	for _, node := range nodes {
		condition := nodeCondition{isDraining: node.IsDraining, zone: node.Zone}
		switch hasSpace, isReachable := hasSpaceByNode[node.Name]; {
		case !isReachable:
			isZoneOutage := node.Zone != "" && !isZoneReachable[node.Zone]
			condition.health, condition.unreachableSince = n[node.Name].continueOutage(isZoneOutage, now)
		case !hasSpace:
			condition.health = nodeFull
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
			isEligible = true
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
