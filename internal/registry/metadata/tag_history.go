package metadata

import (
	"context"
	"fmt"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// historyPageSize is small because an event of an earlier release has all sites and pins of its rollout.
const historyPageSize = 100

// historyEntry is the stored form of one event.
type historyEntry struct {
	protocol.TagEvent
	// Action is empty if an earlier release wrote the event, and for a deletion or a raised counter floor.
	Action protocol.RolloutAction `cbor:"30,keyasint,omitempty"`
	// Position, unless zero, has the sites and pins of the event's rollout.
	Position tagPosition `cbor:"31,keyasint,omitzero"`
}

// scanHistory calls visit with the entries of a tag after lastKey, which may be empty, oldest first. It needs no
// snapshot, because no entry is rewritten.
func (s *TagStore) scanHistory(ctx context.Context, reference protocol.Reference, lastKey string, visit func(kv.Record[historyEntry]) error) error {
	prefix := reference.String() + "/"
	for startKey := max(prefix, lastKey+"\x00"); startKey != ""; {
		page, err := s.history.ReadPage(ctx, prefix, startKey, historyPageSize)
		if err != nil {
			return err
		}
		for _, record := range page.Records {
			if err := visit(record); err != nil {
				return err
			}
		}
		startKey = page.NextKey
	}
	return nil
}

// scanWholeHistory is scanHistory from the start, and fails for a tag that never existed.
func (s *TagStore) scanWholeHistory(ctx context.Context, reference protocol.Reference, visit func(historyEntry) error) error {
	if err := requireTag(reference); err != nil {
		return err
	}
	isEmpty := true
	err := s.scanHistory(ctx, reference, "", func(record kv.Record[historyEntry]) error {
		isEmpty = false
		return visit(record.Value)
	})
	if err == nil && isEmpty {
		return protocol.Errorf(protocol.CodeNotFound, "tag %s not found", reference)
	}
	return err
}

// ScanTagHistory calls visit with every change of a tag, oldest first.
func (s *TagStore) ScanTagHistory(ctx context.Context, reference protocol.Reference, visit func(protocol.TagEvent) error) error {
	loaded := emptyLoadedState
	return s.scanWholeHistory(ctx, reference, func(entry historyEntry) (err error) {
		if entry.Position == (tagPosition{}) {
			return visit(entry.TagEvent)
		}
		if loaded, err = s.states.advanceState(ctx, reference.String(), loaded, entry.Position); err != nil {
			return err
		}
		return visit(loaded.expandEvent(entry.TagEvent))
	})
}

// ListTagVersions returns the events of ScanTagHistory with only the candidate of each rollout.
func (s *TagStore) ListTagVersions(ctx context.Context, reference protocol.Reference) (events []protocol.TagEvent, err error) {
	err = s.scanWholeHistory(ctx, reference, func(entry historyEntry) error {
		entry.Rollout = protocol.Rollout{Candidate: entry.Rollout.Candidate}
		events = append(events, entry.TagEvent)
		return nil
	})
	return events, err
}

func formatHistoryKey(tag protocol.Reference, sequence uint64) string {
	return fmt.Sprintf("%s/%020d", tag, sequence)
}

// GetPreviousVersion returns the version that the tag of record named at the preceding event, or zero.
func (s *TagStore) GetPreviousVersion(ctx context.Context, record protocol.TagRecord) (object.Digest, error) {
	for _, sequence := range []uint64{record.Sequence - 1, record.Sequence - 2} { // An event with a rollout takes two sequences.
		if event, err := s.history.Get(ctx, formatHistoryKey(record.Reference(), sequence)); err != nil || event.Exists() {
			return event.Value.Version, err
		}
	}
	return object.Digest{}, nil
}
