package store

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/wisp-registry/wisp/internal/object"
)

// FormatMountPin returns the text that, in the source of a mount or the name of a loop device's backing file, keeps the
// image with the given root digest from collection. It needs neither a write nor a process. A source binds only
// collectors that see a process with that mount.
func (s *Store) FormatMountPin(root object.Digest) string {
	return s.formatMountPinPrefix() + root.Hex()
}

func (s *Store) formatMountPinPrefix() string { return "pin." + formatInodeID(s.directory) + "." }

// HasMountPin reports whether a mount or loop device has a result of FormatMountPin. It needs no state file.
func (s *Store) HasMountPin() bool {
	return bytes.Contains(readMountPinSources(), []byte(s.formatMountPinPrefix()))
}

func readMountPinSources() []byte {
	return bytes.Join(append(readMountTables(), readBackingFileNames()...), []byte("\n"))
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

func (s *Store) findMountPins(records []manifestRecord) (roots []object.Digest) {
	if len(records) == 0 {
		return nil
	}
	sources := readMountPinSources()
	for _, record := range records {
		if bytes.Contains(sources, []byte(s.FormatMountPin(record.Manifest))) {
			roots = append(roots, record.Manifest)
		}
	}
	return roots
}

// readBackingFileNames returns the paths of the backing files of all loop devices, which no namespace hides.
func readBackingFileNames() (names [][]byte) {
	paths, _ := filepath.Glob("/sys/block/loop*/loop/backing_file") // It fails only for a malformed pattern.
	for _, path := range paths {
		name, _ := os.ReadFile(path) // It fails if the device has been detached.
		names = append(names, name)
	}
	return names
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
