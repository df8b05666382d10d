package runtimes_test

import (
	"errors"
	"flag"
	"strings"
	"testing"
	"time"

	imagesapi "github.com/containerd/containerd/api/services/images/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/testenv"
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

	require.Regexp(t, `^localhost/app:stable [12](\.\d+)?MB$`, e.runProgram("docker", "images", "--all", "--format", "{{.Repository}}:{{.Tag}} {{.Size}}"))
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

func TestKnownIssueContainerdStoreDeletesATagToMoveIt(t *testing.T) {
	f := newContainerdStoreFixture(t)
	f.startDaemon("containerd")
	e, client := f.startDockerOnContainerd("overlayfs"), imagesapi.NewImagesClient(f.dialContainerd())
	importer := e.newImporter(e.socketPath)
	var creationTimes []time.Time
	for _, version := range []string{"first", "second"} {
		require.NoError(t, e.importImage(importer, newBusyboxImage(t, storetest.NewImage(), version), reference))
		response, err := client.Get(metadata.AppendToOutgoingContext(t.Context(), "containerd-namespace", "moby"), &imagesapi.GetImageRequest{Name: containerdName})
		require.NoError(t, err)
		creationTimes = append(creationTimes, response.GetImage().GetCreatedAt().AsTime())
	}
	testenv.ExpectFailure(t, creationTimes[0].Equal(creationTimes[1]), "creation times of the record:", creationTimes)
}

func TestKnownIssueContainerdStoreSavesAnUpdateWithoutItsBase(t *testing.T) {
	f := newContainerdStoreFixture(t)
	f.startDaemon("containerd")
	e := f.startDockerOnContainerd("overlayfs")
	importer := e.newImporter(e.socketPath)
	for _, version := range []string{"first", "second"} {
		require.NoError(t, e.importImage(importer, newBusyboxImage(t, storetest.NewImage(), version), reference))
	}
	const minBusyboxSize = 500 << 10
	archiveSize := len(e.runProgram("docker", "save", containerdName))
	testenv.ExpectFailure(t, archiveSize > minBusyboxSize, "bytes in the archive:", archiveSize)
}

func TestKnownIssueImportIgnoresTheFreeSpaceOfContainerdsDisk(t *testing.T) {
	f := newContainerdStoreFixture(t)
	f.runProgram("mount", "--mkdir", "--bind", testenv.CreateLoopFilesystem(t, "32M").MountPoint, "root")
	f.runProgram("mount", "--mkdir", "--bind", testenv.CreateLoopFilesystem(t, "128M").MountPoint, "docker")
	f.startDaemon("containerd")
	e := f.startDockerOnContainerd("overlayfs")
	require.NoError(t, e.store.SetLimits(store.Limits{MinFreeBytes: new(int64(48 << 20))}))
	err := e.importImage(e.newImporter(e.socketPath), storetest.NewImage("file"), reference)
	testenv.ExpectFailure(t, errors.Is(err, store.ErrInsufficientSpace), "result of the import:", err)
}
