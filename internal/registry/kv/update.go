package kv

import (
	"bytes"
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// Update atomically replaces the value of key, which is zero if the record is absent, with modify's result,
// and returns that result. It writes nothing if the value is unchanged. modify may be called several times.
func (t *Table[V]) Update(ctx context.Context, key string, modify func(V) V) (V, error) {
	return RetryOnConflict(func() (V, error) {
		record, err := t.Get(ctx, key)
		if err != nil {
			return record.Value, err
		}
		original := protocol.Marshal(record.Value)
		value := modify(record.Value)
		if !bytes.Equal(original, protocol.Marshal(value)) {
			_, err = t.CompareAndPut(ctx, key, record.Revision, value)
		}
		return value, err
	})
}

// UpdateOnce is Update through ApplyRequest. An error of modify refuses the request.
func (t *Table[V]) UpdateOnce(ctx context.Context, key string, modify func(V) (V, error)) (V, error) {
	return ApplyRequest(ctx, t.store, func(transaction *Transaction) (V, error) {
		record, err := GetForUpdate(ctx, transaction, t, key)
		if err != nil {
			return record.Value, err
		}
		original := protocol.Marshal(record.Value)
		value, err := modify(record.Value)
		if !bytes.Equal(original, protocol.Marshal(value)) {
			transaction.Then = append(transaction.Then, t.Put(key, value))
		}
		return value, err
	})
}
