package metadata

import (
	"context"
	"fmt"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// historyPageSize is small because each event has all sites and pins of its rollout.
const historyPageSize = 100

// ScanTagHistory calls visit with every change of a tag, oldest first. It needs no snapshot, because a history only grows.
func (s *TagStore) ScanTagHistory(ctx context.Context, reference protocol.Reference, visit func(protocol.TagEvent) error) error {
	if err := requireTag(reference); err != nil {
		return err
	}
	prefix := reference.String() + "/"
	for startKey := prefix; startKey != ""; {
		page, err := s.history.ReadPage(ctx, prefix, startKey, historyPageSize)
		if err != nil {
			return err
		}
		if len(page.Records) == 0 {
			return protocol.Errorf(protocol.CodeNotFound, "tag %s not found", reference)
		}
		for _, record := range page.Records {
			if err := visit(record.Value); err != nil {
				return err
			}
		}
		startKey = page.NextKey
	}
	return nil
}

// GetTagHistory returns every change of a tag, oldest first.
func (s *TagStore) GetTagHistory(ctx context.Context, reference protocol.Reference) (events []protocol.TagEvent, err error) {
	err = s.ScanTagHistory(ctx, reference, func(event protocol.TagEvent) error {
		events = append(events, event)
		return nil
	})
	return events, err
}

// ListTagVersions is GetTagHistory with only the candidate of each rollout.
func (s *TagStore) ListTagVersions(ctx context.Context, reference protocol.Reference) (events []protocol.TagEvent, err error) {
	err = s.ScanTagHistory(ctx, reference, func(event protocol.TagEvent) error {
		event.Rollout = protocol.Rollout{Candidate: event.Rollout.Candidate}
		events = append(events, event)
		return nil
	})
	return events, err
}

// GetPreviousVersion returns the version that the tag of record named at the preceding event, or zero.
func (s *TagStore) GetPreviousVersion(ctx context.Context, record protocol.TagRecord) (object.Digest, error) {
	for _, sequence := range []uint64{record.Sequence - 1, record.Sequence - 2} { // An event with a rollout takes two sequences.
		if event, err := s.history.Get(ctx, fmt.Sprintf("%s/%020d", record.Reference(), sequence)); err != nil || event.Exists() {
			return event.Value.Version, err
		}
	}
	return object.Digest{}, nil
}
