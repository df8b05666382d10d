package kv

import (
	"context"
	"slices"
)

// DeleteMatching deletes the records of table that isObsolete selects, and holds only pageSize of them in memory. It compares no
// revision, so it is for records that are never rewritten.
func DeleteMatching[V any](ctx context.Context, table *Table[V], pageSize int64, isObsolete func(Record[V]) bool) error {
	for startKey := ""; ; {
		page, err := table.ReadPage(ctx, "", startKey, pageSize)
		if err != nil {
			return err
		}
		var deletions []Operation
		for _, record := range page.Records {
			if isObsolete(record) {
				deletions = append(deletions, table.Delete(record.Key))
			}
		}
		for batch := range slices.Chunk(deletions, MaxTransactionSize) {
			if _, err := table.store.Commit(ctx, Transaction{Then: batch}); err != nil {
				return err
			}
		}
		if startKey = page.NextKey; startKey == "" {
			return nil
		}
	}
}
