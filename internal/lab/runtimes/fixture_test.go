package runtimes_test

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/containerd/containerd/v2/core/mount"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	labreference "github.com/wisp-registry/wisp/internal/lab/reference"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

const (
	reference      = "app:stable"
	containerdName = "localhost/" + reference

	containerdConfig = `version = 2
disabled_plugins = ["io.containerd.grpc.v1.cri", "io.containerd.internal.v1.opt"]
[proxy_plugins.wisp]
type = "snapshot"
address = "%s/data/containerd/snapshotter.sock"
`
	// The container prints one line for each line of its input, until the line "exit".
	containerfile = `FROM scratch
COPY busybox /bin/
COPY passwd /etc/
COPY version /
ENV MODE="two words; *"
USER robot
COPY --chown=1234 passwd /workspace/
WORKDIR /workspace
ENTRYPOINT ["/bin/busybox", "sh", "-c"]
CMD ["while read line && test $line != exit; do echo $(busybox cat /version) $(busybox id -u) $PWD \"$MODE\"; done"]
`
	passwdFile   = "root:x:0:0::/:/bin/sh\nrobot:x:1234:1234::/:/bin/sh\n"
	configOutput = " 1234 /workspace two words; *"
)

// fixture is a registry and one robot. All programs keep their state in directory.
type fixture struct {
	t                                   testing.TB
	cluster                             *servertest.Cluster
	store                               *store.Store
	directory, registryHost, ociAddress string
	environment                         []string
	// prefixes maps a program name to its path and global flags.
	prefixes map[string][]string
}

func newFixture(t testing.TB) *fixture {
	testenv.RequireRoot(t)
	return newRobotFixture(t, servertest.Start(t, 1), "depot")
}

// addRobotFixture returns another robot for the registry of f.
func (f *fixture) addRobotFixture() *fixture { return newRobotFixture(f.t, f.cluster, "depot") }

// newRobotFixture returns a robot of site. Several can share cluster.
func newRobotFixture(t testing.TB, cluster *servertest.Cluster, site string) *fixture {
	for _, program := range []string{"buildah", "containerd", "ctr", "podman", "runc", "skopeo"} {
		testenv.RequireProgram(t, program)
	}
	directory, err := os.MkdirTemp("/tmp", "wisp-") // Socket paths and podman's runroot must be short.
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, mount.UnmountRecursive(directory, unix.MNT_DETACH))
		require.NoError(t, immutable.RemoveAll(directory))
	})
	f := &fixture{t: t, directory: directory, cluster: cluster, ociAddress: servertest.FindFreeAddress(t)}
	f.store, err = store.Open(directory + "/data")
	require.NoError(t, err)
	f.registryHost = strings.TrimPrefix(f.cluster.Endpoints[0], "https://")
	expandFields := func(text string) []string { return strings.Fields(strings.ReplaceAll(text, "@", directory)) }
	podmanVariable, err := labreference.WritePodmanConfig(directory)
	require.NoError(t, err)
	f.environment = slices.Concat(os.Environ(), expandFields("WISP_DATA_DIR=@/data REGISTRY_AUTH_FILE=@/auth.json"), []string{
		"WISP_REGISTRY=" + f.cluster.Endpoints[0], "WISP_TOKEN=" + f.cluster.CreateToken(protocol.ScopeSite, site),
		"WISP_CA_FILE=" + f.cluster.Directory.CAPath(), "SSL_CERT_FILE=" + f.cluster.Directory.CAPath(), podmanVariable,
	})
	f.prefixes = map[string][]string{
		"wisp":       {testenv.BuildWisp(t)},
		"buildah":    expandFields("buildah --root @/buildah --runroot @/buildah-run --storage-driver vfs"),
		"containerd": expandFields("containerd --config @/containerd.toml --root @/root --state @/state --address @/containerd.sock --log-level error"),
		"ctr":        expandFields("ctr --address @/containerd.sock --namespace " + filepath.Base(directory)),
		"podman": expandFields(`podman --root @/podman --runroot @/podman-run --storage-driver overlay --tmpdir @/podman-tmp
			--network-config-dir @/networks --cgroup-manager cgroupfs --events-backend none --runtime runc`),
	}
	f.prefixes["ctr run"] = slices.Concat(f.prefixes["ctr"], expandFields("run --fifo-dir @/fifo --runc-root @/runc"))
	f.prefixes["podman run"] = slices.Concat(f.prefixes["podman"], expandFields("run --rm -i --network none --ulimit nofile=1024 --ulimit nproc=1024"))
	f.writeFile("containerd.toml", fmt.Sprintf(containerdConfig, directory))
	f.writeFile("build/Containerfile", containerfile)
	f.writeFile("auth.json", "{}")
	f.writeFile("build/passwd", passwdFile)
	f.runProgram("cp", testenv.RequireProgram(t, "busybox"), "build/")
	return f
}

func (f *fixture) writeFile(name, content string) {
	path := filepath.Join(f.directory, name)
	require.NoError(f.t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(f.t, os.WriteFile(path, []byte(content), 0o644))
}

func (f *fixture) newCommand(program string, arguments ...string) *exec.Cmd {
	if prefix, found := f.prefixes[program]; found {
		program, arguments = prefix[0], slices.Concat(prefix[1:], arguments)
	}
	command := exec.Command(program, arguments...)
	command.Dir, command.Env, command.Stderr, command.WaitDelay = f.directory, f.environment, f.t.Output(), 30*time.Second
	return command
}

func (f *fixture) runProgram(program string, arguments ...string) string {
	f.t.Helper()
	output, err := f.newCommand(program, arguments...).Output()
	require.NoError(f.t, err, "%s %q: %s", program, arguments, output)
	return strings.TrimSpace(string(output))
}

// waitForOutput repeats a command until it succeeds and its output contains expected.
func (f *fixture) waitForOutput(expected, program string, arguments ...string) {
	f.t.Helper()
	f.waitUntil(func(t *assert.CollectT) {
		output, err := f.newCommand(program, arguments...).Output()
		require.NoError(t, err)
		require.Contains(t, string(output), expected)
	})
}

func (f *fixture) waitUntil(check func(*assert.CollectT)) {
	f.t.Helper()
	require.EventuallyWithT(f.t, check, time.Minute, 200*time.Millisecond)
}

func (f *fixture) startDaemon(program string, arguments ...string) *exec.Cmd {
	command := f.newCommand(program, arguments...)
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() { killDaemon(command) })
	return command
}

func killDaemon(command *exec.Cmd) {
	_ = command.Process.Kill() // Both calls fail if the daemon was killed before.
	_ = command.Wait()
}

func (f *fixture) startAgent(flags ...string) *exec.Cmd {
	return f.startDaemon("wisp", append([]string{
		"agent", "--follow", reference, "--listen", "127.0.0.1:0", "--log-level", "warn", "--oci-listen", f.ociAddress,
		"--containerd-address", f.directory + "/containerd.sock", "--containerd-namespace", filepath.Base(f.directory),
	}, flags...)...)
}

// pushBuild builds an image whose /version is content, and pushes it with buildah.
func (f *fixture) pushBuild(content string) { f.pushBuildTo(content, reference) }

func (f *fixture) pushBuildTo(content, reference string) {
	f.writeFile("build/version", content)
	f.runProgram("buildah", "build", "--quiet", "--isolation", "chroot", "--tag", "built", "build")
	f.runProgram("buildah", "push", "--quiet", "--creds", "user:"+f.cluster.AdminToken, "built", f.registryHost+"/"+reference)
}

// rollOutBuild calls pushBuild and waits until containerd has the image.
func (f *fixture) rollOutBuild(content string) {
	f.pushBuild(content)
	var tag struct{ Digest string }
	require.NoError(f.t, json.Unmarshal([]byte(f.runProgram("wisp", "tag", "get", reference, "--json")), &tag))
	f.waitForOutput(tag.Digest, "ctr", "images", "list")
}

func (f *fixture) getObjectPath(content string) string {
	return f.store.GetObjectPath(object.ComputeDigest([]byte(content)))
}

// collectStore removes every image that local collection may remove.
func (f *fixture) collectStore(t require.TestingT) {
	_, err := f.store.Collect(f.t.Context(), store.CollectOptions{})
	require.NoError(t, err)
}

// rejectActiveImage fails the pending step of reference, and returns the resulting status.
func (f *fixture) rejectActiveImage(reference string) store.ReferenceStatus {
	statuses, err := f.store.ListReferences()
	require.NoError(f.t, errors.Join(err, f.store.FinishStep(statuses[reference].Activation, assert.AnError)))
	statuses, err = f.store.ListReferences()
	require.NoError(f.t, errors.Join(err, f.store.VerifyImage(f.t.Context(), statuses[reference].Selected), f.store.ActivatePending(f.t.Context())))
	statuses, err = f.store.ListReferences()
	require.NoError(f.t, err)
	return statuses[reference]
}

// container is a running container with the default command of containerfile.
type container struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
}

func (f *fixture) startContainer(program string, arguments ...string) *container {
	command := f.newCommand(program, arguments...)
	input, err := command.StdinPipe()
	require.NoError(f.t, err)
	output, err := command.StdoutPipe()
	require.NoError(f.t, err)
	require.NoError(f.t, command.Start())
	started := &container{command: command, input: input, output: bufio.NewReader(output)}
	f.t.Cleanup(func() { _ = started.stopContainer() }) // It fails if the test has stopped the container.
	return started
}

func (f *fixture) startWithSnapshotter() *container {
	return f.startContainer("ctr run", "--rm", "--snapshotter", "wisp", containerdName, rand.Text())
}

// requireVersion checks the content of /version, and that the image's config applies.
func (c *container) requireVersion(t *testing.T, expected string) {
	t.Helper()
	_, writeErr := io.WriteString(c.input, "print\n")
	actual, err := c.output.ReadString('\n')
	require.NoError(t, errors.Join(writeErr, err), c.command.Args)
	require.Equal(t, expected+configOutput+"\n", actual, c.command.Args)
}

func (c *container) stopContainer() error {
	_, err := io.WriteString(c.input, "exit\n")
	return errors.Join(err, c.command.Wait())
}
