package metadata

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/batch"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// watchCheckInterval is how often a node with tag watches confirms that it still has quorum.
const watchCheckInterval = 2 * time.Second

// tagState is the latest event of a tag. It outlives the tag's deletion, to keep the sequence.
type tagState struct {
	Event protocol.TagEvent `cbor:"1,keyasint"`
	// Resolution is zero after a deletion.
	Resolution protocol.Resolution `cbor:"2,keyasint"`
	// OverrideVersions has the encoded versions of Event.Rollout, by hexadecimal digest.
	OverrideVersions map[string][]byte `cbor:"3,keyasint,omitempty"`
	// EarlierVersions has digest prefixes of the versions that the tag named before, oldest first.
	EarlierVersions []versionPrefix `cbor:"4,keyasint,omitempty"`
	// Owner is the ID of the token that has made every change since the tag's creation, or empty.
	Owner string `cbor:"20,keyasint,omitempty"`
	// StoredSiteSequences is the stored form of Event.SiteSequences.
	StoredSiteSequences storedSiteSequences `cbor:"21,keyasint,omitzero"`
}

func (t tagState) isLive() bool { return !t.Resolution.Record.IsZero() }

// TagStore holds tags, their histories and their rollouts.
type TagStore struct {
	subject
	tags        *kv.Table[tagState]
	history     *kv.Table[protocol.TagEvent]
	tagMirror   *kv.Mirror[tagState]
	resolutions *batch.Reader[protocol.Reference, tagState]

	startQuorumChecks sync.Once
	quorumLost        notify.Signal
}

// Resolve makes a linearizable read of a tag or version, or fails with protocol.CodeNotFound.
// Concurrent callers share reads and must not modify the result.
func (s *TagStore) Resolve(ctx context.Context, reference protocol.Reference) (protocol.Resolution, error) {
	return s.ResolveForSite(ctx, reference, "")
}

func (s *TagStore) readResolution(ctx context.Context, reference protocol.Reference) (tagState, error) {
	return s.resolveForUpdate(ctx, &kv.Transaction{}, reference)
}

// resolveForUpdate returns a state without an event for a reference by digest.
func (s *TagStore) resolveForUpdate(ctx context.Context, transaction *kv.Transaction, reference protocol.Reference) (tagState, error) {
	if reference.IsTag() {
		return s.getLiveTagForUpdate(ctx, transaction, reference)
	}
	version, err := kv.GetForUpdate(ctx, transaction, s.store.Versions.versions, reference.String())
	if err == nil && !version.Exists() {
		err = protocol.Errorf(protocol.CodeNotFound, "version %s not found", reference)
	}
	return tagState{Resolution: protocol.Resolution{Version: version.Value.Content}}, err
}

func (s *TagStore) getLiveTagForUpdate(ctx context.Context, transaction *kv.Transaction, reference protocol.Reference) (tagState, error) {
	state, err := kv.GetForUpdate(ctx, transaction, s.tags, reference.String())
	if err == nil && !state.Value.isLive() {
		err = protocol.Errorf(protocol.CodeNotFound, "tag %s not found", reference)
	}
	return state.Value, err
}

// WatchTag calls report with the tag's resolution for site, once the tag exists, and then whenever its
// sequence increases; it may skip intermediate sequences. It opens no etcd watch of its own. It returns
// when ctx ends, report fails, or the node loses quorum and would therefore miss updates.
func (s *TagStore) WatchTag(ctx context.Context, reference protocol.Reference, site string, report func(protocol.Resolution) error) error {
	var reportedSequence uint64
	s.startQuorumChecks.Do(func() { s.db.StartTask(s.checkQuorum) })
	quorumLost := s.quorumLost.Wait()
	err := s.tagMirror.Sync(ctx)
	for err == nil {
		changed := s.tagMirror.RecordChanged(reference.String())
		if state := s.tagMirror.Get(reference.String()).Value; state.isLive() && state.Event.Sequence > reportedSequence {
			reportedSequence, err = state.Event.Sequence, report(s.selectResolution(state, site))
			continue
		}
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-quorumLost:
			err = fmt.Errorf("watch tag %s: %w", reference, kv.ErrUnavailable)
		case <-changed:
		}
	}
	return err
}

// checkQuorum ends all tag watches whenever this node cannot confirm that it receives every change.
func (s *TagStore) checkQuorum(ctx context.Context) {
	defer s.quorumLost.Broadcast()
	for notify.Sleep(ctx, watchCheckInterval) == nil {
		if s.tagMirror.Sync(ctx) != nil {
			s.quorumLost.Broadcast()
		}
	}
}

// SetTag atomically points a tag at the version that another reference names. It needs no generation
// check: the source version exists at the commit, so its objects are live.
func (s *TagStore) SetTag(ctx context.Context, request protocol.SetTagRequest, guards ...TagGuard) (protocol.TagRecord, error) {
	if err := requireTag(request.Target); err != nil {
		return protocol.TagRecord{}, err
	}
	return kv.ApplyOnce(ctx, s.db, request.RequestID, func(transaction *kv.Transaction) (protocol.TagRecord, error) {
		copied, err := s.prepareVersionCopy(ctx, transaction, request.Source, VersionCommit{
			Repository: request.Target.Repository, Tag: request.Target.Tag, IfSequence: request.IfSequence, Guards: guards,
		})
		return copied.record, err
	})
}

type copiedVersion struct {
	record  protocol.TagRecord
	content []byte
}

// prepareVersionCopy completes commit with the version that source names, and adds its writes to transaction.
func (s *TagStore) prepareVersionCopy(ctx context.Context, transaction *kv.Transaction, source protocol.Reference, commit VersionCommit) (copiedVersion, error) {
	conditionCount := len(transaction.If)
	state, err := s.resolveForUpdate(ctx, transaction, source)
	if err != nil {
		return copiedVersion{}, err
	}
	commit.Content = state.Resolution.Version
	original, hasSameValue, err := s.store.Versions.versions.GetWithValueCondition(ctx, Version{Repository: source.Repository, Content: commit.Content}.Reference().String())
	if err != nil {
		return copiedVersion{}, err
	}
	if !original.Exists() {
		transaction.If = append(transaction.If, hasSameValue)
		return copiedVersion{}, protocol.Errorf(protocol.CodeNotFound, "%s names the deleted version %s: push it again, or select another", source, original.Key)
	}
	if !source.IsTag() {
		transaction.If = append(transaction.If[:conditionCount], hasSameValue)
	}
	commit.Layers = original.Value.Layers
	record, err := s.store.Versions.prepareVersionCommit(ctx, transaction, commit)
	return copiedVersion{record, commit.Content}, err
}

// prepareTagUpdate adds the writes that publish record to transaction, and returns record with its sequence.
// They end a staged rollout and keep the pins.
func (s *TagStore) prepareTagUpdate(ctx context.Context, transaction *kv.Transaction, record protocol.TagRecord, commit VersionCommit) (protocol.TagRecord, error) {
	if err := protocol.ValidateTag(record.Tag); err != nil {
		return record, err
	}
	current, err := kv.GetForUpdate(ctx, transaction, s.tags, record.Reference().String())
	if err != nil {
		return record, err
	}
	var visibleSequence uint64
	if current.Value.isLive() {
		visibleSequence = current.Value.Event.Sequence
	}
	if commit.IfSequence != nil && *commit.IfSequence != visibleSequence {
		return record, protocol.Errorf(protocol.CodeConflict, "tag %s: expected sequence %d, actual sequence %d",
			record.Reference(), *commit.IfSequence, visibleSequence)
	}
	if err := checkRolloutProtection(ctx, current.Value.Event); err != nil {
		return record, err
	}
	if err := checkReplacement(ctx, record.Reference(), current.Value, commit.Content, commit.Guards); err != nil {
		return record, err
	}
	event := protocol.TagEvent{TagRecord: record, Rollout: protocol.Rollout{Pins: current.Value.Event.Rollout.Pins}}
	return s.prepareTagChange(ctx, transaction, current.Value, tagChange{event: event, addedVersion: commit.Content})
}

// DeleteTag deletes a tag. Its version, its history and its sequence remain.
func (s *TagStore) DeleteTag(ctx context.Context, request protocol.DeleteRequest) error {
	if err := requireTag(request.Reference); err != nil {
		return err
	}
	_, err := kv.ApplyOnce(ctx, s.db, request.RequestID, func(transaction *kv.Transaction) (protocol.TagRecord, error) {
		current, err := s.getLiveTagForUpdate(ctx, transaction, request.Reference)
		if !current.Event.Rollout.IsZero() {
			err = protocol.Errorf(protocol.CodeConflict, "tag %s has a staged rollout or pinned sites: roll back and unpin first", request.Reference)
		}
		if err = cmp.Or(err, checkOwner(ctx, request.Reference, current.Owner)); err == nil {
			s.appendTagWrites(ctx, transaction, current.buildDeletion())
		}
		return protocol.TagRecord{}, err
	})
	return err
}

// buildDeletion returns the state after the deletion of t. Robots keep their images, so its withdrawals remain.
func (t tagState) buildDeletion() tagState {
	event := protocol.TagEvent{TagRecord: t.Event.TagRecord, IsDeletion: true, SiteSequences: t.Event.SiteSequences}
	return tagState{Event: event, EarlierVersions: t.EarlierVersions}
}

func (s *TagStore) appendTagWrites(ctx context.Context, transaction *kv.Transaction, state tagState) {
	state.Event.UnixTime, state.Event.Actor = s.store.Clock.getTime().Unix(), s.store.Audit.getActor(ctx)
	if state.Event.ReleaseSequence == state.Event.Sequence {
		state.Event.ReleaseTime = state.Event.UnixTime
	}
	state.StoredSiteSequences = storedSiteSequences{state.Event.Sequence, state.Event.SiteSequences}
	key := state.Event.Reference().String()
	historyKey := fmt.Sprintf("%s/%020d", key, state.Event.Sequence)
	if state.Event.IsDeletion {
		historyKey += "/deletion"
	}
	transaction.Then = append(transaction.Then, s.tags.Put(key, state), s.history.Put(historyKey, state.Event))
}

// ListTags returns the tags of repository, or of all repositories if it is empty, in name order.
func (s *TagStore) ListTags(ctx context.Context, repository string) ([]protocol.TagEvent, error) {
	states, err := listRepository(ctx, s.tags, repository, ":")
	events := []protocol.TagEvent{}
	for _, state := range states {
		if state.isLive() {
			events = append(events, state.Event)
		}
	}
	return events, err
}

func requireTag(reference protocol.Reference) error {
	if !reference.IsTag() {
		return protocol.Errorf(protocol.CodeInvalid, "reference %q is not a tag: expected repository:tag", reference)
	}
	return nil
}
