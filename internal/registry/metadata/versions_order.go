package metadata

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/registry/kv"
)

type createdVersion struct {
	kv.Record[Version]
	createRevision int64
}

// ListVersionsByCreation returns the versions whose keys start with prefix, oldest first, each with a Creation that
// gives this order. The stored one does not if a node of release 1 wrote the record, or across a restore.
func (s *VersionStore) ListVersionsByCreation(ctx context.Context, prefix string) ([]kv.Record[Version], error) {
	listing, listErr := s.versions.ReadAllPages(ctx, prefix)
	versions := make([]createdVersion, len(listing.Records))
	for index, record := range listing.Records {
		versions[index] = createdVersion{record, listing.CreateRevisions[index]}
	}
	var uptime time.Duration
	var firstUptimeRevision int64
	uptimes, uptimeErr := s.store.Clock.getUptimeTable().ReadAllPages(ctx, uptimeKey)
	if len(uptimes.Records) > 0 {
		uptime, firstUptimeRevision = uptimes.Records[0].Value, uptimes.CreateRevisions[0]
	}
	restore, restoreErr := s.store.Backups.restores.Get(ctx, restoreStateKey)
	if err := errors.Join(listErr, uptimeErr, restoreErr); err != nil {
		return nil, err
	}

	slices.SortStableFunc(versions, func(left, right createdVersion) int { return cmp.Compare(left.createRevision, right.createRevision) })
	restoredCount, _ := slices.BinarySearchFunc(versions, restore.Revision+1, func(version createdVersion, revision int64) int {
		return cmp.Compare(version.createRevision, revision)
	})
	minUptime := deriveRestoredCreations(versions[:restoredCount], restore.Value.Uptime)
	derivePushedCreations(versions[restoredCount:], minUptime, uptime, firstUptimeRevision)

	records := make([]kv.Record[Version], len(versions))
	for index, version := range versions {
		records[index] = version.Record
	}
	slices.SortStableFunc(records, func(left, right kv.Record[Version]) int { return left.Value.CompareCreation(right.Value) })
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
