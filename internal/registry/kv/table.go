package kv

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const listPageSize = 10_000

// Record is a value with its key and the revision of its last write. Revisions are global to the
// store and increase. Revision 0 means that the record does not exist.
type Record[V any] struct {
	Key      string
	Value    V
	Revision int64
}

// Exists reports whether the record is stored.
func (r Record[V]) Exists() bool { return r.Revision != 0 }

// Table is a set of CBOR-encoded values with string keys. It is safe for concurrent use.
type Table[V any] struct {
	store     *Store
	keyPrefix string
}

// NewView returns table for reading, with its values decoded as View.
func NewView[View, V any](table *Table[V]) *Table[View] {
	return &Table[View]{store: table.store, keyPrefix: table.keyPrefix}
}

// Expander is a value that is stored in a shorter form. A Table calls Expand after decoding it.
type Expander interface{ Expand() }

// NewTable returns the table with the given name, which must not contain a slash. It does no I/O.
func NewTable[V any](store *Store, name string) *Table[V] {
	return &Table[V]{store: store, keyPrefix: store.keyPrefix + "tables/" + name + "/"}
}

// AllTables returns a view of every table, keyed by "table/key".
func (s *Store) AllTables() *Table[cbor.RawMessage] {
	return &Table[cbor.RawMessage]{store: s, keyPrefix: s.keyPrefix + "tables/"}
}

type revisionKey struct{}

// AtRevision returns a context in which Table.Get and Table.List read the given revision, until it is compacted.
func AtRevision(ctx context.Context, revision int64) context.Context {
	return context.WithValue(ctx, revisionKey{}, revision)
}

// getReadRevision returns 0 for the current revision.
func getReadRevision(ctx context.Context) int64 {
	revision, _ := ctx.Value(revisionKey{}).(int64)
	return revision
}

// Get reads one record. An absent record is not an error: it has Revision 0.
func (t *Table[V]) Get(ctx context.Context, key string) (Record[V], error) {
	record, _, err := t.GetWithValueCondition(ctx, key)
	return record, err
}

// GetWithValueCondition also returns a condition that holds while the record has the same value, or stays absent.
func (t *Table[V]) GetWithValueCondition(ctx context.Context, key string) (Record[V], Condition, error) {
	response, err := t.store.readKey(ctx, t.keyPrefix+key)
	if err != nil || len(response.Kvs) == 0 {
		return Record[V]{Key: key}, t.IfRevision(key, 0), err
	}
	stored := response.Kvs[0]
	record, err := t.decodeRecord(stored)
	return record, Condition{key: t.keyPrefix + key, revision: stored.ModRevision, value: string(stored.Value)}, err
}

// List returns the records whose keys start with prefix, in key order, and the revision of that snapshot.
func (t *Table[V]) List(ctx context.Context, prefix string) (records []Record[V], revision int64, err error) {
	listing, err := t.ReadAllPages(ctx, prefix)
	return listing.Records, listing.Revision, err
}

// ReadAllPages is List with the revision that created each record.
func (t *Table[V]) ReadAllPages(ctx context.Context, prefix string) (Page[V], error) {
	all, err := t.ReadPage(ctx, prefix, prefix, listPageSize)
	for all.NextKey != "" {
		page, err := t.ReadPage(AtRevision(ctx, all.Revision), prefix, all.NextKey, listPageSize)
		if errors.Is(err, rpctypes.ErrCompacted) {
			return t.ReadPage(ctx, prefix, prefix, 0) // No compaction can interrupt a single page.
		} else if err != nil {
			return page, err
		}
		all.Records, all.CreateRevisions, all.NextKey = append(all.Records, page.Records...), append(all.CreateRevisions, page.CreateRevisions...), page.NextKey
	}
	return all, err
}

// Page is a part of a listing. NextKey is empty in the last one.
type Page[V any] struct {
	Records []Record[V]
	// CreateRevisions has, for each of records, the revision of the write that created its key.
	CreateRevisions []int64
	Revision        int64
	NextKey         string
}

// ReadPage reads the records with prefix from startKey on: at most limit, unless that is 0.
func (t *Table[V]) ReadPage(ctx context.Context, prefix, startKey string, limit int64) (Page[V], error) {
	response, revision, err := t.store.readRange(ctx, t.keyPrefix+startKey,
		clientv3.WithRange(clientv3.GetPrefixRangeEnd(t.keyPrefix+prefix)), clientv3.WithLimit(limit))
	if err != nil {
		return Page[V]{}, err
	}
	page := Page[V]{Revision: revision}
	for _, stored := range response.Kvs {
		record, err := t.decodeRecord(stored)
		if err != nil {
			return Page[V]{}, err
		}
		page.Records, page.CreateRevisions = append(page.Records, record), append(page.CreateRevisions, stored.CreateRevision)
		if response.More {
			page.NextKey = record.Key + "\x00"
		}
	}
	return page, nil
}

// IfRevision holds if the record was last written at revision, or is absent and revision is 0.
func (t *Table[V]) IfRevision(key string, revision int64) Condition {
	return Condition{key: t.keyPrefix + key, revision: revision}
}

// IfEmpty holds if the table has no record.
func (t *Table[V]) IfEmpty() Condition { return Condition{key: t.keyPrefix, isPrefix: true} }

// IfNoPutAfter holds if no record whose key starts with prefix was written after revision. It does not detect deletions,
// and each member reads all those records to evaluate it.
func (t *Table[V]) IfNoPutAfter(prefix string, revision int64) Condition {
	return Condition{key: t.keyPrefix + prefix, revision: revision, isPrefix: true, isMaximum: true}
}

// IfUnchanged holds if record is still current.
func (t *Table[V]) IfUnchanged(record Record[V]) Condition {
	return t.IfRevision(record.Key, record.Revision)
}

// Put returns an operation that stores value under key.
func (t *Table[V]) Put(key string, value V) Operation {
	return Operation{request: clientv3.OpPut(t.keyPrefix+key, string(protocol.Marshal(value))), valueType: getValueType[V](), value: value, recordKey: t.getRecordKey(key), isRaw: t.isRaw()}
}

// Delete returns an operation that removes key if it exists.
func (t *Table[V]) Delete(key string) Operation {
	return Operation{request: clientv3.OpDelete(t.keyPrefix + key), recordKey: t.getRecordKey(key), isRaw: t.isRaw()}
}

// DeleteAll returns an operation that removes every record.
func (t *Table[V]) DeleteAll() Operation {
	return Operation{request: clientv3.OpDelete(t.keyPrefix, clientv3.WithPrefix()), recordKey: t.getRecordKey("")}
}

func (t *Table[V]) getRecordKey(key string) string {
	return strings.TrimPrefix(t.keyPrefix+key, t.store.AllTables().keyPrefix)
}

func (t *Table[V]) isRaw() bool { return t.keyPrefix == t.store.AllTables().keyPrefix }

// CompareAndPut commits Put(key, value) on the condition IfRevision(key, revision).
func (t *Table[V]) CompareAndPut(ctx context.Context, key string, revision int64, value V) (int64, error) {
	return t.store.Commit(ctx, Transaction{
		If:   []Condition{t.IfRevision(key, revision)},
		Then: []Operation{t.Put(key, value)},
	})
}

func (t *Table[V]) decodeRecord(stored *mvccpb.KeyValue) (Record[V], error) {
	record := Record[V]{Key: string(stored.Key[len(t.keyPrefix):]), Revision: stored.ModRevision} // A substring would keep the prefix in memory.
	encoded, err := decompressValue(stored.Value)
	if err == nil {
		err = t.store.unknownFields.decodeValue(typedKey{string(stored.Key), getValueType[V]()}, stored.ModRevision, encoded, &record.Value)
	}
	if err != nil {
		return Record[V]{}, fmt.Errorf("decode record %q: %w", stored.Key, err)
	}
	if value, isExpander := any(&record.Value).(Expander); isExpander {
		value.Expand()
	}
	return record, nil
}

// ListValues returns the values of Table.List.
func ListValues[V any](ctx context.Context, table *Table[V], prefix string) ([]V, error) {
	records, _, err := table.List(ctx, prefix)
	values := make([]V, len(records))
	for index, record := range records {
		values[index] = record.Value
	}
	return values, err
}
