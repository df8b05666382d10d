package fleet

// The failures of each version of a tag, by robot. Limits, resumptions, soaks, events and the status all read them here, and not
// from the latest reports, which a pin, a pause, a move or a retry replaces.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// failureRecord is the first failure of Version on one robot since the version was last released to it.
type failureRecord struct {
	rollout.Failure
	Tag     protocol.Reference `cbor:"20,keyasint"`
	Version object.Digest      `cbor:"21,keyasint"`
	// Sequence is that of the robot's report. UnixTime only orders the failures in messages.
	Sequence uint64 `cbor:"22,keyasint"`
	UnixTime int64  `cbor:"23,keyasint"`
	// IsOfCandidate is the result of rollout.IsCandidateFailure at the write.
	IsOfCandidate bool `cbor:"24,keyasint,omitempty"`
	// IsAnnounced is set once a protocol.EventRobotFailed has counted the failure.
	IsAnnounced bool `cbor:"25,keyasint,omitempty"`
}

func (r failureRecord) formatKey() string {
	return fmt.Sprintf("%s/%s/%s/%08x", r.Tag, protocol.FormatVersionPrefix(r.Version), protocol.GetScopeSite(r.Scope), r.KeyID)
}

// countsAgainst reports whether r belongs to the rollout of tag, and not to an earlier one.
func (r failureRecord) countsAgainst(tag rolloutEvent) bool {
	return r.IsOfCandidate && r.Version == tag.Rollout.Candidate && r.Sequence >= tag.startSequence
}

// isSuperseded reports whether the robot has been told to try the version again.
func (r failureRecord) isSuperseded(tag rolloutEvent) bool {
	return !r.countsAgainst(tag) && r.Sequence < tag.GetSiteRecord(r.Scope).RetrySequence
}

// failuresByKey is keyed by the keys of a table.
type failuresByKey map[string]failureRecord

// failureTable indexes the stored failures by tag. It is safe for concurrent use.
type failureTable struct {
	mirroredTable[failureRecord]

	// mutex is taken by the observers of mirrors, so no mirror is called under it.
	mutex sync.Mutex
	// pending has the failures that reports have shown, until they are stored or found to be outdated. Their Scope is a site.
	// Every node sees every write of a report, and a starting node sees the latest ones.
	pending, stored map[protocol.Reference]failuresByKey
	// tagsByKey has the Tag of each stored record, which its deletion lacks.
	tagsByKey map[string]protocol.Reference
}

func newFailureTable() *failureTable {
	return &failureTable{pending: map[protocol.Reference]failuresByKey{}, stored: map[protocol.Reference]failuresByKey{}, tagsByKey: map[string]protocol.Reference{}}
}

func addFailure(index map[protocol.Reference]failuresByKey, key string, record failureRecord) {
	if index[record.Tag] == nil {
		index[record.Tag] = failuresByKey{}
	}
	index[record.Tag][key] = record
}

func deleteFailure(index map[protocol.Reference]failuresByKey, tag protocol.Reference, key string) {
	if delete(index[tag], key); len(index[tag]) == 0 {
		delete(index, tag)
	}
}

// observeFailures notes the failed health checks in a site's record.
func (s *Service) observeFailures(site kv.Record[siteRecord]) {
	for name, robot := range site.Value.Robots {
		for _, image := range robot.State.Images {
			if image.HealthFailure == "" {
				continue
			}
			record := failureRecord{Tag: image.Reference, Version: image.Digest, Sequence: image.Sequence, UnixTime: time.Now().Unix()}
			record.Failure = rollout.Failure{Scope: site.Key, Name: name, KeyID: robot.KeyID, Reason: image.HealthFailure}
			s.failures.mutex.Lock()
			addFailure(s.failures.pending, record.formatKey(), record)
			s.failures.mutex.Unlock()
			s.failingTags.Store(image.Reference, true)
		}
	}
}

func (s *Service) observeStoredFailure(record kv.Record[failureRecord]) {
	table := s.failures
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if !record.Exists() {
		deleteFailure(table.stored, table.tagsByKey[record.Key], record.Key)
		delete(table.tagsByKey, record.Key)
		return
	}
	addFailure(table.stored, record.Key, record.Value)
	if table.tagsByKey[record.Key] = record.Value.Tag; !record.Value.IsAnnounced {
		s.unannouncedTags.Store(record.Value.Tag, true)
	}
	s.failingTags.Store(record.Value.Tag, true)
}

// copyFailures returns one consistent state of tag.
func (t *failureTable) copyFailures(tag protocol.Reference) (pending, stored failuresByKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.pending[tag]), maps.Clone(t.stored[tag])
}

func (t *failureTable) listTags(index map[protocol.Reference]failuresByKey) []protocol.Reference {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(index))
}

// rolloutEvent is a tag's event. startSequence is zero without a candidate.
type rolloutEvent struct {
	protocol.TagEvent
	startSequence uint64
}

func (s *Service) loadRolloutEvent(ctx context.Context, event protocol.TagEvent) (rolloutEvent, error) {
	if event.Rollout.Candidate.IsZero() {
		return rolloutEvent{TagEvent: event}, nil
	}
	state, err := s.store.Tags.GetRolloutState(ctx, event)
	if err != nil {
		return rolloutEvent{}, err
	}
	return rolloutEvent{event, state.GetStartSequence(event)}, nil
}

// classifyFailure completes a pending failure. isCurrent is false if the robot no longer gets its version, or has yet to try it again.
func (s *Service) classifyFailure(tag rolloutEvent, record failureRecord) (_ failureRecord, isCurrent bool) {
	enrollment, found := findRobot(s.store.Robots.ListRobots(record.Scope), record.Name)
	if found && cmp.Or(record.KeyID, enrollment.KeyID) == enrollment.KeyID {
		record.Scope, record.KeyID = member{enrollment: enrollment}.getID(record.Scope), enrollment.KeyID
	}
	image := protocol.ImageStatus{Digest: record.Version, Sequence: record.Sequence}
	if record.IsOfCandidate = rollout.IsCandidateFailure(tag.TagEvent, tag.startSequence, record.Scope, image); record.IsOfCandidate {
		record.IsSelected = tag.Rollout.IsSelected(record.Scope)
		return record, true
	}
	return record, tag.GetSiteRecord(record.Scope).Version == record.Version && !record.isSuperseded(tag)
}

// listCandidateFailures returns rollout.Fleet.Failures for event, as of the last syncs of the reports and the failures.
func (s *Service) listCandidateFailures(ctx context.Context, event protocol.TagEvent) ([]rollout.Failure, error) {
	if event.Rollout.Candidate.IsZero() {
		return nil, nil
	}
	tag, err := s.loadRolloutEvent(ctx, event)
	if err != nil {
		return nil, err
	}
	pending, stored := s.failures.copyFailures(event.Reference())
	records := slices.Collect(maps.Values(stored))
	for key, record := range pending {
		if record.Version == event.Rollout.Candidate && !stored[key].countsAgainst(tag) {
			record, _ = s.classifyFailure(tag, record)
			records = append(records, record)
		}
	}
	records = slices.DeleteFunc(records, func(record failureRecord) bool { return !record.countsAgainst(tag) })
	slices.SortFunc(records, compareFailures)

	failures := make([]rollout.Failure, len(records))
	for index, record := range records {
		failures[index] = record.Failure
	}
	return rollout.MergeFailures(event.Rollout, failures, s.store.Robots.GetLatestKeyID), nil
}

func compareFailures(left, right failureRecord) int {
	return cmp.Or(cmp.Compare(left.UnixTime, right.UnixTime), cmp.Compare(left.Scope, right.Scope), cmp.Compare(left.KeyID, right.KeyID))
}
