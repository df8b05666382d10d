package metadata

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// watchCheckInterval is how often a node with tag watches confirms that it still has quorum.
const watchCheckInterval = 2 * time.Second

// errPinnedVersionDeleted usually means that the pin has ended since the tag was read.
var errPinnedVersionDeleted = errors.New("is pinned at a deleted version")

// Resolve makes a linearizable read of a tag or version, or fails with protocol.CodeNotFound.
// Concurrent callers share reads and must not modify the result.
func (s *TagStore) Resolve(ctx context.Context, reference protocol.Reference) (protocol.Resolution, error) {
	return s.ResolveForSite(ctx, reference, "")
}

// ResolveForSite is Resolve with the tag's rollout and pins applied to site, which may be empty.
func (s *TagStore) ResolveForSite(ctx context.Context, reference protocol.Reference, site string) (protocol.Resolution, error) {
	for previousSequence := uint64(0); ; {
		state, err := s.readSharedResolution(ctx, reference)
		if err != nil || !state.isLive() {
			return state.Resolution, err
		}
		resolution, err := s.buildResolution(ctx, state, site)
		if !errors.Is(err, errPinnedVersionDeleted) || state.Event.Sequence == previousSequence {
			return resolution, err
		}
		previousSequence = state.Event.Sequence
	}
}

// readSharedResolution shares the read with concurrent callers, unless it costs no round trip.
func (s *TagStore) readSharedResolution(ctx context.Context, reference protocol.Reference) (tagState, error) {
	if s.db.HasPassedBarrier(ctx) {
		return s.readResolution(ctx, reference)
	}
	return s.resolutions.Read(ctx, reference)
}

func (s *TagStore) readResolution(ctx context.Context, reference protocol.Reference) (tagState, error) {
	state, err := s.resolveForUpdate(ctx, &kv.Transaction{}, reference)
	if err != nil || !reference.IsTag() {
		return state, err
	}
	return s.loadTag(ctx, state)
}

// buildResolution takes a live, loaded tag. It does not use the stored signature, whose key may be retired.
func (s *TagStore) buildResolution(ctx context.Context, state tagState, site string) (protocol.Resolution, error) {
	getContent := func(record protocol.TagRecord) ([]byte, error) {
		if content := state.findContent(record.Version); content != nil {
			return content, nil
		}
		return s.readPinnedVersion(ctx, record)
	}
	record, err := rollout.BuildSiteRecord(state.Event, site, getContent)
	if err != nil {
		return protocol.Resolution{}, err
	}
	if plan := state.Event.StagePlan; record.Site != "" && plan.IsRunning() && state.rollouts.HasCandidate(site) {
		record.Soaking, record.SoakSeconds = protocol.FormatVersionPrefix(plan.Candidate), plan.SoakSeconds*int64(len(plan.Stages))
		record.StageSoakSeconds = plan.SoakSeconds
	}
	if record.PolicyRevision, err = s.store.Activation.getRequiredRevision(ctx, site); err != nil {
		return protocol.Resolution{}, err
	}
	content, err := getContent(record)
	if err != nil {
		return protocol.Resolution{}, err
	}
	return protocol.Resolution{Record: protocol.Sign(s.signer, record), Version: content, Signatures: state.Signatures[record.Version.Hex()]}, nil
}

func (s *TagStore) readPinnedVersion(ctx context.Context, record protocol.TagRecord) ([]byte, error) {
	if content, found := s.pinnedVersions.Get(record.Version); found {
		return content, nil
	}
	reference := protocol.Reference{Repository: record.Repository, Digest: record.Version}
	state, err := s.resolutions.Read(ctx, reference)
	if protocol.HasCode(err, protocol.CodeNotFound) {
		return nil, protocol.Errorf(protocol.CodeNotFound, "site %q %w, %s: push it again, or unpin the site", record.Site, errPinnedVersionDeleted, reference)
	} else if err != nil {
		return nil, err
	}
	s.pinnedVersions.Add(record.Version, state.Resolution.Version)
	return state.Resolution.Version, nil
}

// GetTag makes a linearizable read of a tag's latest event, which the caller must not modify.
func (s *TagStore) GetTag(ctx context.Context, reference protocol.Reference) (protocol.TagEvent, error) {
	if err := requireTag(reference); err != nil {
		return protocol.TagEvent{}, err
	}
	state, err := s.resolutions.Read(ctx, reference)
	return state.Event, err
}

// FindWithdrawals implements protocol.FindWithdrawals for site.
func (s *TagStore) FindWithdrawals(ctx context.Context, query protocol.WithdrawalQuery, site string) (result protocol.WithdrawalResult, err error) {
	if err := requireTag(query.Tag); err != nil {
		return result, err
	}
	state, err := s.readWithRolloutState(ctx, query.Tag)
	if err != nil {
		return result, err
	}
	lost, err := s.lostWithdrawals.Get(ctx, query.Tag.String())
	if err != nil {
		return result, err
	}
	scope := protocol.FormatRobotID(site, query.RobotKey)
	record := state.Event.GetSiteRecord(scope)
	result = protocol.WithdrawalResult{Site: site, Sequence: record.Sequence}
	for _, version := range query.Versions {
		wasWithdrawnBeforeLoss := lost.Value.HasVersion(version) && version != record.Version
		if wasWithdrawnBeforeLoss || state.rollouts.IsWithdrawn(scope, version) {
			result.Withdrawn = append(result.Withdrawn, version)
		}
	}
	return result, nil
}

// SyncTags makes GetCachedTag reflect every change that completed before the call.
func (s *TagStore) SyncTags(ctx context.Context) error { return s.tagMirror.Sync(ctx) }

// GetCachedTag is GetTag on this node's possibly stale record of the tag.
func (s *TagStore) GetCachedTag(ctx context.Context, reference protocol.Reference) (_ protocol.TagEvent, found bool, err error) {
	state := s.tagMirror.Get(reference.String()).Value
	if state.isLive() {
		state, err = s.loadTag(ctx, state)
	}
	return state.Event, state.isLive(), err
}

// IsCachedRecord reports whether GetCachedTag would return record. It does no I/O.
func (s *TagStore) IsCachedRecord(record protocol.TagRecord) bool {
	state := s.tagMirror.Get(record.Reference().String()).Value
	return state.isLive() && state.Event.TagRecord == record
}

// NewTagCheck returns a check that calls report with the tag's resolution for site, once the tag exists, and then whenever its
// sequence increases; it may skip intermediate sequences. It opens no etcd watch of its own. It fails
// when report fails, or the node loses quorum and would therefore miss updates. The context of report has a pinned revision
// that includes the tag's change and all writes before the first check. A move therefore needs no read, which would wait for all later writes.
func (s *TagStore) NewTagCheck(reference protocol.Reference, site string, report func(context.Context, protocol.Resolution) error) notify.Check {
	s.startQuorumChecks.Do(func() { s.db.StartTask(s.checkQuorum) })
	var reportedSequence uint64
	initialLossCount, isSynced := s.quorumLossCount.Load(), false

	return func(ctx context.Context, watcher *notify.Watcher) error {
		watcher.Subscribe(&s.quorumLost)
		if !isSynced {
			if err := s.tagMirror.Sync(ctx); err != nil {
				return err
			}
			isSynced = true
		}
		if s.quorumLossCount.Load() != initialLossCount {
			return fmt.Errorf("watch tag %s: %w", reference, kv.ErrUnavailable)
		}
		state := s.tagMirror.WatchRecord(watcher, reference.String()).Value
		if !state.isLive() || state.Event.Sequence <= reportedSequence {
			return nil
		}
		reportedSequence = state.Event.Sequence
		return s.reportResolution(s.tagMirror.PinCurrentRevision(ctx), state, site, report)
	}
}

func (s *TagStore) reportResolution(ctx context.Context, stored tagState, site string, report func(context.Context, protocol.Resolution) error) error {
	state, err := s.loadTag(kv.AtRevision(ctx, kv.GetPinnedRevision(ctx)), stored)
	if err != nil {
		return err
	}
	resolution, err := s.buildResolution(ctx, state, site)
	if errors.Is(err, errPinnedVersionDeleted) {
		return nil // The next change of the tag is reported.
	} else if err != nil {
		return err
	}
	return report(ctx, resolution)
}

// checkQuorum ends all tag watches whenever this node cannot confirm that it receives every change.
func (s *TagStore) checkQuorum(ctx context.Context) {
	defer s.reportQuorumLoss()
	for notify.Sleep(ctx, watchCheckInterval) == nil {
		if s.tagMirror.Sync(ctx) != nil {
			s.reportQuorumLoss()
		}
	}
}

func (s *TagStore) reportQuorumLoss() {
	s.quorumLossCount.Add(1)
	s.quorumLost.Broadcast()
}

// ListTags returns the tags of repository, or of all repositories if it is empty, in name order.
func (s *TagStore) ListTags(ctx context.Context, repository string) ([]protocol.TagEvent, error) {
	prefix, err := getRepositoryPrefix(repository, ":")
	if err != nil {
		return nil, err
	}
	tags, _, err := s.listLiveTags(ctx, prefix)
	events := []protocol.TagEvent{}
	for _, tag := range tags {
		events = append(events, tag.Value.Event)
	}
	return events, err
}

// listLiveTags returns the tags whose names start with prefix, with their sites and pins, and the revision of that snapshot.
func (s *TagStore) listLiveTags(ctx context.Context, prefix string) (live []kv.Record[tagState], revision int64, err error) {
	tags, revision, err := s.tags.List(ctx, prefix)
	for _, tag := range tags {
		if err == nil && tag.Value.isLive() {
			tag.Value.Event, err = s.loadOverrides(ctx, tag.Value)
			live = append(live, tag)
		}
	}
	if err != nil {
		return nil, 0, err
	}
	return live, revision, nil
}
