package simulation

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

// zoneLayouts have one letter for the zone of each node.
var zoneLayouts = []string{"abcab", "abcabc", "abcda"}

// getFailureDomain returns the zone of the named node or, without zones, its name.
func (s *simulation) getFailureDomain(nodeName string) string {
	if zone := s.zonesByNode[nodeName]; zone != "" {
		return zone
	}
	return nodeName
}

// injectZoneFault replaces every second fault of one node with one of its whole zone.
func injectZoneFault(ctx context.Context, n *node, random *rand.Rand) {
	s := n.simulation
	members := slices.DeleteFunc(s.listNodes(), func(other *node) bool { return s.zonesByNode[other.name] != s.zonesByNode[n.name] })
	switch random.IntN(4) {
	case 0:
		if !s.reserveDiskLoss() {
			return
		}
		for _, member := range members {
			for _, path := range s.listReplicaFiles(member.name) {
				_ = os.Remove(path) // Orphan cleanup may have been faster.
			}
		}
	case 1:
		for _, member := range members {
			member.isIsolated.Store(true)
			defer member.isIsolated.Store(false)
		}
		time.Sleep(drawDuration(random, time.Second))
	default:
		injectFault(ctx, n, random)
	}
}
