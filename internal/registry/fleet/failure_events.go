package fleet

// protocol.EventRobotFailed. It is derived from the stored failures, so a crash loses none, and combines all robots of a version.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	// failureEventInterval separates the events of a tag. That of a version's first failure is not delayed.
	failureEventInterval = 5 * time.Minute
	maxNamedFailureCount = 3
)

// announcedFailures describes the latest event of a tag. Only a node of release 4 reads ReleaseSequence and FailedCount.
type announcedFailures struct {
	ReleaseSequence uint64        `cbor:"1,keyasint"`
	FailedCount     int           `cbor:"2,keyasint"`
	Uptime          time.Duration `cbor:"3,keyasint"`
}

// announceFailures writes an event for each tag with a failure that no event has counted.
func (s *Service) announceFailures(ctx context.Context) {
	for key := range s.unannouncedTags.Range {
		s.unannouncedTags.Delete(key)
		isFinished, err := s.announceTagFailures(ctx, key.(protocol.Reference))
		if !isFinished {
			s.unannouncedTags.Store(key, true)
		}
		if err != nil {
			s.config.Logger.Debug("repeat the event of a tag's failures", "tag", key, "error", err)
			return
		}
	}
}

// announceTagFailures writes the event of at most one version.
func (s *Service) announceTagFailures(ctx context.Context, reference protocol.Reference) (isFinished bool, err error) {
	if isUpgraded, err := s.store.Format.HasRelease4Format(ctx); !isUpgraded {
		return false, err
	}
	var transaction kv.Transaction
	table := kv.NewTable[announcedFailures](s.store.KV, "announced-failures")
	previous, err := kv.GetForUpdate(ctx, &transaction, table, reference.String())
	if err != nil {
		return false, err
	}
	if err := errors.Join(s.failures.mirror.Sync(ctx), s.store.Tags.SyncTags(ctx)); err != nil {
		return false, err
	}
	current, exists, err := s.store.Tags.GetCachedTag(ctx, reference)
	if err != nil || !exists {
		return err == nil, err
	}
	tag, err := s.loadRolloutEvent(ctx, current)
	uptime, clockErr := s.store.Clock.GetUptime(ctx)
	if err := errors.Join(err, clockErr); err != nil {
		return false, err
	}

	versions := s.listUnannouncedVersions(tag)
	isIntervalOver := uptime >= previous.Value.Uptime+failureEventInterval
	index := slices.IndexFunc(versions, func(version versionFailures) bool { return isIntervalOver || version.announcedCount == 0 })
	if index < 0 {
		return len(versions) == 0, nil
	}
	event, err := s.buildFailureEvent(ctx, tag, versions[index])
	if err != nil {
		return false, err
	}
	next := announcedFailures{ReleaseSequence: current.ReleaseSequence, FailedCount: event.FailedCount, Uptime: uptime}
	transaction.Then = []kv.Operation{table.Put(reference.String(), next), s.store.Events.BuildWrite(ctx, event, current)}
	return false, s.markAnnounced(ctx, transaction, versions[index].unannounced)
}

// versionFailures has the failures of one version since its latest release.
type versionFailures struct {
	unannounced    []failureRecord
	announcedCount int
}

// listUnannouncedVersions orders the versions, and the failures of each, by their time.
func (s *Service) listUnannouncedVersions(tag rolloutEvent) (versions []versionFailures) {
	_, stored := s.failures.copyFailures(tag.Reference())
	var unannounced []failureRecord
	announcedCounts := map[object.Digest]int{}
	for record := range maps.Values(stored) {
		isOfEarlierRollout := record.Version == tag.Rollout.Candidate && !record.countsAgainst(tag)
		if !record.IsAnnounced {
			unannounced = append(unannounced, record)
		} else if !isOfEarlierRollout && !record.isSuperseded(tag) {
			announcedCounts[record.Version]++
		}
	}

	slices.SortFunc(unannounced, compareFailures)
	indexes := map[object.Digest]int{}
	for _, record := range unannounced {
		if _, found := indexes[record.Version]; !found {
			indexes[record.Version], versions = len(versions), append(versions, versionFailures{announcedCount: announcedCounts[record.Version]})
		}
		version := &versions[indexes[record.Version]]
		version.unannounced = append(version.unannounced, record)
	}
	return versions
}

// buildFailureEvent names up to maxNamedFailureCount of the robots that no earlier event has counted.
func (s *Service) buildFailureEvent(ctx context.Context, tag rolloutEvent, version versionFailures) (protocol.Event, error) {
	var reasons []string
	for _, record := range version.unannounced[:min(len(version.unannounced), maxNamedFailureCount)] {
		reasons = append(reasons, fmt.Sprintf("%s at %s: %s", record.Name, protocol.GetScopeSite(record.Scope), record.Reason))
	}
	event := protocol.Event{
		Type: protocol.EventRobotFailed, FailedVersion: version.unannounced[0].Version,
		FailedCount: version.announcedCount + len(version.unannounced), Reason: strings.Join(reasons, "; "),
	}
	if !version.unannounced[0].countsAgainst(tag) {
		return event, nil
	}
	failures, err := s.listCandidateFailures(ctx, tag.TagEvent)
	event.FailedCount = len(failures)
	return event, err
}

// markAnnounced commits the transaction of an event with the first of records, and then marks the others. After an error,
// a later event counts those again.
func (s *Service) markAnnounced(ctx context.Context, transaction kv.Transaction, records []failureRecord) error {
	unannounced, keys := failuresByKey{}, []string{}
	for _, record := range records {
		unannounced[record.formatKey()], keys = record, append(keys, record.formatKey())
	}
	buildWrites := func(stored kv.Record[failureRecord]) []kv.Operation {
		if stored.Value != unannounced[stored.Key] {
			return nil
		}
		stored.Value.IsAnnounced = true
		return []kv.Operation{s.failures.table.Put(stored.Key, stored.Value)}
	}

	first := s.failures.mirror.Get(keys[0])
	transaction.If, transaction.Then = append(transaction.If, s.failures.table.IfUnchanged(first)), append(transaction.Then, buildWrites(first)...)
	if _, err := s.store.KV.Commit(ctx, transaction); err != nil {
		return err
	}
	return s.updateFailures(ctx, keys[1:], buildWrites)
}
