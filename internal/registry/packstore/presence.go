package packstore

import (
	"context"
	"math"
	"slices"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// ReplicationSummary counts the live packs by the replicas that reachable nodes confirm.
type ReplicationSummary struct {
	PackCount int   `json:"pack_count"`
	PackBytes int64 `json:"pack_bytes"`
	// ReplicationFactor is the number of replicas that each pack should have.
	ReplicationFactor int `json:"replication_factor"`
	// UnderReplicatedCount includes UnavailableCount, the packs with no confirmed replica.
	UnderReplicatedCount int `json:"under_replicated_count"`
	UnavailableCount     int `json:"unavailable_count"`
	// UnreachableNodes names, in order, the nodes that have listed replicas and did not answer.
	UnreachableNodes []string `json:"unreachable_nodes"`
}

// SummarizeReplication asks every node which replicas it holds.
func (s *Store) SummarizeReplication(ctx context.Context) (ReplicationSummary, error) {
	if err := s.catalog.Sync(ctx); err != nil {
		return ReplicationSummary{}, err
	}
	records := slices.DeleteFunc(s.catalog.List(), func(record catalog.Record) bool { return record.Value.State != catalog.Live })
	found, err := s.checkPresence(ctx, records, math.MaxInt)
	if err != nil {
		return ReplicationSummary{}, err
	}
	summary := ReplicationSummary{
		PackCount:         len(records),
		ReplicationFactor: s.cluster.limitToNodeCount(replicationFactor),
		UnreachableNodes:  slices.Sorted(slices.Values(found.unreachableNodes)),
	}
	for _, record := range records {
		summary.PackBytes += record.Value.Summary.Size
		holderCount := len(found.holders[record.Value.ID])
		if holderCount < summary.ReplicationFactor {
			summary.UnderReplicatedCount++
		}
		if holderCount == 0 {
			summary.UnavailableCount++
		}
	}
	return summary, nil
}

// presence is what nodes answered when asked for their replicas.
type presence struct {
	// holders has the distinct nodes that confirmed a replica of each pack.
	holders          map[uuid.UUID][]string
	unreachableNodes []string
}

type presenceResponse struct {
	nodeName  string
	files     []replica.File
	isPresent []bool
	err       error
}

// checkPresence asks all nodes in parallel which listed replicas of records they hold now. It stops waiting
// once every pack has sufficientCount holders. It fails only if ctx ends.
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
	found := presence{holders: map[uuid.UUID][]string{}}
	needsHolders := func(record catalog.Record) bool { return len(found.holders[record.Value.ID]) < sufficientCount }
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
		p.unreachableNodes = append(p.unreachableNodes, response.nodeName)
		return
	}
	for index, file := range response.files {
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
