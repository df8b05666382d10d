package packstore

import (
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

// maxVerificationBytes limits the packs of one step of a ReplicaCheck.
const maxVerificationBytes = 4 << 30

// ReplicaCheck is the state of a verification of all replicas. The zero value is its start. Any node can continue it.
type ReplicaCheck struct {
	// LastKey is the catalog key of the last verified pack.
	LastKey string `cbor:"1,keyasint,omitempty"`
	// DamagedCount counts the corrupt or unreadable replicas, which repair replaces.
	DamagedCount int `cbor:"2,keyasint,omitempty"`
	// UncheckedNodes has the first failure of each node that did not check all its replicas.
	UncheckedNodes []protocol.UncheckedNode `cbor:"3,keyasint,omitempty"`
	// AbortedNodes names the nodes that are not asked again.
	AbortedNodes []string `cbor:"4,keyasint,omitempty"`
}

// ContinueReplicaCheck makes every node verify its replicas of the remaining packs. It calls reportProgress each time that it
// has advanced check.
func (s *Store) ContinueReplicaCheck(ctx context.Context, check *ReplicaCheck, reportProgress func(doneCount, totalCount int)) error {
	records, err := s.ListPacks(ctx)
	if err != nil {
		return err
	}
	totalCount := len(records)
	records = slices.DeleteFunc(records, func(record catalog.Record) bool { return record.Key <= check.LastKey })
	for len(records) > 0 {
		batch := records[:countVerificationBatch(records)]
		results := queryNodes(s.cluster, func(name string) (replicaCheck, error) {
			if slices.Contains(check.AbortedNodes, name) {
				return replicaCheck{}, nil
			}
			return s.verifyNode(ctx, name, batch), nil
		})
		if err := ctx.Err(); err != nil {
			return err
		}
		for _, name := range slices.Sorted(maps.Keys(results)) {
			check.addResult(name, results[name])
		}
		check.LastKey, records = batch[len(batch)-1].Key, records[len(batch):]
		reportProgress(totalCount-len(records), totalCount)
	}
	return nil
}

// countVerificationBatch returns how many of the first records are verified in one step, at least 1.
func countVerificationBatch(records []catalog.Record) (count int) {
	for totalBytes := int64(0); count < min(len(records), maxPacksPerVerification) && totalBytes < maxVerificationBytes; count++ {
		totalBytes += records[count].Value.Summary.Size
	}
	return count
}

func (c *ReplicaCheck) addResult(nodeName string, result replicaCheck) {
	c.DamagedCount += result.damagedCount
	if result.isAborted {
		c.AbortedNodes = append(c.AbortedNodes, nodeName)
	}
	isListed := slices.ContainsFunc(c.UncheckedNodes, func(node protocol.UncheckedNode) bool { return node.Name == nodeName })
	if result.unchecked.Error != "" && !isListed {
		c.UncheckedNodes = append(c.UncheckedNodes, result.unchecked)
	}
}
