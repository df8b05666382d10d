package store_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestVerifyReadsTheDiskBelowMappedPages(t *testing.T) {
	t.Parallel()
	const content = "a program that is running"
	filesystem := testenv.CreateLoopFilesystem(t, "16M")
	s := openStore(t, filesystem.MountPoint)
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

	filesystem.CorruptOnDisk(content)
	report, err := s.Verify(t.Context())
	require.NoError(t, err)
	require.Equal(t, []object.Digest{computeDigest(content)}, report.Quarantined)
}

func TestCorruptionWithdrawsTheImageFromAReadOnlyStore(t *testing.T) {
	t.Parallel()
	filesystem := testenv.CreateLoopFilesystem(t, "16M")
	s := openStore(t, filesystem.MountPoint)
	storetest.NewImage("corrupt").MakeReady(t, s, reference, 1)
	intact := storetest.NewImage("intact").MakeReady(t, s, "tools:stable", 1)
	storetest.CorruptObject(t, s, computeDigest("corrupt"), true)
	filesystem.MakeReadOnly()

	s = openStore(t, filesystem.MountPoint)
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
	filesystem := testenv.CreateLoopFilesystem(t, "16M")
	s := openStore(t, filesystem.MountPoint)
	addBuilds(t, s, "obsolete", "previous")
	current := storetest.NewImage("current")
	current.AddSourceFiles(0, 1000)
	expected := current.MakeReady(t, s, reference, 2)
	filesystem.MountAgain(s.GetObjectPath(computeDigest("obsolete")), s.GetObjectPath(computeDigest("current")))

	damaged, err := s.CheckImages(t.Context())
	require.NoError(t, err)
	require.Len(t, damaged, 2)
	current.MakeReady(t, s, reference, 2)
	collectStore(t, s, 0)
	require.False(t, getInventory(t, s).HasUnreferencedContent)
	require.Equal(t, []store.Image{expected}, listImages(t, s))
	requireStartable(t, s, reference)
}

func TestDamageToUnmountedDiskIsNeitherStartedNorReused(t *testing.T) {
	t.Parallel()
	const content = "the speed limit"
	buildImage := func(name string) *storetest.Image {
		image := newLargeImage(name)
		image.AddFile(manifest.Entry{Path: "limit"}, content)
		return image
	}
	for _, name := range []string{"flip start", "flip update", "flip seal start", "flip seal update", "inode start", "inode update"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			filesystem := testenv.CreateLoopFilesystem(t, "24M")
			s := openStore(t, filesystem.MountPoint)
			buildImage("first").MakeReady(t, s, reference, 1)
			stopWatch := s.Watch()
			require.NoError(t, s.SealObjects(t.Context()))
			stopWatch()
			if strings.Contains(name, "flip") {
				filesystem.CorruptOnDisk(content)
				filesystem.MountAgain()
			} else {
				filesystem.MountAgain(s.GetObjectPath(computeDigest(content)))
			}

			s = openStore(t, filesystem.MountPoint)
			defer s.Watch()()
			if strings.Contains(name, "seal") {
				require.NoError(t, s.SealObjects(t.Context()))
			}
			if strings.Contains(name, "start") {
				require.ErrorIs(t, pinReference(t, s), store.ErrIncomplete)
				return
			}
			batch, next := newBatch(t, s), buildImage("second")
			delete(next.Contents, computeDigest(content))
			image := next.PutObjects(t, batch, reference, 2)
			require.NoError(t, batch.Commit(t.Context()))
			require.ErrorIs(t, s.SetReady(t.Context(), image), store.ErrIncomplete)
		})
	}
}

func TestEveryProcessRefusesCorruptionThatAReadOnlyDiskCannotRecord(t *testing.T) {
	t.Parallel()
	const content = "the content that the disk corrupts"
	filesystem := testenv.CreateLoopFilesystem(t, "16M")
	agentStore := openStore(t, filesystem.MountPoint)
	newImageWithContent(content).MakeReady(t, agentStore, reference, 1)
	requireStartable(t, agentStore, reference)
	filesystem.MakeReadOnly()
	filesystem.CorruptOnDisk(content)

	report, err := openStore(t, filesystem.MountPoint).Verify(t.Context())
	require.NoError(t, err)
	require.Len(t, report.Quarantined, 1)
	for _, s := range []*store.Store{agentStore, openStore(t, filesystem.MountPoint)} {
		require.Empty(t, listImages(t, s))
		_, err = s.PinImage(t.Context(), reference)
		require.ErrorIs(t, err, store.ErrIncomplete)
	}

	require.NoError(t, agentStore.RemoveMemoryMarkers()) // A process in a container may have another /dev/shm.
	require.ErrorIs(t, store.NewAccessVerifier(agentStore.GetLocation()).VerifyObject(t.Context(), computeDigest(content)), object.ErrCorrupt)
	require.NoError(t, agentStore.RemoveMemoryMarkers())
	_, err = openStore(t, filesystem.MountPoint).PinImage(t.Context(), reference)
	require.ErrorIs(t, err, store.ErrIncomplete)
	require.NoError(t, agentStore.RemoveMemoryMarkers())
}

func TestVerifyReadsTheDiskOfAFilesystemThatIgnoresDirectIO(t *testing.T) {
	t.Parallel()
	const content = "a file in the page cache"
	filesystem := testenv.CreateLoopFilesystem(t, "16M")
	filesystem.MountAgainWithOption("journal_data")
	newImageWithContent(content).MakeReady(t, openStore(t, filesystem.MountPoint), reference, 1)
	filesystem.MountAgain() // The journal keeps recently written pages in the cache.
	s := openStore(t, filesystem.MountPoint)
	_, err := os.ReadFile(s.GetObjectPath(computeDigest(content)))
	require.NoError(t, err)

	filesystem.CorruptOnDisk(content)
	report, err := s.Verify(t.Context())
	require.NoError(t, err)
	require.Equal(t, []object.Digest{computeDigest(content)}, report.Quarantined)
}

// newImageWithContent returns an image in which only one file has content, and no name.
func newImageWithContent(content string) *storetest.Image {
	image := storetest.NewImage()
	image.AddFile(manifest.Entry{Path: "file", Mode: 0o644}, content)
	return image
}
