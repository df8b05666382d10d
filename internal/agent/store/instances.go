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

// InstanceDirectories returns the two directories whose entries stand for mounts and containers: one in the data
// directory, and one for when that is full or read-only. An entry named "MANIFEST_HEX-SUFFIX" keeps its image from
// collection without a process. Its creator must hold a pin until the entry exists.
func (s *Store) InstanceDirectories() (onDisk, inMemory string) {
	dataDirectory := filepath.Dir(s.directory)
	if resolved, err := filepath.EvalSymlinks(dataDirectory); err == nil {
		dataDirectory = resolved
	}
	return filepath.Join(dataDirectory, "instances"), "/run/wisp-instances/" + object.ComputeDigest([]byte(dataDirectory)).Hex()[:16]
}

// ListInstances returns the paths of the entries of InstanceDirectories.
func (s *Store) ListInstances() ([]string, error) {
	var paths []string
	onDisk, inMemory := s.InstanceDirectories()
	for _, directory := range []string{onDisk, inMemory} {
		entries, err := os.ReadDir(directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
		for _, entry := range entries {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, nil
}

func (s *Store) listInstanceManifests() ([]object.Digest, error) {
	paths, err := s.ListInstances()
	var roots []object.Digest
	for _, path := range paths {
		encoded, _, _ := strings.Cut(filepath.Base(path), "-")
		if root, err := parseHexDigest(encoded); err == nil {
			roots = append(roots, root)
		}
	}
	return roots, err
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
