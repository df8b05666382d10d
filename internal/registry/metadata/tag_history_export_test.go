package metadata

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// GetTagHistory returns every change of a tag, oldest first.
func (s *TagStore) GetTagHistory(ctx context.Context, reference protocol.Reference) (events []protocol.TagEvent, err error) {
	err = s.ScanTagHistory(ctx, reference, func(event protocol.TagEvent) error {
		events = append(events, event)
		return nil
	})
	return events, err
}
