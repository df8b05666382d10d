package distribution_test

import (
	"encoding/xml"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/reference"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

const (
	cranePackage       = "github.com/google/go-containerregistry/cmd/crane@v0.22.1"
	conformancePackage = "github.com/opencontainers/distribution-spec/conformance@v0.0.0-20260831232431-97274622c111"
)

// clientEnvironment runs programs that trust the cluster, and keep their state in a temporary directory.
type clientEnvironment struct {
	fixture
	host, directory string
	variables       []string
}

func newClientEnvironment(t *testing.T, programs ...string) clientEnvironment {
	for _, program := range programs {
		testenv.RequireProgram(t, program)
	}
	f, directory := newFixture(t, 3), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "config.json"), []byte(`{"auths":{}}`), 0o600))
	return clientEnvironment{f, strings.TrimPrefix(f.Endpoints[1], "https://"), directory, []string{
		"SSL_CERT_FILE=" + f.Directory.CAPath(), "REGISTRY_AUTH_FILE=" + filepath.Join(directory, "config.json"), "DOCKER_CONFIG=" + directory,
	}}
}

// runProgram returns the trimmed standard output of a command, whose standard input is the token.
func (c clientEnvironment) runProgram(arguments ...string) string {
	c.t.Helper()
	var diagnostics strings.Builder
	command := exec.CommandContext(c.t.Context(), arguments[0], arguments[1:]...)
	command.Dir, command.Env = c.directory, append(os.Environ(), c.variables...)
	command.Stdin, command.Stderr = strings.NewReader(c.token), &diagnostics
	output, err := command.Output()
	require.NoError(c.t, err, "%q\n%s\n%s", arguments, output, &diagnostics)
	return strings.TrimSpace(string(output))
}

// buildTool returns the path of a Go program. It is built apart from its use, where it trusts only the cluster.
func (c clientEnvironment) buildTool(packageVersion string) string {
	path := filepath.Join(c.t.TempDir(), "tool")
	output, err := exec.CommandContext(c.t.Context(), "go", "run", "-exec", "cp", packageVersion, path).CombinedOutput()
	require.NoError(c.t, err, "%s", output)
	return path
}

func TestConformanceSuite(t *testing.T) {
	c := newClientEnvironment(t)
	c.variables = append(c.variables, "OCI_VERSION=1.1", "OCI_REGISTRY="+c.host, "OCI_USERNAME=user", "OCI_PASSWORD="+c.token, "OCI_RESULTS_DIR="+c.directory,
		"OCI_API_BLOBS_DIGEST_HEADER=true", "OCI_API_MANIFESTS_DIGEST_HEADER=true", "OCI_API_BLOBS_UPLOAD_CANCEL=true")
	output := c.runProgram(c.buildTool(conformancePackage))
	for line := range strings.Lines(output) {
		if strings.Contains(line, "Skip") || strings.Contains(line, "Disabled") {
			t.Log(strings.TrimSpace(line))
		}
	}
	encoded, err := os.ReadFile(filepath.Join(c.directory, "junit.xml"))
	require.NoError(t, err)
	var counts struct {
		Tests    int `xml:"tests,attr"`
		Errors   int `xml:"errors,attr"`
		Failures int `xml:"failures,attr"`
		Skipped  int `xml:"skipped,attr"`
	}
	require.NoError(t, xml.Unmarshal(encoded, &counts))
	t.Logf("%+v", counts)
	require.Zero(t, counts.Errors+counts.Failures, output)
	require.Greater(t, counts.Tests-counts.Skipped, 800)
}

func TestSkopeo(t *testing.T) {
	c := newClientEnvironment(t, "skopeo")
	layout := ocitest.NewLayout(t, t.TempDir())
	index := layout.AddIndex(layout.AddImage("amd64", c.buildLayer("file", 1)), layout.AddImage("arm64", c.buildLayer("file", 1)))
	source, remote := layout.AddTag("latest", index), "docker://"+c.host
	c.runProgram("skopeo", "login", "--username", "user", "--password-stdin", c.host)
	c.runProgram("skopeo", "copy", "--dest-compress-format", "zstd", source, remote+"/app:zstd")
	c.runProgram("skopeo", "copy", "--all", source, remote+"/app:latest")
	c.runProgram("skopeo", "copy", "--format", "v2s2", source, remote+"/app:docker")
	c.runProgram("skopeo", "copy", "--all", remote+"/app:latest", remote+"/copy:latest")
	c.runProgram("skopeo", "delete", remote+"/app:latest")
	c.pushNatively(source, "app:native")
	c.collectGarbage()

	require.JSONEq(t, `{"Repository":"`+c.host+`/app","Tags":["docker","native","zstd"]}`, c.runProgram("skopeo", "list-tags", remote+"/app"))
	for _, reference := range []string{"app:zstd", "app:docker", "app:native", "copy:latest"} {
		c.runProgram("skopeo", "copy", "--all", "--digestfile", "digest", remote+"/"+reference, "dir:pulled")
		require.Equal(t, map[string]string{"file": generateText(1)}, c.readFiles(reference, runtime.GOARCH))
	}
	require.Equal(t, index.Digest.String(), c.runProgram("cat", "digest"))
}

func TestBuildahAndPodman(t *testing.T) {
	testenv.RequireRoot(t)
	c := newClientEnvironment(t, "buildah", "podman", "runc")
	// podman limits the length of its runroot to 50 bytes.
	state, err := os.MkdirTemp("/tmp", "wisp-oci-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(state)) })
	podmanVariable, err := reference.WritePodmanConfig(state)
	require.NoError(t, err)
	c.variables = append(c.variables, podmanVariable)
	runTool := func(program string, arguments ...string) string {
		flags := []string{program, "--root", state + "/" + program, "--runroot", state + "/" + program + "-run", "--storage-driver", "vfs"}
		if program == "podman" {
			flags = append(flags, "--tmpdir", state+"/tmp", "--network-config-dir", state+"/net", "--cgroup-manager", "cgroupfs", "--events-backend", "none", "--runtime", "runc")
		}
		return c.runProgram(slices.Concat(flags, arguments)...)
	}
	require.NoError(t, os.WriteFile(filepath.Join(c.directory, "file"), []byte(generateText(1)), 0o644))
	runTool("buildah", "login", "--username", "user", "--password-stdin", c.host)
	container := runTool("buildah", "from", "scratch")
	runTool("buildah", "copy", container, "file", "/file")
	runTool("buildah", "commit", container, "built")
	runTool("buildah", "push", "--digestfile", "digest", "built", c.host+"/app:buildah")
	c.pushNatively(ocitest.BuildSource(t, c.buildLayer("file", 2), c.buildLayer("file", 1)), "app:native")
	c.collectGarbage()

	runTool("podman", "login", "--username", "user", "--password-stdin", c.host)
	for _, reference := range []string{"app@" + c.runProgram("cat", "digest"), "app:native"} {
		runTool("podman", "push", runTool("podman", "pull", "--quiet", c.host+"/"+reference), c.host+"/copy:podman")
		require.Equal(t, map[string]string{"file": generateText(1)}, c.readFiles("copy:podman", runtime.GOARCH))
	}
}

func TestCrane(t *testing.T) {
	c := newClientEnvironment(t)
	crane, layout := c.buildTool(cranePackage), ocitest.NewLayout(t, t.TempDir())
	base := layout.AddImage("amd64", c.buildLayer("base", 1))
	c.pushNatively(layout.AddTag("latest", base), "base:native")
	require.NoError(t, os.WriteFile(filepath.Join(c.directory, "layer.tar"), c.buildLayer("file", 2).Archive, 0o644))
	c.runProgram(crane, "auth", "login", "--username", "user", "--password-stdin", c.host)
	c.runProgram(crane, "push", layout.Directory, c.host+"/base:pushed")
	require.Equal(t, base.Digest.String(), c.runProgram(crane, "digest", c.host+"/base:pushed"))
	for _, tag := range []string{"native", "pushed"} {
		c.runProgram(crane, "append", "--base", c.host+"/base:"+tag, "--new_layer", "layer.tar", "--new_tag", c.host+"/app:"+tag)
		c.runProgram(crane, "tag", c.host+"/app:"+tag, "latest")
		c.collectGarbage()
		c.runProgram(crane, "pull", "--format", "oci", c.host+"/app:latest", tag)
		require.Equal(t, map[string]string{"base": generateText(1), "file": generateText(2)}, c.readFiles("app:latest", "amd64"))
	}
	c.runProgram(crane, "validate", "--remote", c.host+"/app:pushed")
	c.runProgram(crane, "delete", c.host+"/app:native")
	require.Equal(t, "latest\npushed", c.runProgram(crane, "ls", c.host+"/app"))
	require.Equal(t, "app\nbase", c.runProgram(crane, "catalog", c.host))
}
