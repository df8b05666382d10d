package packstore

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

const (
	repairInterval = time.Second
	// A scan of all packs finds files that are missing from a running node. Its interval grows with the catalog.
	minScanInterval     = 10 * time.Second
	scanIntervalPerPack = 5 * time.Millisecond
	// maxRepairsPerPass bounds the age of the node conditions and priorities that a pass acts on.
	maxRepairsPerPass = 2048
)

// runRepairLoop makes this node fetch the replicas that are assigned to it. Every node runs it, and they need
// no coordination: each catalog write compares the record's revision.
func (s *Store) runRepairLoop() {
	var nextScanTime time.Time
	for ctx := s.lifetime; ; {
		// Changed packs wait for one interval, in which the last write of a new pack usually completes.
		keys := s.repairKeys.takeKeys()
		if notify.Sleep(ctx, repairInterval) != nil {
			return
		}
		var err error
		if hasChanged := s.probeNodes(ctx); hasChanged || time.Now().After(nextScanTime) {
			if err = s.ScanPacks(ctx); err == nil {
				nextScanTime = time.Now().Add(max(minScanInterval, time.Duration(s.catalog.CountRecords())*scanIntervalPerPack))
			}
		} else {
			records := make([]catalog.Record, len(keys))
			for index, key := range keys {
				records[index] = s.catalog.Get(key)
			}
			err = s.repairPacks(ctx, records)
		}
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("repair is incomplete", "error", err)
			nextScanTime = time.Now().Add(retryTimeout)
		}
	}
}

// ScanPacks runs one pass of this node's orphan cleanup and repair over all packs.
func (s *Store) ScanPacks(ctx context.Context) error {
	unknown, err := s.deleteRetiredFiles(ctx)
	if err = errors.Join(err, s.repairSurveyedPacks(ctx)); ctx.Err() != nil {
		return err
	}
	if err := s.adoptFiles(ctx, unknown); err != nil {
		s.logger.Warn("some replicas remain uncataloged until the next scan", "error", err)
	}
	return err
}

// repairSurveyedPacks calls repairPacks for the packs for which a survey shows that this node has work.
func (s *Store) repairSurveyedPacks(ctx context.Context) error {
	found, err := s.surveyReplicas(ctx)
	if err != nil {
		return err
	}
	records := slices.DeleteFunc(found.records, func(record catalog.Record) bool { return s.planRepair(record, found.listConfirmed(record)) == nil })
	slices.SortFunc(records, func(left, right catalog.Record) int { return cmp.Compare(left.Key, right.Key) })
	return s.repairPacks(ctx, slices.Clone(records)) // The clone frees the other records during a long repair.
}

// repairPacks does this node's part in bringing records to their assigned nodes, packs with fewest holders first.
func (s *Store) repairPacks(ctx context.Context, records []catalog.Record) error {
	if records = slices.DeleteFunc(records, isUnreadable); len(records) == 0 {
		return nil
	}
	found, err := s.checkPresence(ctx, records, math.MaxInt)
	if err != nil {
		return err
	}
	slices.SortStableFunc(records, func(left, right catalog.Record) int {
		return cmp.Compare(len(found.holders[left.Value.ID]), len(found.holders[right.Value.ID]))
	})
	var repairs errgroup.Group
	repairs.SetLimit(maxConcurrentCopies)
	repairCount := 0
	for _, record := range records {
		if repair := s.planRepair(record, found.listConfirmed(record)); repair != nil && repairCount < maxRepairsPerPass {
			repairCount++
			repairs.Go(func() error { return ignoreObsoleteRepair(repair(ctx)) })
		} else if repair != nil {
			s.repairKeys.addKey(record.Key)
		}
	}
	return repairs.Wait()
}

// planRepair returns this node's next action for a pack, or nil. An assigned node fetches its own replica. Once
// ReplicationFactor assigned nodes have confirmed theirs, the first of them unlists all other replicas. Until
// then, a node unlists only its own duplicates, which an interrupted copy leaves.
func (s *Store) planRepair(record catalog.Record, confirmed []catalog.Replica) func(context.Context) error {
	localName, holders := s.cluster.localName, listHolders(confirmed)
	current := s.cluster.getLayout()
	assigned := s.cluster.assignNodes(record.Value, holders)
	if slices.Contains(assigned, localName) && !slices.Contains(holders, localName) {
		return func(ctx context.Context) error { return s.fetchReplica(ctx, record) }
	}
	if len(record.Value.Replicas) == len(holders) && len(holders) <= ReplicationFactor {
		return nil
	}
	kept := selectNewestReplicas(confirmed, assigned...)
	if len(kept) < ReplicationFactor || assigned[0] != localName {
		local := selectNewestReplicas(confirmed, localName)
		kept = slices.DeleteFunc(slices.Clone(record.Value.Replicas), func(listed catalog.Replica) bool {
			return len(local) > 0 && listed.Node == localName && listed != local[0]
		})
	}
	if len(kept) < len(record.Value.Replicas) {
		return func(ctx context.Context) error {
			return s.catalog.TrimReplicas(ctx, record, kept, s.cluster.requireZones(current, kept)...)
		}
	}
	return nil
}

func (s *Store) fetchReplica(ctx context.Context, record catalog.Record) error {
	// The pass was planned before the failure. Its end changes the node conditions, which starts a scan.
	if err := s.cluster.local.WriteFailure(); err != nil {
		return err
	}
	if err := s.cluster.local.CheckSpace(record.Value.Summary.Size); err != nil {
		return err
	}
	content, err := s.readPack(ctx, record)
	if err != nil {
		return err
	}
	return s.addReplica(ctx, record, content, s.cluster.localName)
}

// ignoreObsoleteRepair drops errors that a retry would not fix: the record changed, which schedules the pack
// again, or the pack is lost, which SummarizeReplication reports.
func ignoreObsoleteRepair(err error) error {
	if errors.Is(err, catalog.ErrRetired) || errors.Is(err, kv.ErrConflict) || IsDataLoss(err) {
		return nil
	}
	return err
}
