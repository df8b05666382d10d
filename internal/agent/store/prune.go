package store

import "context"

// RemoveOlderImages removes all older and adopted images now.
func (s *Store) RemoveOlderImages(ctx context.Context) (CollectResult, error) {
	if err := s.ReleaseAdoptedImages(); err != nil {
		return CollectResult{}, err
	}
	return s.Collect(ctx, CollectOptions{EvictsAll: true})
}
