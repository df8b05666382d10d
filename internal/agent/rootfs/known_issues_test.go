package rootfs_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
)

// An agent without root collects the store, but cannot remove layers.
func TestKnownIssueStartsLeaveTheLayersOfCollectedImages(t *testing.T) {
	t.Parallel()
	f := newFixtureAt(t, t.TempDir(), buildBusyboxImage(t, `{}`))
	var treeCounts []int
	for build := range uint64(5) {
		image := buildBusyboxImage(t, `{}`)
		image.AddFile(manifest.Entry{Path: fmt.Sprint("build", build), Mode: 0o644}, "content")
		image.MakeReady(t, f.store, reference, 2+build)
		_, err := f.store.Collect(t.Context(), store.CollectOptions{})
		require.NoError(t, err)
		f.getRunOutput(t, "--", "echo")
		treeCounts = append(treeCounts, len(f.listTreePaths(t, "*")))
	}
	testenv.ExpectFailure(t, treeCounts[4] <= treeCounts[2], "entries of trees/ after each build:", treeCounts)
}

func TestKnownIssueFileWithALongPathCannotBeLinked(t *testing.T) {
	t.Parallel()
	linkFile := func(path string) (mountPoint string, err error) {
		image := storetest.NewImage()
		image.AddFile(manifest.Entry{Path: path, Mode: 0o644}, "content")
		mountPoint = newFixture(t, image).mountImage(t, rootfs.MountOptions{})
		return mountPoint, os.Link(filepath.Join(mountPoint, path), filepath.Join(mountPoint, "link"))
	}
	mountPoint, err := linkFile("directory/file")
	require.NoError(t, err)
	hasMetacopy := slices.ContainsFunc(strings.Split(readText(t, "/proc/self/mounts"), "\n"), func(line string) bool {
		return strings.Contains(line, filepath.Dir(mountPoint)+"/") && strings.Contains(line, "metacopy=on")
	})
	if !hasMetacopy {
		t.Skip("the writable overlay stores no redirects on this machine")
	}

	_, err = linkFile(strings.Repeat("node_modules/", 250) + "file")
	testenv.ExpectFailure(t, err == nil, errors.Unwrap(err))
}

func TestKnownIssueReadOnlyDiskFreezesTheResolverOfAContainer(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/etc/resolv.conf"); err != nil {
		t.Skip("the machine has no file to mount over:", err)
	}
	const resolver = "nameserver 127.0.0.1\n"
	disk, hostPath := testenv.CreateLoopFilesystem(t, "32M"), filepath.Join(t.TempDir(), "resolv.conf")
	require.NoError(t, os.WriteFile(hostPath, nil, 0o644))
	run := newFixtureAt(t, disk.MountPoint, buildBusyboxImage(t, `{}`)).
		newRunCommand(t, "--network", "host", "--read-only", "--", "sh", "-c", "echo started; sleep 3; cat /etc/resolv.conf; echo ended")
	command := exec.CommandContext(t.Context(), "unshare", slices.Concat([]string{"--mount", "sh", "-c", `mount --bind "$0" /etc/resolv.conf && exec "$@"`, hostPath}, run.Args)...)
	command.Stderr = t.Output()
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	output := bufio.NewReader(pipe)
	_, err = output.ReadString('\n')
	require.NoError(t, err)

	disk.MakeReadOnly()
	require.NoError(t, os.WriteFile(hostPath, []byte(resolver), 0o644))
	actual, err := io.ReadAll(output)
	_ = command.Wait() // The cleanup fails on that disk.
	require.NoError(t, err)
	require.Contains(t, string(actual), "ended")
	testenv.ExpectFailure(t, strings.Contains(string(actual), resolver), "/etc/resolv.conf stays empty")
}
