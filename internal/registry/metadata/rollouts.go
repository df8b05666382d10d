package metadata

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// ResolveForSite is Resolve with the tag's rollout and pins applied to site, which may be empty.
func (s *Store) ResolveForSite(ctx context.Context, reference protocol.Reference, site string) (protocol.Resolution, error) {
	state, err := s.resolutions.Read(ctx, reference)
	return s.selectResolution(state, site), err
}

func (s *Store) selectResolution(state tagState, site string) protocol.Resolution {
	if !state.isLive() {
		return state.Resolution
	}
	// The stored signature is not used, because its key may be retired.
	record := state.Event.GetSiteRecord(site)
	if record.Site == "" {
		record.Recipient = site
		return protocol.Resolution{Record: protocol.Sign(s.signer, record), Version: state.Resolution.Version}
	}
	return protocol.Resolution{Record: protocol.Sign(s.signer, record), Version: state.OverrideVersions[record.Version.Hex()]}
}

// GetTag makes a linearizable read of a tag's latest event, which the caller must not modify.
func (s *Store) GetTag(ctx context.Context, reference protocol.Reference) (protocol.TagEvent, error) {
	if err := requireTag(reference); err != nil {
		return protocol.TagEvent{}, err
	}
	state, err := s.resolutions.Read(ctx, reference)
	return state.Event, err
}

// ChangeRollout atomically replaces the version and rollout of change.Tag with those that modify sets, at a new
// sequence. modify receives the version that change.Source names, or zero, and may be called several times.
func (s *Store) ChangeRollout(ctx context.Context, change protocol.RolloutChange, modify func(event *protocol.TagEvent, source object.Digest) error) (protocol.TagRecord, error) {
	if err := requireTag(change.Tag); err != nil {
		return protocol.TagRecord{}, err
	}
	return s.applyOnce(ctx, change.RequestID, func(transaction *Transaction) (record protocol.TagRecord, err error) {
		current, err := s.getLiveTagForUpdate(ctx, transaction, change.Tag)
		if err != nil {
			return record, err
		}
		if change.Action != protocol.RolloutPause {
			if err := checkRolloutProtection(ctx, current.Event); err != nil {
				return record, err
			}
		}

		transaction.auditPrefix = strings.TrimSpace(fmt.Sprint(change.Action, " ", strings.Join(change.Sites, ","))) + ": "
		contents := map[string][]byte{current.Event.Version.Hex(): current.Resolution.Version}
		maps.Copy(contents, current.OverrideVersions)
		addVersion := func(reference protocol.Reference) (protocol.TagRecord, error) {
			added, err := s.prepareVersionCopy(ctx, transaction, reference, VersionCommit{Repository: change.Tag.Repository})
			contents[added.record.Version.Hex()] = added.content
			return added.record, err
		}
		if change.Source != (protocol.Reference{}) {
			if record, err = addVersion(change.Source); err != nil {
				return record, err
			}
			if err := checkReplacementIsRunnable(change.Tag, current, contents[record.Version.Hex()]); err != nil {
				return record, err
			}
		}
		event := current.Event
		event.Sequence = event.GetLastSequence() + 1
		if err = modify(&event, record.Version); err == nil && contents[event.Version.Hex()] == nil {
			_, err = addVersion(protocol.Reference{Repository: event.Repository, Digest: event.Version})
			if protocol.HasCode(err, protocol.CodeNotFound) {
				return record, protocol.Errorf(protocol.CodeNotFound, "the previous version %s of %s was deleted: push it again, or select another with 'wisp tag set'", event.Version, change.Tag)
			}
		}
		event = current.deriveSequences(event)
		if !change.Action.ChangesPins() && !event.Rollout.Candidate.IsZero() && access.GetPrincipal(ctx).Scope == protocol.ScopeAdmin {
			event.Rollout.IsProtected = true
		}
		if change.Action == protocol.RolloutRollBack || change.Action == protocol.RolloutPause || change.Action == protocol.RolloutPin {
			event.RollbackSequence = event.Sequence
		}
		resolution := protocol.Resolution{Record: protocol.Sign(s.signer, event.TagRecord), Version: contents[event.Version.Hex()]}
		overrides := event.Rollout.ListVersions()
		maps.DeleteFunc(contents, func(_ string, content []byte) bool { return !slices.Contains(overrides, object.ComputeDigest(content)) })
		s.appendTagWrites(ctx, transaction, tagState{Event: event, Resolution: resolution, OverrideVersions: contents, EarlierVersions: current.listNamedVersions(), Owner: current.deriveOwner(ctx)})
		return event.TagRecord, err
	})
}

// SyncTags makes GetCachedTag reflect every change that completed before the call.
func (s *Store) SyncTags(ctx context.Context) error { return s.tagMirror.Sync(ctx) }

// GetCachedTag is GetTag on this node's possibly stale state.
func (s *Store) GetCachedTag(reference protocol.Reference) (event protocol.TagEvent, found bool) {
	state := s.tagMirror.Get(reference.String()).Value
	return state.Event, state.isLive()
}
