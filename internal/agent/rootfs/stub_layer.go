package rootfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/containerd/containerd/v2/core/mount"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/rootfs/stubimage"
	"github.com/wisp-registry/wisp/internal/manifest"
)

// stubLayer is an open file that stubimage.Write has written, and that matches its record.
type stubLayer struct {
	file   *os.File
	record stubRecord
}

// stubRecord describes a stub image.
type stubRecord struct {
	// Checksum is the XXH64 of the layer's name and the file's content.
	Checksum uint64 `json:"checksum_xxh64"`
	// OmitsXattrs means that omitsXattrs holds for an entry.
	OmitsXattrs bool `json:"omits_xattrs"`
	// XattrKinds has the elements of optionalXattrKinds that the stubs use.
	XattrKinds []string `json:"xattr_kinds"`
}

// optionalXattrKinds has one name for each namespace that a kernel's ext4 may lack.
var optionalXattrKinds = []string{"security.capability", "system.posix_acl_access"}

func newStubChecksum(layerName string) *xxhash.Digest {
	checksum := xxhash.New()
	_, _ = checksum.WriteString(layerName) // A hash accepts every write.
	return checksum
}

// writeStubLayer writes entries to the empty file.
func writeStubLayer(file *os.File, layerName string, entries []manifest.Entry) (stubLayer, error) {
	checksum := newStubChecksum(layerName)
	if err := stubimage.Write(io.MultiWriter(writebackWriter{file}, checksum), entries); err != nil {
		return stubLayer{}, err
	}

	record := stubRecord{Checksum: checksum.Sum64()}
	for index := range entries {
		record.OmitsXattrs = record.OmitsXattrs || omitsXattrs(&entries[index])
		for _, xattr := range stubimage.SelectXattrs(&entries[index]) {
			record.addXattrKind(xattr.Name)
		}
	}
	return stubLayer{file, record}, nil
}

func (r *stubRecord) addXattrKind(name string) {
	namespace, _, _ := strings.Cut(name, ".")
	for _, kind := range optionalXattrKinds {
		if strings.HasPrefix(kind, namespace) && !slices.Contains(r.XattrKinds, kind) {
			r.XattrKinds = append(r.XattrKinds, kind)
		}
	}
}

// writebackWriter waits for the disk after each write, so that another program's fsync never waits for more than one.
type writebackWriter struct{ file *os.File }

func (w writebackWriter) Write(data []byte) (count int, err error) {
	const maxDirtySize = 1 << 20
	for chunk := range slices.Chunk(data, maxDirtySize) {
		if _, err := w.file.Write(chunk); err != nil {
			return count, err
		}
		if err := unix.SyncFileRange(int(w.file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT); err != nil {
			return count, os.NewSyscallError("sync_file_range", err)
		}
		count += len(chunk)
	}
	return count, nil
}

// createMemoryLayer returns a layer of entries whose file is in memory, and is called name.
func createMemoryLayer(name string, entries []manifest.Entry) (stubLayer, error) {
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return stubLayer{}, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), name)
	layer, err := writeStubLayer(file, name, entries)
	if err != nil {
		return stubLayer{}, errors.Join(err, file.Close())
	}
	return layer, nil
}

// mountOn mounts the layer through a loop device, which the kernel detaches when the mount's last user ends.
func (l stubLayer) mountOn(mountPoint string) error {
	device, err := mount.SetupLoop(getDescriptorPath(l.file), mount.LoopParams{Readonly: true, Autoclear: true})
	if err != nil {
		return err
	}
	defer device.Close()
	if err := unix.Mount(device.Name(), mountPoint, "ext4", unix.MS_RDONLY, ""); err != nil {
		return fmt.Errorf("mount %s (needs CONFIG_EXT4_FS): %w", device.Name(), err)
	}

	for _, kind := range l.record.XattrKinds {
		if _, err := unix.Getxattr(mountPoint, kind, nil); errors.Is(err, unix.EOPNOTSUPP) {
			return errors.Join(fmt.Errorf("the kernel's ext4 does not support xattrs such as %s", kind), unix.Unmount(mountPoint, unix.MNT_DETACH))
		}
	}
	return nil
}
