package gc

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

const (
	// The first batch is small enough to be repacked within a full disk's reserve. Each later one may be twice as
	// large, up to maxBatchBytes, which bounds what a concurrent push finds missing and uploads again.
	firstBatchBytes = 8 << 20
	maxBatchBytes   = 128 << 20

	tableBatchLength        = 32
	maxConcurrentTableReads = 4
)

// candidate is a pack to be removed.
type candidate struct {
	record catalog.Record
	// liveBytes estimates what must be copied first.
	liveBytes int64
}

func (c candidate) getLiveFraction() float64 {
	return float64(c.liveBytes) / float64(c.record.Value.Summary.Size)
}

// selectCandidates chooses among readable packs by the first mark. Safety does not depend on the choice.
func (c *collection) selectCandidates(ctx context.Context, records []catalog.Record) (candidates []candidate, err error) {
	isDamaged, err := c.packs.FindUnconfirmedPacks(ctx, records)
	if err != nil {
		return nil, err
	}
	mustRemove := func(value catalog.Pack) bool { return value.State == catalog.Condemned || isDamaged[value.ID] }
	// Of several copies of an object, the one in the largest pack that may stay counts.
	getPriority := func(record catalog.Record) int64 {
		if mustRemove(record.Value) {
			return 0
		}
		return record.Value.Summary.Size
	}
	slices.SortStableFunc(records, func(left, right catalog.Record) int { return cmp.Compare(getPriority(right), getPriority(left)) })
	err = c.visitTables(ctx, records, func(record catalog.Record, table packTable) {
		liveBytes, garbageBytes := c.measureUsage(table.entries)
		meetsGarbageThreshold := garbageBytes > 0 && garbageBytes*100 >= (liveBytes+garbageBytes)*int64(c.request.MinGarbagePercent)
		if meetsGarbageThreshold || liveBytes == 0 || mustRemove(record.Value) {
			candidates = append(candidates, candidate{record, liveBytes})
		} else {
			c.report.RemainingGarbageBytes += garbageBytes
		}
	})
	return candidates, err
}

func (c *collection) measureUsage(entries []pack.Entry) (liveBytes, garbageBytes int64) {
	for _, entry := range entries {
		if flags := c.marker.marks[entry.Digest]; flags == 0 || flags&flagCounted != 0 {
			garbageBytes += entry.PackedSize()
		} else {
			c.marker.marks[entry.Digest] = flags | flagCounted
			liveBytes += entry.PackedSize()
		}
	}
	return liveBytes, garbageBytes
}

// splitIntoBatches orders candidates by the space that they free per copied byte. Packs without live objects
// form a batch of their own, which needs no free space.
func splitIntoBatches(candidates []candidate) (batches [][]catalog.Record) {
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.getLiveFraction(), right.getLiveFraction()) })
	var batchBytes, batchLimit int64
	for _, next := range candidates {
		if batchBytes += next.liveBytes; batchBytes > batchLimit {
			batches, batchBytes, batchLimit = append(batches, nil), next.liveBytes, min(max(2*batchLimit, firstBatchBytes), maxBatchBytes)
		} else if len(batches) == 0 {
			batches = append(batches, nil)
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], next.record)
	}
	return batches
}

// packTable is empty if the pack was removed by another collector, or if isLost is set.
type packTable struct {
	entries []pack.Entry
	isLost  bool
}

// visitTables reads the tables of records concurrently and visits them in order.
func (c *collection) visitTables(ctx context.Context, records []catalog.Record, visit func(catalog.Record, packTable)) error {
	for batch := range slices.Chunk(records, tableBatchLength) {
		tables := make([]packTable, len(batch))
		reads, ctx := errgroup.WithContext(ctx)
		reads.SetLimit(maxConcurrentTableReads)
		for index, record := range batch {
			reads.Go(func() error {
				entries, err := c.packs.ListEntries(ctx, record.Value.ID)
				if tables[index] = (packTable{entries, packstore.IsDataLoss(err)}); tables[index].isLost {
					return nil
				}
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		for index, record := range batch {
			visit(record, tables[index])
		}
	}
	return nil
}
