package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyThatRelease3HasContinuedSelectsItsLatestSnapshot(t *testing.T) {
	t.Parallel()
	f := newObjectFixture(t, t.TempDir())
	f.hasObjectFormat = false
	f.createSnapshot()
	f.createSnapshot()
	getPath := func(name string) string { return filepath.Join(f.directory.String(), name) }
	require.NoError(t, os.RemoveAll(getPath("packs")))
	require.NoError(t, os.Rename(getPath("wisp-backup.format1.json"), getPath("wisp-backup.json")))

	// Release 3 does not read snapshots/.
	hiddenPath := filepath.Join(t.TempDir(), "snapshots")
	require.NoError(t, os.Rename(getPath("snapshots"), hiddenPath))
	f.hasObjectFormat = true
	require.Equal(t, 3, f.createSnapshot().Number)
	require.True(t, f.verifySnapshot(0).IsEmpty())
	require.NoError(t, os.Rename(hiddenPath, getPath("snapshots")))

	report := f.verifySnapshot(0)
	require.True(t, report.IsEmpty(), "the default is the damaged snapshot %d", report.Number)
}
