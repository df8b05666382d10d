package gc_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/fault/damage"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
)

// storeUnreadablePack stores digests in a new pack of a one-node registry, and pushes the rest of image. Reads of that pack then fail
// with EIO, except from readableOffset on if that is positive.
func (f fixture) storeUnreadablePack(image gctest.Image, digests []object.Digest, readableOffset int64) *damage.Filesystem {
	testenv.RequireRoot(f.t)
	require.NoError(f.t, image.StoreObjects(f.t.Context(), f.Nodes[0].Packs, digests))
	path, backingDirectory, mountPoint := f.listReplicaFiles()[0], f.t.TempDir(), filepath.Join(f.t.TempDir(), "disk")
	f.pushImage(image)

	filesystem, err := damage.Mount(backingDirectory, mountPoint)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, filesystem.Unmount()) })
	f.StopNode(0)
	require.NoError(f.t, os.Rename(path, filepath.Join(backingDirectory, "replica")))
	require.NoError(f.t, os.Symlink(filepath.Join(mountPoint, "replica"), path))
	f.StartStoppedNodes()

	filesystem.SetReadableOffset(readableOffset)
	filesystem.StartFailing(damage.Access{Operation: damage.Read, Kind: "replica"})
	require.Len(f.t, callRoute(f, protocol.CheckStorage, protocol.Empty{}).DamagedVersions, 1)
	return filesystem
}

func TestTemporaryReadErrorCollectsNothingOfAnImageInUse(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isManifest     bool
		readableOffset int64
	}{
		"manifest":       {isManifest: true},
		"file":           {readableOffset: fileSize / 2},
		"file and table": {},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			image := f.newImage(1, 2)
			unreadable := image.Digests[0]
			if test.isManifest {
				unreadable = image.Manifest
			}
			filesystem := f.storeUnreadablePack(image, []object.Digest{unreadable}, test.readableOffset)
			f.recordTransfer(protocol.Transfer{Manifest: image.Manifest})
			f.deleteImage(image)

			report, err := f.Nodes[0].Collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
			if test.isManifest {
				require.True(t, protocol.HasCode(err, protocol.CodeUnavailable), err)
			} else {
				require.NoError(t, err)
				require.Equal(t, 1, report.DamagedPackCount)
			}

			filesystem.StopFailing()
			missing := f.findMissingAfterCollection(image.Digests)
			require.Empty(t, slices.DeleteFunc(missing, func(digest object.Digest) bool { return digest == image.Version }))
		})
	}
}

func TestCollectionRemovesAnUnreadablePackThatNothingNeeds(t *testing.T) {
	f := newFixture(t, 1)
	image := f.newImage(1)
	f.storeUnreadablePack(image, image.Digests, 0)
	f.pushImage(f.newImage(2))
	f.deleteImage(image)

	report := f.collectGarbage()
	require.Equal(t, 1, report.RemovedPackCount)
	require.Zero(t, report.DamagedPackCount)
	f.requireIntact(1)
}
