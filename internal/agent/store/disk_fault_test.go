package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/testenv"
)

// loopFilesystem is an ext4 filesystem whose image file the test may change.
type loopFilesystem struct {
	*testing.T
	imagePath, mountPoint string
}

func createLoopFilesystem(t *testing.T, size string, mkfsOptions ...string) loopFilesystem {
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "mkfs.ext4")
	f := loopFilesystem{T: t, imagePath: filepath.Join(t.TempDir(), "image"), mountPoint: t.TempDir()}
	f.runProgram("mkfs.ext4", append(mkfsOptions, "-q", "-b", "4096", "-m", "0", f.imagePath, size)...)
	f.mountImage()
	t.Cleanup(func() { require.NoError(t, unix.Unmount(f.mountPoint, unix.MNT_DETACH)) })
	return f
}

func (f loopFilesystem) runProgram(name string, arguments ...string) string {
	return testenv.RunCommand(f, exec.Command(name, arguments...))
}

func (f loopFilesystem) mountImage() { f.runProgram("mount", "-o", "loop", f.imagePath, f.mountPoint) }

// corruptOnDisk changes every occurrence of content below the page cache.
func (f loopFilesystem) corruptOnDisk(content string) {
	image := readFile(f, f.imagePath)
	file, err := os.OpenFile(f.imagePath, os.O_WRONLY, 0)
	require.NoError(f, err)
	defer file.Close()
	require.True(f, bytes.Contains(image, []byte(content)))
	for offset := bytes.Index(image, []byte(content)); offset >= 0; offset = bytes.Index(image, []byte(content)) {
		image[offset] ^= 1
		_, err = file.WriteAt(image[offset:offset+1], int64(offset))
		require.NoError(f, err)
	}
}

// damageInodes clears the inodes of paths, so that ext4 fails their lookups. It mounts a copy of the image, because the
// mount namespace of any other process may keep the original mounted.
func (f loopFilesystem) damageInodes(paths ...string) {
	testenv.RequireProgram(f, "debugfs")
	f.runProgram("fsfreeze", "--freeze", f.mountPoint)
	image, err := os.ReadFile(f.imagePath)
	f.runProgram("fsfreeze", "--unfreeze", f.mountPoint)
	f.imagePath += "-damaged"
	require.NoError(f, errors.Join(err, os.WriteFile(f.imagePath, image, 0o600)))

	var stat unix.Stat_t
	for _, path := range paths {
		require.NoError(f, unix.Stat(path, &stat))
		f.runProgram("debugfs", "-w", "-R", fmt.Sprintf("clri <%d>", stat.Ino), f.imagePath)
	}
	require.NoError(f, unix.Unmount(f.mountPoint, unix.MNT_DETACH))
	f.mountImage()
	require.ErrorIs(f, unix.Stat(paths[0], &stat), unix.EUCLEAN)
}

func TestVerifyReadsTheDiskBelowMappedPages(t *testing.T) {
	t.Parallel()
	const content = "a program that is running"
	filesystem := createLoopFilesystem(t, "16M")
	s := openStore(t, filesystem.mountPoint)
	image := storetest.NewImage()
	image.AddFile(manifest.Entry{Path: "program", Mode: 0o755}, content)
	image.MakeReady(t, s, reference, 1)
	file, err := os.Open(s.GetObjectPath(computeDigest(content)))
	require.NoError(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, len(content), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer unix.Munmap(mapping) //nolint:errcheck // The test has its result by then.
	require.Equal(t, content, string(mapping))

	filesystem.corruptOnDisk(content)
	report, err := s.Verify(t.Context())
	require.NoError(t, err)
	require.Equal(t, []object.Digest{computeDigest(content)}, report.Quarantined)
}

func TestCorruptionWithdrawsTheImageFromAReadOnlyStore(t *testing.T) {
	t.Parallel()
	filesystem := createLoopFilesystem(t, "16M")
	s := openStore(t, filesystem.mountPoint)
	storetest.NewImage("corrupt").MakeReady(t, s, reference, 1)
	intact := storetest.NewImage("intact").MakeReady(t, s, "tools:stable", 1)
	storetest.CorruptObject(t, s, computeDigest("corrupt"), true)
	testenv.WaitUntil(t, func() bool {
		return unix.Mount("", filesystem.mountPoint, "", unix.MS_REMOUNT|unix.MS_RDONLY, "") == nil
	})

	s = openStore(t, filesystem.mountPoint)
	_, err := object.ReadAll(t.Context(), s, computeDigest("corrupt"), 100)
	require.ErrorIs(t, err, object.ErrCorrupt)
	for range 2 {
		require.Equal(t, []store.Image{intact}, listImages(t, s))
		require.Empty(t, selectStored(t, s, "corrupt"))
	}
	requireStartable(t, s, intact.Reference)
}

func TestDamagedInodeIsReplacedOrCollected(t *testing.T) {
	t.Parallel()
	filesystem := createLoopFilesystem(t, "16M")
	s := openStore(t, filesystem.mountPoint)
	addBuilds(t, s, "obsolete", "previous")
	current := storetest.NewImage("current")
	current.AddSourceFiles(0, 1000)
	expected := current.MakeReady(t, s, reference, 2)
	filesystem.damageInodes(s.GetObjectPath(computeDigest("obsolete")), s.GetObjectPath(computeDigest("current")))

	damaged, err := s.CheckImages(t.Context())
	require.NoError(t, err)
	require.Len(t, damaged, 2)
	current.MakeReady(t, s, reference, 2)
	collectStore(t, s, 0)
	require.False(t, getInventory(t, s).HasUnreferencedContent)
	require.Equal(t, []store.Image{expected}, listImages(t, s))
	requireStartable(t, s, reference)
}
