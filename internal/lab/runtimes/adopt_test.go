package runtimes_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// startAdoptionSources starts the runtimes, and returns the argument of "wisp adopt" for containerdName in each.
func (f *fixture) startAdoptionSources() map[string]string {
	f.startEngine("docker")
	f.startDaemon("containerd")
	f.environment = append(f.environment, "DOCKER_HOST=unix://"+f.directory+"/docker.sock", "DOCKER_CONFIG="+f.directory+"/client",
		"CONTAINERD_ADDRESS="+f.directory+"/containerd.sock", "CONTAINERD_NAMESPACE="+filepath.Base(f.directory))
	return map[string]string{
		"docker": "docker-daemon:" + containerdName, "containerd": "containerd:" + containerdName,
		"podman": fmt.Sprintf("containers-storage:[overlay@%[1]s/podman+%[1]s/podman-run]%s", f.directory, containerdName),
	}
}

// TestAdoptedImageEqualsThePushedOne compares version digests, so the registry knows each adopted image as a base.
func TestAdoptedImageEqualsThePushedOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	sources := f.startAdoptionSources()
	adoptImage := func(source string) string {
		var adoption struct{ Digest string }
		require.NoError(t, json.Unmarshal([]byte(f.runProgram("wisp", "adopt", source, "--json")), &adoption))
		return adoption.Digest
	}

	for _, format := range []string{"oci", "docker"} {
		f.writeFile("build/version", format)
		f.runProgram("buildah", "build", "--quiet", "--format", format, "--isolation", "chroot", "--tag", containerdName, "build")
		archive := format + "-archive:" + format + ".tar"
		f.runProgram("buildah", "push", "--quiet", containerdName, archive+":"+containerdName)
		expected := adoptImage(archive)

		f.runProgram("podman", "load", "--quiet", "--input", format+".tar")
		require.Equal(t, expected, adoptImage(sources["podman"]))
		f.waitForOutput("", "ctr", "images", "import", "--no-unpack", format+".tar")
		require.Equal(t, expected, adoptImage(sources["containerd"]))
		if format == "docker" {
			f.runProgram("docker", "load", "--input", format+".tar")
			require.Equal(t, expected, adoptImage(sources["docker"]))
		}
	}
	require.Error(t, f.newCommand("wisp", "adopt", "docker-daemon:absent").Run())
}
