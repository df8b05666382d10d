// Package catalog records in etcd which packs exist, their state and the names of their replicas.
//
// Every write compares the record's revision, and these invariants hold:
//   - A state only advances: uploading, live, condemned, removed.
//   - Between condemning a pack and removing it, a collector increments the generation and then marks.
//   - A replica is listed before its file is written, and no pack ID or file name is listed twice.
//   - The transaction that unlists a replica records its Retirement. Only that permits the file's deletion.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/registry/kv"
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
	// MayUseReserve is set while a collection uploads the pack: see replica.WriteRequest.
	MayUseReserve bool `cbor:"5,keyasint,omitempty"`
	// Uploader is the ID of the token or identity that supplied the content of every object in the pack, or empty.
	Uploader string `cbor:"6,keyasint,omitempty"`
	// IsUpdate is set while the planner uploads the pack: see replica.WriteRequest.
	IsUpdate bool `cbor:"7,keyasint,omitempty"`
	// IsCached reports that no reference needs the pack, except those whose objects can be computed again. Backups omit it.
	IsCached bool `cbor:"70,keyasint,omitempty"`
}

// GetFile returns the file of one of the pack's replicas.
func (p Pack) GetFile(listed Replica) replica.File {
	return replica.File{PackID: p.ID, ReplicaID: listed.ID, Size: p.Summary.Size}
}

// Record is a Pack with its revision.
type Record = kv.Record[Pack]

// Catalog writes pack records and mirrors them in memory. It is safe for concurrent use.
type Catalog struct {
	*kv.Mirror[Pack]
	store       *metadata.Store
	table       *kv.Table[Pack]
	retirements *kv.Table[Retirement]
}

// Open loads the catalog, which stays current until store closes.
func Open(ctx context.Context, store *metadata.Store) (*Catalog, error) {
	table := kv.NewTable[Pack](store.KV, "packs")
	mirror, err := kv.NewMirror(ctx, table)
	if err != nil {
		return nil, fmt.Errorf("load the pack catalog: %w", err)
	}
	return &Catalog{Mirror: mirror, store: store, table: table, retirements: kv.NewTable[Retirement](store.KV, "retired-replicas")}, nil
}

// GetPack returns the mirrored record of a pack. Its state is zero if the pack is absent.
func (c *Catalog) GetPack(packID uuid.UUID) Record { return c.Get(packID.String()) }

// ReadRecords lists the records in etcd, unlike List. It respects kv.AtRevision.
func (c *Catalog) ReadRecords(ctx context.Context) ([]Record, error) {
	records, _, err := c.table.List(ctx, "")
	return records, err
}

// Create lists created, whose ID must be new, as an uploading pack with a replica on each of nodes.
func (c *Catalog) Create(ctx context.Context, created Pack, nodes []string) (Record, error) {
	created.State = Uploading
	for _, node := range nodes {
		created.Replicas = append(created.Replicas, Replica{Node: node, ID: uuid.New()})
	}
	return c.compareAndPut(ctx, Record{Key: created.ID.String()}, created)
}

// Publish makes an uploading pack live. The caller has fsynced a write quorum of its replicas.
func (c *Catalog) Publish(ctx context.Context, record Record) (Record, error) {
	return c.updatePack(ctx, record, func(value *Pack) error {
		if value.State != Uploading {
			return fmt.Errorf("publish pack %s: %w", value.ID, ErrRetired)
		}
		value.State, value.MayUseReserve, value.IsUpdate = Live, false, false
		return nil
	})
}

// Promote clears IsCached. It ignores a removed pack, whose confirmations no longer hold.
func (c *Catalog) Promote(ctx context.Context, record Record) error {
	_, err := c.updatePack(ctx, record, func(value *Pack) error {
		value.IsCached = false
		return nil
	})
	if errors.Is(err, ErrRetired) {
		return nil
	}
	return err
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

// CancelReplica unlists a replica that its node refused to store, so that no node can have counted it.
func (c *Catalog) CancelReplica(ctx context.Context, record Record, refused Replica) (Record, error) {
	return c.updatePack(ctx, record, func(value *Pack) error {
		value.Replicas = slices.DeleteFunc(value.Replicas, func(other Replica) bool { return other == refused })
		return nil
	})
}

// TrimReplicas unlists all replicas but kept, which the caller confirmed after it read record. It fails with
// metadata.ErrConflict if the record changed, or one of conditions is false.
func (c *Catalog) TrimReplicas(ctx context.Context, record Record, kept []Replica, conditions ...kv.Condition) error {
	trimmed := record.Value
	trimmed.Replicas = kept
	_, err := c.compareAndPut(ctx, record, trimmed, conditions...)
	return err
}

// Condemn irreversibly condemns the live packs among packIDs and then increments the generation. After it
// returns, no reference that was confirmed in one of packIDs can be committed, whichever node condemned the pack.
func (c *Catalog) Condemn(ctx context.Context, packIDs []uuid.UUID) error {
	err := c.advanceState(ctx, packIDs, Live, func(record Record) []kv.Operation {
		record.Value.State = Condemned
		return []kv.Operation{c.table.Put(record.Key, record.Value)}
	})
	if err != nil {
		return err
	}
	return c.incrementGeneration(ctx)
}

func (c *Catalog) incrementGeneration(ctx context.Context) error {
	generation, err := c.store.Versions.GetGeneration(ctx)
	if err != nil {
		return err
	}
	_, err = c.store.KV.Commit(ctx, kv.Transaction{
		If:   []kv.Condition{c.store.Versions.IfGeneration(generation)},
		Then: []kv.Operation{c.store.Versions.IncrementGeneration(generation)},
	})
	if errors.Is(err, kv.ErrConflict) {
		return nil // Another collector incremented the generation during this call.
	}
	return err
}

// RemoveCondemned removes the condemned packs among packIDs. The caller has copied their referenced objects.
func (c *Catalog) RemoveCondemned(ctx context.Context, packIDs []uuid.UUID) error {
	return c.advanceState(ctx, packIDs, Condemned, c.newDeletion)
}

// AbortUploads removes the packs among packIDs that are still uploading, which makes their Publish fail.
func (c *Catalog) AbortUploads(ctx context.Context, packIDs []uuid.UUID) error {
	return c.advanceState(ctx, packIDs, Uploading, c.newDeletion)
}

func (c *Catalog) newDeletion(record Record) []kv.Operation {
	return append(c.retireReplicas(record.Value, nil), c.table.Delete(record.Key))
}

// advanceState commits newWrites for each of packIDs that has the expected state.
func (c *Catalog) advanceState(ctx context.Context, packIDs []uuid.UUID, expected State, newWrites func(Record) []kv.Operation) error {
	for len(packIDs) > 0 {
		packCount, err := kv.RetryOnConflict(func() (int, error) { return c.advanceBatch(ctx, packIDs, expected, newWrites) })
		if err != nil {
			return err
		}
		packIDs = packIDs[packCount:]
	}
	return nil
}

// advanceBatch is advanceState for the first packCount of packIDs, which fit one transaction.
func (c *Catalog) advanceBatch(ctx context.Context, packIDs []uuid.UUID, expected State, newWrites func(Record) []kv.Operation) (packCount int, err error) {
	if err := c.Sync(ctx); err != nil {
		return 0, err
	}

	var transaction kv.Transaction
	for ; packCount < len(packIDs); packCount++ {
		record := c.GetPack(packIDs[packCount])
		if record.Value.State != expected {
			continue
		}
		writes := newWrites(record)
		if len(transaction.Then) > 0 && len(transaction.Then)+len(writes) > kv.MaxTransactionSize {
			break
		}
		transaction.If = append(transaction.If, c.table.IfUnchanged(record))
		transaction.Then = append(transaction.Then, writes...)
	}

	if len(transaction.Then) > 0 {
		_, err = c.store.KV.Commit(ctx, transaction)
	}
	return packCount, err
}

// updatePack applies modify to a pack that is not removed. If record is stale, it reads the record again.
func (c *Catalog) updatePack(ctx context.Context, record Record, modify func(*Pack) error) (Record, error) {
	for {
		value := record.Value
		if !record.Exists() {
			return Record{}, fmt.Errorf("pack %s: %w", record.Key, ErrRetired)
		}
		value.Replicas = slices.Clone(value.Replicas)
		if err := modify(&value); err != nil {
			return Record{}, err
		}
		updated, err := c.compareAndPut(ctx, record, value)
		if !errors.Is(err, kv.ErrConflict) {
			return updated, err
		}
		if record, err = c.table.Get(ctx, record.Key); err != nil {
			return Record{}, err
		}
	}
}

func (c *Catalog) compareAndPut(ctx context.Context, previous Record, value Pack, conditions ...kv.Condition) (Record, error) {
	revision, err := c.store.KV.Commit(ctx, kv.Transaction{
		If:   slices.Concat(conditions, []kv.Condition{c.table.IfUnchanged(previous)}),
		Then: append(c.retireReplicas(previous.Value, value.Replicas), c.table.Put(previous.Key, value)),
	})
	return Record{Key: previous.Key, Value: value, Revision: revision}, err
}

// ListIDs returns the pack IDs of records.
func ListIDs(records []Record) []uuid.UUID {
	packIDs := make([]uuid.UUID, len(records))
	for index, record := range records {
		packIDs[index] = record.Value.ID
	}
	return packIDs
}
