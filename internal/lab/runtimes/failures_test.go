package runtimes_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	imagesapi "github.com/containerd/containerd/api/services/images/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
	cri "k8s.io/cri-api/pkg/apis/runtime/v1"
)

// requireBehind waits until the robot and the registry both give reason, and "rollout wait" fails.
func (f *fixture) requireBehind(reason string) {
	f.t.Helper()
	f.writeFile("token", f.cluster.AdminToken)
	f.waitForOutput(reason, "wisp", "status")
	f.waitForOutput(reason, "wisp", "--token-file", "token", "fleet", "status", "--json")
	require.Error(f.t, f.newCommand("wisp", "--token-file", "token", "rollout", "wait", reference, "--timeout", "200ms").Run())
}

func (f *fixture) requireUpToDate() {
	f.t.Helper()
	f.runProgram("wisp", "--token-file", "token", "rollout", "wait", reference, "--active", "--timeout", "1m")
}

func TestRobotIsBehindWhileContainerdIsDown(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startAgent()
	f.pushTree(reference, "first")
	f.requireBehind("register app:stable with containerd")
	f.startDaemon("containerd")
	f.requireUpToDate()
}

func TestRobotIsBehindWhileItsEngineIsUnreachable(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("podman")
	arguments := []string{"agent", "--follow", reference, "--listen", "127.0.0.1:0", "--log-level", "error", "--podman-address", e.socketPath}
	agent := e.startDaemon("wisp", arguments...)
	e.pushTree(reference, "first")
	e.runProgram("wisp", "pull", reference)
	killDaemon(agent)

	require.NoError(t, os.Rename(e.socketPath, e.socketPath+".hidden"))
	e.startDaemon("wisp", arguments...)
	e.requireBehind("podman.sock")
	require.NoError(t, os.Rename(e.socketPath+".hidden", e.socketPath))
	e.requireUpToDate()
}

func TestRobotIsBehindWhileCRIUsesAnotherSnapshotter(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.writeFile("containerd.toml", fmt.Sprintf(strings.ReplaceAll(criConfig, `snapshotter = "wisp"`, `snapshotter = "native"`), f.directory))
	containerd := f.startDaemon("containerd")
	f.startAgent("--containerd-namespace", "k8s.io")
	f.pushTree(reference, "first")
	f.requireBehind("CRI plugin uses the snapshotter")

	killDaemon(containerd)
	f.writeFile("containerd.toml", fmt.Sprintf(criConfig, f.directory))
	f.startDaemon("containerd")
	f.requireUpToDate()
}

func TestKubeletCanMeasureButNotCollectTheImages(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.writeFile("containerd.toml", fmt.Sprintf(criConfig, f.directory))
	f.startDaemon("containerd")
	f.startAgent("--containerd-namespace", "k8s.io")
	f.pushTree(reference, "first")
	connection, ctx := f.dialContainerd(), metadata.AppendToOutgoingContext(t.Context(), "containerd-namespace", "k8s.io")
	requirePinned := func(t *assert.CollectT) {
		response, err := imagesapi.NewImagesClient(connection).Get(ctx, &imagesapi.GetImageRequest{Name: containerdName})
		require.NoError(t, err)
		require.Equal(t, "pinned", response.GetImage().GetLabels()["io.cri-containerd.pinned"])
	}
	f.waitUntil(requirePinned)
	f.runProgram("ctr", "--namespace", "k8s.io", "images", "label", containerdName, "io.cri-containerd.pinned=") // As in a record of release 3.
	f.waitUntil(requirePinned)

	f.waitUntil(func(t *assert.CollectT) {
		response, err := cri.NewImageServiceClient(connection).ImageFsInfo(ctx, &cri.ImageFsInfoRequest{})
		require.NoError(t, err)
		require.DirExists(t, response.GetImageFilesystems()[0].GetFsId().GetMountpoint()+"/snapshots")
	})
}
