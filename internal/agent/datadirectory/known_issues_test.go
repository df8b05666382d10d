package datadirectory_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestKnownIssueRollbackByTheRegistryNeedsSpaceForACopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	previousTree := f.publishMap("first")
	f.publishMap("second")
	require.NoError(t, f.Maintain(t.Context(), f.store, time.Now()))
	require.NoError(t, f.Maintain(t.Context(), f.store, time.Now().Add(time.Hour)))

	_, err := os.Stat(previousTree)
	testenv.ExpectFailure(t, err == nil, "a rollback has to write the previous version's copy again")
}
