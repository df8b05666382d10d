package runtimes_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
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

func TestRobotIsBehindWhileADockerThatStartedWithoutTheAgentRuns(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	// Other tests run Docker too, so only this test's processes see the directory of containerd's socket.
	holder := f.startDaemon("unshare", "--mount", "--propagation", "slave", "sh", "-c", "mount --mkdir -t tmpfs tmpfs private && echo ready >mounted && exec sleep 600")
	f.waitForOutput("ready", "cat", "mounted")
	enter := []string{"nsenter", "--mount", "--target", fmt.Sprint(holder.Process.Pid), "--wd"}
	f.runProgram("cp", "/bin/sleep", "dockerd")
	f.prefixes["dockerd"] = slices.Concat(enter, []string{"./dockerd", "600"})
	f.runProgram("nsenter", append(enter[1:], "ln", "--symbolic", "../containerd.sock", "private/containerd.sock")...)
	f.prefixes["agent"] = slices.Concat(enter, f.prefixes["wisp"], []string{
		"agent", "--follow", reference, "--listen", "127.0.0.1:0", "--log-level", "error",
		"--containerd-address", f.directory + "/private/containerd.sock", "--containerd-namespace", "moby",
	})
	stopAgent := func(agent *exec.Cmd) {
		require.NoError(t, errors.Join(agent.Process.Signal(syscall.SIGTERM), agent.Wait()))
	}

	f.startDaemon("containerd")
	agent, docker := f.startDaemon("agent"), f.startDaemon("dockerd")
	f.pushTree(reference, "first")
	f.requireUpToDate()
	f.runProgram("ctr", "--namespace", "moby", "snapshots", "--snapshotter", "wisp", "prepare", "container")
	stopAgent(agent)
	agent = f.startDaemon("agent")
	f.pushTree(reference, "second")
	f.requireUpToDate()

	stopAgent(agent)
	killDaemon(docker)
	docker = f.startDaemon("dockerd")
	f.waitForOutput("dockerd", "cat", fmt.Sprintf("/proc/%d/comm", docker.Process.Pid))
	f.startDaemon("agent")
	f.requireBehind("restart Docker")
	killDaemon(docker)
	f.startDaemon("dockerd")
	f.requireUpToDate()
}
