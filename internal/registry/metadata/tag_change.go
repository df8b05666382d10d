package metadata

import (
	"context"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// actionSetTag is the action of a push or a SetTag.
const actionSetTag protocol.RolloutAction = ""

// tagChange is a push, a move or a rollout change of a tag.
type tagChange struct {
	// event has the tag's next version and rollout. Its sequences are ignored.
	event  protocol.TagEvent
	action protocol.RolloutAction
	// addedVersion, unless nil, is an encoded version whose record the transaction compares and rewrites. It is the only
	// version that event may name for the first time.
	addedVersion []byte
	// sitesPinnedToSource are those of a pin with a source, which they try again if it has failed.
	sitesPinnedToSource []string
}

// prepareTagChange adds the writes that replace current to transaction, and returns the new record.
func (s *TagStore) prepareTagChange(ctx context.Context, transaction *kv.Transaction, current tagState, change tagChange) (protocol.TagRecord, error) {
	floor, err := kv.GetForUpdate(ctx, transaction, s.store.Counters.counters, counterFloorKey)
	if err != nil {
		return protocol.TagRecord{}, err
	}
	change.event.Sequence = max(current.Event.GetLastSequence(), floor.Value) + 1
	change.event.IsExplicitMove = change.action == actionSetTag || change.action != protocol.RolloutRollBack && change.event.Version != current.Event.Version
	event := current.deriveSequences(change)

	next := tagState{Event: event, EarlierVersions: current.listNamedVersions(), Owner: current.deriveOwner(ctx)}
	next.Resolution.Record = protocol.Sign(s.signer, event.TagRecord)
	if err := next.setContents(current, change.addedVersion); err != nil {
		return protocol.TagRecord{}, err
	}
	s.appendTagWrites(ctx, transaction, next)
	event.RetrySequence = event.SiteSequences.Default.Retry
	return event.TagRecord, nil
}

// setContents copies the encoded versions that t.Event names from previous and addedVersion.
func (t *tagState) setContents(previous tagState, addedVersion []byte) error {
	t.OverrideVersions = map[string][]byte{}
	added, overrides := object.ComputeDigest(addedVersion), t.Event.Rollout.ListVersions()
	for _, version := range t.Event.ListVersions() {
		content := previous.findContent(version.Digest)
		if version.Digest == added {
			content = addedVersion
		} else if content == nil {
			return fmt.Errorf("tag %s would name version %s without a check of its record", t.Event.Reference(), version)
		}
		if version.Digest == t.Event.Version {
			t.Resolution.Version = content
		}
		if slices.Contains(overrides, version.Digest) {
			t.OverrideVersions[version.Digest.Hex()] = content
		}
	}
	return nil
}

// findContent returns the encoded version if t gives it to any site, and otherwise nil. An entry of OverrideVersions
// is not enough: releases 1 and 2 kept those of ended rollouts, whose versions may have been deleted.
func (t tagState) findContent(version object.Digest) []byte {
	switch {
	case version == t.Event.Version:
		return t.Resolution.Version
	case slices.Contains(t.Event.Rollout.ListVersions(), version):
		return t.OverrideVersions[version.Hex()]
	default:
		return nil
	}
}

// ListDanglingVersions returns the versions that a tag names although they have no record.
func (s *TagStore) ListDanglingVersions(ctx context.Context) (dangling []protocol.DamagedVersion, err error) {
	tags, revision, err := s.tags.List(ctx, "")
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
			if tag.Value.isLive() && !isStored[version.String()] {
				dangling = append(dangling, protocol.DamagedVersion{Reference: version, Error: fmt.Sprintf("tag %s names this deleted version: push it again, or move the tag", tag.Key)})
			}
		}
	}
	return dangling, nil
}
