package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotOfFormat1IsRestoredWithTheCopyOfTheIndex(t *testing.T) {
	t.Parallel()
	f := newObjectFixture(t, t.TempDir())
	f.hasObjectFormat = false
	f.createSnapshot()
	require.NoError(t, os.Remove(filepath.Join(f.directory.String(), "wisp-backup.json")))
	f.replaceCluster()
	require.True(t, f.restoreSnapshot(1).IsEmpty())
}
