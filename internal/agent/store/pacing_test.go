package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// The writeback of a batch without pacing delays the fdatasync of other programs.
func TestKnownIssueFirstBatchOfAnEmptyStoreIsNotPaced(t *testing.T) {
	t.Parallel()
	s, err := Open(t.TempDir())
	require.NoError(t, err)
	isPaced := func(newBatch func() (*Batch, error)) bool {
		batch, err := newBatch()
		require.NoError(t, err)
		defer batch.Close()
		return batch.staging.writeback != nil
	}
	require.True(t, isPaced(s.NewPacedBatch))
	testenv.ExpectFailure(t, isPaced(s.NewBatch), "the batch writes its files back at once")
}
