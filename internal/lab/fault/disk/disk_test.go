package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func createDisk(t *testing.T) *Disk {
	t.Helper()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "mkfs.ext4")
	d, err := Create(filepath.Join(t.TempDir(), "disk"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, d.Close()) })
	return d
}

func TestPowerLossRollbackAndWipe(t *testing.T) {
	t.Parallel()
	d := createDisk(t)
	synced, unsynced, later := filepath.Join(d.mountPoint, "synced"), filepath.Join(d.mountPoint, "unsynced"), filepath.Join(d.mountPoint, "later")
	require.NoError(t, durable.WriteFile(synced, []byte("content"), 0o644))
	require.NoError(t, os.WriteFile(unsynced, []byte("content"), 0o644))
	require.NoError(t, d.DropUnsyncedWrites())
	require.NoFileExists(t, unsynced)

	require.NoError(t, durable.WriteFile(later, []byte("content"), 0o644))
	require.NoError(t, d.RestoreSnapshot())
	require.NoFileExists(t, later)
	actual, err := os.ReadFile(synced)
	require.NoError(t, err)
	require.Equal(t, "content", string(actual))

	require.NoError(t, d.WipeFilesystem())
	require.NoFileExists(t, synced)
}

func TestShutdownRefusesAnotherFilesystem(t *testing.T) {
	t.Parallel()
	own, other := createDisk(t), createDisk(t)
	misdirected := Disk{mountPoint: other.mountPoint, imagePath: own.imagePath}
	require.ErrorContains(t, misdirected.DropUnsyncedWrites(), "expected backing file")
	require.NoError(t, durable.WriteFile(filepath.Join(other.mountPoint, "file"), nil, 0o644))
}
