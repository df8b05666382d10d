package packstore

import (
	"context"
	"slices"
	"sync"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// ReplicationSummary counts the readable packs by the replicas that reachable nodes confirm.
type ReplicationSummary struct {
	PackCount int   `json:"pack_count"`
	PackBytes int64 `json:"pack_bytes"`
	// ReplicationFactor is the number of failure domains in which a node that is not draining should hold each pack.
	ReplicationFactor int `json:"replication_factor"`
	// UnderReplicatedCount includes UnavailableCount, the packs with no confirmed replica.
	UnderReplicatedCount int `json:"under_replicated_count"`
	UnavailableCount     int `json:"unavailable_count"`
	// UnreachableNodes names, in order, the nodes that have listed replicas and did not answer.
	UnreachableNodes []string `json:"unreachable_nodes"`
	// FullNodes names, in order, the nodes whose free space is at or near the reserve or too small for an under-replicated
	// pack, or whose writes fail.
	FullNodes []string `json:"full_nodes"`
	// NeededPackCounts counts, by node, the packs listed on it that are in fewer than ReplicationFactor failure domains
	// without it and without the draining nodes. A draining node can be removed once its count is zero.
	NeededPackCounts map[string]int `json:"needed_pack_counts"`

	maxUnderReplicatedSize int64
}

// SummarizeReplication asks every node which replicas it holds.
func (s *Store) SummarizeReplication(ctx context.Context) (ReplicationSummary, error) {
	found, err := s.surveyReplicas(ctx)
	if err != nil {
		return ReplicationSummary{}, err
	}
	current := s.cluster.getLayout()
	summary := ReplicationSummary{
		PackCount:         len(found.records),
		ReplicationFactor: current.replicationFactor,
		NeededPackCounts:  map[string]int{},
		UnreachableNodes:  found.listUnreachableNodes(),
	}
	var mutex sync.Mutex
	found.visitInParallel(func(records []catalog.Record) {
		part := ReplicationSummary{ReplicationFactor: current.replicationFactor, NeededPackCounts: map[string]int{}}
		for _, record := range records {
			part.addPack(current, record.Value, listHolders(found.listConfirmed(record)))
		}
		mutex.Lock()
		defer mutex.Unlock()
		summary.addCounts(part)
	})
	summary.FullNodes = s.cluster.conditions.Load().listFullNodes(summary.maxUnderReplicatedSize)
	return summary, nil
}

func (r *ReplicationSummary) addCounts(part ReplicationSummary) {
	r.PackBytes += part.PackBytes
	r.UnderReplicatedCount += part.UnderReplicatedCount
	r.maxUnderReplicatedSize = max(r.maxUnderReplicatedSize, part.maxUnderReplicatedSize)
	r.UnavailableCount += part.UnavailableCount
	for name, count := range part.NeededPackCounts {
		r.NeededPackCounts[name] += count
	}
}

// addPack modifies holders.
func (r *ReplicationSummary) addPack(current *layout, value catalog.Pack, holders []string) {
	r.PackBytes += value.Summary.Size
	if len(holders) == 0 {
		r.UnavailableCount++
	}
	activeHolders := slices.DeleteFunc(holders, current.isDraining)
	if current.countDomains(activeHolders) < r.ReplicationFactor {
		r.UnderReplicatedCount++
		r.maxUnderReplicatedSize = max(r.maxUnderReplicatedSize, value.Summary.Size)
	}
	buffer := make([]string, 0, metadata.MaxNodeCount)
	for _, name := range listHolders(value.Replicas) {
		otherHolders := slices.DeleteFunc(append(buffer, activeHolders...), func(other string) bool { return other == name })
		if current.countDomains(otherHolders) < r.ReplicationFactor {
			r.NeededPackCounts[name]++
		}
	}
}

// FindUnconfirmedPacks returns those of records whose replicas are all absent, corrupt or unreachable.
func (s *Store) FindUnconfirmedPacks(ctx context.Context, records []catalog.Record) (map[uuid.UUID]bool, error) {
	found, err := s.checkPresence(ctx, records, 1)
	isUnconfirmed := map[uuid.UUID]bool{}
	for _, record := range records {
		if len(found.holders[record.Value.ID]) == 0 {
			isUnconfirmed[record.Value.ID] = true
		}
	}
	return isUnconfirmed, err
}

func isUnreadable(record catalog.Record) bool { return !record.Value.State.IsReadable() }

// presence is what nodes answered when asked for their replicas.
type presence struct {
	// holders has the distinct nodes that confirmed a replica of each pack.
	holders map[uuid.UUID][]string
	// isConfirmed has the IDs of the confirmed replicas.
	isConfirmed      map[uuid.UUID]bool
	unreachableNodes []string
}

// listConfirmed returns the confirmed replicas of record, in its order.
func (p *presence) listConfirmed(record catalog.Record) []catalog.Replica {
	return selectReplicas(record, func(listed catalog.Replica) bool { return p.isConfirmed[listed.ID] })
}

type presenceResponse struct {
	nodeName  string
	files     []replica.File
	isPresent []bool
	err       error
}

// checkPresence asks all nodes in parallel which listed replicas of records they hold now. It stops waiting
// once every pack has holders in sufficientCount failure domains. It fails only if ctx ends.
func (s *Store) checkPresence(ctx context.Context, records []catalog.Record, sufficientCount int) (presence, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	filesByNode := groupFilesByNode(records)
	responses := make(chan presenceResponse, len(filesByNode))
	for nodeName, files := range filesByNode {
		go func() {
			response := presenceResponse{nodeName: nodeName, files: files}
			response.err = s.cluster.callNode(nodeName, func(node replica.Node) (err error) {
				response.isPresent, err = node.CheckFiles(ctx, files)
				return err
			})
			responses <- response
		}()
	}
	found := presence{holders: map[uuid.UUID][]string{}, isConfirmed: map[uuid.UUID]bool{}}
	current := s.cluster.getLayout()
	needsHolders := func(record catalog.Record) bool {
		return current.countDomains(found.holders[record.Value.ID]) < sufficientCount
	}
	for range filesByNode {
		found.addResponse(<-responses)
		if !slices.ContainsFunc(records, needsHolders) {
			break
		}
	}
	return found, ctx.Err()
}

func (p *presence) addResponse(response presenceResponse) {
	if response.err != nil {
		if hasLeft := protocol.HasCode(response.err, protocol.CodeNotFound); !hasLeft {
			p.unreachableNodes = append(p.unreachableNodes, response.nodeName)
		}
		return
	}
	for index, file := range response.files {
		p.isConfirmed[file.ReplicaID] = response.isPresent[index]
		if response.isPresent[index] && !slices.Contains(p.holders[file.PackID], response.nodeName) {
			p.holders[file.PackID] = append(p.holders[file.PackID], response.nodeName)
		}
	}
}

func groupFilesByNode(records []catalog.Record) map[string][]replica.File {
	filesByNode := map[string][]replica.File{}
	for _, record := range records {
		for _, listed := range record.Value.Replicas {
			filesByNode[listed.Node] = append(filesByNode[listed.Node], record.Value.GetFile(listed))
		}
	}
	return filesByNode
}
