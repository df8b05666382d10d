package store

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// ListActiveImages is like ListImages, but returns the image that each reference starts, unless it is unsigned.
func (s *Store) ListActiveImages(ctx context.Context) ([]Image, error) {
	current, err := s.readCheckedState(ctx)
	if err != nil {
		return nil, err
	}
	var images []Image
	for _, reference := range slices.Sorted(maps.Keys(current.Pointers)) {
		if active := current.getStartImage(reference); current.isComplete(active) && !current.isUnsigned(active) {
			images = append(images, active)
		}
	}
	return images, nil
}

// GetPlatform returns the platform of image, as "os/architecture[/variant]".
func (s *Store) GetPlatform(ctx context.Context, image Image) (string, error) {
	version, err := manifest.LoadVersion(ctx, s, image.Version)
	if err != nil {
		return "", err
	}
	for _, candidate := range version.Platforms {
		if candidate.Manifest == image.Manifest {
			return candidate.Platform, nil
		}
	}
	return "", fmt.Errorf("version %s does not contain manifest %s", image.Version, image.Manifest)
}

// SetRetainedVersions durably replaces the versions that collection keeps for a container runtime. Unlike a
// pin, this outlasts a reboot, as a stopped container does. It waits for a running collection.
func (s *Store) SetRetainedVersions(versions []object.Digest) error {
	lock, err := s.lockObjects(unix.LOCK_SH)
	if err != nil {
		return err
	}
	defer lock.Close()
	return s.updateState(func(current *state) (isModified bool) {
		isModified, current.RetainedVersions = !slices.Equal(current.RetainedVersions, versions), versions
		return isModified
	})
}

// ClearRetainedVersions is SetRetainedVersions without versions, but takes no lock if none is retained, as on most robots.
func (s *Store) ClearRetainedVersions() error {
	if current, err := s.readState(); err != nil || len(current.RetainedVersions) == 0 {
		return err
	}
	return s.SetRetainedVersions(nil)
}

// GetQuarantineStamp returns a value that changes when an object is quarantined or replaced. A mount that was created
// before such a change may still refer to the corrupt inode, even after a repair.
func (s *Store) GetQuarantineStamp() (string, error) {
	info, err := os.Stat(s.getPath(quarantineDirectory))
	if err != nil {
		return "", err
	}
	inMemory, _ := s.statMemoryMarkers(s.getMemoryMarkerPath(quarantineDirectory)) // It is normally absent.
	return fmt.Sprintf("%d.%d", info.ModTime().UnixNano(), inMemory.Mtim.Nano()), nil
}

// AdvanceQuarantineStamp changes the result of GetQuarantineStamp, so that no existing mount is used for a new container.
func (s *Store) AdvanceQuarantineStamp() error {
	return s.createMarker(quarantineDirectory, rand.Text())
}
