package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/directread"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// buildSweptImage returns an image with the sizes at which a sweep reads differently. Each content ends with formatLastBytes.
func buildSweptImage() (image *storetest.Image, sizes []int) {
	image, sizes = storetest.NewImage(), []int{4095, 4096, 4097, directread.BufferSize / 2, directread.BufferSize/2 + 1, directread.BufferSize, 2*directread.BufferSize + 20}
	for _, size := range sizes {
		content := strings.Repeat("x", size-len(formatLastBytes(size))) + formatLastBytes(size)
		image.AddFile(manifest.Entry{Path: fmt.Sprint(size)}, content)
		image.AddFile(manifest.Entry{Path: fmt.Sprint(size, "-copy")}, content)
	}
	image.AddSourceFiles(0, 3*directread.MaxFileCount)
	return image, sizes
}

func formatLastBytes(size int) string { return fmt.Sprintf("end of %d.", size) }

func forgetFingerprints(t *testing.T, dataDirectory string) {
	require.NoError(t, os.Truncate(filepath.Join(store.GetDirectory(dataDirectory), "fingerprints"), 0))
}

func TestFirstStartHashesEachFileOnceAndLeavesThePageCache(t *testing.T) {
	t.Parallel()
	filesystem := testenv.CreateLoopFilesystem(t, "24M")
	image, _ := buildSweptImage()
	image.MakeReady(t, openStore(t, filesystem.MountPoint), reference, 1)
	forgetFingerprints(t, filesystem.MountPoint)
	filesystem.MountAgain()

	s := openStore(t, filesystem.MountPoint)
	requireStartable(t, s, reference)
	requireStartable(t, s, reference)
	require.Len(t, image.Contents, int(countHashes(t, filesystem.MountPoint)))
	for digest := range image.Contents {
		require.False(t, isCached(t, s.GetObjectPath(digest)), "the sweep has left the object to the slow path")
	}
}

func isCached(t *testing.T, path string) bool {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer unix.Munmap(mapping) //nolint:errcheck // The test has its result by then.
	var residency byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), 1, uintptr(unsafe.Pointer(&residency)))
	require.Zero(t, errno)
	return residency&1 != 0
}

func TestSweepFindsDamageAtTheEndOfAFileOfAnySize(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	s := openStore(t, dataDirectory)
	image, sizes := buildSweptImage()
	image.MakeReady(t, s, reference, 1)
	var expected []object.Digest
	for _, size := range sizes {
		digest := image.BuildManifest(t).FindEntry(fmt.Sprint(size)).Digest
		path := s.GetObjectPath(digest)
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.NoError(t, os.Chmod(path, 0o644))
		require.NoError(t, os.WriteFile(path, []byte(image.Contents[digest][:size-1]+"!"), 0))
		require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
		expected = append(expected, digest)
	}

	report, err := s.Scrub(t.Context())
	require.NoError(t, err)
	require.ElementsMatch(t, expected, report.Quarantined)
}

func TestPausedSweepDoesNotBlockAStart(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	s := openStore(t, dataDirectory)
	storetest.NewImage("file").MakeReady(t, s, reference, 1)
	forgetFingerprints(t, dataDirectory)
	directory, err := os.Open(s.LayerDirectory())
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, unix.FcntlFlock(directory.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})) // It covers every claim.

	requireStartable(t, s, reference)
	require.EqualValues(t, 1, countHashes(t, dataDirectory))
}
