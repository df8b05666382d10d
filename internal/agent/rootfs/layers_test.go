package rootfs_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

func (f *fixture) listTreePaths(t require.TestingT, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(f.dataDirectory, "trees", pattern))
	require.NoError(t, err)
	return paths
}

// corruptStubs replaces the first occurrence of text in each finished stub image that pattern matches, and keeps the file's size and mtime.
func (f *fixture) corruptStubs(t *testing.T, pattern, text string) {
	corruptedCount := 0
	for _, recordPath := range f.listTreePaths(t, pattern+"/stubs.json") {
		path := filepath.Join(filepath.Dir(recordPath), "stubs.ext4")
		if offset := strings.Index(readText(t, path), text); offset >= 0 {
			info, err := os.Stat(path)
			require.NoError(t, err)
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{text[0] ^ 1}, int64(offset))
			require.NoError(t, errors.Join(err, file.Close(), os.Chtimes(path, time.Time{}, info.ModTime())))
			corruptedCount++
		}
	}
	require.NotZero(t, corruptedCount, "no stub image of pattern %q has the text %q", pattern, text)
}

// buildVersion returns an image that is similar enough to every other result to share its base.
func buildVersion(names ...string) *storetest.Image {
	image := storetest.NewImage(names...)
	image.AddSourceFiles(0, 200)
	return image
}

func TestThinLayerShowsEachVersionExactly(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	for seed := range 8 {
		f := newFixtureAt(t, t.TempDir(), buildVersion())
		for sequence := range 4 {
			image := rapid.Custom(storetest.DrawImage).Example(seed*10 + sequence)
			image.AddSourceFiles(0, 200)
			image.MakeReady(t, f.store, reference, uint64(sequence+2))
			requireEqualTrees(t, f.exportImage(t), f.mountImage(t, rootfs.MountOptions{IsReadOnly: sequence%2 == 0}))
		}
		require.Len(t, f.listTreePaths(t, "base-*"), 1)
	}
}

func TestSmallUpdateAbovePatchRepeatsNoEarlierChange(t *testing.T) {
	t.Parallel()
	buildImage := func(seed, firstIndex int) *storetest.Image {
		allowsPatch := func(image *storetest.Image) bool {
			return image.BuildManifest(t).FindEntry(store.ObjectDirectoryName) == nil
		}
		image := rapid.Custom(storetest.DrawImage).Filter(allowsPatch).Example(seed)
		for index := firstIndex; index < firstIndex+1600; index++ {
			image.AddFile(manifest.Entry{Path: fmt.Sprintf("many/%d/%d", index%8, index), Mode: 0o644}, fmt.Sprint(index%3))
		}
		return image
	}
	f := newFixtureAt(t, t.TempDir(), buildImage(0, 0))
	requireExactMount := func() {
		expectedDirectory := f.exportImage(t)
		mountPoint := f.mountImage(t, rootfs.MountOptions{})
		requireEqualTrees(t, expectedDirectory, mountPoint)
		f.removeMount(t, mountPoint)
	}
	f.removeMount(t, f.mountImage(t, rootfs.MountOptions{}))

	for seed, firstIndex := range []int{130, 120, 131} {
		buildImage(seed+1, firstIndex).MakeReady(t, f.store, reference, 2)
		_, err := f.store.Collect(t.Context(), store.CollectOptions{})
		require.NoError(t, err)
		requireExactMount()
	}
	testenv.WaitUntil(t, func() bool { // A new mount namespace of another test may have copied a mount.
		f.RemoveUnusedFiles()
		return len(f.listTreePaths(t, "*")) == 3
	})
	thinDirectory := t.TempDir()
	testenv.RunCommand(t, exec.CommandContext(t.Context(), "mount", "-o", "loop,ro", f.listTreePaths(t, "*-base-*/stubs.ext4")[0], thinDirectory))
	repeatedPaths, err := filepath.Glob(thinDirectory + "/many/*/*")
	require.NoError(t, errors.Join(err, unix.Unmount(thinDirectory, unix.MNT_DETACH)))
	require.Len(t, repeatedPaths, 2)

	for _, pattern := range []string{"base-*-*", "base-" + strings.Repeat("?", len(rand.Text()))} {
		f.corruptStubs(t, pattern, "many")
		requireExactMount()
	}
	f.replaceImage(t)
	testenv.WaitUntil(t, func() bool {
		f.RemoveUnusedFiles()
		return len(f.listTreePaths(t, "*")) == 0
	})
}

func TestPatchAbovePatchShowsTheExactTree(t *testing.T) {
	t.Parallel()
	buildImage := func(firstIndex int) *storetest.Image {
		image := storetest.NewImage(fmt.Sprint(firstIndex))
		for index := firstIndex; index < 5000; index++ {
			image.AddFile(manifest.Entry{Path: fmt.Sprintf("many/%d/%d", index%4, index), Mode: 0o644}, "")
		}
		return image
	}
	f := newFixtureAt(t, t.TempDir(), buildImage(0))
	for _, firstIndex := range []int{1200, 930, 931} {
		f.removeMount(t, f.mountImage(t, rootfs.MountOptions{}))
		buildImage(firstIndex).MakeReady(t, f.store, reference, 2)
		_, err := f.store.Collect(t.Context(), store.CollectOptions{})
		require.NoError(t, err)
	}

	requireEqualTrees(t, f.exportImage(t), f.mountImage(t, rootfs.MountOptions{}))
	require.Len(t, f.listTreePaths(t, "base-*"), 3)
	require.Len(t, f.listTreePaths(t, "base-*-*-*"), 1)
}

// The paths of one inode are far apart, so that the pages which a version changes hold only some of them.
func TestThinLayerRepeatsDistantHardlinksAfterBaseIsCollected(t *testing.T) {
	t.Parallel()
	buildImage := func(linkedPaths ...string) *storetest.Image {
		image := storetest.NewImage()
		for index := range 6000 {
			image.AddFile(manifest.Entry{Path: fmt.Sprintf("%d/%d", index/100, index), Mode: 0o644}, "")
		}
		for _, path := range linkedPaths {
			image.AddFile(manifest.Entry{Path: path, Mode: 0o644, HardlinkGroup: "inode"}, "linked")
		}
		return image
	}
	f := newFixtureAt(t, t.TempDir(), buildImage("1/link", "30/link", "8/link"))
	f.removeMount(t, f.mountImage(t, rootfs.MountOptions{}))

	for _, linkedPaths := range [][]string{{"1/link", "30/link"}, {"1/link", "30/link", "8/link", "9/link"}, {"30/link", "8/link"}} {
		buildImage(linkedPaths...).MakeReady(t, f.store, reference, 2)
		mountPoint := f.mountImage(t, rootfs.MountOptions{})
		requireEqualTrees(t, f.exportImage(t), mountPoint)
		f.removeMount(t, mountPoint)
		_, err := f.store.Collect(t.Context(), store.CollectOptions{})
		require.NoError(t, err)
	}
	require.Len(t, f.listTreePaths(t, "base-*"), 1)
}

func TestMissingStubNeverExposesAnotherVersion(t *testing.T) {
	t.Parallel()
	f := newFixtureAt(t, t.TempDir(), buildVersion("kept", "removed"))
	f.mountImage(t, rootfs.MountOptions{})
	buildVersion("kept", "added").MakeReady(t, f.store, reference, 2)
	expectedDirectory := f.exportImage(t)
	requireEqualTrees(t, expectedDirectory, f.mountImage(t, rootfs.MountOptions{}))

	for _, stub := range [][2]string{{"*-base-*", "removed"}, {"*-base-*", "added"}, {"base-*", "source-file-31.py"}} {
		f.corruptStubs(t, stub[0], stub[1])
		requireEqualTrees(t, expectedDirectory, f.mountImage(t, rootfs.MountOptions{}))
	}
	for _, pattern := range []string{"*-base-*/stubs.ext4", "base-*/stubs.ext4", "*/stubs.json"} {
		paths := f.listTreePaths(t, pattern)
		require.NotEmpty(t, paths, pattern)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
		requireEqualTrees(t, expectedDirectory, f.mountImage(t, rootfs.MountOptions{}))
	}
}

func TestLayersArePreparedBeforeReadyAndRemovedWithTheirImage(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	f := newFixtureAt(t, t.TempDir(), buildVersion("first"))
	batch, err := f.store.NewBatch()
	require.NoError(t, err)
	defer batch.Close()
	image := buildVersion("next").PutObjects(t, batch, reference, 2)
	require.NoError(t, batch.Commit(t.Context()))

	require.NoError(t, f.PrepareImage(t.Context(), image, func() error {
		f.RemoveUnusedFiles()
		require.Len(t, f.listTreePaths(t, "*/stubs.json"), 2)
		return f.store.SetReady(t.Context(), image)
	}))
	prepared := f.listTreePaths(t, "*")
	mountPoint := f.mountImage(t, rootfs.MountOptions{})
	f.replaceImage(t)
	require.Equal(t, prepared, f.listTreePaths(t, "*"))

	f.removeMount(t, mountPoint)
	f.waitUntilReleased(t)
	require.Empty(t, f.listTreePaths(t, "*"))
}

func TestCopiedDataDirectoryStarts(t *testing.T) {
	t.Parallel()
	f := newFixtureAt(t, t.TempDir(), buildVersion("file"))
	f.removeMount(t, f.mountImage(t, rootfs.MountOptions{}))
	copyDirectory := filepath.Join(t.TempDir(), "copy")
	output, err := exec.Command("cp", "-r", "--preserve=timestamps,mode", f.dataDirectory, copyDirectory).CombinedOutput()
	require.NoError(t, err, string(output))

	manager, err := rootfs.NewManager(copyDirectory)
	require.NoError(t, err)
	copied := &fixture{Manager: manager}
	requireEqualTrees(t, f.exportImage(t), copied.mountImage(t, rootfs.MountOptions{}))
}

func TestWithdrawnLayersLastAsLongAsTheirMounts(t *testing.T) {
	t.Parallel()
	f := newFixtureAt(t, t.TempDir(), buildVersion("file"))
	for _, pattern := range []string{"*-base-*/stubs.json", "base-*/origin"} {
		mountPoint := f.mountImage(t, rootfs.MountOptions{})
		require.NoError(t, os.Remove(f.listTreePaths(t, pattern)[0]))
		f.RemoveUnusedFiles()
		require.Equal(t, "file", readText(t, mountPoint, "file"))

		f.removeMount(t, mountPoint)
		testenv.WaitUntil(t, func() bool {
			f.RemoveUnusedFiles()
			return len(f.listTreePaths(t, "*")) == 0
		})
	}
}

func TestVerificationReplacesBaseWithModifiedStub(t *testing.T) {
	t.Parallel()
	f := newFixtureAt(t, t.TempDir(), buildVersion("file"))
	f.removeMount(t, f.mountImage(t, rootfs.MountOptions{}))
	require.NoError(t, f.VerifyLayers(t.Context()))
	require.Len(t, f.listTreePaths(t, "base-*/stubs.json"), 1)

	f.corruptStubs(t, "base-*", "file")
	require.NoError(t, f.VerifyLayers(t.Context()))
	require.Empty(t, f.listTreePaths(t, "base-*/stubs.json"))
	requireEqualTrees(t, f.exportImage(t), f.mountImage(t, rootfs.MountOptions{}))
}

func TestFirstStartAfterMountVerifiesStubsAndFilesOnce(t *testing.T) {
	t.Parallel()
	filesystem := testenv.CreateLoopFilesystem(t, "16M")
	f := newFixtureAt(t, filesystem.MountPoint, buildVersion("file"))
	f.removeMount(t, f.mountImage(t, rootfs.MountOptions{}))
	filesystem.MountAgain(f.listTreePaths(t, "base-*/stubs.ext4")...)

	var fingerprints []string
	for range 2 {
		root, _ := f.mountInPrivateNamespace(t, "true", f.dataDirectory)
		require.Equal(t, "file", readText(t, root, "file"))
		fingerprints = append(fingerprints, readText(t, store.GetDirectory(f.dataDirectory), "fingerprints"))
	}
	require.Equal(t, fingerprints[0], fingerprints[1], "a start in another mount namespace has hashed files again")
}

func TestStubsThatAreCorruptedOnTheDiskAreRebuilt(t *testing.T) {
	t.Parallel()
	const padding = "\x00\x00\x00" // It follows a value in a stub, but not in the manifest.
	linkTarget := strings.Repeat("directory/", 8) + "target"
	for layer, baseCount := range map[string]int{"base": 0, "thin layer": 1} {
		for _, content := range []string{"target" + padding, "xattr-content" + padding, store.FormatObjectPath(object.ComputeDigest([]byte("content")))} {
			t.Run(layer+" "+content, func(t *testing.T) {
				t.Parallel()
				image := buildVersion()
				image.AddEntry(manifest.Entry{Path: "link", Type: manifest.TypeSymlink, Mode: 0o777, LinkTarget: linkTarget})
				image.AddFile(manifest.Entry{Path: "file", Mode: 0o644, Xattrs: []manifest.Xattr{{Name: "user.name", Value: "xattr-content"}}}, "content")
				filesystem := testenv.CreateLoopFilesystem(t, "16M", "-O", "^metadata_csum")
				f := newFixtureAt(t, filesystem.MountPoint, buildVersion())
				for range baseCount {
					f.removeMount(t, f.mountImage(t, rootfs.MountOptions{}))
				}
				image.MakeReady(t, f.store, reference, 2)
				f.removeMount(t, f.mountImage(t, rootfs.MountOptions{}))
				expectedDirectory := f.exportImage(t)

				filesystem.MountAgainWithCorruption(content)
				root, _ := f.mountInPrivateNamespace(t, "true", f.dataDirectory)
				requireEqualTrees(t, expectedDirectory, root)
			})
		}
	}
}

// An agent without root collects the store, but cannot remove layers.
func TestStartsRemoveTheLayersOfCollectedImages(t *testing.T) {
	t.Parallel()
	f := newFixtureAt(t, t.TempDir(), buildBusyboxImage(t, `{}`))
	var treeCounts []int
	for build := range uint64(5) {
		image := buildBusyboxImage(t, `{}`)
		image.AddFile(manifest.Entry{Path: fmt.Sprint("build", build), Mode: 0o644}, "content")
		image.MakeReady(t, f.store, reference, 2+build)
		_, err := f.store.Collect(t.Context(), store.CollectOptions{})
		require.NoError(t, err)
		f.getRunOutput(t, "--", "echo")
		treeCounts = append(treeCounts, len(f.listTreePaths(t, "*")))
	}
	require.LessOrEqual(t, treeCounts[4], treeCounts[2], "entries of trees/ after each build: %v", treeCounts)
}
