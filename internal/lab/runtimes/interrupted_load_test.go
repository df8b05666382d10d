package runtimes_test

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	snapshotsapi "github.com/containerd/containerd/api/services/snapshots/v1"
	"github.com/containerd/containerd/v2/core/content"
	"github.com/containerd/containerd/v2/core/content/proxy"
	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
)

func TestContainerdStoreImportsASmallerLayerAfterAnInterruptedLoad(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startContainerdStore()
	e.importVersions(e.newImporter(e.socketPath), "build-1")
	blobs := proxy.NewContentStore(e.dialContainerd())
	// This leaves what a Docker that is killed during a load leaves: an uncommitted write under the name of each member.
	socketPath := e.startProxy(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.URL.Path != "/images/load" {
			forward.ServeHTTP(response, request)
			return
		}
		members := tar.NewReader(request.Body)
		for header, err := members.Next(); err == nil; header, err = members.Next() {
			writer, err := blobs.Writer(addDockerNamespace(t.Context()), content.WithRef("tar-"+header.Name), content.WithDescriptor(v1.Descriptor{Size: header.Size}))
			if assert.NoError(t, err) {
				_, err = io.Copy(writer, members)
				assert.NoError(t, errors.Join(err, writer.Close()))
			}
		}
		response.WriteHeader(http.StatusBadGateway)
	})
	require.Error(t, e.importImage(e.newImporter(socketPath), newBusyboxImage(t, storetest.NewImage(), strings.Repeat("large", 20_000)), reference))

	importer := e.newImporter(e.socketPath)
	_ = e.importImage(importer, newBusyboxImage(t, storetest.NewImage(), "build-2"), reference) // containerd resumes the former index once.
	e.importVersions(importer, "build-2")
	e.requireSavedImage("build-2", 2)
}

func TestContainerdStoreReleasesOnlyTheLeasesOfItsInterruptedLoad(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startContainerdStore()
	connection := e.dialContainerd()
	leases := map[string]context.Context{}
	for _, id := range []string{"own-write", "own-unpack", "other-write", "other-unpack"} {
		e.runProgram("docker ctr", "leases", "create", "--id", id, "--expires", "24h")
		leases[id] = metadata.AppendToOutgoingContext(addDockerNamespace(t.Context()), "containerd-lease", id)
	}
	// Docker leaves the first if a load ends while it receives the layer, and the second if it ends during the unpacking.
	addLeftovers := func(owner, memberName string, layer []byte) {
		writer, err := proxy.NewContentStore(connection).Writer(leases[owner+"-write"], content.WithRef("tar-"+memberName))
		if assert.NoError(t, err) {
			_, err = io.Copy(writer, bytes.NewReader(layer))
			assert.NoError(t, errors.Join(err, writer.Close()))
		}
		request := &snapshotsapi.PrepareSnapshotRequest{Snapshotter: "overlayfs", Key: "extract-1-abcd " + digest.FromBytes(layer).String()}
		_, err = snapshotsapi.NewSnapshotsClient(connection).Prepare(leases[owner+"-unpack"], request)
		assert.NoError(t, err)
	}
	addLeftovers("other", "1234/layer.tar", []byte("layer"))
	socketPath := e.startProxy(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		archive, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		members := tar.NewReader(bytes.NewReader(archive))
		header, err := members.Next()
		if err != nil || !strings.HasSuffix(header.Name, ".tar") {
			request.Body = io.NopCloser(bytes.NewReader(archive))
			forward.ServeHTTP(response, request)
			return
		}
		layer, err := io.ReadAll(members)
		assert.NoError(t, err)
		addLeftovers("own", header.Name, layer)
		response.WriteHeader(http.StatusBadGateway)
	})

	require.ErrorContains(t, e.importImage(e.newImporter(socketPath), storetest.NewImage("file"), reference), "502")
	require.NoError(t, e.importImage(e.newImporter(e.socketPath), storetest.NewImage("file"), reference))
	require.ElementsMatch(t, []string{"other-write", "other-unpack"}, strings.Fields(e.runProgram("docker ctr", "leases", "list", "--quiet")))
}

func TestContainerdStoreMovesATagWithoutALoad(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startContainerdStore()
	require.NoError(t, e.store.ConfigureActivation(false, []string{reference}))
	e.importVersions(e.newImporter(e.socketPath), "build-1", "build-2")
	creationTime := e.getRecordCreationTime()
	socketPath := e.startProxy(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.URL.Path == "/images/load" {
			http.Error(response, "no space left on device", http.StatusInternalServerError)
			return
		}
		forward.ServeHTTP(response, request)
	})

	e.rejectActiveImage(reference)
	require.NoError(t, e.newImporter(socketPath).RegisterImage(t.Context(), reference))
	require.Equal(t, creationTime, e.getRecordCreationTime(), "the record was created again")
	e.requireSavedImage("build-1", 1)
}

func TestContainerdStoreKeepsAUsersImageThatLosesItsOnlyTag(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startContainerdStore()
	e.writeFile("build/version", "own")
	e.runProgram("buildah", "build", "--quiet", "--isolation", "chroot", "--tag", "built", "build")
	e.runProgram("buildah", "push", "--quiet", "built", "docker-archive:own.tar:"+containerdName)
	e.runProgram("docker ctr", "images", "import", "own.tar")
	e.runProgram("docker ctr", "images", "remove", "localhost/built:latest")
	creationTime := e.getRecordCreationTime()

	e.importVersions(e.newImporter(e.socketPath), "build-1")
	require.Equal(t, creationTime, e.getRecordCreationTime(), "the record was created again")
	require.Contains(t, e.runProgram("docker ctr", "images", "list", "--quiet"), "moby-dangling@")
	e.requireSavedImage("build-1", 1)
}
