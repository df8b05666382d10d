package runtimes_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/containerd/containerd/v2/core/mount"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
)

// podmanRecipe is the script of docs/reference/runtimes.md, for the arguments WISP DIRECTORY PODMAN_RUN...
const podmanRecipe = `set -e
"$1" mount app:stable "$2" --podman-arguments "$2.arguments" >/dev/null
mapfile -d '' arguments < "$2.arguments"
for index in "${!arguments[@]}"; do [[ ${arguments[index]} == --rootfs ]] && break; done
"${@:3}" "${arguments[@]:0:index}" $USER_FLAGS "${arguments[@]:index}"
"$1" unmount "$2"
rmdir "$2"`

// startEveryRuntime starts the active image in each documented way.
func (f *fixture) startEveryRuntime() []*container {
	endpointName, credentials := f.ociAddress+"/"+reference, "user:"+f.runProgram("cat", "data/agent/oci-password")
	f.runProgram("skopeo", "copy", "--src-tls-verify=false", "--src-creds", credentials, "docker://"+endpointName, "dir:"+rand.Text())
	return []*container{
		f.startContainer("wisp", "run", reference, "--network", "none"),
		f.startWithSnapshotter(),
		f.startContainer("bash", append([]string{"-c", podmanRecipe, "recipe", f.prefixes["wisp"][0], rand.Text()}, f.prefixes["podman run"]...)...),
	}
}

func requireVersions(t *testing.T, expected string, containers []*container) {
	t.Helper()
	for _, running := range containers {
		running.requireVersion(t, expected)
	}
}

func TestEveryRuntimeKeepsRunningDuringUpdates(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startAgent()
	f.startDaemon("containerd")
	f.rollOutBuild("first")
	oldContainers := f.startEveryRuntime()
	requireVersions(t, "first", oldContainers)

	f.rollOutBuild("second")
	f.rollOutBuild("third")
	f.collectStore(t)
	require.FileExists(t, f.getObjectPath("first"))
	newContainers := f.startEveryRuntime()
	requireVersions(t, "third", newContainers)
	requireVersions(t, "first", oldContainers)

	for _, running := range append(oldContainers, newContainers...) {
		require.NoError(t, running.stopContainer(), running.command.Args)
	}
	f.waitUntil(func(t *assert.CollectT) {
		f.collectStore(t)
		require.NoFileExists(t, f.getObjectPath("first"))
	})
}

func TestPodmanArgumentsYieldToUserAndKeepHealthCheck(t *testing.T) {
	t.Parallel()
	f, image := newFixture(t), newBusyboxImage(t, storetest.NewImage(), "first")
	image.Config = `{"config": {"Env": ["MODE=image", "OTHER= a=b "], "Healthcheck": {"Test": ["CMD", "/bin/busybox", "true"]},
		"Cmd": ["/bin/busybox", "sh", "-c", "echo \"$MODE$OTHER.\""]}}`
	image.MakeReady(t, f.store, reference, 1)
	runRecipe := func(command ...string) string {
		return f.runProgram("bash", append([]string{"-c", podmanRecipe, "recipe", f.prefixes["wisp"][0], rand.Text()}, command...)...)
	}
	require.Equal(t, "user a=b .", runRecipe(append(f.prefixes["podman run"], "-e", "MODE=user")...))

	containerID := runRecipe(append(f.prefixes["podman"], "create", "--network", "none")...)
	require.Equal(t, "[CMD /bin/busybox true]", f.runProgram("podman", "inspect", "--format", "{{.Config.Healthcheck.Test}}", containerID))

	image.Config = strings.Replace(image.Config, "MODE=image", `MODE=two\nlines`, 1)
	image.MakeReady(t, f.store, reference, 2)
	f.environment = append(f.environment, "USER_FLAGS=--env=MODE=user")
	require.Equal(t, "user a=b .", runRecipe(f.prefixes["podman run"]...))
}

func TestStoppedContainerSurvivesRebootAndCollection(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	containerd, agent := f.startDaemon("containerd"), f.startAgent()
	f.rollOutBuild("first")
	require.Equal(t, "first", f.runProgram("ctr run", "--snapshotter", "wisp", containerdName, "stopped", "busybox", "sh", "-c", "busybox cat /version >> log; busybox cat log"))
	require.Empty(t, f.runProgram("find", "root", "data/containerd", "data/instances.v2", "-xdev", "-type", "f", "-size", "+1500k"), "a copy of busybox exists")
	f.rollOutBuild("second")
	f.rollOutBuild("third")

	killDaemon(agent)
	killDaemon(containerd)
	require.NoError(t, mount.UnmountRecursive(f.directory, 0))
	require.NoError(t, os.RemoveAll(f.directory+"/state"))
	f.collectStore(t)
	f.startAgent()
	f.startDaemon("containerd")
	f.waitForOutput("stopped", "ctr", "snapshots", "--snapshotter", "wisp", "list")
	require.Equal(t, "firstfirst", f.runProgram("ctr", "tasks", "start", "--fifo-dir", f.directory+"/fifo", "stopped"))
	f.startWithSnapshotter().requireVersion(t, "third")
}

func TestAgentWithoutSnapshotterKeepsOnlyImagesOfRunningContainers(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startDaemon("containerd")
	agent := f.startAgent()
	f.rollOutBuild("first")
	f.runProgram("ctr run", "--snapshotter", "wisp", containerdName, "stopped", "busybox", "true")
	f.rollOutBuild("second")
	running := f.startWithSnapshotter()
	running.requireVersion(t, "second")
	f.rollOutBuild("third")
	f.rollOutBuild("fourth")
	f.collectStore(t)
	require.FileExists(t, f.getObjectPath("first"))

	killDaemon(agent)
	f.startAgent("--containerd-address", "")
	f.waitUntil(func(t *assert.CollectT) {
		f.collectStore(t)
		require.NoFileExists(t, f.getObjectPath("first"))
	})
	require.FileExists(t, f.getObjectPath("second"))
	running.requireVersion(t, "second")
}

func TestContainerdRefusesCorruptImageUntilRepaired(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"write in place": `touch -r "$0" times && chattr -i "$0" && printf wrong 1<>"$0" && touch -r times "$0"`,
		"replacement":    `printf wrong >corrupt && touch -r "$0" corrupt && chattr -i "$0" && mv -f corrupt "$0"`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.startDaemon("containerd")
			agent := f.startAgent()
			f.rollOutBuild("first")
			running := f.startWithSnapshotter()
			running.requireVersion(t, "first")
			killDaemon(agent)
			running.requireVersion(t, "first")

			f.cluster.StopNode(0)
			f.startAgent()
			f.waitForOutput("Committed", "ctr", "snapshots", "--snapshotter", "wisp", "list")
			objectPath := f.getObjectPath("first")
			require.ErrorIs(t, os.WriteFile(objectPath, []byte("wrong"), 0), os.ErrPermission)
			f.runProgram("sh", "-c", script, objectPath)
			command := f.newCommand("ctr run", "--rm", "--snapshotter", "wisp", containerdName, "refused", "true")
			command.Stderr = nil
			output, err := command.CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), "image is incomplete")

			f.cluster.StartStoppedNodes()
			f.waitUntil(func(t *assert.CollectT) {
				output, err := f.newCommand("wisp", "verify", "--json").Output()
				require.Error(t, err, "the running container has opened the corrupt file")
				require.Contains(t, string(output), `"damaged_image_count":0`)
				require.Contains(t, string(output), "may read a damaged file")
			})
			f.startWithSnapshotter().requireVersion(t, "first")
			require.NoError(t, running.stopContainer())
			f.waitForOutput("", "wisp", "verify")
		})
	}
}

func TestActivationHookFindsNewImageInContainerd(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startDaemon("containerd")
	f.writeFile("counts", "")
	f.startAgent("--on-activate", strings.Join(f.prefixes["ctr"], " ")+" images list | grep -c $WISP_DIGEST >> counts")
	for _, expected := range []string{"1\n", "1\n1\n"} {
		f.rollOutBuild(expected)
		f.waitForOutput(expected, "cat", "counts")
	}
	f.runProgram("ctr", "images", "remove", "--sync", containerdName)
	f.waitForOutput(containerdName, "ctr", "images", "list")
}

func TestAgentMemoryIsBelowSizeOfDownloadedFile(t *testing.T) {
	t.Parallel()
	const fileKibibytes = 512 << 10
	f := newFixture(t)
	f.startDaemon("containerd")
	agent := f.startAgent()
	f.writeFile("token", f.cluster.AdminToken)
	f.runProgram("sh", "-c", fmt.Sprintf("yes sensor data | head -c %dK > build/large", fileKibibytes))
	f.runProgram("wisp", "push", "--token-file", "token", "rootfs:build", reference)
	f.runProgram("wisp", "pull", reference)
	peakKibibytes, err := strconv.Atoi(f.runProgram("awk", "/VmHWM/ { print $2 }", fmt.Sprintf("/proc/%d/status", agent.Process.Pid)))
	require.NoError(t, err)
	t.Logf("peak resident set: %d KiB", peakKibibytes)
	require.Less(t, peakKibibytes, fileKibibytes*3/4)
}

func TestSnapshotterGivesATreeOneDeviceNumber(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startDaemon("containerd")
	f.startAgent()
	f.rollOutBuild("first")
	f.rollOutBuild("second")

	script := "echo > /written; busybox stat -c %d / /bin /bin/busybox /version /written | busybox uniq | busybox wc -l"
	require.Equal(t, "1", f.runProgram("ctr run", "--snapshotter", "wisp", containerdName, "devices", "busybox", "sh", "-c", script))
}
