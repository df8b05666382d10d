package snapshotter

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	leasesapi "github.com/containerd/containerd/api/services/leases/v1"
	snapshotsapi "github.com/containerd/containerd/api/services/snapshots/v1"
	"github.com/containerd/containerd/v2/core/mount"
	"github.com/containerd/containerd/v2/core/snapshots"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

func newTestSnapshotter(t *testing.T) *snapshotter {
	dataDirectory := t.TempDir()
	opened, err := openSnapshotter(t.Context(), dataDirectory, filepath.Join(dataDirectory, "containerd"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

// containerd turns the annotations of a pulled layer into labels of its snapshot.
func TestLabelDoesNotReplaceOrdinaryLayer(t *testing.T) {
	t.Parallel()
	s := newTestSnapshotter(t)
	labels := snapshots.WithLabels(map[string]string{versionLabel: object.ComputeDigest([]byte("absent")).String()})
	_, err := s.Prepare(t.Context(), "default/1/extract", "", labels)
	require.NoError(t, err)
	require.NoError(t, s.Commit(t.Context(), "default/2/layer", "default/1/extract", labels))
	_, err = s.Prepare(t.Context(), "default/3/container", "default/2/layer")
	require.NoError(t, err)
}

// After a rollback, the snapshot may still exist although nothing keeps it from containerd's garbage collector.
func TestRegistrationLeasesSnapshotBeforeLookup(t *testing.T) {
	t.Parallel()
	var leasedResources []string
	handleRequest := func(_ context.Context, _ string, request, _ any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
		switch request := request.(type) {
		case *leasesapi.AddResourceRequest:
			leasedResources = append(leasedResources, request.Resource.Type+" "+request.Resource.ID)
		case *snapshotsapi.StatSnapshotRequest:
			return assert.AnError
		}
		return nil
	}
	connection, err := grpc.NewClient("unix:"+filepath.Join(t.TempDir(), "absent.sock"),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(handleRequest))
	require.NoError(t, err)
	defer connection.Close()
	service := &Service{measuredImages: map[string]measuredImage{}, snapshotter: newTestSnapshotter(t), containerd: connection}
	image := storetest.NewImage("file").MakeReady(t, service.snapshotter.store, "app:stable", 1)
	_, err = service.createImage(t.Context(), target{Image: image})
	require.ErrorIs(t, err, assert.AnError)
	require.Equal(t, []string{"snapshots/wisp " + target{Image: image}.getSnapshotName()}, leasedResources)
}

func TestOnlyWaitingRequestsShareAVerification(t *testing.T) {
	t.Parallel()
	s := newTestSnapshotter(t)
	image := storetest.NewImage("file").MakeReady(t, s.store, "app:stable", 1)
	first, waiting := s.requestCount.Add(1), s.requestCount.Add(1)
	_, err := s.verifyImage(t.Context(), image.Reference, first)
	require.NoError(t, err)

	storetest.CorruptObject(t, s.store, object.ComputeDigest([]byte("file")), false)
	root, err := s.verifyImage(t.Context(), image.Reference, waiting)
	require.NoError(t, err, "the check was repeated")
	require.Equal(t, image.Manifest, root)
	_, err = s.verifyImage(t.Context(), image.Reference, s.requestCount.Add(1))
	require.ErrorIs(t, err, object.ErrNotFound)
}

// Without FUSE, a mount has no verifier despite verifiesOnAccess.
func TestReusedMountWithoutVerifierNeedsTheWholeCheck(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	s, mountPoint := newTestSnapshotter(t), t.TempDir()
	image := storetest.NewImage("file").MakeReady(t, s.store, "app:stable", 1)
	require.NoError(t, s.mountImage(t.Context(), image.Reference, "", mountPoint))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })

	s.verifiesOnAccess = true
	require.NoError(t, s.mountImage(t.Context(), image.Reference, "", mountPoint))
	storetest.CorruptObject(t, s.store, object.ComputeDigest([]byte("file")), true)
	require.ErrorIs(t, s.mountImage(t.Context(), image.Reference, "", mountPoint), object.ErrNotFound)
}

func TestMountOfAWithdrawnLayerIsNotReused(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	s, mountPoint := newTestSnapshotter(t), t.TempDir()
	image := storetest.NewImage("directory/intact-name").MakeReady(t, s.store, "app:stable", 1)
	require.NoError(t, s.mountImage(t.Context(), image.Reference, "", mountPoint))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	var before, after unix.Stat_t
	require.NoError(t, unix.Stat(getImagePath(mountPoint), &before))
	user, err := os.Open(getImagePath(mountPoint)) // It keeps the next mount from having the same device number.
	require.NoError(t, err)
	defer user.Close()

	paths, err := filepath.Glob(filepath.Join(s.store.LayerDirectory(), "../../trees/base-*/stubs.ext4"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[0], bytes.ReplaceAll(content, []byte("intact-name"), []byte("broken-name")), 0))
	require.NoError(t, s.manager.VerifyLayers(t.Context()))

	require.NoError(t, s.mountImage(t.Context(), image.Reference, "", mountPoint))
	require.NoError(t, unix.Stat(getImagePath(mountPoint), &after))
	require.NotEqual(t, before.Dev, after.Dev)
	require.FileExists(t, filepath.Join(getImagePath(mountPoint), "directory/intact-name"))
}

// containerd uses the result of Prepare later, and without a lock.
func TestLowerDirectoryShowsTheImageOrIsAbsent(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	s := newTestSnapshotter(t)
	image := target{Image: storetest.NewImage("file").MakeReady(t, s.store, "app:stable", 1)}
	labels, name := snapshots.WithLabels(image.getLabels()), "default/2/"+image.getSnapshotName()
	_, err := s.Prepare(t.Context(), "default/1/extract", "", labels)
	require.NoError(t, err)
	require.NoError(t, s.Commit(t.Context(), name, "default/1/extract", labels))
	info, err := s.Stat(t.Context(), name)
	require.NoError(t, err)
	directory := info.Labels[directoryLabel]
	t.Cleanup(func() { require.NoError(t, mount.UnmountAll(directory, unix.MNT_DETACH)) })

	mounts, err := s.Prepare(t.Context(), "default/3/container", name)
	require.NoError(t, err)
	index := slices.IndexFunc(mounts[0].Options, func(option string) bool { return strings.HasPrefix(option, "lowerdir=") })
	lowerDirectory := strings.TrimPrefix(mounts[0].Options[index], "lowerdir=")
	view, err := s.View(t.Context(), "default/4/view", name)
	require.NoError(t, err)
	require.Equal(t, lowerDirectory, view[0].Source)

	require.ErrorIs(t, replaceImageMount(directory, func(string) error {
		require.FileExists(t, lowerDirectory+"/file", "during a remount")
		return assert.AnError
	}), assert.AnError)
	require.FileExists(t, lowerDirectory+"/file", "after a failed remount")

	require.NoError(t, s.store.AdvanceQuarantineStamp())
	_, err = s.Mounts(t.Context(), "default/3/container")
	require.NoError(t, err)
	require.FileExists(t, lowerDirectory+"/file", "after a remount")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 2, "an earlier mount remains")

	require.NoError(t, UnmountImages(filepath.Dir(s.directory)))
	require.NoDirExists(t, lowerDirectory+"/")
}

// Without an ID-mapped mount, containerd changes the owner of every file, which copies the image.
func TestKnownIssueContainerWithAUserNamespaceGetsNoIDMappedMount(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	const mapping = "0:100000:65536"
	s := newTestSnapshotter(t)
	_, err := s.Prepare(t.Context(), "default/1/extract", "")
	require.NoError(t, err)
	require.NoError(t, s.Commit(t.Context(), "default/2/layer", "default/1/extract"))

	labels := snapshots.WithLabels(map[string]string{snapshots.LabelSnapshotUIDMapping: mapping, snapshots.LabelSnapshotGIDMapping: mapping})
	mounts, err := s.Prepare(t.Context(), "default/3/container", "default/2/layer", labels)
	require.NoError(t, err)
	testenv.ExpectFailure(t, slices.Contains(mounts[0].Options, "uidmap="+mapping), "mount options:", mounts[0].Options)
}
