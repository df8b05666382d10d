package runtimes_test

import (
	"encoding/json"
	"errors"
	"flag"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	imagesapi "github.com/containerd/containerd/api/services/images/v1"
	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/dockerimport"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
)

var hasContainerdStore = flag.Bool("containerd-store", false, "also test Docker's containerd image store, which needs dockerd 24 or later on PATH")

func newContainerdStoreFixture(t *testing.T) *fixture {
	if !*hasContainerdStore {
		t.Skip("needs -containerd-store, because Debian 12 has Docker 20.10")
	}
	t.Parallel()
	return newFixture(t)
}

// startDockerWithContainerdStore starts containerd, and a Docker Engine that keeps its images there.
func startDockerWithContainerdStore(t *testing.T, snapshotter string, agentFlags func(*fixture) []string) *engine {
	f := newContainerdStoreFixture(t)
	f.startDaemon("wisp", append([]string{"agent", "--follow", reference, "--listen", "127.0.0.1:0", "--log-level", "warn"}, agentFlags(f)...)...)
	f.startDaemon("containerd")
	return f.startDockerOnContainerd(snapshotter)
}

func (f *fixture) startDockerOnContainerd(snapshotter string) *engine {
	f.waitForOutput("", "ctr", "version")
	return f.startDocker(`{"features": {"containerd-snapshotter": true}, "storage-driver": "`+snapshotter+`", "containerd": "`+f.directory+`/containerd.sock"}`, "--net")
}

func (e *engine) requireUpdatesStart() {
	for _, content := range []string{"first", "second", "third"} {
		e.pushBuild(content)
		e.waitForOutput(content, "docker run", containerdName, "busybox cat /version")
	}
}

func TestContainerdStoreUsesSnapshotterWithoutCopy(t *testing.T) {
	e := startDockerWithContainerdStore(t, "wisp", func(f *fixture) []string {
		return []string{"--containerd-address", f.directory + "/containerd.sock", "--containerd-namespace", "moby"}
	})
	e.requireUpdatesStart()

	images := strings.Split(e.runProgram("docker", "images", "--all", "--format", "{{.Repository}}:{{.Tag}} {{.Size}}"), "\n")
	slices.Sort(images)
	require.Regexp(t, `^localhost/app:stable [12](\.\d+)?MB,localhost/wisp-versions:sha256-\w+ [12](\.\d+)?MB$`, strings.Join(images, ","))
	require.Empty(t, e.runProgram("find", "root", "docker", "data/containerd", "-xdev", "-type", "f", "-size", "+1500k"), "a copy of busybox exists")
	e.waitUntil(func(t *assert.CollectT) {
		e.collectStore(t)
		require.NoFileExists(t, e.getObjectPath("first"))
	})
}

func TestContainerdStoreAcceptsImports(t *testing.T) {
	e := startDockerWithContainerdStore(t, "overlayfs", func(f *fixture) []string { return []string{"--docker-address", f.directory + "/docker.sock"} })
	e.requireUpdatesStart()
	require.Len(t, strings.Fields(e.runProgram("find", "root", "-name", "busybox")), 1)
}

func (e *engine) getRecordCreationTime() time.Time {
	response, err := imagesapi.NewImagesClient(e.dialContainerd()).Get(addDockerNamespace(e.t.Context()), &imagesapi.GetImageRequest{Name: containerdName})
	require.NoError(e.t, err)
	return response.GetImage().GetCreatedAt().AsTime()
}

// readSavedLayers returns the layers in the archive of "docker save", and whether they match the config's diff IDs.
func (e *engine) readSavedLayers() (layers []string, isComplete bool) {
	e.runProgram("docker save", "saved.tar", containerdName)
	readMember := func(name string) []byte {
		content, err := e.newCommand("tar", "-xOf", "saved.tar", name).Output()
		require.NoError(e.t, err)
		return content
	}
	var listing []struct {
		Config string
		Layers []string
	}
	var config v1.Image
	require.NoError(e.t, json.Unmarshal(readMember("manifest.json"), &listing))
	require.NoError(e.t, json.Unmarshal(readMember(listing[0].Config), &config))

	for _, name := range listing[0].Layers {
		layers = append(layers, string(readMember(name)))
	}
	return layers, slices.EqualFunc(layers, config.RootFS.DiffIDs, func(layer string, diffID digest.Digest) bool { return digest.FromString(layer) == diffID })
}

func (e *engine) requireSavedImage(expectedVersion string, expectedLayerCount int) {
	layers, isComplete := e.readSavedLayers()
	require.True(e.t, isComplete, "a saved layer differs from its diff ID")
	layerCount := len(layers)
	require.Equal(e.t, expectedLayerCount, layerCount)
	require.Equal(e.t, 1, strings.Count(layers[layerCount-1], expectedVersion))
}

func (e *engine) importVersions(importer *dockerimport.Importer, versions ...string) {
	for _, version := range versions {
		require.NoError(e.t, e.importImage(importer, newBusyboxImage(e.t, storetest.NewImage(), version), reference))
		require.NoError(e.t, importer.Reconcile(e.t.Context()))
	}
}

func TestContainerdStoreMovesATagWithoutDeletingIt(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startContainerdStore()
	require.NoError(t, e.store.ConfigureActivation(false, []string{reference}))
	importer := e.newImporter(e.socketPath)
	e.importVersions(importer, "build-1")
	creationTime := e.getRecordCreationTime()
	e.importVersions(importer, "build-2")
	require.Equal(t, creationTime, e.getRecordCreationTime())
	e.requireSavedImage("build-2", 2)

	e.rejectActiveImage(reference)
	require.NoError(t, importer.RegisterImage(t.Context(), reference))
	require.Equal(t, creationTime, e.getRecordCreationTime())
	e.requireSavedImage("build-1", 1)
}

func TestContainerdStoreSavesAnUpdateWithItsBase(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startContainerdStore()
	importer := e.newImporter(e.socketPath)
	e.importVersions(importer, "build-1", "build-2", "build-3")
	e.requireSavedImage("build-3", 2)

	e.runProgram("wisp", "remove", reference)
	require.NoError(t, importer.Reconcile(t.Context()))
	require.Empty(t, e.runProgram("docker ctr", "images", "list", "--quiet"))
}

// startContainerdStoreWithoutBaseBlob returns an engine whose image lacks its base's blob, as after updates by release 2.
func startContainerdStoreWithoutBaseBlob(t *testing.T) (*engine, *dockerimport.Importer) {
	t.Parallel()
	f := newFixture(t)
	f.runProgram("mount", "--mkdir", "--bind", testenv.CreateLoopFilesystem(t, "64M").MountPoint, "root")
	e := f.startContainerdStore()
	// Release 2 sends the same archives as to the classic store.
	socketPath := e.startProxy(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.URL.Path == "/info" {
			assert.NoError(t, json.NewEncoder(response).Encode(map[string]string{"DockerRootDir": f.directory + "/docker"}))
			return
		}
		forward.ServeHTTP(response, request)
	})
	e.importVersions(e.newImporter(socketPath), "old-1", "old-2", "old-3")
	e.runProgram("docker ctr", "leases", "delete", "--sync", e.runProgram("docker ctr", "leases", "create"))
	_, isComplete := e.readSavedLayers()
	require.False(t, isComplete)
	return e, e.newImporter(e.socketPath)
}

func TestContainerdStoreReplacesABaseWithoutABlob(t *testing.T) {
	e, importer := startContainerdStoreWithoutBaseBlob(t)
	e.importVersions(importer, "build-2")
	e.requireSavedImage("build-2", 1)
}

// limitContainerdSpace sets --min-free so that spareBytes are available to imports.
func (e *engine) limitContainerdSpace(spareBytes int64) {
	var filesystem unix.Statfs_t
	require.NoError(e.t, unix.Statfs(e.directory+"/root", &filesystem))
	require.NoError(e.t, e.store.SetLimits(store.Limits{MinFreeBytes: new(int64(filesystem.Bavail)*filesystem.Frsize - spareBytes)}))
}

// updateContainerdStoreWithRelease2 returns an engine that has no room for a new base.
func updateContainerdStoreWithRelease2(t *testing.T) *engine {
	t.Parallel()
	f := newFixture(t)
	f.runProgram("mount", "--mkdir", "--bind", testenv.CreateLoopFilesystem(t, "64M").MountPoint, "root")
	e := f.startContainerdStore()
	e.writeFile("tree/opt/model", strings.Repeat("m", 4<<20))
	e.writeFile("tree/shared/key", "key")
	require.NoError(t, unix.Setxattr(e.directory+"/tree/shared", "system.posix_acl_default", []byte(acl), 0))
	agent := e.startDaemon(e.prepareRelease2(), "agent", "--follow", reference, "--listen", "127.0.0.1:0", "--log-level", "warn", "--docker-address", e.socketPath)
	e.pushTree(reference, "first")
	e.waitForOutput(containerdName, "docker ctr", "images", "list")
	e.writeFile("tree/version", "second")
	e.runProgram("wisp", "--token-file", "token", "push", "rootfs:tree", reference)
	e.waitUntil(func(t *assert.CollectT) {
		baseBlob, err := e.newCommand("find", "root/io.containerd.content.v1.content/blobs", "-size", "+4M").Output()
		require.NoError(t, err)
		require.Empty(t, string(baseBlob))
	})
	killDaemon(agent)

	e.runProgram("sync", "--file-system", "root") // ext4 frees the blob's blocks with a commit.
	e.limitContainerdSpace(4 << 20)
	return e
}

func TestContainerdStoreIgnoresTheDefaultACLOfAnotherImage(t *testing.T) {
	e := updateContainerdStoreWithRelease2(t)
	e.runProgram("docker ctr", "snapshots", "prepare", "other")
	e.runProgram("sh", "-ec", "mkdir other; "+e.runProgram("docker ctr", "snapshots", "mounts", e.directory+"/other", "other")+"; mkdir other/opt")
	require.NoError(t, unix.Setxattr(e.directory+"/other/opt", "system.posix_acl_default", []byte(acl), 0))

	require.NoError(t, e.newImporter(e.socketPath).Reconcile(t.Context()))
}

func TestContainerdStoreRepairsAnUpdateOfRelease2WithAThinLayer(t *testing.T) {
	e := updateContainerdStoreWithRelease2(t)
	require.NoError(t, e.newImporter(e.socketPath).Reconcile(t.Context()))
	require.Len(t, strings.Fields(e.runProgram("sh", "-c", "ls root/*/snapshots/*/fs/shared/key")), 2, "the file with the inherited ACL is not replaced")
}

func TestContainerdStoreReplacesNoBaseWithTheSpaceOfAnotherImage(t *testing.T) {
	e, importer := startContainerdStoreWithoutBaseBlob(t)
	e.limitContainerdSpace(3 << 20)
	require.NoError(t, importer.Reconcile(t.Context())) // It allocates the reserve.
	busybox, err := os.Stat(testenv.RequireProgram(t, "busybox"))
	require.NoError(t, err)
	e.limitContainerdSpace(2*busybox.Size() + 1<<20)
	require.NoError(t, e.importImage(importer, newBusyboxImage(t, storetest.NewImage(), "build-2"), reference))

	other := storetest.NewImage()
	other.AddFile(manifest.Entry{Path: "model"}, strings.Repeat("m", 1<<20))
	require.NoError(t, e.importImage(importer, other, "other:stable"))
}

func TestContainerdStoreRestoresTheBlobOfABaseOnceItFits(t *testing.T) {
	e, importer := startContainerdStoreWithoutBaseBlob(t)
	e.limitContainerdSpace(3 << 20)
	require.NoError(t, importer.Reconcile(t.Context())) // It allocates the reserve.
	e.importVersions(importer, "build-2")
	require.Empty(t, importer.ListFailures(t.Context()))
	_, isComplete := e.readSavedLayers()
	require.False(t, isComplete, "a new base has used --min-free")

	require.NoError(t, e.store.SetLimits(store.Limits{}))
	require.NoError(t, e.newImporter(e.socketPath).Reconcile(t.Context()))
	e.requireSavedImage("build-2", 1)
}

func TestContainerdStoreKeepsMinFreeOnContainerdsDisk(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.runProgram("mount", "--mkdir", "--bind", testenv.CreateLoopFilesystem(t, "32M").MountPoint, "root")
	f.runProgram("mount", "--mkdir", "--bind", testenv.CreateLoopFilesystem(t, "128M").MountPoint, "docker")
	e := f.startContainerdStore()
	require.NoError(t, e.store.SetLimits(store.Limits{MinFreeBytes: new(int64(48 << 20))}))
	require.ErrorIs(t, e.importImage(e.newImporter(e.socketPath), storetest.NewImage("file"), reference), store.ErrInsufficientSpace)
	require.Empty(t, e.runProgram("docker ctr", "images", "list", "--quiet"))
}

func TestContainerdStoreRollsBackOnAFullDisk(t *testing.T) {
	t.Parallel()
	filesystem := testenv.CreateLoopFilesystem(t, "64M")
	f := newFixture(t)
	f.runProgram("mount", "--mkdir", "--bind", filesystem.MountPoint, "root")
	e := f.startContainerdStore()
	require.NoError(t, e.store.ConfigureActivation(false, []string{reference}))
	importer := e.newImporter(e.socketPath)
	e.importVersions(importer, "build-1", "build-2")

	fillerPath := filesystem.FillSpace()
	e.rejectActiveImage(reference)
	require.NoError(t, errors.Join(importer.RegisterImage(t.Context(), reference), os.Remove(fillerPath)))
	e.requireSavedImage("build-1", 1)
}

func TestHiddenContainerdStoreGetsNoImportUntilItsDirectoryIsSet(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.runProgram("mount", "--mkdir", "--bind", testenv.CreateLoopFilesystem(t, "128M").MountPoint, "docker")
	f.prefixes["containerd"] = append([]string{"unshare", "--mount", "--propagation", "slave", "sh", "-c", `mount --mkdir -t tmpfs -o size=32M tmpfs root && echo $$ >containerd.pid && exec "$0" "$@"`}, f.prefixes["containerd"]...)
	e := f.startContainerdStore()
	require.NoError(t, e.store.SetLimits(store.Limits{MinFreeBytes: new(int64(48 << 20))}))

	require.ErrorIs(t, e.importImage(e.newImporter(e.socketPath), storetest.NewImage("file"), reference), dockerimport.ErrStoreHidden)
	require.Empty(t, e.runProgram("docker ctr", "images", "list", "--quiet"))

	processID := e.runProgram("cat", "containerd.pid")
	importer, err := dockerimport.New(dockerimport.Config{
		SocketPath: e.socketPath, Directory: e.directory + "/data/docker", Store: e.store, Logger: slog.New(slog.DiscardHandler),
		Containerd: dockerimport.ContainerdStore{Directory: "/proc/" + processID + "/root" + f.directory + "/root"},
	})
	require.NoError(t, err)
	require.ErrorIs(t, e.importImage(importer, storetest.NewImage("file"), reference), store.ErrInsufficientSpace)

	require.NoError(t, e.store.SetLimits(store.Limits{MinFreeBytes: new(int64(1 << 20))}))
	e.importVersions(importer, "build-1", "build-2")
	e.requireSavedImage("build-2", 2)
	repairedCount, err := importer.VerifyImages(t.Context())
	require.NoError(t, err)
	require.Zero(t, repairedCount)
}
