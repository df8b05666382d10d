package rootfs_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/base/treediff"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestExportRefusesNonEmptyDirectoryAndCorruptImage(t *testing.T) {
	t.Parallel()
	f, directory := newFixture(t, storetest.NewImage("file")), t.TempDir()
	_, err := f.Export(t.Context(), reference, directory)
	require.NoError(t, err)
	_, err = f.Export(t.Context(), reference, directory)
	require.ErrorContains(t, err, "is not empty")
	require.Equal(t, "file", readText(t, directory, "file"))

	storetest.CorruptObject(t, f.store, object.ComputeDigest([]byte("file")), true)
	_, err = f.Export(t.Context(), reference, filepath.Join(directory, "second"))
	require.ErrorIs(t, err, store.ErrIncomplete)
	require.NoDirExists(t, filepath.Join(directory, "second"))
}

func TestExportToFullDiskLeavesNothing(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	image := storetest.NewImage("directory/small")
	image.AddFile(manifest.Entry{Path: "large"}, strings.Repeat("x", 1<<20))
	f, smallDisk := newFixture(t, image), t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", smallDisk, "tmpfs", 0, "size=256k"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(smallDisk, unix.MNT_DETACH)) })
	for _, directory := range []string{smallDisk, filepath.Join(smallDisk, "absent")} {
		_, err := f.Export(t.Context(), reference, directory)
		require.ErrorIs(t, err, unix.ENOSPC)
		entries, err := os.ReadDir(smallDisk)
		require.NoError(t, err)
		require.Empty(t, entries)
	}
}

func TestUnprivilegedUserCanExportButNotMount(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	const userID = 65534
	f := newFixture(t, buildVariedImage())
	directory := filepath.Dir(f.dataDirectory)
	require.NoError(t, exec.Command("cp", testenv.BuildWisp(t), directory).Run())
	require.NoError(t, filepath.WalkDir(filepath.Dir(directory), func(path string, _ fs.DirEntry, _ error) error {
		return os.Lchown(path, userID, userID)
	}))
	runAsUser := func(commandName string) (string, error) {
		command := exec.Command(filepath.Join(directory, "wisp"), commandName, reference, commandName, "--data-dir", f.dataDirectory)
		command.Dir, command.SysProcAttr = directory, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID}}
		output, err := command.CombinedOutput()
		return string(output), err
	}
	output, err := runAsUser("mount")
	require.Error(t, err)
	require.Contains(t, output, "need root")
	output, err = runAsUser("export")
	require.NoError(t, err, output)

	expected, err := treediff.ReadTree(f.exportImage(t))
	require.NoError(t, err)
	delete(expected, "dev/null")
	delete(expected, "dev/disk")
	for path, file := range expected {
		file.UID, file.GID = userID, userID
		switch path {
		case "bin/setuid":
			file.Mode = "0100755"
		case "bin/ping":
			file.Xattrs = ""
		case "read-only/xattrs":
			file.Xattrs = strings.TrimPrefix(file.Xattrs, `"trusted.name"="\xff\x00" `)
		}
		expected[path] = file
	}
	actual, err := treediff.ReadTree(filepath.Join(directory, "export"))
	require.NoError(t, err)
	require.Empty(t, treediff.CompareTrees(expected, actual))
}
