package metadata

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// This file reads the tags of releases 1 to 3, and converts them to a log.

const maxConcurrentTagConversions = 16

// release3Fields are the fields of a tagState that has no log. Its Event then has all sites and pins.
type release3Fields struct {
	// OverrideVersions has the encoded versions of Event.Rollout, by hexadecimal digest. Releases 1 and 2 kept those of
	// ended rollouts, whose versions may have been deleted.
	OverrideVersions map[string][]byte        `cbor:"3,keyasint,omitempty"`
	EarlierVersions  []rollout.Release3Prefix `cbor:"4,keyasint,omitempty"`
	SiteTable        release3SiteTable        `cbor:"21,keyasint,omitzero"`
}

// release3SiteTable names the event that Table describes, because a node of release 2 kept it while it moved the tag.
type release3SiteTable struct {
	EventSequence uint64                 `cbor:"1,keyasint"`
	Table         *rollout.Release3Table `cbor:"2,keyasint,omitempty"`
}

// hasLog is false for a tag of an earlier release, and for an absent one.
func (t tagState) hasLog() bool { return t.Position.Changes.Length > 0 }

// Expand implements kv.Expander. It drops what a node of release 2 has left from earlier events.
func (t *tagState) Expand() {
	if t.SiteTable.EventSequence != t.Event.Sequence {
		t.SiteTable.Table = nil
	}
	if staged := &t.Event.Rollout; staged.FailedReleaseSequence != t.Event.ReleaseSequence {
		staged.FailedKeys, staged.FailedReleaseSequence = nil, 0
	}
}

func (t tagState) getRelease3Table() *rollout.Release3Table {
	if t.SiteTable.Table == nil {
		return rollout.NewRelease2Table(t.Event)
	}
	return t.SiteTable.Table
}

// importHistory gives importer the events of tag after the one with lastKey, which may be empty. It returns the last one.
func (s *TagStore) importHistory(ctx context.Context, importer *rollout.Importer, tag tagState, lastKey string) (last kv.Record[historyEntry], err error) {
	err = s.scanHistory(ctx, tag.Event.Reference(), lastKey, func(record kv.Record[historyEntry]) error {
		// A later event makes the caller's transaction fail.
		if event := record.Value.TagEvent; event.Sequence <= tag.Event.Sequence {
			importer.AddEvent(event, record.Value.Action)
			last = record
		}
		return nil
	})
	return last, err
}

// convertTags is the conversion to format version 4. Histories remain as they are.
func (s *TagStore) convertTags(ctx context.Context) error {
	tags, _, err := s.tags.List(ctx, "")
	if err != nil {
		return err
	}
	conversions, ctx := errgroup.WithContext(ctx)
	conversions.SetLimit(maxConcurrentTagConversions)
	for _, tag := range tags {
		if !tag.Value.hasLog() {
			conversions.Go(func() error { return s.convertTag(ctx, tag.Key) })
		}
	}
	return conversions.Wait()
}

func (s *TagStore) convertTag(ctx context.Context, key string) error {
	_, err := kv.RetryOnConflict(func() (int64, error) {
		var transaction kv.Transaction
		record, err := kv.GetForUpdate(ctx, &transaction, s.tags, key)
		if err != nil || !record.Exists() || record.Value.hasLog() {
			return 0, err
		}
		converted, err := s.prepareConversion(ctx, &transaction, record.Value)
		if err != nil {
			return 0, err
		}
		transaction.Then = append(transaction.Then, s.tags.Put(key, converted.compact()))
		return s.db.Commit(ctx, transaction)
	})
	return err
}

// prepareConversion adds the first entry of the log of tag to transaction, and returns the tag with that log.
func (s *TagStore) prepareConversion(ctx context.Context, transaction *kv.Transaction, tag tagState) (_ tagState, err error) {
	var changes []rollout.Change
	var position tagPosition
	position.Sites, err = s.states.sites.prepareExtension(ctx, transaction, func(directory *rollout.Directory) (*rollout.Directory, error) {
		importer := rollout.NewImporter(directory)
		if _, err := s.importHistory(ctx, importer, tag, ""); err != nil {
			return nil, err
		}
		var state *rollout.State
		changes, state = importer.BuildState(tag.Event, tag.getRelease3Table())
		return state.GetDirectory(), nil
	})
	if err != nil {
		return tag, err
	}
	position.Changes, err = s.states.logs.prepareAppend(ctx, transaction, tag.getName(), logPosition{}, changes)

	tag.Position, tag.CandidateVersion = position, tag.OverrideVersions[tag.Event.Rollout.Candidate.Hex()]
	tag.release3Fields = release3Fields{}
	tag.Event.IsExplicitMove, tag.Event.Rollout.FailedReleaseSequence = false, 0
	return tag, err
}
