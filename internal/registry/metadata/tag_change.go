package metadata

import (
	"cmp"
	"context"
	"fmt"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// tagChange is a push, a move or a rollout change of a tag.
type tagChange struct {
	tag protocol.Reference
	// target lacks its Sequence and IsRecreation.
	target rollout.Target
	// addedVersion, unless nil, is an encoded version whose record the transaction compares and rewrites. It is the only
	// version that target may name for the first time.
	addedVersion    []byte
	addedSignatures signatureList
	// isUrgent marks a rollback that ignores activation windows.
	isUrgent bool
}

// prepareTagChange adds the writes that replace current, which is from loadTagForUpdate, to transaction. It returns the new record.
func (s *TagStore) prepareTagChange(ctx context.Context, transaction *kv.Transaction, current tagState, change tagChange) (protocol.TagRecord, error) {
	floor, err := kv.GetForUpdate(ctx, transaction, s.store.Counters.counters, counterFloorKey)
	if err != nil {
		return protocol.TagRecord{}, err
	}
	if current.keepsRelease3Format && namesRobots(change.target.Rollout) {
		return protocol.TagRecord{}, cmp.Or(s.store.Format.RequireUpgradedNodes(ctx, Release4FormatVersion), kv.ErrConflict)
	}
	change.target.Sequence, change.target.IsRecreation = max(current.Event.GetLastSequence(), floor.Value)+1, !current.isLive()
	next, err := current.buildSuccessor(ctx, change)
	if err != nil {
		return protocol.TagRecord{}, err
	}
	if current.keepsRelease3Format {
		err = next.setRelease3Fields(current, change.target, change.addedVersion)
	} else {
		next.Position, next.rollouts, err = s.prepareLogAppend(ctx, transaction, current, change)
	}
	if err != nil {
		return protocol.TagRecord{}, err
	}

	next.rollouts.SetUrgency(&next.Event, current.Event, change.isUrgent)
	sequences := next.rollouts.GetSiteSequences("")
	next.Event.RollbackSequence, next.Event.RetrySequence = sequences.Rollback, sequences.Retry
	next.Event.CounterFloor, next.PinExpiry = floor.Value, next.rollouts.FindEarliestPinExpiry()
	next.Resolution.Record = protocol.Sign(s.signer, next.Event.TagRecord)
	s.appendTagWrites(ctx, transaction, next, change.target.Action)
	return next.Event.TagRecord, s.store.Events.appendTagEvent(ctx, transaction, current.Event, next.Event, change.target.Action)
}

// buildSuccessor returns the tag after change, without its log and signature.
func (t tagState) buildSuccessor(ctx context.Context, change tagChange) (tagState, error) {
	target, previous := change.target, t.Event
	event := protocol.TagEvent{Rollout: target.Rollout, ReleaseSequence: previous.ReleaseSequence, ReleaseTime: previous.ReleaseTime}
	event.TagRecord = protocol.TagRecord{Repository: change.tag.Repository, Tag: change.tag.Tag, Sequence: target.Sequence, Version: target.Version}
	if event.GetNewestVersion() != previous.GetNewestVersion() || target.IsRecreation {
		event.ReleaseSequence = event.Sequence
	}

	next := tagState{Event: event, Owner: t.deriveOwner(ctx), Signatures: t.selectSuccessorSignatures(change)}
	next.Event.StagePlan = target.StagePlan
	var err error
	if next.Resolution.Version, err = t.requireContent(target.Version, change.addedVersion); err == nil && !target.Rollout.Candidate.IsZero() {
		next.CandidateVersion, err = t.requireContent(target.Rollout.Candidate, change.addedVersion)
	}
	return next, err
}

// requireContent returns the encoded form of version, which must be addedVersion or one that t has.
func (t tagState) requireContent(version object.Digest, addedVersion []byte) ([]byte, error) {
	for _, content := range [][]byte{t.findContent(version), addedVersion} {
		if object.ComputeDigest(content) == version {
			return content, nil
		}
	}
	return nil, fmt.Errorf("tag %s would name version %s without a check of its record", t.getName(), version)
}

// prepareLogAppend adds change to the log of current, and returns the position and the state after it.
func (s *TagStore) prepareLogAppend(ctx context.Context, transaction *kv.Transaction, current tagState, change tagChange) (position tagPosition, next *rollout.State, err error) {
	var entry rollout.Change
	buildChange := func(directory *rollout.Directory) (*rollout.Directory, error) {
		entry, next = current.rollouts.BuildChange(directory, change.target)
		return next.GetDirectory(), nil
	}
	position = current.Position
	if change.target.Action == rollout.ActionSet { // It mentions no further site.
		_, err = buildChange(current.rollouts.GetDirectory())
	} else {
		position.Sites, err = s.states.sites.prepareExtension(ctx, transaction, buildChange)
	}
	if err == nil {
		position.Changes, err = s.states.logs.prepareAppend(ctx, transaction, change.tag.String(), position.Changes, []rollout.Change{entry})
	}
	return position, next, err
}

// appendTagWrites adds the writes of state and of its history entry to transaction. action is as in historyEntry.
func (s *TagStore) appendTagWrites(ctx context.Context, transaction *kv.Transaction, state tagState, action protocol.RolloutAction) {
	state.Event.UnixTime, state.Event.Actor = s.store.Clock.getTime().Unix(), s.store.Audit.getActor(ctx)
	if state.Event.ReleaseSequence == state.Event.Sequence {
		state.Event.ReleaseTime = state.Event.UnixTime
	}
	state = state.compact()

	entry, historyKey := historyEntry{TagEvent: state.Event, Action: action}, formatHistoryKey(state.Event.Reference(), state.Event.Sequence)
	if state.hasOverrides() {
		entry.Position = state.Position
	}
	if state.Event.IsDeletion {
		historyKey += "/deletion"
	}
	transaction.Then = append(transaction.Then, s.tags.Put(state.getName(), state), s.history.Put(historyKey, entry))
}

func (s *TagStore) appendTagDeletion(ctx context.Context, transaction *kv.Transaction, current tagState) error {
	deletion := current.buildDeletion()
	s.appendTagWrites(ctx, transaction, deletion, "")
	return s.store.Events.appendTagEvent(ctx, transaction, current.Event, deletion.Event, "")
}

// ListDanglingVersions returns the versions that a tag names although they have no record.
func (s *TagStore) ListDanglingVersions(ctx context.Context) (dangling []protocol.DamagedVersion, err error) {
	tags, revision, err := s.listLiveTags(ctx, "")
	if err != nil {
		return nil, err
	}
	versions, _, err := s.store.Versions.versions.List(kv.AtRevision(ctx, revision), "")
	if err != nil {
		return nil, err
	}
	isStored := map[string]bool{}
	for _, version := range versions {
		isStored[version.Key] = true
	}
	for _, tag := range tags {
		for _, version := range tag.Value.Event.ListVersions() {
			if !isStored[version.String()] {
				dangling = append(dangling, protocol.DamagedVersion{Reference: version, Error: fmt.Sprintf("tag %s names this deleted version: push it again, or move the tag", tag.Key)})
			}
		}
	}
	return dangling, nil
}
