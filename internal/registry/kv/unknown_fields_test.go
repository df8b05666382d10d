package kv_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

type oldItem struct {
	Count int `cbor:"1,keyasint,omitempty"`
}

type newItem struct {
	Count int    `cbor:"1,keyasint,omitempty"`
	Added string `cbor:"2,keyasint,omitempty"`
}

type itemRecord[Item any] struct {
	Nested Item            `cbor:"1,keyasint"`
	ByName map[string]Item `cbor:"2,keyasint"`
	List   []Item          `cbor:"3,keyasint"`
	Note   string          `cbor:"4,keyasint,omitempty"`
}

type newRecord struct {
	itemRecord[newItem]
	Added string `cbor:"5,keyasint,omitempty"`
}

func TestRewriteByAnEarlierReleaseKeepsUnknownFields(t *testing.T) {
	t.Parallel()
	backend := metadatatest.StartBackend(t)
	newTable := kv.NewTable[newRecord](metadatatest.OpenStore(t, backend, "new").KV, "items")
	oldStore := metadatatest.OpenStore(t, backend, "old")
	oldTable := kv.NewTable[itemRecord[oldItem]](oldStore.KV, "items")
	rewrite := func(modify func(*itemRecord[oldItem])) newRecord {
		_, err := oldTable.Update(t.Context(), "key", func(record itemRecord[oldItem]) itemRecord[oldItem] { modify(&record); return record })
		require.NoError(t, err)
		actual, err := newTable.Get(t.Context(), "key")
		require.NoError(t, err)
		return actual.Value
	}

	_, err := newTable.CompareAndPut(t.Context(), "key", 0, newRecord{Added: "top", itemRecord: itemRecord[newItem]{
		Nested: newItem{1, "nested"}, ByName: map[string]newItem{"a": {1, "a"}, "b": {2, "b"}}, List: []newItem{{1, "first"}, {2, "second"}}, Note: "note",
	}})
	require.NoError(t, err)
	expected := newRecord{Added: "top", itemRecord: itemRecord[newItem]{
		Nested: newItem{0, "nested"}, ByName: map[string]newItem{"a": {5, "a"}, "c": {Count: 3}}, List: []newItem{{2, "second"}, {Count: 3}},
	}}
	require.Equal(t, expected, rewrite(func(record *itemRecord[oldItem]) {
		*record = itemRecord[oldItem]{ByName: map[string]oldItem{"a": {5}, "c": {3}}, List: []oldItem{{2}, {3}}}
	}))

	// A new record under the key of a deleted one inherits nothing.
	_, err = oldStore.KV.Commit(t.Context(), kv.Transaction{Then: []kv.Operation{newTable.Delete("key")}})
	require.NoError(t, err)
	require.Equal(t, newRecord{itemRecord: itemRecord[newItem]{Note: "new"}}, rewrite(func(record *itemRecord[oldItem]) { record.Note = "new" }))
}

func TestRewriteKeepsUnknownFieldsThatAViewOfPointersHasRead(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	newTable, oldTable := kv.NewTable[newItem](store.KV, "items"), kv.NewTable[oldItem](store.KV, "items")
	_, err := newTable.CompareAndPut(t.Context(), "key", 0, newItem{1, "added"})
	require.NoError(t, err)
	record, err := kv.NewView[*oldItem](oldTable).Get(t.Context(), "key")
	require.NoError(t, err)
	_, err = oldTable.CompareAndPut(t.Context(), "key", record.Revision, oldItem{2})
	require.NoError(t, err)

	actual, err := newTable.Get(t.Context(), "key")
	require.NoError(t, err)
	require.Equal(t, newItem{2, "added"}, actual.Value)
}
