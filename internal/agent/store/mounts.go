package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/object"
)

const blockDeviceDirectory = "/sys/block"

var invisibleMountsWarning sync.Once

// FormatMountPin returns the text that, in the source of a mount or the name of a loop device's backing file, keeps the
// image with the given root digest from collection. It needs neither a write nor a process. A source binds only
// collectors that see a process with that mount.
func (s *Store) FormatMountPin(root object.Digest) string {
	return s.formatMountPinPrefix() + root.Hex()
}

func (s *Store) formatMountPinPrefix() string { return "pin." + formatInodeID(s.directory) + "." }

// HasMountPin reports whether a mount or loop device has a result of FormatMountPin. It needs no state file.
func (s *Store) HasMountPin() (bool, error) {
	sources, err := readMountPinSources()
	return bytes.Contains(sources, []byte(s.formatMountPinPrefix())), err
}

// readMountPinSources fails if a mount may be invisible to this process.
func readMountPinSources() ([]byte, error) {
	names, err := readBackingFileNames()
	if err != nil {
		return nil, fmt.Errorf("cannot tell which images are mounted; make %s readable for this process: %w", blockDeviceDirectory, err)
	}
	return bytes.Join(append(readMountTables(), names...), []byte("\n")), nil
}

// ListMountPins returns the root digests of the held images that have a mount or loop device with the result of FormatMountPin.
// It reads every mount table, so callers use it only before a deletion.
func (s *Store) ListMountPins() ([]object.Digest, error) {
	current, err := s.readState()
	if err != nil {
		return nil, err
	}
	return s.findMountPins(current.Manifests), nil
}

// findMountPins returns the root digests of the records that may be mounted.
func (s *Store) findMountPins(records []manifestRecord) (roots []object.Digest) {
	if len(records) == 0 {
		return nil
	}
	sources, err := readMountPinSources()
	if err != nil {
		invisibleMountsWarning.Do(func() { slog.Warn("no image is deleted", "error", err) })
	}
	for _, record := range records {
		if err != nil || bytes.Contains(sources, []byte(s.FormatMountPin(record.Manifest))) {
			roots = append(roots, record.Manifest)
		}
	}
	return roots
}

// readBackingFileNames returns the paths of the backing files of all loop devices, which no namespace hides.
func readBackingFileNames() (names [][]byte, err error) {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(blockDeviceDirectory, &filesystem); err != nil {
		return nil, os.NewSyscallError("statfs", err)
	}
	if filesystem.Type != unix.SYSFS_MAGIC {
		return nil, errors.New("another filesystem hides it")
	}
	devices, err := os.ReadDir(blockDeviceDirectory)
	if err != nil {
		return nil, err
	}

	for _, device := range devices {
		if !strings.HasPrefix(device.Name(), "loop") {
			continue
		}
		name, err := os.ReadFile(filepath.Join(blockDeviceDirectory, device.Name(), "loop/backing_file"))
		isDetached := errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENODEV)
		if err != nil && !isDetached {
			return nil, err
		}
		names = append(names, name)
	}
	return names, nil
}

// readMountTables returns the mountinfo of one process for each mount namespace and root directory.
func readMountTables() (tables [][]byte) {
	isRead := map[[2]string]bool{}
	processes, _ := filepath.Glob("/proc/[0-9]*") // It fails only for a malformed pattern.
	for _, process := range processes {
		namespace, _ := os.Readlink(process + "/ns/mnt") // Without root, both links of another user's process are unreadable.
		root, _ := os.Readlink(process + "/root")
		if view := [2]string{namespace, root}; !isRead[view] {
			if table, err := os.ReadFile(process + "/mountinfo"); err == nil {
				tables, isRead[view] = append(tables, table), namespace != ""
			}
		}
	}
	return tables
}
