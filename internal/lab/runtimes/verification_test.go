package runtimes_test

import (
	"errors"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/dockerimport"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/treediff"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// forEachImageStore is forEachEngine, plus Docker's containerd image store.
func forEachImageStore(t *testing.T, test func(t *testing.T, e *engine)) {
	forEachEngine(t, test)
	t.Run("containerd store", func(t *testing.T) {
		t.Parallel()
		e := newFixture(t).startContainerdStore()
		e.layerPattern = e.directory + "/root/*.overlayfs/snapshots/*/fs"
		test(t, e)
	})
}

// requireIntactImage compares the directory a of the tagged image with the store, also without a real Docker.
func (e *engine) requireIntactImage() {
	if e.prefixes["docker ctr"] == nil {
		e.requireEqualTree()
		return
	}
	directory := e.t.TempDir()
	e.runProgram("wisp", "export", reference, directory+"/expected")
	e.runProgram("mkdir", directory+"/actual")
	e.runProgram("docker ctr", "images", "mount", containerdName, directory+"/actual")
	defer e.runProgram("docker ctr", "images", "unmount", "--rm", directory+"/actual")
	differences, err := treediff.CompareDirectories(directory+"/expected/a", directory+"/actual/a")
	require.NoError(e.t, err)
	require.Empty(e.t, differences)
}

func (e *engine) hasTag() bool {
	if e.prefixes["docker ctr"] != nil {
		return strings.Contains(e.runProgram("docker ctr", "images", "list", "--quiet"), containerdName)
	}
	return e.runProgram(e.name, "images", "--quiet", containerdName) != ""
}

// findLayerFile returns the only copy of the image's file name in the engine.
func (e *engine) findLayerFile(name string) string {
	paths, err := filepath.Glob(e.layerPattern + "/" + name)
	require.NoError(e.t, err)
	require.Len(e.t, paths, 1)
	return paths[0]
}

// flipByte damages a file as a disk does, which changes no timestamp that an image defines.
func flipByte(t testing.TB, filePath string) {
	info, err := os.Stat(filePath)
	require.NoError(t, err)
	content, err := os.ReadFile(filePath)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, errors.Join(os.WriteFile(filePath, content, 0), os.Chtimes(filePath, info.ModTime(), info.ModTime())))
}

// newImporterAfterBoot returns an importer whose records are from an earlier mount of the engine's filesystem.
func (e *engine) newImporterAfterBoot(socketPath string) *dockerimport.Importer {
	statePath := filepath.Join(e.directory, "data", e.name, "state.json")
	var state map[string]any
	require.NoError(e.t, durable.ReadJSON(statePath, &state))
	for _, record := range state["images"].(map[string]any) {
		record.(map[string]any)["mount_id"] = object.ComputeDigest([]byte("earlier mount"))
	}
	delete(state, "retained_mount_id")
	require.NoError(e.t, durable.WriteJSON(statePath, state, 0o600))
	return e.newImporter(socketPath)
}

func newDamageableImage(t testing.TB, version, limit string) *storetest.Image {
	image := newBusyboxImage(t, storetest.NewImage("a/removed", "a/mode", "a/replaced/file", "a/label"), version)
	image.AddFile(manifest.Entry{Path: "a/limit", Mode: 0o644}, limit)
	image.AddEntry(manifest.Entry{Path: "a/symlink", Type: manifest.TypeSymlink, Mode: 0o777, LinkTarget: "limit"})
	for _, name := range []string{"a/link-1", "a/link-2"} {
		image.AddFile(manifest.Entry{Path: name, Mode: 0o644, HardlinkGroup: "link"}, "linked")
	}
	return image
}

func TestThinLayerRepairsEachKindOfDamage(t *testing.T) {
	forEachImageStore(t, func(t *testing.T, e *engine) {
		importer := e.newImporter(e.socketPath)
		require.NoError(t, e.importImage(importer, newDamageableImage(t, "first", "1 m/s"), reference))
		directory := e.findLayerFile("a") + "/"
		for index, damage := range []func() error{
			func() error { flipByte(t, directory+"limit"); return nil },
			func() error { return os.Remove(directory + "removed") },
			func() error { return os.Chmod(directory+"mode", 0o4777) },
			func() error { return unix.Setxattr(directory+"label", "user.label", []byte("x"), 0) },
			func() error { return os.MkdirAll(directory+"unexpected/directory", 0o755) },
			func() error { return os.Remove(directory + "link-2") },
			func() error {
				return errors.Join(os.Remove(directory+"symlink"), os.Symlink("mode", directory+"symlink"))
			},
			func() error {
				return errors.Join(os.RemoveAll(directory+"replaced"), os.Symlink("/", directory+"replaced"))
			},
		} {
			require.NoError(t, damage())
			repairedCount, err := importer.VerifyImages(t.Context())
			require.NoError(t, err, index)
			require.Equal(t, 1, repairedCount, index)
		}
		e.requireIntactImage()
		e.findLayerFile("bin/busybox")
		require.Empty(t, importer.ListFailures(t.Context()))
	})
}

func TestUpdateAfterABootInheritsNoDamage(t *testing.T) {
	forEachImageStore(t, func(t *testing.T, e *engine) {
		require.NoError(t, e.importImage(e.newImporter(e.socketPath), newDamageableImage(t, "first", "1 m/s"), reference))
		flipByte(t, e.findLayerFile("a/limit"))
		require.NoError(t, e.importImage(e.newImporterAfterBoot(e.socketPath), newDamageableImage(t, "second", "1 m/s"), reference))
		e.requireIntactImage()
		e.findLayerFile("bin/busybox")
	})
}

func TestRevertedFileInheritsNoHiddenDamage(t *testing.T) {
	forEachImageStore(t, func(t *testing.T, e *engine) {
		importer := e.newImporter(e.socketPath)
		require.NoError(t, e.importImage(importer, newDamageableImage(t, "first", "1 m/s"), reference))
		basePath := e.findLayerFile("a/limit")
		for _, version := range []string{"second", "third"} { // No image that the robot needs shows the first limit.
			require.NoError(t, e.importImage(importer, newDamageableImage(t, version, "2 m/s"), reference))
			require.NoError(t, importer.Reconcile(t.Context()))
		}
		flipByte(t, basePath)
		require.NoError(t, e.importImage(e.newImporterAfterBoot(e.socketPath), newDamageableImage(t, "fourth", "1 m/s"), reference))
		e.requireIntactImage()
		e.findLayerFile("bin/busybox")
	})
}

func TestCorruptImportHasNoTagAndIsReportedUntilItIsRepaired(t *testing.T) {
	forEachImageStore(t, func(t *testing.T, e *engine) {
		require.NoError(t, e.importImage(e.newImporter(e.socketPath), newDamageableImage(t, "first", "1 m/s"), reference))
		flipByte(t, e.findLayerFile("a/limit"))
		require.NoError(t, e.store.SetLimits(store.Limits{MinFreeBytes: new(int64(1 << 50))}))
		require.ErrorIs(t, e.newImporterAfterBoot(e.socketPath).RegisterImage(t.Context(), reference), store.ErrInsufficientSpace)
		require.False(t, e.hasTag())

		importer := e.newImporter(e.socketPath)
		require.Contains(t, importer.ListFailures(t.Context())[reference], "damaged")
		_, err := importer.VerifyImages(t.Context())
		require.ErrorIs(t, err, store.ErrInsufficientSpace)
		require.False(t, e.hasTag())

		require.NoError(t, e.store.SetLimits(store.Limits{}))
		require.NoError(t, importer.Reconcile(t.Context()))
		require.Empty(t, importer.ListFailures(t.Context()))
		e.requireIntactImage()
	})
}

func TestLostLayerIsReplacedByANewBase(t *testing.T) {
	forEachImageStore(t, func(t *testing.T, e *engine) {
		importer := e.newImporter(e.socketPath)
		require.NoError(t, e.importImage(importer, newDamageableImage(t, "first", "1 m/s"), reference))
		require.NoError(t, os.RemoveAll(filepath.Dir(e.findLayerFile("a"))))
		repairedCount, err := importer.VerifyImages(t.Context())
		require.NoError(t, err)
		require.Equal(t, 1, repairedCount)
		e.requireIntactImage()
	})
}

func TestDamagedConfigInContainerdStoreIsReplaced(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startContainerdStore()
	importer := e.newImporter(e.socketPath)
	e.importVersions(importer, "first")
	configPath := e.runProgram("grep", "--recursive", "--files-with-matches", `"diff_ids":\["sha256`, "root")
	e.runProgram("sed", "--in-place", `s/"layers"/"layerz"/`, configPath)
	repairedCount, err := importer.VerifyImages(t.Context())
	require.NoError(t, err)
	require.Equal(t, 1, repairedCount)
}

func TestDamageIsRepairedWithoutOverlayDriver(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		importer := e.newImporter(e.startProxy(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			if isInspection, _ := path.Match("/images/*/json", request.URL.Path); isInspection {
				_, _ = response.Write([]byte("{}")) // Other drivers name no layer directories.
				return
			}
			forward.ServeHTTP(response, request)
		}))
		require.NoError(t, e.importImage(importer, newDamageableImage(t, "first", "1 m/s"), reference))
		for expectedCount, damage := range []func(){func() {}, func() { flipByte(t, e.findLayerFile("a/limit")) }} {
			damage()
			repairedCount, err := importer.VerifyImages(t.Context())
			require.NoError(t, err)
			require.Equal(t, expectedCount, repairedCount)
		}
		e.requireIntactImage()
	})
}

func TestRunningContainerOfACorruptImportIsReported(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		importer := e.newImporter(e.socketPath)
		require.NoError(t, e.importImage(importer, newDamageableImage(t, "first", "1 m/s"), reference))
		flipByte(t, e.findLayerFile("a/limit"))
		containerID := e.runProgram(e.name+" run", "--detach", "--stop-signal", "KILL", containerdName, "/bin/busybox", "sleep", "600")
		_, err := importer.VerifyImages(t.Context())
		assert.ErrorContains(t, err, containerID[:12])
		assert.Contains(t, importer.ListFailures(t.Context())[reference], "create it again")

		e.runProgram(e.name, "rm", "--force", containerID)
		require.NoError(t, importer.Reconcile(t.Context()))
		require.Empty(t, importer.ListFailures(t.Context()))
	})
}

func TestVerifyCommandRepairsAnImportWithOrWithoutAnAgent(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		agent := e.startDaemon("wisp", "agent", "--follow", reference, "--listen", "127.0.0.1:0", "--log-level", "warn", "--"+e.name+"-address", e.socketPath)
		e.pushTree(reference, "first")
		e.runProgram("wisp", "pull", reference)
		requireRepair := func() {
			flipByte(t, e.findLayerFile("version"))
			require.Regexp(t, `repaired images +1`, e.runProgram("wisp", "verify"))
			require.Equal(t, "first", e.readVersion())
		}
		requireRepair()

		killDaemon(agent)
		for _, layer := range e.listLayers() { // Only the repaired file remains.
			if content, _ := os.ReadFile(layer + "/version"); string(content) != "first" {
				require.NoError(t, os.RemoveAll(layer+"/version"))
			}
		}
		requireRepair()

		require.NoError(t, os.Rename(e.socketPath, e.socketPath+".hidden"))
		require.Error(t, e.newCommand("wisp", "verify").Run(), "an unreachable engine counts as verified")
	})
}

func TestVerificationBeforeAStartReadsTheCopyOnceForEachBoot(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("docker")
	agent := e.startDaemon("wisp", "agent", "--follow", reference, "--listen", "127.0.0.1:0", "--log-level", "error", "--docker-address", e.socketPath)
	e.pushTree(reference, "first")
	e.requireUpToDate()
	e.runProgram("wisp", "verify", "--before-start")
	killDaemon(agent)

	flipByte(t, e.findLayerFile("version"))
	e.runProgram("wisp", "verify", "--before-start")
	require.NotEqual(t, "first", e.readVersion(), "a verified copy was read again")

	e.newImporterAfterBoot(e.socketPath)
	require.NoError(t, os.Rename(e.socketPath, e.socketPath+".hidden"))
	require.Error(t, e.newCommand("wisp", "verify", "--before-start").Run(), "an unreachable engine counts as verified")
	require.NoError(t, os.Rename(e.socketPath+".hidden", e.socketPath))
	e.runProgram("wisp", "verify", "--before-start")
	require.Equal(t, "first", e.readVersion())
}

func TestVerificationBeforeAStartCoversTheImageThatTheTagNames(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("docker")
	require.NoError(t, e.importImage(e.newImporter(e.socketPath), newBusyboxImage(t, storetest.NewImage(), "first"), reference))
	pullWithoutAgent := func(version string, sequence uint64) {
		newBusyboxImage(t, storetest.NewImage(), version).MakeReady(t, e.store, reference, sequence)
	}
	verifyAfterBoot := func() error { return e.newImporterAfterBoot(e.socketPath).VerifyBeforeStart(t.Context()) }

	pullWithoutAgent("second", 2)
	flipByte(t, e.findLayerFile("version"))
	require.NoError(t, verifyAfterBoot())
	require.Equal(t, "second", e.readVersion())

	pullWithoutAgent("third", 3)
	pullWithoutAgent("fourth", 4)
	require.NoError(t, e.store.SetLimits(store.Limits{MinFreeBytes: new(int64(1 << 50))}))
	require.NoError(t, verifyAfterBoot(), "the earlier import is intact")
	require.Equal(t, "second", e.readVersion())

	flipByte(t, e.findLayerFile("bin/busybox"))
	_ = verifyAfterBoot() // Without the tag, no start is possible.
	require.False(t, e.hasTag())
}

func TestHookReplacesTheContainerOfACorruptImportAfterABoot(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("docker")
	client := strings.Join(e.prefixes["docker"], " ")
	hook := client + " rm --force app; " + client + " run --detach --name app --network none --stop-signal KILL " + containerdName + " /bin/busybox sleep 600"
	arguments := []string{"agent", "--follow", reference, "--listen", "127.0.0.1:0", "--log-level", "error", "--docker-address", e.socketPath, "--on-activate", hook}
	agent := e.startDaemon("wisp", arguments...)
	e.pushTree(reference, "first")
	e.requireUpToDate()
	killDaemon(agent)

	flipByte(t, e.findLayerFile("version"))
	e.newImporterAfterBoot(e.socketPath)
	e.startDaemon("wisp", arguments...)
	e.waitForOutput("first", "docker", "exec", "app", "/bin/busybox", "cat", "/version")
	e.requireUpToDate()
}

func TestContainerdStoreIsFoundInAnotherNamespace(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startContainerdStoreIn("moby-100000.100000")
	importer := e.newImporter(e.socketPath)
	e.importVersions(importer, "build-1", "build-2")
	e.requireSavedImage("build-2", 2)
	repairedCount, err := importer.VerifyImages(t.Context())
	require.NoError(t, err)
	require.Zero(t, repairedCount)
}

// The engine unpacks below a directory with a default ACL, so every file has an ACL that its image lacks.
func TestAttributeThatTheEngineChangesIsNoDamage(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.runProgram("mkdir", "docker")
	require.NoError(t, unix.Setxattr(f.directory+"/docker", "system.posix_acl_default", []byte(acl), 0))
	e := f.startEngine("docker")
	importer := e.newImporter(e.socketPath)
	e.importVersions(importer, "first")
	_, err := unix.Getxattr(e.findLayerFile("version"), "system.posix_acl_access", nil)
	require.NoError(t, err)
	repairedCount, err := importer.VerifyImages(t.Context())
	require.NoError(t, err)
	require.Zero(t, repairedCount)
}
