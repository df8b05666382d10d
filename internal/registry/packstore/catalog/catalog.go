// Package catalog records in etcd which packs exist, their state and the names of their replicas.
//
// Every write compares the record's revision, and these invariants hold:
//   - A state only advances: uploading, live, condemned, removed.
//   - A pack stops being live only in a transaction that increments the collection generation.
//   - A replica is listed before its file is written, and no pack ID or file name is listed twice. A file that
//     existed before a Sync and is not listed after it can therefore be deleted at any later time.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// ErrRetired reports that a pack or replica was condemned or removed during an operation that needs it.
var ErrRetired = errors.New("condemned or removed concurrently")

// State is the stage of a pack's lifecycle.
type State uint8

const (
	// Uploading packs are not read, and no version depends on them.
	Uploading State = iota + 1
	// Live packs may be used by new versions.
	Live
	// Condemned packs are readable, but their objects count as missing for new versions.
	Condemned
)

// IsReadable reports whether objects may be read from a pack in state s.
func (s State) IsReadable() bool { return s == Live || s == Condemned }

// Replica names a file that a node may hold. It counts only once the node confirms that it is present.
type Replica struct {
	Node string    `cbor:"1,keyasint"`
	ID   uuid.UUID `cbor:"2,keyasint"`
}

// Pack is the catalog's value for one pack.
type Pack struct {
	ID       uuid.UUID    `cbor:"1,keyasint"`
	State    State        `cbor:"2,keyasint"`
	Summary  pack.Summary `cbor:"3,keyasint"`
	Replicas []Replica    `cbor:"4,keyasint"`
}

// GetFile returns the file of one of the pack's replicas.
func (p Pack) GetFile(listed Replica) replica.File {
	return replica.File{PackID: p.ID, ReplicaID: listed.ID, Size: p.Summary.Size}
}

// Record is a Pack with its revision.
type Record = metadata.Record[Pack]

// Catalog writes pack records and mirrors them in memory. It is safe for concurrent use.
type Catalog struct {
	*metadata.Mirror[Pack]
	store *metadata.Store
	table *metadata.Table[Pack]
}

// Open loads the catalog, which stays current until store closes.
func Open(ctx context.Context, store *metadata.Store) (*Catalog, error) {
	table := metadata.NewTable[Pack](store, "packs")
	mirror, err := metadata.NewMirror(ctx, table)
	if err != nil {
		return nil, fmt.Errorf("load the pack catalog: %w", err)
	}
	return &Catalog{Mirror: mirror, store: store, table: table}, nil
}

// GetPack returns the mirrored record of a pack. Its state is zero if the pack is absent.
func (c *Catalog) GetPack(packID uuid.UUID) Record { return c.Get(packID.String()) }

// Create lists a new uploading pack with a replica on each of nodes.
func (c *Catalog) Create(ctx context.Context, summary pack.Summary, nodes []string) (Record, error) {
	created := Pack{ID: uuid.New(), State: Uploading, Summary: summary}
	for _, node := range nodes {
		created.Replicas = append(created.Replicas, Replica{Node: node, ID: uuid.New()})
	}
	return c.compareAndPut(ctx, 0, created)
}

// Publish makes an uploading pack live. The caller has fsynced a write quorum of its replicas.
func (c *Catalog) Publish(ctx context.Context, record Record) (Record, error) {
	return c.updatePack(ctx, record, func(value *Pack) error {
		value.State = Live
		return nil
	})
}

// AddReplica lists a new replica on node, which the caller then writes at most once.
func (c *Catalog) AddReplica(ctx context.Context, record Record, node string) (Record, Replica, error) {
	added := Replica{Node: node, ID: uuid.New()}
	record, err := c.updatePack(ctx, record, func(value *Pack) error {
		value.Replicas = append(value.Replicas, added)
		return nil
	})
	return record, added, err
}

// CompleteReplica unlists the other replicas on the node of written, which the caller has fsynced.
func (c *Catalog) CompleteReplica(ctx context.Context, record Record, written Replica) (Record, error) {
	return c.updatePack(ctx, record, func(value *Pack) error {
		if !slices.Contains(value.Replicas, written) {
			return fmt.Errorf("replica %s of pack %s: %w", written.ID, value.ID, ErrRetired)
		}
		value.Replicas = slices.DeleteFunc(value.Replicas, func(other Replica) bool {
			return other.Node == written.Node && other != written
		})
		return nil
	})
}

// CancelReplica unlists a replica that its node refused to store, so that nobody can have counted it.
func (c *Catalog) CancelReplica(ctx context.Context, record Record, refused Replica) (Record, error) {
	return c.updatePack(ctx, record, func(value *Pack) error {
		value.Replicas = slices.DeleteFunc(value.Replicas, func(other Replica) bool { return other == refused })
		return nil
	})
}

// Condemn irreversibly condemns fewer than metadata.MaxTransactionSize live packs and ends generation, in one
// transaction whose revision it returns. It fails with metadata.ErrConflict if generation or a record changed.
func (c *Catalog) Condemn(ctx context.Context, generation metadata.Generation, records []Record) (int64, error) {
	transaction := metadata.Transaction{
		If:   []metadata.Condition{c.store.IfGeneration(generation)},
		Then: []metadata.Operation{c.store.IncrementGeneration(generation)},
	}
	for _, record := range records {
		if record.Value.State != Live {
			return 0, fmt.Errorf("condemn pack %s: the pack is not live", record.Key)
		}
		record.Value.State = Condemned
		transaction.If = append(transaction.If, c.table.IfUnchanged(record))
		transaction.Then = append(transaction.Then, c.table.Put(record.Key, record.Value))
	}
	return c.store.Commit(ctx, transaction)
}

// Remove deletes the record of an uploading pack, which aborts the upload, or of a condemned pack whose
// referenced objects have been copied. It fails with metadata.ErrConflict if the record changed.
func (c *Catalog) Remove(ctx context.Context, record Record) error {
	if record.Value.State == Live {
		return fmt.Errorf("remove pack %s: the pack is live", record.Key)
	}
	_, err := c.store.Commit(ctx, metadata.Transaction{
		If:   []metadata.Condition{c.table.IfUnchanged(record)},
		Then: []metadata.Operation{c.table.Delete(record.Key)},
	})
	return err
}

// updatePack applies modify to an uploading or live pack. If record is stale, it reads the record again.
func (c *Catalog) updatePack(ctx context.Context, record Record, modify func(*Pack) error) (Record, error) {
	for {
		value := record.Value
		if value.State != Uploading && value.State != Live {
			return Record{}, fmt.Errorf("pack %s: %w", record.Key, ErrRetired)
		}
		value.Replicas = slices.Clone(value.Replicas)
		if err := modify(&value); err != nil {
			return Record{}, err
		}
		updated, err := c.compareAndPut(ctx, record.Revision, value)
		if !errors.Is(err, metadata.ErrConflict) {
			return updated, err
		}
		if record, err = c.table.Get(ctx, record.Key); err != nil {
			return Record{}, err
		}
	}
}

func (c *Catalog) compareAndPut(ctx context.Context, revision int64, value Pack) (Record, error) {
	revision, err := c.table.CompareAndPut(ctx, value.ID.String(), revision, value)
	return Record{Key: value.ID.String(), Value: value, Revision: revision}, err
}
