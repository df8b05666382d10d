package runtimes_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
