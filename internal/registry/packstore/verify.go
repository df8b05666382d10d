package packstore

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/index"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

const (
	// A pack is read whole, which needs only its checksum, if minWholeCheckPercent of its bytes are needed.
	minWholeCheckPercent = 92
	// maxSelectedChunkCount keeps the request for a check within the limits of a message.
	maxSelectedChunkCount = 100_000
)

// verifiedContent has, by pack, what the holders in an inventory have read or are about to read.
type verifiedContent map[uuid.UUID]replica.Selection

// addEntries extends the selection of a pack to entries, and reports whether it has grown.
func (v verifiedContent) addEntries(record catalog.Record, entries []*index.Location) (hasGrown bool) {
	entries = slices.Clone(entries)
	slices.SortFunc(entries, func(left, right *index.Location) int { return cmp.Compare(left.Offset, right.Offset) })
	needed, neededSize := replica.Selection{IsPartial: true}, record.Value.Summary.TableSize()
	for _, entry := range slices.Compact(entries) {
		if entry.StoredSize > 0 {
			needed.ChunkOffsets, neededSize = append(needed.ChunkOffsets, entry.Offset), neededSize+entry.StoredSize
		}
	}

	if previous, isKnown := v[record.Value.ID]; isKnown {
		if _, hasRemainder := needed.Subtract(previous); !hasRemainder {
			return false
		}
		needed = needed.Add(previous)
	}
	if 100*neededSize >= minWholeCheckPercent*record.Value.Summary.Size || len(needed.ChunkOffsets) > maxSelectedChunkCount {
		needed = replica.Selection{}
	}
	v[record.Value.ID] = needed
	return true
}

// verifyPacks replaces the holders of packIDs in found with the nodes that read their selections intact from their disks. It stops
// waiting once every pack has such nodes in quorum failure domains. It fails if a pack has none, and a former holder did not answer.
func (s *Store) verifyPacks(ctx context.Context, found *inventory, packIDs []uuid.UUID, selections verifiedContent, quorum int) error {
	// A commit then reads in the order of its preparation.
	slices.SortFunc(packIDs, func(left, right uuid.UUID) int { return bytes.Compare(left[:], right[:]) })
	var records []catalog.Record
	for _, packID := range packIDs {
		records = append(records, found.records[packID])
	}
	verified, err := s.checkQuorums(ctx, records, selections, quorum)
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
func (s *Store) checkContent(ctx context.Context, node replica.Node, record catalog.Record, file replica.File, selected replica.Selection) (bool, error) {
	if err := ctx.Err(); err != nil {
		return false, err
	}
	isIntact, err := node.CheckContent(ctx, file, record.Value.Summary, selected)
	if err == nil && !isIntact {
		index := slices.IndexFunc(record.Value.Replicas, func(listed catalog.Replica) bool { return listed.ID == file.ReplicaID })
		s.requestVerification(record, record.Value.Replicas[index])
	}
	return isIntact, err
}
