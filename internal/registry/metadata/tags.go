package metadata

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wisp-registry/wisp/internal/base/batch"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// maxCachedPinCount limits the pinned versions whose content a node keeps.
const maxCachedPinCount = 1024

// TagStore holds tags, their histories and their rollouts.
type TagStore struct {
	subject
	tags            *kv.Table[tagState]
	history         *kv.Table[historyEntry]
	lostWithdrawals *kv.Table[protocol.VersionPrefixes]
	states          stateLoader
	pinnedVersions  *lru.Cache[object.Digest, []byte]
	tagMirror       *kv.Mirror[tagState]
	resolutions     *batch.Reader[protocol.Reference, tagState]

	// pinExpiries maps the name of each tag with an expiring pin to its tagState.PinExpiry.
	pinExpiries sync.Map

	runningPlans      runningPlanIndex
	startQuorumChecks sync.Once
	quorumLost        notify.Signal
	quorumLossCount   atomic.Uint64
}

func newTagStore(shared subject) *TagStore {
	s := &TagStore{subject: shared, tags: kv.NewTable[tagState](shared.db, "tags"), history: kv.NewTable[historyEntry](shared.db, "tag-history")}
	s.lostWithdrawals = kv.NewTable[protocol.VersionPrefixes](shared.db, lostWithdrawalTableName)
	s.resolutions = batch.NewReader(s.readResolution)
	s.states.logs = newLogTable(shared.db)
	s.states.sites = newSiteDirectoryStore(shared.db, s.states.logs)
	// Only a count below 1 is an error.
	s.states.caches, _ = lru.New[string, *tagCache](maxCachedTagCount)
	s.states.siteDataCaches, _ = lru.New[string, *tagCache](maxCachedTagCount)
	s.pinnedVersions, _ = lru.New[object.Digest, []byte](maxCachedPinCount)
	return s
}

// resolveForUpdate returns a tag that is not loaded, or a state without an event for a reference by digest.
func (s *TagStore) resolveForUpdate(ctx context.Context, transaction *kv.Transaction, reference protocol.Reference) (tagState, error) {
	if reference.IsTag() {
		tag, err := s.getLiveTagForUpdate(ctx, transaction, reference)
		return tag.Value, err
	}
	version, err := kv.GetForUpdate(ctx, transaction, s.store.Versions.versions, reference.String())
	if err == nil && !version.Exists() {
		err = protocol.Errorf(protocol.CodeNotFound, "version %s not found", reference)
	}
	signatures := version.Value.Signatures.selectSignatures(reference.Repository)
	return tagState{Resolution: protocol.Resolution{Version: version.Value.Content, Signatures: signatures}}, err
}

func (s *TagStore) getLiveTagForUpdate(ctx context.Context, transaction *kv.Transaction, reference protocol.Reference) (kv.Record[tagState], error) {
	state, err := kv.GetForUpdate(ctx, transaction, s.tags, reference.String())
	if err == nil && !state.Value.isLive() {
		err = protocol.Errorf(protocol.CodeNotFound, "tag %s not found", reference)
	}
	return state, err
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
	record     protocol.TagRecord
	content    []byte
	signatures signatureList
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
	commit.Layers, commit.signatures = original.Value.listStoredLayers(), original.Value.Signatures
	record, err := s.store.Versions.prepareVersionCommit(ctx, transaction, &commit)
	return copiedVersion{record, commit.Content, commit.signatures}, err
}

// prepareTagUpdate adds the writes that publish record to transaction, and returns record with its sequence.
// They end a staged rollout and keep the pins.
func (s *TagStore) prepareTagUpdate(ctx context.Context, transaction *kv.Transaction, record protocol.TagRecord, commit VersionCommit) (protocol.TagRecord, error) {
	if err := protocol.ValidateTag(record.Tag); err != nil {
		return record, err
	}
	stored, err := kv.GetForUpdate(ctx, transaction, s.tags, record.Reference().String())
	if err != nil {
		return record, err
	}
	current, err := s.loadTagForUpdate(ctx, stored)
	if err != nil {
		return record, err
	}
	var visibleSequence uint64
	if current.isLive() {
		visibleSequence = current.Event.Sequence
	}
	if commit.IfSequence != nil && *commit.IfSequence != visibleSequence {
		return record, protocol.Errorf(protocol.CodeConflict, "tag %s: expected sequence %d, actual sequence %d",
			record.Reference(), *commit.IfSequence, visibleSequence)
	}
	if err := checkRolloutProtection(ctx, current.Event); err != nil {
		return record, err
	}
	if err := checkReplacement(ctx, record.Reference(), current, commit.Content, commit.signatures, commit.Guards); err != nil {
		return record, err
	}
	target := rollout.Target{Action: rollout.ActionSet, Version: record.Version, Rollout: protocol.Rollout{Pins: current.Event.Rollout.Pins}}
	return s.prepareTagChange(ctx, transaction, current, tagChange{tag: record.Reference(), target: target, addedVersion: commit.Content, addedSignatures: commit.signatures})
}

// DeleteTag deletes a tag. Its version, its history and its sequence remain.
func (s *TagStore) DeleteTag(ctx context.Context, request protocol.DeleteRequest) error {
	if err := requireTag(request.Reference); err != nil {
		return err
	}
	_, err := kv.ApplyOnce(ctx, s.db, request.RequestID, func(transaction *kv.Transaction) (protocol.TagRecord, error) {
		stored, err := s.getLiveTagForUpdate(ctx, transaction, request.Reference)
		current := stored.Value
		if current.hasOverrides() {
			err = protocol.Errorf(protocol.CodeConflict, "tag %s has a staged rollout or pinned sites: roll back and unpin first", request.Reference)
		}
		if err = cmp.Or(err, checkOwner(ctx, request.Reference, current.Owner)); err == nil {
			err = s.appendTagDeletion(ctx, transaction, current)
		}
		return protocol.TagRecord{}, err
	})
	return err
}

// buildDeletion returns the state after the deletion of t. Robots keep their images, so its withdrawals remain.
func (t tagState) buildDeletion() tagState {
	return tagState{Event: protocol.TagEvent{TagRecord: t.Event.TagRecord, IsDeletion: true}, Position: t.Position, release3Fields: t.release3Fields}
}

func requireTag(reference protocol.Reference) error {
	if !reference.IsTag() {
		return protocol.Errorf(protocol.CodeInvalid, "reference %q is not a tag: expected repository:tag", reference)
	}
	return nil
}
