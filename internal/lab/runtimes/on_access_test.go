package runtimes_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/object"
)

func (f *fixture) killVerifiers() (killedCount int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if arguments, _ := os.ReadFile(path); strings.HasPrefix(string(arguments), "wisp-verifier\x00") && strings.Contains(string(arguments), f.directory+"/") {
			processID, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			if unix.Kill(processID, unix.SIGKILL) == nil { // Otherwise the process has exited.
				killedCount++
			}
		}
	}
	return killedCount
}

// readFile makes a container of startFileReader print a file.
func (c *container) readFile(t *testing.T, path string) string {
	_, err := c.input.Write([]byte(path + "\n"))
	require.NoError(t, err)
	line, err := c.output.ReadString('\n')
	require.NoError(t, err)
	return strings.TrimSpace(line)
}

// startFileReader uses only builtins, which need no lookup.
func (f *fixture) startFileReader(name string) *container {
	const script = `while read path && [ "$path" != exit ]; do content=unreadable; read content <$path; echo $content; done`
	return f.startContainer("ctr run", "--rm", "--snapshotter", "wisp", containerdName, name, "/bin/busybox", "sh", "-c", script)
}

func TestContainerdVerifiesOnAccessWithoutTheAgent(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	t.Cleanup(func() { f.killVerifiers() }) // At its exit, a verifier would write to the directory that is being removed.
	newBusyboxImage(t, storetest.NewImage("intact", "corrupt", "later"), "first").MakeReady(t, f.store, reference, 1)
	f.startDaemon("containerd")
	agent := f.startAgent("--verify-on-access")
	f.waitForStart("first")
	running := f.startFileReader("running")
	require.Equal(t, "first", running.readFile(t, "/version"))

	killDaemon(agent)
	storetest.CorruptObject(t, f.store, object.ComputeDigest([]byte("corrupt")), true)
	require.Equal(t, "intact", running.readFile(t, "/intact"))
	require.Equal(t, "unreadable", running.readFile(t, "/corrupt"))

	f.startAgent("--verify-on-access")
	f.waitForStart("first")
	require.NotZero(t, f.killVerifiers())
	require.Equal(t, "unreadable", running.readFile(t, "/later"))
	f.waitForStart("first") // The agent replaces the mount whose verifier is dead.
}
