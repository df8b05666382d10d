package rootfs_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/testenv"
)

func TestKnownIssueWriteSeparatesAHardlink(t *testing.T) {
	t.Parallel()
	image := buildBusyboxImage(t, `{}`)
	for _, path := range []string{"link-a", "link-b"} {
		image.AddFile(manifest.Entry{Path: path, Mode: 0o644, HardlinkGroup: "inode"}, "original")
	}

	actual := newFixture(t, image).getRunOutput(t, "--", "sh", "-c", "test /link-a -ef /link-b && echo changed > /link-a && cat /link-b")
	testenv.ExpectFailure(t, actual == "changed\n", "content of the other link:", actual)
}

func TestKnownIssueMountOnExt4OmitsALargeXattr(t *testing.T) {
	t.Parallel()
	const xattrSize = 8000
	image := storetest.NewImage()
	image.AddFile(manifest.Entry{Path: "file", Mode: 0o644, Xattrs: buildXattrs("user.large", strings.Repeat("x", xattrSize))}, "content")
	mountPoint := newFixtureAt(t, testenv.CreateLoopFilesystem(t, "32M").MountPoint, image).mountImage(t, rootfs.MountOptions{})
	require.Equal(t, "content", readText(t, mountPoint, "file"))

	size, err := unix.Getxattr(filepath.Join(mountPoint, "file"), "user.large", nil)
	testenv.ExpectFailure(t, size == xattrSize, "getxattr:", err)
}
