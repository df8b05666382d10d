package packstore

import (
	"context"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// maxConcurrentContentChecks applies to each node, for one confirmation.
const maxConcurrentContentChecks = 4

// verifyPacks replaces the holders of packIDs in found with the nodes that read them intact from their disks. It stops
// waiting once every pack has quorum such nodes.
func (s *Store) verifyPacks(ctx context.Context, found *inventory, packIDs []uuid.UUID, quorum int) error {
	records, recordsByID := []catalog.Record{}, map[uuid.UUID]catalog.Record{}
	for _, packID := range packIDs {
		records, recordsByID[packID] = append(records, found.records[packID]), found.records[packID]
	}
	verified, err := s.queryReplicas(ctx, records, quorum, func(node replica.Node, ctx context.Context, files []replica.File) ([]bool, error) {
		isIntact := make([]bool, len(files))
		checks, ctx := errgroup.WithContext(ctx)
		checks.SetLimit(maxConcurrentContentChecks)
		for index, file := range files {
			checks.Go(func() (err error) {
				isIntact[index], err = s.checkContent(ctx, node, recordsByID[file.PackID], file)
				return err
			})
		}
		return isIntact, checks.Wait()
	})
	for _, packID := range packIDs {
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
