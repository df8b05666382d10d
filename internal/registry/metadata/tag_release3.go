package metadata

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// This file is needed only while nodes of release 3 are in the cluster. A change is then decided by the same rules, on the
// state that the tag's history yields, and written in the format of release 3.

// historyReplay lets the next change of a tag skip the events that an earlier one has read.
type historyReplay struct {
	importer *rollout.Importer
	// last is the latest entry that importer has.
	last kv.Record[historyEntry]
}

// replayHistory returns the state of tag, which has no log.
func (s *TagStore) replayHistory(ctx context.Context, tag tagState) (*rollout.State, error) {
	cache := s.states.getCache(tag.getName())
	if err := cache.loading.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer cache.loading.Release(1)

	replay := cache.replay
	cache.replay = historyReplay{} // An error leaves the importer at an unknown event.
	if replay.importer != nil {
		stored, err := s.history.Get(ctx, replay.last.Key)
		if err != nil {
			return nil, err
		}
		if stored.Revision != replay.last.Revision || stored.Value.Sequence > tag.Event.Sequence {
			replay = historyReplay{}
		}
	}
	if replay.importer == nil {
		replay.importer = rollout.NewImporter(&rollout.Directory{})
	}

	last, err := s.importHistory(ctx, replay.importer, tag, replay.last.Key)
	if err != nil {
		return nil, err
	}
	if last.Exists() {
		replay.last = last
	}
	if replay.last.Exists() {
		cache.replay = replay
	}
	_, state := replay.importer.BuildState(tag.Event, tag.getRelease3Table())
	return state, nil
}

// GetRolloutState returns the state of the tag of event, which a read has returned. In the format of release 3, the state may be later than event.
func (s *TagStore) GetRolloutState(ctx context.Context, event protocol.TagEvent) (*rollout.State, error) {
	if state, hasLog := event.SiteRecords.(*rollout.State); hasLog {
		return state, nil
	}
	tag, err := s.readWithRolloutState(ctx, event.Reference())
	return tag.rollouts, err
}

// readWithRolloutState returns a tag whose rollouts are set in either format.
func (s *TagStore) readWithRolloutState(ctx context.Context, reference protocol.Reference) (tagState, error) {
	tag, err := s.resolutions.Read(ctx, reference)
	if err == nil && !tag.hasLog() {
		tag.rollouts, err = s.replayHistory(ctx, tag)
	}
	return tag, err
}

// setRelease3Fields completes t, which target has made of previous. addedVersion is as in tagChange.
func (t *tagState) setRelease3Fields(previous tagState, target rollout.Target, addedVersion []byte) (err error) {
	_, t.rollouts = previous.rollouts.BuildChange(previous.rollouts.GetDirectory(), target)
	t.SiteTable.Table, t.EarlierVersions = t.rollouts.BuildRelease3Table(target.Sequence), t.rollouts.ListRelease3Versions()

	event := &t.Event
	isRollback := target.Action == protocol.RolloutRollBack
	event.IsExplicitMove = target.Action == rollout.ActionSet || (!isRollback && event.Version != previous.Event.Version)
	if len(event.Rollout.FailedKeys) > 0 {
		event.Rollout.FailedReleaseSequence = event.ReleaseSequence
	}

	t.CandidateVersion, t.OverrideVersions = nil, map[string][]byte{}
	versions := event.Rollout.ListVersions()
	slices.SortFunc(versions, object.Digest.Compare)
	for _, version := range slices.Compact(versions) {
		if t.OverrideVersions[version.Hex()], err = previous.requireContent(version, addedVersion); err != nil {
			return err
		}
	}
	return nil
}
