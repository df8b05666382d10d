package metadata

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
)

type createdVersion struct {
	Record[Version]
	createRevision int64
}

// ListVersionsByCreation returns the versions whose keys start with prefix, oldest first, each with a Creation that
// gives this order. The stored one does not if a node of release 1 wrote the record, or across a restore.
func (s *Store) ListVersionsByCreation(ctx context.Context, prefix string) ([]Record[Version], error) {
	listing, listErr := s.versions.readAllPages(ctx, prefix)
	versions := make([]createdVersion, len(listing.records))
	for index, record := range listing.records {
		versions[index] = createdVersion{record, listing.createRevisions[index]}
	}
	var uptime time.Duration
	var firstUptimeRevision int64
	uptimes, uptimeErr := s.getUptimeTable().readAllPages(ctx, uptimeKey)
	if len(uptimes.records) > 0 {
		uptime, firstUptimeRevision = uptimes.records[0].Value, uptimes.createRevisions[0]
	}
	restore, restoreErr := s.restores.Get(ctx, restoreStateKey)
	if err := errors.Join(listErr, uptimeErr, restoreErr); err != nil {
		return nil, err
	}

	slices.SortStableFunc(versions, func(left, right createdVersion) int { return cmp.Compare(left.createRevision, right.createRevision) })
	restoredCount, _ := slices.BinarySearchFunc(versions, restore.Revision+1, func(version createdVersion, revision int64) int {
		return cmp.Compare(version.createRevision, revision)
	})
	minUptime := deriveRestoredCreations(versions[:restoredCount], restore.Value.Uptime)
	derivePushedCreations(versions[restoredCount:], minUptime, uptime, firstUptimeRevision)

	records := make([]Record[Version], len(versions))
	for index, version := range versions {
		records[index] = version.Record
	}
	slices.SortStableFunc(records, func(left, right Record[Version]) int { return left.Value.CompareCreation(right.Value) })
	return records, nil
}

// deriveRestoredCreations returns an uptime above those of versions, because revisions start again at a restore.
// Only a snapshot from release 1 or 2 has versions without a Creation, and only their UnixTime orders those.
// Each gets the Creation of its successor or else restoreUptime, neither of which overstates its age.
func deriveRestoredCreations(versions []createdVersion, restoreUptime time.Duration) (nextUptime time.Duration) {
	slices.SortStableFunc(versions, func(left, right createdVersion) int {
		return cmp.Or(cmp.Compare(left.Value.UnixTime, right.Value.UnixTime), left.Value.CompareCreation(right.Value))
	})
	next := Instant{Uptime: restoreUptime}
	for _, version := range versions {
		if creation := version.Value.Creation; creation != (Instant{}) {
			next.Uptime = max(next.Uptime, creation.Uptime+1)
		}
	}
	for index, version := range slices.Backward(versions) {
		next = cmp.Or(version.Value.Creation, next)
		versions[index].Value.Creation, nextUptime = next, max(nextUptime, next.Uptime+1)
	}
	return nextUptime
}

// derivePushedCreations takes versions in the order of their commits. One without a Creation gets the uptime of its
// successor, which never overstates its age, or 0 if it precedes the first count of the uptime.
func derivePushedCreations(versions []createdVersion, minUptime, currentUptime time.Duration, firstUptimeRevision int64) {
	nextUptime := currentUptime
	for index, version := range slices.Backward(versions) {
		if version.createRevision < firstUptimeRevision {
			nextUptime = 0
		}
		creation := cmp.Or(version.Value.Creation, Instant{Uptime: nextUptime, Revision: version.createRevision - 1})
		creation.Uptime = max(creation.Uptime, minUptime)
		versions[index].Value.Creation, nextUptime = creation, creation.Uptime
	}
}
