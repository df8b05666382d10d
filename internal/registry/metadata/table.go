package metadata

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"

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

// Get reads one record. An absent record is not an error: it has Revision 0.
func (t *Table[V]) Get(ctx context.Context, key string) (Record[V], error) {
	record, _, err := t.getWithValueCondition(ctx, key)
	return record, err
}

// getWithValueCondition also returns a condition that holds while the record has the same value, or stays absent.
func (t *Table[V]) getWithValueCondition(ctx context.Context, key string) (Record[V], Condition, error) {
	response, err := t.store.executeOperation(ctx, clientv3.OpGet(t.keyPrefix+key, clientv3.WithRev(getReadRevision(ctx))))
	if err != nil || len(response.Get().Kvs) == 0 {
		return Record[V]{Key: key}, t.IfRevision(key, 0), err
	}
	stored := response.Get().Kvs[0]
	record, err := t.decodeRecord(stored)
	return record, Condition{key: t.keyPrefix + key, revision: stored.ModRevision, value: string(stored.Value)}, err
}

// List returns the records whose keys start with prefix, in key order, and the revision of that snapshot.
func (t *Table[V]) List(ctx context.Context, prefix string) (records []Record[V], revision int64, err error) {
	listing, err := t.readAllPages(ctx, prefix)
	return listing.records, listing.revision, err
}

func (t *Table[V]) readAllPages(ctx context.Context, prefix string) (tablePage[V], error) {
	all, err := t.readPage(ctx, prefix, prefix, listPageSize)
	for all.nextKey != "" {
		page, err := t.readPage(AtRevision(ctx, all.revision), prefix, all.nextKey, listPageSize)
		if errors.Is(err, rpctypes.ErrCompacted) {
			return t.readPage(ctx, prefix, prefix, 0) // No compaction can interrupt a single page.
		} else if err != nil {
			return page, err
		}
		all.records, all.createRevisions, all.nextKey = append(all.records, page.records...), append(all.createRevisions, page.createRevisions...), page.nextKey
	}
	return all, err
}

// tablePage is a part of a listing. nextKey is empty in the last one.
type tablePage[V any] struct {
	records []Record[V]
	// createRevisions has, for each of records, the revision of the write that created its key.
	createRevisions []int64
	revision        int64
	nextKey         string
}

// readPage reads the records with prefix from startKey on: at most limit, unless that is 0.
func (t *Table[V]) readPage(ctx context.Context, prefix, startKey string, limit int64) (tablePage[V], error) {
	response, err := t.store.executeOperation(ctx, clientv3.OpGet(t.keyPrefix+startKey,
		clientv3.WithRange(clientv3.GetPrefixRangeEnd(t.keyPrefix+prefix)), clientv3.WithLimit(limit), clientv3.WithRev(getReadRevision(ctx))))
	if err != nil {
		return tablePage[V]{}, err
	}
	page := tablePage[V]{revision: cmp.Or(getReadRevision(ctx), response.Get().Header.Revision)}
	for _, stored := range response.Get().Kvs {
		record, err := t.decodeRecord(stored)
		if err != nil {
			return tablePage[V]{}, err
		}
		page.records, page.createRevisions = append(page.records, record), append(page.createRevisions, stored.CreateRevision)
		if response.Get().More {
			page.nextKey = record.Key + "\x00"
		}
	}
	return page, nil
}

// IfRevision holds if the record was last written at revision, or is absent and revision is 0.
func (t *Table[V]) IfRevision(key string, revision int64) Condition {
	return Condition{key: t.keyPrefix + key, revision: revision}
}

// IfUnchanged holds if record is still current.
func (t *Table[V]) IfUnchanged(record Record[V]) Condition {
	return t.IfRevision(record.Key, record.Revision)
}

// Put returns an operation that stores value under key.
func (t *Table[V]) Put(key string, value V) Operation {
	return Operation{request: clientv3.OpPut(t.keyPrefix+key, string(protocol.Marshal(value))), valueType: reflect.TypeFor[V](), value: value, isRaw: t.isRaw()}
}

// Delete returns an operation that removes key if it exists.
func (t *Table[V]) Delete(key string) Operation {
	return Operation{request: clientv3.OpDelete(t.keyPrefix + key), isRaw: t.isRaw()}
}

func (t *Table[V]) isRaw() bool { return t.keyPrefix == t.store.getAllTables().keyPrefix }

// CompareAndPut commits Put(key, value) on the condition IfRevision(key, revision).
func (t *Table[V]) CompareAndPut(ctx context.Context, key string, revision int64, value V) (int64, error) {
	return t.store.Commit(ctx, Transaction{
		If:   []Condition{t.IfRevision(key, revision)},
		Then: []Operation{t.Put(key, value)},
	})
}

func (t *Table[V]) decodeRecord(stored *mvccpb.KeyValue) (Record[V], error) {
	record := Record[V]{Key: strings.TrimPrefix(string(stored.Key), t.keyPrefix), Revision: stored.ModRevision}
	if err := t.store.unknownFields.decodeValue(typedKey{string(stored.Key), reflect.TypeFor[V]()}, stored.ModRevision, stored.Value, &record.Value); err != nil {
		return Record[V]{}, fmt.Errorf("decode record %q: %w", stored.Key, err)
	}
	if value, isExpander := any(&record.Value).(Expander); isExpander {
		value.Expand()
	}
	return record, nil
}
