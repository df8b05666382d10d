package runtimes_test

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestAdoptedImageEqualsThePushedOne compares version digests, so the registry knows each adopted image as a base.
func TestAdoptedImageEqualsThePushedOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startEngine("docker")
	f.startDaemon("containerd")
	f.environment = append(f.environment, "DOCKER_HOST=unix://"+f.directory+"/docker.sock", "DOCKER_CONFIG="+f.directory+"/client",
		"CONTAINERD_ADDRESS="+f.directory+"/containerd.sock", "CONTAINERD_NAMESPACE="+filepath.Base(f.directory))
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
		require.Equal(t, expected, adoptImage(strings.ReplaceAll("containers-storage:[overlay@D/podman+D/podman-run]", "D", f.directory)+containerdName))
		f.waitForOutput("", "ctr", "images", "import", "--no-unpack", format+".tar")
		require.Equal(t, expected, adoptImage("containerd:"+containerdName))
		if format == "docker" {
			f.runProgram("docker", "load", "--input", format+".tar")
			require.Equal(t, expected, adoptImage("docker-daemon:"+containerdName))
		}
	}
	require.Error(t, f.newCommand("wisp", "adopt", "docker-daemon:absent").Run())
}
