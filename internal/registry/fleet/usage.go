package fleet

// The usage of past months. A month's counts are spread over the nodes' activity and the sites' records, which keep only recent months.
// Every node copies their sums into an archive. A sum can lack a part but never exceed the truth, so the highest one is valid.

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	usageArchiveInterval = time.Hour
	monthCheckInterval   = 5 * time.Second
	// usageShardCount keeps each record near 25 KB at 50,000 sites.
	usageShardCount = 64
)

type usageCounts struct {
	_                           struct{} `cbor:",toarray"`
	UplinkBytes, LayerPullBytes int64
}

// usageShard has the counts of one month, by site.
type usageShard map[string]usageCounts

// usageShards is keyed by the results of formatUsageKey.
type usageShards map[string]usageShard

func formatUsageKey(month, site string) string {
	return fmt.Sprint(month, "/", crc32.ChecksumIEEE([]byte(site))%usageShardCount)
}

func (s *Service) getUsageTable() *kv.Table[usageShard] {
	return kv.NewTable[usageShard](s.store.KV, "site-usage")
}

func (u usageShards) addCounts(month, site string, added usageCounts) {
	key := formatUsageKey(month, site)
	if u[key] == nil {
		u[key] = usageShard{}
	}
	counts := u[key][site]
	counts.UplinkBytes += added.UplinkBytes
	counts.LayerPullBytes += added.LayerPullBytes
	u[key][site] = counts
}

// mergeShards returns the higher of each count. It modifies neither argument.
func mergeShards(left, right usageShard) usageShard {
	merged := usageShard{}
	maps.Copy(merged, left)
	for site, counts := range right {
		merged[site] = usageCounts{UplinkBytes: max(merged[site].UplinkBytes, counts.UplinkBytes), LayerPullBytes: max(merged[site].LayerPullBytes, counts.LayerPullBytes)}
	}
	return merged
}

// sumRecentUsage returns the months that the counters still hold.
func (s *Service) sumRecentUsage() usageShards {
	shards := usageShards{}
	for _, record := range s.sites.mirror.List() {
		for month, byteCount := range record.Value.MonthlyLayerPulls.listMonths {
			shards.addCounts(month, record.Key, usageCounts{LayerPullBytes: byteCount})
		}
	}

	s.activity.mutex.RLock()
	defer s.activity.mutex.RUnlock()
	for _, node := range s.activity.nodes {
		for site, activity := range node.sites {
			for month, byteCount := range activity.listMonths {
				shards.addCounts(month, site, usageCounts{UplinkBytes: byteCount})
			}
		}
	}
	return shards
}

// usageArchiveRun describes the latest complete run of archiveUsage.
type usageArchiveRun struct {
	month     string
	startTime time.Time
}

// archiveUsageIfDue does not wait for usageArchiveInterval after a change of the month.
func (s *Service) archiveUsageIfDue(ctx context.Context, latest *usageArchiveRun) {
	next := usageArchiveRun{month: formatMonth(s.Now()), startTime: time.Now()}
	if next.month == latest.month && time.Since(latest.startTime) < usageArchiveInterval {
		return
	}
	if uptime, err := s.store.Clock.GetUptime(ctx); err == nil && s.archiveUsage(ctx) {
		*latest = next
		s.archiveUptime.Store(int64(uptime))
	}
}

// getArchiveUptime returns the cluster's uptime at the start of this node's latest complete archiveUsage, or zero. As the argument of
// pruneMonths, it keeps every past month that is not archived.
func (s *Service) getArchiveUptime() time.Duration { return time.Duration(s.archiveUptime.Load()) }

// archiveUsage stores the months before the current one. It writes only the shards in which a count has risen.
func (s *Service) archiveUsage(ctx context.Context) (isComplete bool) {
	currentMonth := formatMonth(s.Now())
	for key, recent := range s.sumRecentUsage() {
		if key >= currentMonth {
			continue
		}
		if _, err := s.getUsageTable().Update(ctx, key, func(stored usageShard) usageShard { return mergeShards(stored, recent) }); err != nil {
			s.config.Logger.Warn("the uplink usage of a past month was not archived", "key", key, "error", err)
			return false
		}
	}
	return true
}

func (s *Service) listUplinkUsage(ctx context.Context, query protocol.UsageQuery) (_ []protocol.SiteUsage, err error) {
	if query.Site, err = selectVisibleSite(ctx, query.Site); err != nil {
		return nil, err
	}
	if _, err := time.Parse(protocol.MonthLayout, query.Month); query.Month != "" && err != nil {
		return nil, protocol.Errorf(protocol.CodeInvalid, "invalid month %.40q: expected YYYY-MM, such as 2026-12", query.Month)
	}
	if err := s.sites.mirror.Sync(ctx); err != nil {
		return nil, err
	}
	shards := s.sumRecentUsage() // Before the archive is read, so that a month which moves there meanwhile is in one of them.
	archive, err := s.getUsageTable().ReadAllPages(ctx, query.Month)
	if err != nil {
		return nil, err
	}
	for _, record := range archive.Records {
		shards[record.Key] = mergeShards(record.Value, shards[record.Key])
	}

	rows := shards.selectRows(query)
	if len(rows) == 0 && query.Site != "" {
		_, err = s.listSites(ctx, query.Site)
	}
	return rows, err
}

func (u usageShards) selectRows(query protocol.UsageQuery) []protocol.SiteUsage {
	rows := []protocol.SiteUsage{}
	for key, shard := range u {
		month, _, _ := strings.Cut(key, "/")
		for site, counts := range shard {
			if month == cmp.Or(query.Month, month) && site == cmp.Or(query.Site, site) {
				rows = append(rows, protocol.SiteUsage{Month: month, Site: site, UplinkBytes: counts.UplinkBytes, LayerPullBytes: counts.LayerPullBytes})
			}
		}
	}
	slices.SortFunc(rows, func(left, right protocol.SiteUsage) int {
		return cmp.Or(cmp.Compare(left.Month, right.Month), cmp.Compare(left.Site, right.Site))
	})
	return rows
}
