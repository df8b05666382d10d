package runtimes_test

import (
	"flag"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var hasContainerdStore = flag.Bool("containerd-store", false, "also test Docker's containerd image store, which needs dockerd 24 or later on PATH")

// startDockerWithContainerdStore starts containerd, and a Docker Engine that keeps its images there.
func startDockerWithContainerdStore(t *testing.T, snapshotter string, agentFlags func(*fixture) []string) *engine {
	if !*hasContainerdStore {
		t.Skip("needs -containerd-store, because Debian 12 has Docker 20.10")
	}
	t.Parallel()
	f := newFixture(t)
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
