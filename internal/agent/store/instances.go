package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
)

// memoryMarkerPrefix starts the name of a file in the store directory that stands for an instance in memory.
const memoryMarkerPrefix = "instance."

// InstanceDirectories returns the two directories whose entries stand for mounts and containers: one in the data
// directory, and one for when that is full or read-only. An entry named "MANIFEST_HEX-SUFFIX" keeps its image from
// collection without a process. Its creator must hold a pin until the entry exists.
func (s *Store) InstanceDirectories() (onDisk, inMemory string) {
	if s.location != nil {
		return s.location.InstanceDirectory, s.location.MemoryInstanceDirectory
	}
	return FindInstanceDirectories(s.directory)
}

// FindInstanceDirectories is InstanceDirectories for the store in storeDirectory.
func FindInstanceDirectories(storeDirectory string) (onDisk, inMemory string) {
	dataDirectory := filepath.Dir(storeDirectory)
	if resolved, err := filepath.EvalSymlinks(dataDirectory); err == nil {
		dataDirectory = resolved
	}
	return filepath.Join(dataDirectory, "instances.v2"), "/run/wisp-instances/" + object.ComputeDigest([]byte(dataDirectory)).Hex()[:16]
}

// FormerInstanceDirectory returns the directory with the instances of releases 1 and 2. Release 3 stores only symlinks there.
func (s *Store) FormerInstanceDirectory() string {
	onDisk, _ := s.InstanceDirectories()
	return filepath.Join(filepath.Dir(onDisk), "instances")
}

// ListInstances returns the paths of the instances in InstanceDirectories and FormerInstanceDirectory.
func (s *Store) ListInstances() ([]string, error) {
	var paths []string
	onDisk, inMemory := s.InstanceDirectories()
	for _, directory := range []string{onDisk, inMemory, s.FormerInstanceDirectory()} {
		entries, err := os.ReadDir(directory)
		// An instance in memory also has a marker or a mount pin. One on the disk has only its entry.
		hasOtherEvidence := directory == inMemory && errors.Is(err, fs.ErrPermission)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !hasOtherEvidence {
			return nil, err
		}
		for _, entry := range entries {
			if entry.Type() != fs.ModeSymlink {
				paths = append(paths, filepath.Join(directory, entry.Name()))
			}
		}
	}
	return paths, nil
}

// MarkMemoryInstance shows the existing instance at path to processes that have another /run, or another path of the
// data directory. The marker is a hardlink, because that needs no inode and no block.
func (s *Store) MarkMemoryInstance(path string) error {
	if _, err := readKernelBootID(); err != nil {
		return err // Other processes would take the marker for one of an earlier boot.
	}
	return os.Link(s.getPath(updateLockFile), s.getPath(s.formatMemoryMarkerPrefix()+filepath.Base(path)))
}

// formatMemoryMarkerPrefix identifies this boot, and the directory of instances in memory that this process sees.
func (s *Store) formatMemoryMarkerPrefix() string {
	_, inMemory := s.InstanceDirectories()
	return memoryMarkerPrefix + readBootID() + "." + formatInodeID(inMemory) + "."
}

// PruneMemoryMarkers removes the markers of instances that are known to have ended, and returns the other instances' names.
func (s *Store) PruneMemoryMarkers() (instanceNames []string, err error) {
	_, bootIDErr := readKernelBootID()
	names, err := s.listNames(".")
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, memoryMarkerPrefix) }) {
		hasEnded := bootIDErr == nil && !strings.HasPrefix(name, memoryMarkerPrefix+readBootID())
		if instanceName, isVisible := strings.CutPrefix(name, s.formatMemoryMarkerPrefix()); isVisible {
			_, inMemory := s.InstanceDirectories()
			_, err := os.Lstat(filepath.Join(inMemory, instanceName))
			hasEnded = errors.Is(err, fs.ErrNotExist)
		}

		if hasEnded {
			_ = os.Remove(s.getPath(name)) // The disk may be read-only.
		} else {
			instanceNames = append(instanceNames, filepath.Ext(name)[1:])
		}
	}
	return instanceNames, err
}

// ListInstanceManifests returns the root digests of the images of all mounts and containers.
func (s *Store) ListInstanceManifests() ([]object.Digest, error) {
	paths, listErr := s.ListInstances()
	markedNames, markerErr := s.PruneMemoryMarkers()
	var roots []object.Digest
	for _, path := range append(paths, markedNames...) {
		if root, err := parseInstanceManifest(path); err == nil {
			roots = append(roots, root)
		}
	}
	return roots, errors.Join(listErr, markerErr)
}

// ListRequiredManifests returns the root digests of the images that are in use, or that a start or a rollback may
// select without a download.
func (s *Store) ListRequiredManifests() ([]object.Digest, error) {
	current, err := s.readState()
	if err != nil {
		return nil, err
	}
	roots, err := s.listPinnedManifests(current.Manifests)
	for _, existing := range current.Pointers {
		roots = append(roots, existing.Current.Manifest, existing.Active.Manifest, existing.Fallback.Manifest)
	}
	for _, record := range current.Manifests {
		if slices.Contains(current.RetainedVersions, record.Version) {
			roots = append(roots, record.Manifest)
		}
	}
	return roots, err
}

// GetConfiguredMinFreeBytes returns Limits.MinFreeBytes, or zero if that is the default or cannot be read.
func (s *Store) GetConfiguredMinFreeBytes() int64 {
	if current, err := s.readState(); err == nil && current.Limits.MinFreeBytes != nil {
		return *current.Limits.MinFreeBytes
	}
	return 0
}
