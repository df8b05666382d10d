package store

import (
	"context"
	"fmt"
)

// RemoveReference durably deletes the pointer of reference, so that its images count as older images, and calls
// EnforceLimits. The tag record stays, so the tag's sequence cannot decrease later.
func (s *Store) RemoveReference(ctx context.Context, reference string) error {
	var found bool
	err := s.updateState(func(current *state) bool {
		_, found = current.Pointers[reference]
		delete(current.Pointers, reference)
		return found
	})
	if err != nil {
		return fmt.Errorf("remove %s: %w", reference, err)
	}
	if !found {
		return fmt.Errorf("%w: %s; expected a reference from \"wisp status\"", ErrImageNotFound, reference)
	}
	_, err = s.EnforceLimits(ctx)
	return err
}
