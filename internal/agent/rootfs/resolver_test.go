package rootfs_test

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
)

func TestContainerOnAReadOnlyDiskGetsANewResolver(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/etc/resolv.conf"); err != nil {
		t.Skip("the machine has no file to mount over:", err)
	}
	const resolver = "nameserver 127.0.0.1\n"
	disk, hostPath := testenv.CreateLoopFilesystem(t, "32M"), filepath.Join(t.TempDir(), "resolv.conf")
	require.NoError(t, os.WriteFile(hostPath, nil, 0o644))
	run := newFixtureAt(t, disk.MountPoint, buildBusyboxImage(t, `{}`)).
		newRunCommand(t, "--network", "host", "--read-only", "--", "sh", "-c", "echo started; for attempt in 1 2 3 4 5 6 7 8 9 10; do sleep 1; grep nameserver /etc/resolv.conf && break; done; echo ended")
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
	require.Contains(t, string(actual), resolver)
}

func TestVolumeDoesNotHideASymlinkedResolvConf(t *testing.T) {
	t.Parallel()
	image, volumeDirectory := buildBusyboxImage(t, `{}`), t.TempDir()
	image.AddEntry(manifest.Entry{Path: "etc/resolv.conf", Type: manifest.TypeSymlink, Mode: 0o777, LinkTarget: "/network/resolv.conf"})
	image.AddFile(manifest.Entry{Path: "network/resolv.conf", Mode: 0o644}, "# image\n")
	require.NoError(t, os.WriteFile(filepath.Join(volumeDirectory, "resolv.conf"), []byte("# volume\n"), 0o644))
	f := newFixture(t, image)
	expected := f.getRunOutput(t, "--network", "host", "--", "cat", "/etc/resolv.conf")
	require.NotEqual(t, "# image\n", expected)

	actual := f.getRunOutput(t, "--network", "host", "--volume", volumeDirectory+":/network", "--", "cat", "/etc/resolv.conf")
	require.Equal(t, expected, actual)
}
