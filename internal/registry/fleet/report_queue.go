package fleet

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	// reportInterval separates a node's writes of reports. With maxBatchSize, it bounds their rate for any number of
	// sites, so that they do not delay leases and tags. Reports that wait are merged.
	reportInterval = 200 * time.Millisecond
	// maxSiteRecordSize and maxBatchSize together stay below etcd's limit on a request.
	maxSiteRecordSize = 768 << 10
	maxBatchSize      = 256 << 10
	// siteWriteRate, in bytes per second, limits what one site's reports add to the metadata's history.
	siteWriteRate = 32 << 10
)

// siteReports has the reports of a site that wait for a write, by lease key.
type siteReports map[string]leaseReport

// reportQueue merges reports until they are written. It is safe for concurrent use.
type reportQueue struct {
	mutex sync.Mutex
	sites map[string]siteReports
	// nextWriteTimes delays the sites whose latest record was large.
	nextWriteTimes map[string]time.Time
	// deferred has the reports of deferProgress, whose sites are not in sites. A site's deadline stays until its next write.
	deferred          map[string]siteReports
	progressDeadlines map[string]time.Time
	progressWrites    *rate.Limiter
}

func (q *reportQueue) addReport(site, leaseKey string, report leaseReport) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	reports := q.getSiteLocked(site)
	reports[leaseKey] = mergeReports(reports[leaseKey], report)
}

func (q *reportQueue) getSiteLocked(site string) siteReports {
	if q.sites == nil {
		q.sites, q.nextWriteTimes = map[string]siteReports{}, map[string]time.Time{}
		q.deferred, q.progressDeadlines, q.progressWrites = map[string]siteReports{}, map[string]time.Time{}, rate.NewLimiter(progressWritesPerSecond, progressWriteBurst)
	}
	if q.resumeSiteLocked(site); q.sites[site] == nil {
		q.sites[site] = siteReports{}
	}
	return q.sites[site]
}

// takeReports removes and returns the reports that may be written now.
func (q *reportQueue) takeReports() map[string]siteReports {
	q.mutex.Lock()
	defer q.mutex.Unlock()

	maps.DeleteFunc(q.nextWriteTimes, func(_ string, writeTime time.Time) bool { return time.Until(writeTime) <= 0 })
	for site, deadline := range q.progressDeadlines {
		if time.Until(deadline) <= 0 {
			q.resumeSiteLocked(site)
		}
	}
	taken := map[string]siteReports{}
	for site, reports := range q.sites {
		if _, isDelayed := q.nextWriteTimes[site]; !isDelayed {
			taken[site] = reports
			delete(q.sites, site)
		}
	}
	return taken
}

// returnReports puts reports that were not written in front of those that have arrived since.
func (q *reportQueue) returnReports(unwritten map[string]siteReports) {
	q.mutex.Lock()
	defer q.mutex.Unlock()

	for site, earlier := range unwritten {
		later := q.getSiteLocked(site)
		for leaseKey, report := range earlier {
			later[leaseKey] = mergeReports(report, later[leaseKey])
		}
	}
}

func (q *reportQueue) delaySite(site string, writtenBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.progressDeadlines, site)
	q.nextWriteTimes[site] = time.Now().Add(time.Duration(writtenBytes) * time.Second / siteWriteRate)
}

// saveReports writes one batch of the queued reports. It reports whether another call can write more.
func (s *Service) saveReports(ctx context.Context) (hasMore bool) {
	unwritten := s.reports.takeReports()
	if len(unwritten) == 0 {
		return false
	}
	defer s.reports.returnReports(unwritten)

	// A transaction holds 120 small records, which are a fraction of maxBatchSize.
	findLayers, findRecords := s.newLayerLookup(ctx), s.newRecordLookup()
	for remainingSize := maxBatchSize; remainingSize > 0 && len(unwritten) > 0; {
		size, err := s.saveTransaction(ctx, unwritten, remainingSize, findLayers, findRecords)
		if errors.Is(err, kv.ErrConflict) {
			break
		} else if err != nil {
			s.config.Logger.Debug("status reports were not saved", "site_count", len(unwritten), "error", err)
			return false
		}
		remainingSize -= size
	}
	return len(unwritten) > 0
}

// saveTransaction writes sites of unwritten until it reaches maxSize, deletes them from it, and returns the size of their records.
func (s *Service) saveTransaction(ctx context.Context, unwritten map[string]siteReports, maxSize int, findLayers layerLookup, findRecords recordLookup) (batchSize int, err error) {
	counterFloor, err := s.store.Counters.GetCounterFloor(ctx)
	hasFormat5, formatErr := s.store.Format.HasRelease5Format(ctx)
	if err := errors.Join(err, formatErr, s.store.Robots.SyncRobots(ctx), s.sites.mirror.Sync(ctx)); err != nil {
		return 0, err
	}

	var transaction kv.Transaction
	sizes, oversizedReports := map[string]int{}, map[string]siteReports{}
	for site, reports := range unwritten {
		if err := s.readmitRobots(ctx, site, reports); err != nil {
			return 0, err
		}
		stored := s.sites.mirror.Get(site)
		adjusted := stored.Value.adjustToFloor(counterFloor)
		if reports.changesOnlyProgress(adjusted) && s.reports.deferProgress(site, reports, time.Now()) {
			delete(unwritten, site)
			continue
		}
		sizes[site] = 0
		record := buildStoredRecord(s.applyReports(site, adjusted, reports, findLayers, findRecords), hasFormat5)
		if len(record.encoded) > maxSiteRecordSize {
			s.config.Logger.Warn("a site's status exceeds the limit, so its robots count as outdated", "site", site, "size", len(record.encoded), "limit", maxSiteRecordSize)
			oversizedReports[site], sizes[site] = reports, len(record.encoded)
			record = buildStoredRecord(adjusted.markUnsaved(reports), hasFormat5)
		}

		if !slices.Equal(record.uncompressed, protocol.Marshal(stored.Value.shortenRecord(hasFormat5))) {
			transaction.If, transaction.Then = append(transaction.If, s.sites.table.IfUnchanged(stored)), append(transaction.Then, s.sites.table.Put(site, record.value))
			sizes[site], batchSize = max(sizes[site], len(record.encoded)), batchSize+len(record.encoded)
		}
		if len(transaction.Then) == kv.MaxTransactionSize || batchSize >= maxSize {
			break
		}
	}

	if len(transaction.Then) > 0 {
		if _, err := s.store.KV.Commit(ctx, transaction); err != nil {
			return 0, err
		}
	}
	for site, size := range sizes {
		delete(unwritten, site)
		s.reports.delaySite(site, min(size, maxSiteRecordSize))
	}
	s.reports.returnReports(oversizedReports) // Their leaders do not repeat them.
	return batchSize, nil
}

// readmitRobots lists removed robots again that refused lease requests name as present. Those of a session need NewReturnCheck.
func (s *Service) readmitRobots(ctx context.Context, site string, reports siteReports) error {
	for _, report := range reports {
		for name, robot := range report.robots {
			if !robot.hasReturned {
				continue
			}
			if err := s.readmitRobot(ctx, site, name); err != nil {
				return err
			}
		}
	}
	return nil
}
