package gc

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/registry/gc/markset"
	"github.com/wisp-registry/wisp/internal/registry/jobs"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

const (
	tableBatchLength        = 16
	maxConcurrentTableReads = 4
)

// candidate is a pack to be removed.
type candidate struct {
	record catalog.Record
	// liveBytes estimates what must be copied first.
	liveBytes  int64
	entryCount int
}

func (c candidate) getLiveFraction() float64 {
	return float64(c.liveBytes) / float64(c.record.Value.Summary.Size)
}

// selectCandidates chooses among readable packs by the first mark, and lists the small ones among the others. Safety does not depend on the choice.
func (c *collection) selectCandidates(ctx context.Context, records []catalog.Record) (candidates, small []candidate, err error) {
	isDamaged, err := c.packs.FindUnconfirmedPacks(ctx, records)
	if err != nil {
		return nil, nil, err
	}
	mustRemove := func(value catalog.Pack) bool { return value.State == catalog.Condemned || isDamaged[value.ID] }
	// Of several copies of an object, the one in the largest pack that may stay counts.
	getPriority := func(record catalog.Record) int64 {
		if mustRemove(record.Value) {
			return 0
		}
		if record.Value.IsCached {
			return 1
		}
		return record.Value.Summary.Size
	}
	slices.SortStableFunc(records, func(left, right catalog.Record) int { return cmp.Compare(getPriority(right), getPriority(left)) })
	err = c.measurePacks(ctx, records, func(usage packUsage) {
		totalBytes := usage.liveBytes + usage.garbageBytes
		meetsGarbageThreshold := usage.garbageBytes > 0 && usage.garbageBytes*100 >= totalBytes*int64(c.request.MinGarbagePercent)
		if meetsGarbageThreshold || usage.liveBytes == 0 || mustRemove(usage.record.Value) {
			candidates = append(candidates, usage.candidate)
			return
		}
		c.report.RemainingGarbageBytes += usage.garbageBytes
		if usage.isSmall(c.space.GetLargePackSize()) && !usage.record.Value.IsCached {
			small = append(small, usage.candidate)
		}
	})
	return candidates, small, err
}

// packUsage divides the entries of a pack by the first mark.
type packUsage struct {
	candidate
	garbageBytes int64
}

// usageBatch has the entries of consecutive packs.
type usageBatch struct {
	packs []packUsage
	keys  []markset.Key
	sizes []int32
}

// measurePacks visits records in order. The first copy of a marked object counts as live, and later ones as garbage.
func (c *collection) measurePacks(ctx context.Context, records []catalog.Record, visit func(packUsage)) error {
	counter, err := c.marks.NewCounter()
	if err != nil {
		return err
	}
	c.report.KeptObjectCount = counter.GetMarkCount()

	var batch usageBatch
	doneCount := 0
	err = c.visitTables(ctx, records, func(record catalog.Record, table packTable) error {
		jobs.SetProgress(ctx, "measuring packs", doneCount, len(records))
		doneCount++
		batch.packs = append(batch.packs, packUsage{candidate: candidate{record: record, entryCount: len(table.entries)}})
		for _, entry := range table.entries {
			batch.keys, batch.sizes = append(batch.keys, c.marks.ComputeKey(entry.Digest)), append(batch.sizes, int32(entry.PackedSize()))
		}
		if len(batch.keys) < c.Limits.LookupLength {
			return nil
		}
		return batch.flushPacks(counter, visit)
	})
	if err != nil {
		return err
	}
	return batch.flushPacks(counter, visit)
}

// flushPacks visits the packs of b, and empties it.
func (b *usageBatch) flushPacks(counter *markset.Counter, visit func(packUsage)) error {
	flags, err := counter.CountKeys(b.keys)
	if err != nil {
		return err
	}
	start := 0
	for _, usage := range b.packs {
		for index := start; index < start+usage.entryCount; index++ {
			if flags[index] == 0 {
				usage.garbageBytes += int64(b.sizes[index])
			} else {
				usage.liveBytes += int64(b.sizes[index])
			}
		}
		start += usage.entryCount
		visit(usage)
	}
	b.packs, b.keys, b.sizes = b.packs[:0], b.keys[:0], b.sizes[:0]
	return nil
}

// packTable is empty if the pack was removed by another collector, or if isLost is set.
type packTable struct {
	entries []pack.Entry
	isLost  bool
}

// visitTables reads the tables of records concurrently and visits them in order.
func (c *collection) visitTables(ctx context.Context, records []catalog.Record, visit func(catalog.Record, packTable) error) error {
	for batch := range slices.Chunk(records, tableBatchLength) {
		tables := make([]packTable, len(batch))
		reads, ctx := errgroup.WithContext(packstore.AcceptDiskErrors(ctx))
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
			if err := visit(record, tables[index]); err != nil {
				return err
			}
		}
	}
	return nil
}
