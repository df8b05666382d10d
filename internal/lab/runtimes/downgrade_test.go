package runtimes_test

import (
	"crypto/rand"
	"os/exec"
	"path"
	"testing"

	"github.com/containerd/containerd/v2/core/mount"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/testenv"
)

// upgradeAndDowngrade runs release 2, this build and release 2 again. Each of the first two creates a container of an
// image and of a member. It returns when new containers of both work.
func (f *fixture) upgradeAndDowngrade(t *testing.T) {
	namesByContent := map[string]string{"image": containerdName, "member": "localhost/stack/arm:stable"}
	f.startDaemon("containerd")
	f.pushTree(reference, "image")
	f.createRelease("member", "arm")
	for _, stage := range []struct{ executable, recordLabel, containerPrefix string }{
		{testenv.BuildRelease2(t), "wisp.name", "old-"}, {testenv.BuildWisp(t), "wisp.manifest", "new-"},
	} {
		f.prefixes["wisp"][0] = stage.executable
		agent := f.startAgent("--follow", "stack:stable")
		for content, name := range namesByContent {
			f.waitForOutput(stage.recordLabel, "ctr", "images", "list", "name=="+name)
			f.runProgram("ctr", "containers", "create", "--snapshotter", "wisp", name, stage.containerPrefix+content, "/bin/busybox", "cat", "/version")
		}
		killDaemon(agent)
	}

	require.NoError(t, mount.UnmountRecursive(f.directory+"/data", unix.MNT_DETACH)) // As a reboot does.
	f.prefixes["wisp"][0] = testenv.BuildRelease2(t)
	f.startAgent("--follow", "stack:stable")
	for content, name := range namesByContent {
		testenv.WaitUntil(t, func() bool {
			output, _ := f.newCommand("ctr run", "--rm", "--snapshotter", "wisp", name, rand.Text(), "/bin/busybox", "cat", "/version").Output()
			return string(output) == content
		})
	}
}

func TestRelease2StartsContainersAfterADowngrade(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.upgradeAndDowngrade(t)
	for _, content := range []string{"image", "member"} {
		for _, prefix := range []string{"new-", "old-"} {
			require.Equal(t, content, f.runProgram("ctr", "tasks", "start", "--fifo-dir", f.directory+"/fifo", prefix+content))
		}
	}
}

// rebootIntoRelease2 replaces agent, and returns when release 2 serves containerd.
func (f *fixture) rebootIntoRelease2(t *testing.T, agent *exec.Cmd) *exec.Cmd {
	killDaemon(agent)
	require.NoError(t, mount.UnmountRecursive(f.directory+"/data", unix.MNT_DETACH))
	f.prefixes["wisp"][0] = testenv.BuildRelease2(t)
	agent = f.startAgent()
	f.waitForOutput("Committed", "ctr", "snapshots", "--snapshotter", "wisp", "list")
	return agent
}

func TestRelease2RestartsAContainerOfASecondPlatform(t *testing.T) {
	t.Parallel()
	f, platforms := newFixture(t), []string{"linux/amd64", "linux/amd64/v2"}
	agent := f.rebootIntoRelease2(t, f.createPlatformContainers(t, platforms))
	require.Equal(t, platforms[1], f.runProgram("ctr", "tasks", "start", "--fifo-dir", f.directory+"/fifo", "v2"))

	killDaemon(agent)
	f.prefixes["wisp"][0] = testenv.BuildWisp(t)
	f.startAgent()
	f.waitForOutput("Committed", "ctr", "snapshots", "--snapshotter", "wisp", "list")
	require.NotContains(t, f.runProgram("cat", "/proc/self/mounts"), " "+f.directory+"/data/containerd/snapshots/", "release 2's mount remains")
	for _, platform := range platforms {
		require.Equal(t, platform, f.runProgram("ctr", "tasks", "start", "--fifo-dir", f.directory+"/fifo", path.Base(platform)))
	}
}

func TestRelease2DoesNotGiveASecondPlatformTheFilesOfAThird(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	killDaemon(f.createPlatformContainers(t, []string{"linux/amd64", "linux/amd64/v2", "linux/amd64/v3"}))
	agent := f.startAgent() // It updates the snapshots before it serves them, so the test need not wait for a poll.
	f.waitForOutput("Committed", "ctr", "snapshots", "--snapshotter", "wisp", "list")
	f.rebootIntoRelease2(t, agent)

	require.Equal(t, "linux/amd64/v3", f.runProgram("ctr", "tasks", "start", "--fifo-dir", f.directory+"/fifo", "v3"))
	output, _ := f.newCommand("ctr", "tasks", "start", "--fifo-dir", f.directory+"/fifo", "v2").Output()
	require.NotEqual(t, "linux/amd64/v3", string(output))
}

func TestKnownIssueRelease2MountsOnlyTheNewestPlatform(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.rebootIntoRelease2(t, f.createPlatformContainers(t, []string{"linux/amd64", "linux/amd64/v2"}))
	output := f.runProgram("ctr", "tasks", "start", "--fifo-dir", f.directory+"/fifo", "amd64")
	testenv.ExpectFailure(t, output == "linux/amd64", "platform of the container's files:", output)
}

func TestKnownIssueContainerOfRelease2GetsTheFirstPlatformAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	agent := f.rebootIntoRelease2(t, f.createPlatformContainers(t, []string{"linux/amd64", "linux/amd64/v2"}))
	f.waitForOutput("containerd.io/snapshot/wisp.version", "ctr", "images", "list", "name==localhost/other:stable")
	f.runProgram("ctr", "containers", "create", "--snapshotter", "wisp", "localhost/other:stable", "old", "/bin/busybox", "cat", "/version")

	killDaemon(agent)
	f.prefixes["wisp"][0] = testenv.BuildWisp(t)
	f.startAgent()
	f.waitForOutput("Committed", "ctr", "snapshots", "--snapshotter", "wisp", "list")
	output := f.runProgram("ctr", "tasks", "start", "--fifo-dir", f.directory+"/fifo", "old")
	testenv.ExpectFailure(t, output == "linux/amd64/v2", "platform of the container's files:", output)
}
