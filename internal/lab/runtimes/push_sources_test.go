package runtimes_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// pushSource returns the version that "wisp push" makes of source.
func (f *fixture) pushSource(source string) *manifest.Version {
	f.t.Helper()
	f.writeFile("admin.token", f.cluster.AdminToken)
	f.runProgram("wisp", "push", "--token-file", "admin.token", source, reference)
	resolution := servertest.CallRoute(f.t, f.cluster.NewClient(f.cluster.AdminToken), protocol.Resolve, protocol.Reference{Repository: "app", Tag: "stable"})
	version, err := manifest.DecodeVersion(resolution.Version)
	require.NoError(f.t, err)
	return version
}

func TestDockerSourceWithoutTagIsLatestOrAnImageID(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startAdoptionSources()
	importImage := func(name string) (id string) {
		f.writeFile("files.tar", string(ocitest.BuildArchive(t, ocitest.NewFile("name", name))))
		return strings.TrimPrefix(f.runProgram("docker", "import", "files.tar", name), "sha256:")
	}

	for _, repository := range []string{"app", "localhost:5000/app"} {
		source, oldID := "docker-daemon:"+repository, importImage(repository+":old")
		old := f.pushSource(source + ":old")
		require.Error(t, f.newCommand("wisp", "push", "--token-file", "admin.token", source, reference).Run())
		require.Error(t, f.newCommand("wisp", "adopt", source).Run())

		importImage(repository + ":latest")
		require.Equal(t, f.pushSource(source+":latest"), f.pushSource(source))
		require.Equal(t, old, f.pushSource("docker-daemon:"+oldID[:12]))
	}
}

func TestRuntimeSourceHasAllItsPlatforms(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	sources := f.startAdoptionSources()
	f.writeFile("build/Containerfile", "FROM scratch\nCOPY passwd /etc/\n")
	for _, format := range []string{"docker", "oci"} {
		list := "localhost/list:" + format
		f.runProgram("buildah", "build", "--quiet", "--format", format, "--platform", "linux/amd64,linux/arm64,linux/riscv64", "--manifest", list, "build")
		require.Len(t, f.pushSource(fmt.Sprintf("containers-storage:[vfs@%[1]s/buildah+%[1]s/buildah-run]%s", f.directory, list)).Platforms, 3)
	}

	f.runProgram("buildah", "manifest", "push", "--quiet", "--all", "localhost/list:oci", "oci-archive:list.tar:"+containerdName)
	f.waitForOutput("", "ctr", "images", "import", "--all-platforms", "--no-unpack", "list.tar")
	expected := f.pushSource("oci-archive:list.tar").Platforms
	for ; len(expected) > 0; expected = expected[1:] {
		require.Equal(t, expected, f.pushSource(sources["containerd"]).Platforms)
		removed, err := manifest.Load(t.Context(), f.cluster.Nodes[0].Packs, expected[0].Manifest)
		require.NoError(t, err)
		f.runProgram("ctr", "content", "delete", object.ComputeDigest(removed.Config).String())
	}
}

func TestPodmanListNeedsOnlyTheSelectedPlatform(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startAdoptionSources()
	f.writeFile("build/Containerfile", "FROM scratch\nCOPY passwd /etc/\n")
	f.runProgram("buildah", "build", "--quiet", "--manifest", "list", "build")
	f.runProgram("buildah", "build", "--quiet", "--platform", "linux/riscv64", "--tag", "oci:other", "build")
	f.runProgram("buildah", "manifest", "add", "list", "oci:"+f.directory+"/other")
	f.runProgram("rm", "-r", "other")
	source := fmt.Sprintf("containers-storage:[vfs@%[1]s/buildah+%[1]s/buildah-run]list", f.directory)
	f.writeFile("admin.token", f.cluster.AdminToken)
	f.runProgram("wisp", "push", "--token-file", "admin.token", "--platform", "linux/"+runtime.GOARCH, source, reference)
	f.runProgram("wisp", "adopt", source)

	f.runProgram("buildah", "build", "--quiet", "--platform", "linux/amd64", "--tag", "oci:compatible", "build")
	f.writeFile("wisp.toml", "[agent]\nplatform = 'linux/amd64/v2'")
	f.runProgram("wisp", "adopt", "--config-file", "wisp.toml", "oci:compatible")
}
