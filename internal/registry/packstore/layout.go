package packstore

import (
	"slices"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

// Both constants count failure domains (see metadata.Node.GetFailureDomain): zones, or nodes in a cluster without zones.
const (
	ReplicationFactor = 3
	writeQuorum       = 2
)

// layout is an immutable view of the storage nodes.
type layout struct {
	nodes metadata.Topology
	// domains has the failure domain of each of nodes, by name.
	domains map[string]string
	// writeQuorum is the number of domains that hold a pack before it is used. It is lower only in a smaller cluster.
	writeQuorum int
	// replicationFactor is the number of domains in which a node that is not draining should hold each pack.
	replicationFactor int
	// records are those from which the view was built.
	records []kv.Record[metadata.Node]
	// changed closes when the view is outdated.
	changed <-chan struct{}
}

func newLayout(all metadata.Topology) *layout {
	l := &layout{nodes: all.ListStorageNodes(), domains: map[string]string{}}
	for _, node := range l.nodes {
		l.domains[node.Name] = node.GetFailureDomain()
	}
	l.writeQuorum = min(writeQuorum, max(1, len(l.nodes.GroupByFailureDomain())))
	l.replicationFactor = min(ReplicationFactor, max(1, len(l.nodes.ListActiveNodes().GroupByFailureDomain())))
	return l
}

// getLayout returns the current state of c.members.
func (c *cluster) getLayout() *layout {
	changed := c.members.Changed()
	if cached := c.cachedLayout.Load(); cached != nil && cached.changed == changed {
		return cached
	}
	records := c.members.List()
	current := newLayout(metadata.NewTopology(records))
	current.records, current.changed = records, changed
	c.cachedLayout.Store(current)
	return current
}

// requireZones returns conditions that hold while the nodes of replicas are as in l. Without them, a node that has paused
// since before a change of zones could unlist the only replica in a second zone.
func (c *cluster) requireZones(l *layout, replicas []catalog.Replica) (conditions []kv.Condition) {
	for _, record := range l.records {
		if slices.Contains(listHolders(replicas), record.Key) {
			conditions = append(conditions, c.memberTable.IfUnchanged(record))
		}
	}
	return conditions
}

// countDomains returns the number of failure domains with one of nodeNames. It ignores nodes that have left the cluster.
func (l *layout) countDomains(nodeNames []string) (domainCount int) {
	for index, name := range nodeNames {
		if _, isMember := l.domains[name]; isMember && !l.sharesDomain(nodeNames[:index], name) {
			domainCount++
		}
	}
	return domainCount
}

// sharesDomain reports whether the named node is in the failure domain of one of otherNames.
func (l *layout) sharesDomain(otherNames []string, name string) bool {
	return slices.ContainsFunc(otherNames, func(other string) bool { return l.domains[other] == l.domains[name] })
}

// selectOnePerDomain returns the first of nodeNames in each failure domain, for at most l.replicationFactor domains.
func (l *layout) selectOnePerDomain(nodeNames []string) (selected []string) {
	for _, name := range nodeNames {
		if len(selected) < l.replicationFactor && !l.sharesDomain(selected, name) {
			selected = append(selected, name)
		}
	}
	return selected
}

func (l *layout) isDraining(name string) bool {
	node, _ := metadata.FindNode(l.nodes, name)
	return node.IsDraining
}

// rankNodes returns l.nodes in the rendezvous order of a pack.
func (l *layout) rankNodes(packID uuid.UUID) []*metadata.Node {
	ranks, ranked := make([]object.Digest, 0, metadata.MaxNodeCount), make([]*metadata.Node, 0, len(l.nodes))
	for index := range l.nodes {
		rank := computeRank(packID, l.nodes[index].Name)
		position, _ := slices.BinarySearchFunc(ranks, rank, object.Digest.Compare)
		ranks, ranked = slices.Insert(ranks, position, rank), slices.Insert(ranked, position, &l.nodes[index])
	}
	return ranked
}

func computeRank(id uuid.UUID, nodeName string) object.Digest {
	return object.ComputeDigest(append(append(make([]byte, 0, 128), id[:]...), nodeName...))
}
