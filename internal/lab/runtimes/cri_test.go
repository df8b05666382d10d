package runtimes_test

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	imagesapi "github.com/containerd/containerd/api/services/images/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/fieldmaskpb"
	cri "k8s.io/cri-api/pkg/apis/runtime/v1"

	"github.com/wisp-registry/wisp/internal/agent/snapshotter"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
)

const criConfig = `version = 2
disabled_plugins = ["io.containerd.internal.v1.opt"]
[plugins."io.containerd.grpc.v1.cri".containerd]
snapshotter = "wisp"
[plugins."io.containerd.grpc.v1.cri".cni]
conf_dir = "%[1]s/cni"
[proxy_plugins.wisp]
type = "snapshot"
address = "%[1]s/data/containerd/snapshotter.sock"
`

func TestCRIListsRealSizeAndReleasesOldVersions(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.writeFile("containerd.toml", fmt.Sprintf(criConfig, f.directory))
	f.prefixes["ctr"] = append(f.prefixes["ctr"], "--namespace", "k8s.io")
	agent := f.startAgent("--containerd-namespace", "k8s.io")
	f.startDaemon("containerd")

	// The CRI plugin adds a record that is named by the image ID.
	var previousID string
	for _, content := range []string{"first", "second", "third"} {
		f.rollOutBuild(content)
		f.waitUntil(func(t *assert.CollectT) {
			names := strings.Fields(f.runProgram("ctr", "images", "list", "--quiet"))
			ids := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "sha256:") })
			require.Len(t, ids, 1)
			require.NotEqual(t, previousID, ids[0])
			previousID = ids[0]
		})
	}
	require.Regexp(t, ` [12]\.\d MiB `, f.runProgram("ctr", "images", "list"))
	require.Error(t, f.newCommand("ctr", "images", "mount", "--snapshotter", "native", containerdName, t.TempDir()).Run())
	f.waitUntil(func(t *assert.CollectT) {
		f.collectStore(t)
		require.NoFileExists(t, f.getObjectPath("first"))
		require.Equal(t, 1, strings.Count(f.runProgram("ctr", "snapshots", "--snapshotter", "wisp", "list"), "Committed"))
	})
	// This command lists the snapshots and then measures each, so it fails while containerd removes those of old versions.
	require.Regexp(t, ` [12]\.\d MiB `, f.runProgram("ctr", "snapshots", "--snapshotter", "wisp", "usage"))

	killDaemon(agent)
	f.runProgram("wisp", "remove", reference)
	f.startDaemon("wisp", "agent", "--listen", "127.0.0.1:0", "--containerd-address", f.directory+"/containerd.sock", "--containerd-namespace", "k8s.io")
	f.waitUntil(func(t *assert.CollectT) { require.Empty(t, f.runProgram("ctr", "images", "list", "--quiet")) })
}

func TestSnapshotterStartsEachMemberOfRelease(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startDaemon("containerd")
	f.startAgent()
	f.writeFile("token", f.cluster.AdminToken)
	f.runProgram("sh", "-c", "mkdir -p tree/bin && cp build/busybox tree/bin")
	for _, member := range []string{"arm", "camera"} {
		f.writeFile("tree/version", member)
		f.runProgram("wisp", "--token-file", "token", "push", "rootfs:tree", member+":latest")
	}

	f.runProgram("wisp", "--token-file", "token", "release", "create", reference, "arm=arm:latest", "camera=camera:latest")
	for _, member := range []string{"arm", "camera"} {
		name := "localhost/app/" + member + ":stable"
		f.waitForOutput(name, "ctr", "images", "list", "--quiet")
		require.Equal(t, member, f.runProgram("ctr run", "--rm", "--snapshotter", "wisp", name, member, "/bin/busybox", "cat", "/version"))
	}

	f.runProgram("wisp", "--token-file", "token", "tag", "set", "arm:latest", reference)
	f.waitUntil(func(t *assert.CollectT) {
		require.Equal(t, containerdName, f.runProgram("ctr", "images", "list", "--quiet"))
	})
}

func TestCRIFindsImagesAfterStartingWithoutTheAgent(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.prefixes["ctr"] = append(f.prefixes["ctr"], "--namespace", "k8s.io")
	containerd, agent := f.startDaemon("containerd"), f.startAgent("--containerd-namespace", "k8s.io")
	f.rollOutBuild("first")
	killDaemon(agent)
	killDaemon(containerd)

	// The CRI plugin labels the images that it has found.
	const managedLabel = "io.cri-containerd.image=managed"
	f.writeFile("containerd.toml", fmt.Sprintf(criConfig, f.directory))
	f.startDaemon("containerd")
	f.waitForOutput(containerdName, "ctr", "images", "list")
	require.NotContains(t, f.runProgram("ctr", "images", "list"), managedLabel)
	f.startAgent("--containerd-namespace", "k8s.io")
	f.waitForOutput(managedLabel, "ctr", "images", "list", "name=="+containerdName)
}

func (f *fixture) dialContainerd() *grpc.ClientConn {
	f.waitForOutput("", "ctr", "version")
	connection, err := grpc.NewClient("unix:"+f.directory+"/containerd.sock", grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { connection.Close() })
	return connection
}

func (f *fixture) getCRIImageID(t require.TestingT, connection *grpc.ClientConn) string {
	response, err := cri.NewImageServiceClient(connection).ImageStatus(f.t.Context(), &cri.ImageStatusRequest{Image: &cri.ImageSpec{Image: containerdName}})
	require.NoError(t, err)
	return response.GetImage().GetId()
}

func TestCRIFindsImagesAfterStartingWhileTheAgentIsUnreachable(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.prefixes["ctr"] = append(f.prefixes["ctr"], "--namespace", "k8s.io")
	containerd := f.startDaemon("containerd")
	f.startAgent("--containerd-namespace", "k8s.io")
	f.rollOutBuild("first")
	f.rollOutBuild("second") // By now, the agent has announced the records for its own start.
	killDaemon(containerd)

	f.runProgram("mv", "data/containerd/snapshotter.sock", "hidden.sock")
	f.writeFile("containerd.toml", fmt.Sprintf(criConfig, f.directory))
	f.startDaemon("containerd")
	connection := f.dialContainerd()
	f.waitUntil(func(t *assert.CollectT) { f.getCRIImageID(t, connection) })
	f.runProgram("mv", "hidden.sock", "data/containerd/snapshotter.sock")
	f.waitUntil(func(t *assert.CollectT) { require.NotEmpty(t, f.getCRIImageID(t, connection)) })
}

// CRI takes a container's config from its cache, and its files from the record.
func TestCRINeverListsAnotherImageThanTheRecord(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	options := snapshotter.Options{Address: f.directory + "/containerd.sock", Namespace: "k8s.io"}
	service, err := snapshotter.Start(t.Context(), f.directory+"/data", options, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer service.Close()
	f.writeFile("containerd.toml", fmt.Sprintf(criConfig, f.directory))
	f.startDaemon("containerd")
	connection, ctx := f.dialContainerd(), metadata.AppendToOutgoingContext(t.Context(), "containerd-namespace", options.Namespace)
	client, previousID := imagesapi.NewImagesClient(connection), ""
	f.waitUntil(func(t *assert.CollectT) { f.getCRIImageID(t, connection) })

	for sequence := range uint64(3) {
		image := storetest.NewImage(fmt.Sprint(sequence)).MakeReady(t, f.store, reference, sequence+1)
		go service.RefreshImages()
		var record *imagesapi.Image
		require.Eventually(t, func() bool {
			response, _ := client.Get(ctx, &imagesapi.GetImageRequest{Name: containerdName})
			record = response.GetImage()
			return record.GetLabels()["wisp.version"] == image.Version.String()
		}, time.Minute, time.Millisecond)
		earlyID, registeredID := f.getCRIImageID(t, connection), ""
		f.waitUntil(func(c *assert.CollectT) {
			require.NoError(c, service.RegisterImage(t.Context(), reference))
			registeredID = f.getCRIImageID(c, connection)
		})
		require.NotContains(t, []string{"", previousID}, registeredID)
		require.Contains(t, []string{"", registeredID}, earlyID)

		// These records delay CRI's handling of the next event, as a slow disk does.
		previousID, record.Labels = registeredID, nil
		for range 100 {
			record.Name = "localhost/copy:" + rand.Text()
			_, err := client.Create(ctx, &imagesapi.CreateImageRequest{Image: record})
			require.NoError(t, err)
		}
	}
}

// The CRI plugin writes back the target that it has read, which a rollback may have replaced meanwhile.
func TestRecordWithAnOverwrittenTargetIsRepaired(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startDaemon("containerd")
	f.startAgent()
	f.rollOutBuild("first")
	f.runProgram("ctr", "images", "tag", containerdName, "localhost/copy:first")
	f.rollOutBuild("second")
	f.runProgram("ctr", "containers", "create", "--snapshotter", "wisp", containerdName, "application") // It keeps the snapshot.

	client := imagesapi.NewImagesClient(f.dialContainerd())
	ctx := metadata.AppendToOutgoingContext(t.Context(), "containerd-namespace", filepath.Base(f.directory))
	first, err := client.Get(ctx, &imagesapi.GetImageRequest{Name: "localhost/copy:first"})
	require.NoError(t, err)
	first.Image.Name = containerdName
	_, err = client.Update(ctx, &imagesapi.UpdateImageRequest{Image: first.GetImage(), UpdateMask: &fieldmaskpb.FieldMask{Paths: []string{"target"}}})
	require.NoError(t, err)
	f.waitForOutput("second", "ctr run", "--rm", "--snapshotter", "wisp", containerdName, "reader", "/bin/busybox", "cat", "/version")
}

// Under CRI, the agent deletes a record before it creates the next.
func TestMoveThatWasKilledAfterTheDeletionIsFinished(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.writeFile("containerd.toml", fmt.Sprintf(criConfig, f.directory))
	f.prefixes["ctr"] = append(f.prefixes["ctr"], "--namespace", "k8s.io")
	storetest.NewImage("first").MakeReady(t, f.store, reference, 1)
	agent := f.startAgent("--containerd-namespace", "k8s.io")
	f.startDaemon("containerd")
	connection := f.dialContainerd()
	f.waitUntil(func(t *assert.CollectT) { require.NotEmpty(t, f.getCRIImageID(t, connection)) })
	firstID := f.getCRIImageID(t, connection)

	killDaemon(agent)
	storetest.NewImage("second").MakeReady(t, f.store, reference, 2)
	f.runProgram("ctr", "images", "remove", "--sync", containerdName)
	f.startAgent("--containerd-namespace", "k8s.io")
	f.waitUntil(func(t *assert.CollectT) {
		require.NotContains(t, []string{"", firstID}, f.getCRIImageID(t, connection))
	})
}
