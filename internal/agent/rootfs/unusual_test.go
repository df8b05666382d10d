package rootfs_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/manifest"
)

func TestImageWithValuesThatLinuxRefusesStarts(t *testing.T) {
	t.Parallel()
	image := buildBusyboxImage(t, `{"Env": ["BINARY=a\u0000b", "MODE=image"]}`)
	image.AddFile(manifest.Entry{Path: "file", Mode: 0o600, Xattrs: buildXattrs("security.capability", "invalid", "system.posix_acl_access", "invalid")}, "content")
	f := newFixture(t, image)

	require.Equal(t, "content", readText(t, f.exportImage(t), "file"))
	require.Contains(t, f.getRunOutput(t, "--", "sh", "-c", "echo $MODE ${BINARY-unset} $(cat /file)"), "image unset content\n")
}

func TestVerificationKeepsBaseWithTheLongestPath(t *testing.T) {
	t.Parallel()
	image := storetest.NewImage()
	image.AddFile(manifest.Entry{Path: strings.Repeat(strings.Repeat("d", 200)+"/", 20) + strings.Repeat("f", 70), Mode: 0o644}, "content")
	f := newFixtureAt(t, t.TempDir(), image)
	f.removeMount(t, f.mountImage(t, rootfs.MountOptions{}))

	require.NoError(t, f.VerifyLayers(t.Context()))
	require.Len(t, f.listTreePaths(t, "base-*/stubs.json"), 1)
}

func TestReadOnlyVolumeCoversTheMountsBelowIt(t *testing.T) {
	t.Parallel()
	f, volume := newFixture(t, buildBusyboxImage(t, `{}`)), t.TempDir()
	for _, name := range []string{"disk", "logs"} {
		mountPoint := filepath.Join(volume, name)
		require.NoError(t, os.Mkdir(mountPoint, 0o755))
		require.NoError(t, unix.Mount("tmpfs", mountPoint, "tmpfs", 0, ""))
		t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
		require.NoError(t, os.WriteFile(filepath.Join(mountPoint, "file"), []byte("host"), 0o644))
	}

	f.getRunOutput(t, "--volume", volume+"/logs:/data/logs", "--volume", volume+":/data:ro", "--",
		"sh", "-c", "echo container > /data/disk/file; cat /data/disk/file > /data/logs/file && echo +container >> /data/logs/file")
	require.Equal(t, "host", readText(t, volume, "disk/file"))
	require.Equal(t, "host+container\n", readText(t, volume, "logs/file"))
}

func TestVolumeAtDevReplacesItsDefaultMounts(t *testing.T) {
	t.Parallel()
	f, volume := newFixture(t, buildBusyboxImage(t, `{}`)), t.TempDir()
	require.NoError(t, unix.Mknod(filepath.Join(volume, "null"), unix.S_IFCHR|0o666, int(unix.Mkdev(1, 3))))
	require.NoError(t, os.Mkdir(filepath.Join(volume, "shm"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(volume, "shm", "segment"), []byte("host"), 0o644))
	require.Equal(t, "host", f.getRunOutput(t, "--volume", volume+":/dev:ro", "--", "cat", "/dev/shm/segment"))
}
