package packstore

import (
	"context"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// verifyPacks replaces the holders of packIDs in found with the nodes that read them intact from their disks. It stops
// waiting once every pack has such nodes in quorum failure domains. It fails if a pack has none, and a former holder did not answer.
func (s *Store) verifyPacks(ctx context.Context, found *inventory, packIDs []uuid.UUID, quorum int) error {
	records, recordsByID := []catalog.Record{}, map[uuid.UUID]catalog.Record{}
	for _, packID := range packIDs {
		records, recordsByID[packID] = append(records, found.records[packID]), found.records[packID]
	}
	verified, err := s.queryReplicas(ctx, records, quorum, func(node replica.Node, ctx context.Context, files []replica.File) ([]bool, error) {
		isIntact := make([]bool, len(files))
		checks, ctx := errgroup.WithContext(ctx)
		checks.SetLimit(replica.MaxConcurrentContentChecks)
		for index, file := range files {
			checks.Go(func() (err error) {
				isIntact[index], err = s.checkContent(ctx, node, recordsByID[file.PackID], file)
				return err
			})
		}
		return isIntact, checks.Wait()
	})
	isUnreachable := func(name string) bool { return slices.Contains(verified.unreachableNodes, name) }
	for _, packID := range packIDs {
		if err == nil && len(verified.holders[packID]) == 0 && slices.ContainsFunc(found.holders[packID], isUnreachable) {
			return protocol.Errorf(protocol.CodeUnavailable, "verify pack %s: nodes %v did not answer", packID, verified.unreachableNodes)
		}
		found.holders[packID] = verified.holders[packID]
	}
	return err
}

// checkContent also makes node log and repair a file that is not intact.
func (s *Store) checkContent(ctx context.Context, node replica.Node, record catalog.Record, file replica.File) (bool, error) {
	if err := ctx.Err(); err != nil {
		return false, err
	}
	isIntact, err := node.CheckContent(ctx, file, record.Value.Summary)
	if err == nil && !isIntact {
		index := slices.IndexFunc(record.Value.Replicas, func(listed catalog.Replica) bool { return listed.ID == file.ReplicaID })
		s.requestVerification(record, record.Value.Replicas[index])
	}
	return isIntact, err
}
