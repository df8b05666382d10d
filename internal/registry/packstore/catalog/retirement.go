package catalog

import (
	"context"
	"slices"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// Retirement records the decision to delete a replica. The transaction that unlists the replica writes it.
type Retirement struct {
	PackID  uuid.UUID `cbor:"1,keyasint"`
	Replica Replica   `cbor:"2,keyasint"`
}

// GetFile returns the retired file, with Size zero.
func (r Retirement) GetFile() replica.File {
	return replica.File{PackID: r.PackID, ReplicaID: r.Replica.ID}
}

func (r Retirement) getKey() string { return r.Replica.Node + "/" + r.Replica.ID.String() }

// retireReplicas returns the writes that retire the replicas of previous that are not among kept.
func (c *Catalog) retireReplicas(previous Pack, kept []Replica) (writes []kv.Operation) {
	for _, listed := range previous.Replicas {
		// Interrupted copies can leave more names than fit a transaction. Their files are then cataloged again.
		if !slices.Contains(kept, listed) && len(writes) < kv.MaxTransactionSize-1 {
			retirement := Retirement{PackID: previous.ID, Replica: listed}
			writes = append(writes, c.retirements.Put(retirement.getKey(), retirement))
		}
	}
	return writes
}

// ListRetirements returns the retirements on the named node, or on all nodes if nodeName is empty.
func (c *Catalog) ListRetirements(ctx context.Context, nodeName string) (retirements []Retirement, err error) {
	if nodeName != "" {
		nodeName += "/"
	}
	records, _, err := c.retirements.List(ctx, nodeName)
	for _, record := range records {
		retirements = append(retirements, record.Value)
	}
	return retirements, err
}

// DeleteRetirements deletes records whose files the caller has durably deleted.
func (c *Catalog) DeleteRetirements(ctx context.Context, retirements []Retirement) error {
	for batch := range slices.Chunk(retirements, kv.MaxTransactionSize) {
		var transaction kv.Transaction
		for _, retirement := range batch {
			transaction.Then = append(transaction.Then, c.retirements.Delete(retirement.getKey()))
		}
		if _, err := c.store.KV.Commit(ctx, transaction); err != nil {
			return err
		}
	}
	return nil
}
