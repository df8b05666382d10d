package metadata

import (
	"context"

	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const generationKey = "generation"

// Generation identifies the interval between two transactions that condemn packs. A pack that is live
// at or after Revision stays live for as long as the generation is unchanged.
type Generation struct {
	// Number counts the increments; it starts at 0.
	Number uint64
	// Revision is the revision of the last increment.
	Revision int64
}

// GetGeneration reads the current collection generation.
func (s *VersionStore) GetGeneration(ctx context.Context) (Generation, error) {
	record, err := s.generation.Get(ctx, generationKey)
	return Generation{Number: record.Value, Revision: record.Revision}, err
}

// IfGeneration holds if generation is still current.
func (s *VersionStore) IfGeneration(generation Generation) kv.Condition {
	return s.generation.IfRevision(generationKey, generation.Revision)
}

// IncrementGeneration returns the operation that ends generation. Commit it with IfGeneration.
func (s *VersionStore) IncrementGeneration(generation Generation) kv.Operation {
	return s.generation.Put(generationKey, generation.Number+1)
}
