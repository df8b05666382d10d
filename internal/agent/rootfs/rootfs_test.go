package rootfs_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/base/treediff"
	"github.com/wisp-registry/wisp/internal/manifest"
)

const (
	reference = "robot:stable"
	// netRawCapability is the security.capability value of cap_net_raw=ep.
	netRawCapability = "\x01\x00\x00\x02\x00\x20\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	// namedUserACL is user::rwx,user:1000:r--,group::r-x,mask::r-x,other::---, which implies mode 0750.
	namedUserACL = "\x02\x00\x00\x00" + "\x01\x00\x07\x00\xff\xff\xff\xff" + "\x02\x00\x04\x00\xe8\x03\x00\x00" +
		"\x04\x00\x05\x00\xff\xff\xff\xff" + "\x10\x00\x05\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff"
)

// fixture is a data directory in which reference is ready.
type fixture struct {
	*rootfs.Manager
	dataDirectory string
	store         *store.Store
}

func newFixture(t testing.TB, image *storetest.Image) *fixture {
	return newFixtureAt(t, filepath.Join(t.TempDir(), `data, with: separators\`), image)
}

func newFixtureAt(t testing.TB, dataDirectory string, image *storetest.Image) *fixture {
	imageStore, err := store.Open(dataDirectory)
	require.NoError(t, err)
	image.MakeReady(t, imageStore, reference, 1)
	manager, err := rootfs.NewManager(dataDirectory)
	require.NoError(t, err)
	return &fixture{Manager: manager, dataDirectory: dataDirectory, store: imageStore}
}

func (f *fixture) mountImage(t testing.TB, options rootfs.MountOptions) string {
	testenv.RequireRoot(t)
	mountPoint := filepath.Join(t.TempDir(), "mount point")
	_, err := f.Mount(t.Context(), reference, mountPoint, options)
	require.NoError(t, err)
	t.Cleanup(func() {
		// EBUSY is transient: see testenv.UnmountWhenIdle. Unmount returns another error if the test has unmounted.
		testenv.WaitUntil(t, func() bool { return !errors.Is(f.Unmount(mountPoint), syscall.EBUSY) })
	})
	return mountPoint
}

// removeMount also removes mountPoint, which detaches the copies in mount namespaces that other processes created meanwhile.
func (f *fixture) removeMount(t testing.TB, mountPoint string) {
	testenv.UnmountWhenIdle(t, f.Unmount, mountPoint)
	require.NoError(t, os.Remove(mountPoint))
}

func (f *fixture) exportImage(t testing.TB) string {
	directory := filepath.Join(t.TempDir(), "export")
	_, err := f.Export(t.Context(), reference, directory)
	require.NoError(t, err)
	return directory
}

// waitUntilReleased waits until cleanup has removed all instance directories.
func (f *fixture) waitUntilReleased(t *testing.T) {
	require.Eventually(t, func() bool {
		f.RemoveUnusedFiles()
		instances, err := f.store.ListInstances()
		return err == nil && len(instances) == 0
	}, time.Minute, 20*time.Millisecond)
}

// replaceImage makes two newer images ready and collects everything that is not pinned.
func (f *fixture) replaceImage(t *testing.T) {
	storetest.NewImage("second").MakeReady(t, f.store, reference, 2)
	storetest.NewImage("third").MakeReady(t, f.store, reference, 2)
	_, err := f.store.Collect(t.Context(), store.CollectOptions{})
	require.NoError(t, err)
	f.RemoveUnusedFiles()
}

func readText(t testing.TB, elements ...string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(elements...))
	require.NoError(t, err)
	return string(content)
}

func requireEqualTrees(t testing.TB, expectedDirectory, actualDirectory string) {
	t.Helper()
	differences, err := treediff.CompareDirectories(expectedDirectory, actualDirectory)
	require.NoError(t, err)
	// A mount ignores the attributes of the image's root.
	differences = slices.DeleteFunc(differences, func(difference string) bool { return strings.HasPrefix(difference, `".":`) })
	require.Empty(t, strings.Join(differences, "\n"))
}

func buildXattrs(namesAndValues ...string) (xattrs []manifest.Xattr) {
	for index := 0; index < len(namesAndValues); index += 2 {
		xattrs = append(xattrs, manifest.Xattr{Name: namesAndValues[index], Value: namesAndValues[index+1]})
	}
	return xattrs
}

// buildVariedImage returns an image with every file type and attribute.
func buildVariedImage() *storetest.Image {
	image := storetest.NewImage()
	for _, entry := range []manifest.Entry{
		{Path: ".", Type: manifest.TypeDirectory, Mode: 0o751, GID: 7, Xattrs: buildXattrs("user.root", "value")},
		{Path: "tmp", Type: manifest.TypeDirectory, Mode: 0o1777, ModTime: time.Unix(1, 0)},
		{Path: "acl", Type: manifest.TypeDirectory, Mode: 0o2750, GID: 9, Xattrs: buildXattrs("system.posix_acl_default", namedUserACL)},
		{Path: "read-only", Type: manifest.TypeDirectory, Mode: 0o555},
		{Path: "dev/null", Type: manifest.TypeCharDevice, Mode: 0o666, DeviceMajor: 1, DeviceMinor: 3},
		{Path: "dev/disk", Type: manifest.TypeBlockDevice, Mode: 0o600, DeviceMajor: 4000, DeviceMinor: 70000},
		{Path: "dev/fifo", Type: manifest.TypeFIFO, Mode: 0o640},
		{Path: "links/absolute", Type: manifest.TypeSymlink, Mode: 0o777, UID: 5, LinkTarget: "/absent"},
		{Path: "links/parent", Type: manifest.TypeSymlink, Mode: 0o777, LinkTarget: "../../absent"},
		{Path: "links/long", Type: manifest.TypeSymlink, Mode: 0o777, LinkTarget: strings.Repeat("x", 4095)},
	} {
		image.AddEntry(entry)
	}
	for _, entry := range []manifest.Entry{
		{Path: "bin/setuid", Mode: 0o6755, UID: 70000, GID: 80000, ModTime: time.Unix(5_000_000_000, 123456789)},
		{Path: "bin/ping", Mode: 0o755, Xattrs: buildXattrs("security.capability", netRawCapability)},
		{Path: "acl/plain", Mode: 0o644},
		{Path: "acl/extended", Mode: 0o750, Xattrs: buildXattrs("system.posix_acl_access", namedUserACL)},
		{Path: "read-only/xattrs", Mode: 0o444, Xattrs: buildXattrs("trusted.name", "\xff\x00", "user.large", strings.Repeat("v", 3000))},
		{Path: "read-only/hardlink", Mode: 0o644, HardlinkGroup: "inode"},
		{Path: "links/hardlink", Mode: 0o644, HardlinkGroup: "inode"},
		{Path: "names/\xff\xfe not UTF-8\n", Mode: 0o644},
		{Path: "names/+sorts before the dot", Mode: 0o644},
		{Path: "names/" + strings.Repeat("n", 255), Mode: 0o644},
	} {
		image.AddFile(entry, "shared content")
	}
	image.AddFile(manifest.Entry{Path: "empty", Mode: 0o600}, "")
	image.AddFile(manifest.Entry{Path: "sparse", Mode: 0o644}, "data"+strings.Repeat("\x00", 1<<20))
	for index := range 700 {
		image.AddFile(manifest.Entry{Path: fmt.Sprint("large-directory/file-", index), Mode: 0o644}, fmt.Sprint(index%50))
	}
	return image
}

func encodeLayer(t *testing.T, image *storetest.Image) []byte {
	typeFlags := map[manifest.Type]byte{
		manifest.TypeRegular: tar.TypeReg, manifest.TypeDirectory: tar.TypeDir, manifest.TypeSymlink: tar.TypeSymlink,
		manifest.TypeCharDevice: tar.TypeChar, manifest.TypeBlockDevice: tar.TypeBlock, manifest.TypeFIFO: tar.TypeFifo,
	}
	var layer bytes.Buffer
	writer := tar.NewWriter(&layer)
	for _, entry := range image.BuildManifest(t).Entries {
		header := &tar.Header{
			Format: tar.FormatPAX, Typeflag: typeFlags[entry.Type], Name: entry.Path, Linkname: entry.LinkTarget, Size: entry.Size,
			Mode: int64(entry.Mode), Uid: int(entry.UID), Gid: int(entry.GID), ModTime: entry.ModTime,
			Devmajor: int64(entry.DeviceMajor), Devminor: int64(entry.DeviceMinor), PAXRecords: map[string]string{},
		}
		if entry.IsHardlink() {
			header.Typeflag, header.Linkname, header.Size = tar.TypeLink, entry.HardlinkGroup, 0
		}
		for _, xattr := range entry.Xattrs {
			header.PAXRecords["SCHILY.xattr."+xattr.Name] = xattr.Value
		}
		require.NoError(t, writer.WriteHeader(header))
		_, err := writer.Write([]byte(image.Contents[entry.Digest][:header.Size]))
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return layer.Bytes()
}

func unpackWithUmoci(t *testing.T, image *storetest.Image) string {
	umoci, directory := testenv.RequireProgram(t, "umoci"), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "layer.tar"), encodeLayer(t, image), 0o600))
	for _, arguments := range []string{
		"init --layout layout", "new --image layout:tag", "raw add-layer --image layout:tag layer.tar", "unpack --image layout:tag bundle",
	} {
		command := exec.Command(umoci, strings.Fields(arguments)...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "umoci %s: %s", arguments, output)
	}
	return filepath.Join(directory, "bundle", "rootfs")
}

func TestMountAndExportEqualUmociUnpack(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	image := buildVariedImage()
	expectedDirectory, f := unpackWithUmoci(t, image), newFixture(t, image)
	requireEqualTrees(t, expectedDirectory, f.exportImage(t))
	requireEqualTrees(t, expectedDirectory, f.mountImage(t, rootfs.MountOptions{}))
	requireEqualTrees(t, expectedDirectory, f.mountImage(t, rootfs.MountOptions{IsReadOnly: true}))
}
