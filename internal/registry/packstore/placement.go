package packstore

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// replacementDelay is how long a node is unreachable before other nodes replace its replicas. A restart is shorter.
const replacementDelay = time.Minute

type nodeHealth uint8

const (
	nodeWritable nodeHealth = iota
	// nodeFull lacks space or inodes, or its writes fail.
	nodeFull
	// nodeUnreachable becomes nodeFailed after replacementDelay.
	nodeUnreachable
	nodeFailed
)

type nodeCondition struct {
	health           nodeHealth
	isDraining       bool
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
	previous, current := *c.conditions.Load(), nodeConditions{}
	for _, member := range c.members.List() {
		condition := nodeCondition{isDraining: member.Value.IsDraining}
		if hasSpace, isReachable := responses[member.Key]; !isReachable {
			condition.health, condition.unreachableSince = nodeUnreachable, cmp.Or(previous[member.Key].unreachableSince, time.Now())
			if time.Since(condition.unreachableSince) > replacementDelay {
				condition.health = nodeFailed
			}
		} else if !hasSpace {
			condition.health = nodeFull
		}
		current[member.Key] = condition
	}
	c.conditions.Store(&current)
	return !maps.Equal(previous, current)
}

// assignNodes returns the nodes that should hold a pack: the first in its rendezvous order that are not
// draining and hold it, can store it, or are listed and have only recently become unreachable.
func (c *cluster) assignNodes(value catalog.Pack, holders []string) (assigned []string) {
	conditions := *c.conditions.Load()
	for _, member := range c.rankMembers(value.ID) {
		health := conditions[member.Key].health
		isListed := slices.ContainsFunc(value.Replicas, func(listed catalog.Replica) bool { return listed.Node == member.Key })
		isEligible := slices.Contains(holders, member.Key) || health == nodeWritable || health == nodeUnreachable && isListed
		if isEligible && !member.Value.IsDraining && len(assigned) < replicationFactor {
			assigned = append(assigned, member.Key)
		}
	}
	return assigned
}

// selectReplicas returns one confirmed replica of a pack on each of nodes that has one.
func (p *presence) selectReplicas(value catalog.Pack, nodes []string) (selected []catalog.Replica) {
	for _, node := range nodes {
		// The newest is selected because its writer may be about to unlist the others.
		for _, listed := range slices.Backward(value.Replicas) {
			if listed.Node == node && p.isConfirmed[listed.ID] {
				selected = append(selected, listed)
				break
			}
		}
	}
	return selected
}
