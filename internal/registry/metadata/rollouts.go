package metadata

import (
	"cmp"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// A RolloutModifier sets the version and rollout of event, which is the tag's latest, and describes state. source is the version that
// protocol.RolloutChange.Source names, or zero. It may be called several times.
type RolloutModifier func(event *protocol.TagEvent, state *rollout.State, source object.Digest) error

// ChangeRollout atomically replaces the version and rollout of change.Tag with those that modify sets, at a new
// sequence. guards must allow the version that the change gives to further sites.
func (s *TagStore) ChangeRollout(ctx context.Context, change protocol.RolloutChange, modify RolloutModifier, guards ...TagGuard) (protocol.TagRecord, error) {
	if err := cmp.Or(requireTag(change.Tag), checkRolloutSource(change)); err != nil {
		return protocol.TagRecord{}, err
	}
	return kv.ApplyOnce(ctx, s.db, change.RequestID, func(transaction *kv.Transaction) (record protocol.TagRecord, err error) {
		stored, err := s.getLiveTagForUpdate(ctx, transaction, change.Tag)
		if err == nil && change.Action != protocol.RolloutPause {
			err = checkRolloutProtection(ctx, stored.Value.Event)
		}
		if err != nil {
			return record, err
		}
		current, err := s.loadTagForUpdate(ctx, stored)
		if err != nil {
			return record, err
		}
		next, err := s.buildRolloutChange(ctx, transaction, current, change, modify, guards)
		if err != nil {
			return record, err
		}
		transaction.AuditPrefix = formatAuditPrefix(change)
		return s.prepareTagChange(ctx, transaction, current, next)
	})
}

// checkRolloutSource refuses site data for a tag that other sites can read. A rollout selects the sites that receive a version,
// but records it in the tag's repository, whose readers all get access for good.
func checkRolloutSource(change protocol.RolloutChange) error {
	sourceSite, _, isSiteData := protocol.SplitSiteData(change.Source.Repository)
	if tagSite, _, _ := protocol.SplitSiteData(change.Tag.Repository); isSiteData && tagSite != sourceSite {
		return protocol.Errorf(protocol.CodeInvalid, "%s is data of site %q, and a rollout or pin would publish it to every reader of %s: to do that, copy it with 'wisp tag set' first",
			change.Source, sourceSite, change.Tag.Repository)
	}
	return nil
}

// buildRolloutChange applies modify to current. It adds the record of the source, or of the earlier version that modify
// selects, to transaction.
func (s *TagStore) buildRolloutChange(ctx context.Context, transaction *kv.Transaction, current tagState, change protocol.RolloutChange, modify RolloutModifier, guards []TagGuard) (_ tagChange, err error) {
	var added copiedVersion
	addVersion := func(reference protocol.Reference) (err error) {
		if added, err = s.prepareVersionCopy(ctx, transaction, reference, VersionCommit{Repository: change.Tag.Repository}); err != nil {
			return err
		}
		return checkReplacement(ctx, change.Tag, current, added.content, added.signatures, guards)
	}
	if candidate := current.Event.Rollout.Candidate; change.Action == protocol.RolloutExpand && !candidate.IsZero() {
		err = checkReplacement(ctx, change.Tag, current, current.findContent(candidate), nil, guards)
	} else if change.Source != (protocol.Reference{}) {
		err = addVersion(change.Source)
	}
	if err != nil {
		return tagChange{}, err
	}

	event := current.Event
	if err := modify(&event, current.rollouts, added.record.Version); err != nil {
		return tagChange{}, err
	}
	if !slices.Contains([]object.Digest{current.Event.Version, current.Event.Rollout.Candidate, added.record.Version}, event.Version) {
		err = addVersion(protocol.Reference{Repository: event.Repository, Digest: event.Version})
		if protocol.HasCode(err, protocol.CodeNotFound) {
			err = protocol.Errorf(protocol.CodeNotFound, "the previous version %s of %s was deleted: push it again, or select another with 'wisp tag set'", event.Version, change.Tag)
		}
	}
	if !change.Action.ChangesPins() && !event.Rollout.Candidate.IsZero() && access.GetPrincipal(ctx).Scope == protocol.ScopeAdmin {
		event.Rollout.IsProtected = true
	}
	next := tagChange{tag: change.Tag, target: rollout.Target{Action: change.Action, Version: event.Version, Rollout: event.Rollout}, addedVersion: added.content}
	next.addedSignatures = added.signatures
	next.target.StagePlan = event.StagePlan
	next.isUrgent = change.IgnoresWindow && change.Action == protocol.RolloutRollBack
	if change.Action == protocol.RolloutPin && added.content != nil {
		next.target.ReleasedPins = change.Sites
	}
	if change.Action == protocol.RolloutPin && len(change.Robots) > 0 && err == nil {
		next.target.RenewedPins = change.Sites
		next.target.PinExpiry, err = s.computePinExpiry(ctx, change.PinDuration)
	}
	return next, err
}
