package runtimes_test

import (
	"net/http"
	"path"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/manifest"
)

// user::rwx,user:1000:rwx,group::r-x,mask::rwx,other::r-x
const acl = "\x02\x00\x00\x00" + "\x01\x00\x07\x00\xff\xff\xff\xff" + "\x02\x00\x07\x00\xe8\x03\x00\x00" +
	"\x04\x00\x05\x00\xff\xff\xff\xff" + "\x10\x00\x07\x00\xff\xff\xff\xff" + "\x20\x00\x05\x00\xff\xff\xff\xff"

func TestFilesDoNotInheritDefaultACL(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		image := newBusyboxImage(t, storetest.NewImage(), "first")
		image.AddEntry(manifest.Entry{Path: "a", Type: manifest.TypeDirectory, Mode: 0o755, Xattrs: []manifest.Xattr{{Name: "system.posix_acl_default", Value: acl}}})
		image.AddFile(manifest.Entry{Path: "a/own", Mode: 0o775, Xattrs: []manifest.Xattr{{Name: "system.posix_acl_access", Value: acl}}}, "own")
		image.AddEntry(manifest.Entry{Path: "a/link", Type: manifest.TypeSymlink, Mode: 0o777, LinkTarget: "own"})
		for _, path := range []string{"a/key", "a/directory/key"} {
			image.AddFile(manifest.Entry{Path: path, Mode: 0o640, HardlinkGroup: "key"}, "key")
			require.NoError(t, e.importImage(e.newImporter(e.socketPath), image, reference))
			e.requireEqualTree()
		}
	})
}

// importACLsWithRelease2 imports two builds. The second removes the default ACL of the directory b.
func (e *engine) importACLsWithRelease2(t *testing.T) {
	const name = "system.posix_acl_default"
	for _, directory := range []string{"tree/a/shared", "tree/b"} {
		e.writeFile(directory+"/directory/key", "key")
		require.NoError(t, unix.Setxattr(e.directory+"/"+directory, name, []byte(acl), 0))
	}
	e.runProgram("ln", "tree/a/shared/directory/key", "tree/a/unshared-link")
	agent := e.startDaemon(e.prepareRelease2(), "agent", "--follow", reference, "--listen", "127.0.0.1:0", "--log-level", "warn", "--"+e.name+"-address", e.socketPath)
	arguments := []string{"--pull=never", containerdName, "/bin/busybox", "cat", "/version"}
	e.pushTree(reference, "first")
	e.waitForOutput("first", e.name+" run", arguments...)

	require.NoError(t, unix.Removexattr(e.directory+"/tree/b", name))
	e.writeFile("tree/version", "second")
	e.runProgram("wisp", "--token-file", "token", "push", "rootfs:tree", reference)
	e.waitForOutput("second", e.name+" run", arguments...)
	killDaemon(agent)
	require.Len(t, e.listDiffIDs(reference), 2, "the second build is no thin layer")
}

func TestThinLayerRepairsTheInheritedACLsOfRelease2(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		e.importACLsWithRelease2(t)
		importer, formerLayers := e.newImporter(e.socketPath), e.listDiffIDs(reference)
		require.NoError(t, e.store.SetLimits(store.Limits{MinFreeBytes: new(int64(1 << 50))}))
		require.ErrorIs(t, importer.Reconcile(t.Context()), store.ErrInsufficientSpace)
		require.NoError(t, importer.RegisterImage(t.Context(), reference), "an activation waits for the repair")

		require.NoError(t, e.store.SetLimits(store.Limits{}))
		require.NoError(t, importer.Reconcile(t.Context()))
		e.requireEqualTree()
		require.Equal(t, formerLayers[0], e.listDiffIDs(reference)[0])
	})
}

func TestImportOfRelease2BecomesReadyWithoutSpaceForItsRepair(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		e.importACLsWithRelease2(t)
		statuses, err := e.store.ListReferences()
		require.NoError(t, err)
		require.NoError(t, e.store.SetLimits(store.Limits{MinFreeBytes: new(int64(1 << 50))}))
		importer := e.newImporter(e.socketPath)
		err = importer.PrepareImage(t.Context(), statuses[reference].Current, func() error { return assert.AnError })
		require.ErrorIs(t, err, assert.AnError, "setReady was not called")

		require.NoError(t, e.store.SetLimits(store.Limits{}))
		require.NoError(t, importer.Reconcile(t.Context()))
		e.requireEqualTree()
	})
}

func TestACLRepairOmitsFilesWithTheirOwnACL(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		e.writeFile("tree/a/shared/model", "model")
		require.NoError(t, unix.Setxattr(e.directory+"/tree/a/shared/model", "system.posix_acl_access", []byte(acl), 0))
		e.importACLsWithRelease2(t)
		require.NoError(t, e.newImporter(e.socketPath).Reconcile(t.Context()))
		e.requireEqualTree()
		copies, err := filepath.Glob(e.layerPattern + "/a/shared/model")
		require.NoError(t, err)
		require.Len(t, copies, 1)
	})
}

func TestInheritedACLsAreRepairedWithoutOverlayDriver(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		e.importACLsWithRelease2(t)
		socketPath := e.startProxy(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			if isInspection, _ := path.Match("/images/*/json", request.URL.Path); isInspection {
				_, _ = response.Write([]byte("{}")) // Other drivers name no layer directories.
				return
			}
			forward.ServeHTTP(response, request)
		})
		formerLayers := e.listDiffIDs(reference)
		require.NoError(t, e.newImporter(socketPath).Reconcile(t.Context()))
		e.requireEqualTree()
		require.Equal(t, formerLayers[0], e.listDiffIDs(reference)[0])
	})
}
