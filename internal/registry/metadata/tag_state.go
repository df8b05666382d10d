package metadata

import (
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// tagState is the record of a tag: its latest event, and the position of the log that has everything of unbounded size.
// It outlives the tag's deletion, to keep the sequence and the withdrawals.
type tagState struct {
	// Event lacks the sites, pins and failures of its rollout until loadTag adds them.
	Event protocol.TagEvent `cbor:"1,keyasint"`
	// Resolution is zero after a deletion.
	Resolution protocol.Resolution `cbor:"2,keyasint"`
	// Owner is the ID of the token that has made every change since the tag's creation, or empty.
	Owner    string      `cbor:"20,keyasint,omitempty"`
	Position tagPosition `cbor:"22,keyasint,omitzero"`
	// CandidateVersion is the encoded version of Event.Rollout.Candidate.
	CandidateVersion []byte `cbor:"23,keyasint,omitempty"`
	HasPins          bool   `cbor:"24,keyasint,omitempty"`
	// Signatures has, by the hexadecimal digest, those that the version and the candidate had when the tag got them.
	Signatures map[string][]publisher.Signature `cbor:"71,keyasint,omitempty"`
	// PinExpiry is the earliest rollout.Pin.ExpiryUptime of the tag's pins, or zero.
	PinExpiry time.Duration `cbor:"60,keyasint,omitempty"`
	release3Fields

	// rollouts is set by loadTagForUpdate, and by loadTag if there is a log.
	rollouts *rollout.State
	// keepsRelease3Format is set by loadTagForUpdate while a node of release 3 may read the tag.
	keepsRelease3Format bool
	// auditDetail is set by compact.
	auditDetail string
}

// describeWrite implements auditDescriber.
func (t tagState) describeWrite() string { return t.auditDetail }

func (t tagState) isLive() bool { return !t.Resolution.Record.IsZero() }

func (t tagState) getName() string { return t.Event.Reference().String() }

// hasOverrides reports whether the tag has a staged rollout or pins. t need not be loaded.
func (t tagState) hasOverrides() bool { return t.HasPins || !t.Event.Rollout.IsZero() }

// compact returns the stored form of t.
func (t tagState) compact() tagState {
	t.auditDetail = describeTagEvent(t.Event)
	if t.hasLog() {
		t.HasPins = t.HasPins || len(t.Event.Rollout.Pins) > 0
		t.Event.Rollout = rollout.SummarizeRollout(t.Event.Rollout)
	} else {
		t.SiteTable.EventSequence = t.Event.Sequence
	}
	return t
}

// findContent returns the encoded form of a version that t gives to any site. It is nil for one that only pins in a log name.
func (t tagState) findContent(version object.Digest) []byte {
	switch {
	case version == t.Event.Version:
		return t.Resolution.Version
	case version == t.Event.Rollout.Candidate && t.hasLog():
		return t.CandidateVersion
	default:
		return t.OverrideVersions[version.Hex()]
	}
}

// loadTag returns a stored tag with its whole Event.
func (s *TagStore) loadTag(ctx context.Context, tag tagState) (tagState, error) {
	if !tag.hasLog() {
		tag.Event.SiteRecords = tag.getRelease3Table()
		return tag, nil
	}
	loaded, err := s.states.loadState(ctx, tag.getName(), tag.Position)
	if err != nil {
		return tagState{}, err
	}
	tag.Event, tag.rollouts = loaded.expandEvent(tag.Event), loaded.state
	tag.Event.SiteRecords = loaded.state
	return tag, nil
}

// loadOverrides returns the Event of a stored tag with its sites and pins. It reads nothing for a tag without any.
func (s *TagStore) loadOverrides(ctx context.Context, tag tagState) (_ protocol.TagEvent, err error) {
	if tag.hasOverrides() {
		tag, err = s.loadTag(ctx, tag)
	}
	return tag.Event, err
}

// loadTagForUpdate is loadTag for a tag that the caller is about to change, and which may be absent. Once all nodes are
// upgraded, it converts a tag of an earlier release, and fails with kv.ErrConflict.
func (s *TagStore) loadTagForUpdate(ctx context.Context, record kv.Record[tagState]) (tag tagState, err error) {
	if tag, err = s.loadTag(ctx, record.Value); err != nil || tag.hasLog() {
		return tag, err
	}
	formatVersion, err := s.store.Format.GetMinFormatVersion(ctx)
	tag.keepsRelease3Format = formatVersion < Release4FormatVersion
	switch {
	case err != nil:
	case !record.Exists():
		tag.rollouts = emptyLoadedState.state
	case tag.keepsRelease3Format:
		tag.rollouts, err = s.replayHistory(ctx, tag)
	default:
		// The conversion is not the caller's change, so it is not audited.
		if err = s.convertTag(access.WithPrincipal(ctx, access.Principal{}), record.Key); err == nil {
			err = kv.ErrConflict
		}
	}
	return tag, err
}
