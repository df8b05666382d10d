package datadirectory_test

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/datadirectory"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/protocol"
)

type fixture struct {
	*datadirectory.Directory
	t        *testing.T
	store    *store.Store
	sequence uint64
}

func newFixture(t *testing.T, path string) *fixture {
	dataDirectory := t.TempDir()
	t.Cleanup(func() { require.NoError(t, immutable.RemoveAll(dataDirectory)) })
	imageStore, err := store.Open(dataDirectory)
	require.NoError(t, err)
	f := &fixture{t: t, store: imageStore}
	f.restartAtSite(path, "depot")
	return f
}

func (f *fixture) restartAtSite(path, site string) {
	reference, err := protocol.Reference{Repository: "maps", Tag: "current"}.SelectSiteData(site)
	require.NoError(f.t, err)
	f.Directory = datadirectory.New(datadirectory.Config{Path: path, Reference: reference, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(f.t, f.Initialize())
	require.NoError(f.t, f.store.SetPublishedDirectories(map[string]store.PublishedDirectory{reference.String(): f.Describe()}))
}

func (f *fixture) readyMap(content string, others ...manifest.Entry) store.Image {
	image := storetest.NewImage()
	image.AddFile(manifest.Entry{Path: "floor/map", Mode: 0o4700, UID: 1234}, content)
	for _, entry := range others {
		image.AddEntry(entry)
	}
	f.sequence++
	return image.MakeReady(f.t, f.store, f.Reference.String(), f.sequence)
}

func (f *fixture) storeMap(content string, others ...manifest.Entry) store.Image {
	f.readyMap(content, others...)
	active, err := f.store.Activate(f.t.Context(), f.Reference.String())
	require.NoError(f.t, err)
	return active
}

// publishMap returns the path of the new tree.
func (f *fixture) publishMap(content string) string {
	require.NoError(f.t, f.Publish(f.t.Context(), f.store, f.storeMap(content)))
	for range 2 {
		statuses, err := f.store.ListReferences()
		require.NoError(f.t, err)
		require.NoError(f.t, f.store.FinishStep(statuses[f.Reference.String()].Activation, nil))
	}
	tree, err := filepath.EvalSymlinks(filepath.Join(f.Path, "current"))
	require.NoError(f.t, err)
	return tree
}

func (f *fixture) requireMap(expected string) {
	f.t.Helper()
	actual, err := os.ReadFile(filepath.Join(f.Path, "current/floor/map"))
	require.NoError(f.t, err)
	require.Equal(f.t, expected, string(actual))
}

func (f *fixture) listTrees() []string {
	trees, err := filepath.Glob(filepath.Join(f.Path, ".wisp-trees/*"))
	require.NoError(f.t, err)
	return trees
}

func TestSymlinkNamesACompleteTreeAfterPowerLoss(t *testing.T) {
	t.Parallel()
	filesystem := testenv.CreateLoopFilesystem(t, "32M")
	f := newFixture(t, filesystem.MountPoint+"/maps")
	f.publishMap("first")
	filesystem.CutPower()
	f.requireMap("first")

	require.NoError(t, f.Prepare(t.Context(), f.store, f.storeMap("second")))
	f.requireMap("first")
	filesystem.CutPower()
	f.requireMap("first")

	f.restartAtSite(f.Path, "depot")
	current := f.publishMap("second")
	for _, now := range []time.Time{time.Now(), time.Now().Add(time.Hour)} {
		require.NoError(t, f.Maintain(t.Context(), f.store, now))
		filesystem.CutPower()
		f.requireMap("second")
	}
	require.NoError(t, f.Maintain(t.Context(), f.store, time.Now()))
	require.Equal(t, []string{current}, f.listTrees())
}

func TestFullDiskKeepsTheCurrentTree(t *testing.T) {
	t.Parallel()
	filesystem := testenv.CreateLoopFilesystem(t, "32M")
	f := newFixture(t, filesystem.MountPoint+"/maps")
	f.publishMap("first")
	f.publishMap("second")
	filesystem.FillSpace()
	require.ErrorIs(t, f.Publish(t.Context(), f.store, f.storeMap(string(testenv.GenerateContent(1, 1<<20)))), unix.ENOSPC)
	f.requireMap("second")
	require.Len(t, f.listTrees(), 2)

	f.publishMap("first")
	f.requireMap("first")
}

func TestDamagedTreeIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	f.publishMap("first")
	path := filepath.Join(f.Path, "current/floor/map")
	for _, damageTree := range []func() error{
		func() error { return os.WriteFile(path, []byte("fir5t"), 0) },
		func() error { return os.Remove(path) },
		func() error { return os.Chmod(path, 0) },
		func() error { return os.WriteFile(path+".extra", nil, 0o644) },
		func() error { return os.RemoveAll(f.Path) },
	} {
		require.NoError(t, damageTree())
		f.RequestVerification()
		require.NoError(t, f.Maintain(t.Context(), f.store, time.Now()))
		f.requireMap("first")
		require.NoFileExists(t, path+".extra")
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o755), info.Mode())
	}
}

func TestMaintenanceLeavesAPendingActivationToTheSupervisor(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	f.publishMap("first")
	f.storeMap("second")
	require.NoError(t, f.Maintain(t.Context(), f.store, time.Now()))
	f.requireMap("first")
}

func TestDamagedTreeIsReplacedWhileAnActivationWaits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	f.publishMap("first")
	require.NoError(t, f.Prepare(t.Context(), f.store, f.storeMap("second")))
	require.NoError(t, os.WriteFile(filepath.Join(f.Path, "current/floor/map"), []byte("fir5t"), 0))
	f.RequestVerification()
	require.NoError(t, f.Maintain(t.Context(), f.store, time.Now()))
	f.requireMap("first")
}

func TestReplacedTreesStayWhileRecentOrLocked(t *testing.T) {
	t.Parallel()
	f, now := newFixture(t, t.TempDir()), time.Now()
	var trees []string
	for index := range 6 {
		trees, now = append(trees, f.publishMap(fmt.Sprint("map ", index))), now.Add(time.Second)
		if index == 0 {
			reader, err := os.Open(trees[0])
			require.NoError(t, err)
			t.Cleanup(func() { reader.Close() })
			require.NoError(t, unix.Flock(int(reader.Fd()), unix.LOCK_SH))
		}
		require.NoError(t, f.Maintain(t.Context(), f.store, now))
	}
	require.ElementsMatch(t, append(trees[:1:1], trees[2:]...), f.listTrees())
	require.NoError(t, f.Maintain(t.Context(), f.store, now.Add(10*time.Minute)))
	require.ElementsMatch(t, []string{trees[0], trees[5]}, f.listTrees())

	f.restartAtSite(f.Path, "harbor")
	require.Empty(t, f.listTrees())
	require.NoFileExists(t, filepath.Join(f.Path, "current"))
}

func TestUnsafeEntriesAreRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	f.publishMap("first")
	for _, entry := range []manifest.Entry{
		{Path: "device", Type: manifest.TypeCharDevice, DeviceMajor: 1, DeviceMinor: 3},
		{Path: "floor/link", Type: manifest.TypeSymlink, Mode: 0o777, LinkTarget: "../../outside"},
		{Path: "link", Type: manifest.TypeSymlink, Mode: 0o777, LinkTarget: "/outside"},
	} {
		require.ErrorContains(t, f.Publish(t.Context(), f.store, f.storeMap("second", entry)), entry.Path)
		f.requireMap("first")
	}
}

func TestDamagedTreeIsReplacedOrRemovedOnAFullDisk(t *testing.T) {
	t.Parallel()
	filesystem, content := testenv.CreateLoopFilesystem(t, "32M"), string(testenv.GenerateContent(1, 1<<20))
	f := newFixture(t, filesystem.MountPoint+"/maps")
	f.publishMap(content)
	damageTree := func() {
		file, err := os.OpenFile(filepath.Join(f.Path, "current/floor/map"), os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteString("damage")
		require.NoError(t, errors.Join(err, file.Close()))
		f.RequestVerification()
	}
	reader, err := os.Open(filepath.Join(f.Path, "current"))
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, unix.Flock(int(reader.Fd()), unix.LOCK_SH))
	damageTree()
	fillerPath := filesystem.FillSpace()
	require.NoError(t, os.Truncate(fillerPath, getFileSize(t, fillerPath)-64<<10)) // That leaves room for directories.

	require.ErrorIs(t, f.Maintain(t.Context(), f.store, time.Now()), unix.ENOSPC)
	require.NoFileExists(t, filepath.Join(f.Path, "current"))
	require.Contains(t, f.ListFailures(t.Context())[f.Reference.String()], "damaged")

	require.NoError(t, unix.Flock(int(reader.Fd()), unix.LOCK_UN))
	testenv.WaitUntil(t, func() bool { return f.Maintain(t.Context(), f.store, time.Now()) == nil }) // The journal frees the blocks.
	f.requireMap(content)
	require.Empty(t, f.ListFailures(t.Context()))
}

func getFileSize(t *testing.T, path string) int64 {
	info, err := os.Stat(path)
	require.NoError(t, err)
	return info.Size()
}

func TestCopyThatCannotFitIsNotBegun(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testenv.CreateLoopFilesystem(t, "8M").MountPoint+"/maps")
	f.publishMap("first")
	err := f.Prepare(t.Context(), f.store, f.storeMap(string(testenv.GenerateContent(1, 9<<20))))
	require.ErrorIs(t, err, unix.ENOSPC)
	require.ErrorContains(t, err, "a copy of the files needs 9.4 MB")
}

func TestTreeOfTheFallbackStays(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	fallback := f.publishMap("healthy")
	require.NoError(t, f.Publish(t.Context(), f.store, f.storeMap("unchecked")))
	for _, now := range []time.Time{time.Now(), time.Now().Add(time.Hour)} {
		require.NoError(t, f.Maintain(t.Context(), f.store, now))
	}
	require.DirExists(t, fallback)
}

func TestFormerSitesTreeIsRemovedFromALateMount(t *testing.T) {
	t.Parallel()
	f, hiddenPath := newFixture(t, t.TempDir()+"/maps"), t.TempDir()+"/hidden"
	f.publishMap("depot")
	require.NoError(t, os.Rename(f.Path, hiddenPath))
	f.restartAtSite(f.Path, "harbor")
	require.NoError(t, errors.Join(os.Remove(f.Path), os.Rename(hiddenPath, f.Path)))

	require.NoError(t, f.Maintain(t.Context(), f.store, time.Now()))
	require.Empty(t, f.listTrees())
	require.NoFileExists(t, filepath.Join(f.Path, "current"))
}

func TestStartsGetTheVersionThatTheSymlinkNames(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	f.publishMap("first")
	reference := f.Reference.String()
	first, err := f.store.ResolveImage(reference)
	require.NoError(t, err)
	requireStart := func(expected store.Image) store.ReferenceStatus {
		t.Helper()
		actual, err := f.store.ResolveImage(reference)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		pointers, err := store.NewMemberView(f.store, nil).ListPointers(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, pointers[reference].Active)
		statuses, err := f.store.ListReferences()
		require.NoError(t, err)
		return statuses[reference]
	}

	second := storetest.NewImage("second").MakeReady(t, f.store, reference, 2)
	status := requireStart(first)
	require.Equal(t, first, status.Active)
	require.False(t, status.IsDeferred() || status.IsRestarting())
	_, reason := status.DescribeWait()
	require.Equal(t, store.ErrUnprepared.Error(), reason)

	_, err = f.store.Activate(t.Context(), reference) // A crash of the agent before the rename leaves the same state.
	require.NoError(t, err)
	require.Equal(t, second, requireStart(first).Active)
	require.NoError(t, f.Publish(t.Context(), f.store, second))
	requireStart(second)
}
