package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// PinnedImage is a verified image that no process collects.
type PinnedImage struct {
	Image Image
	// Manifest is nil in a result of PinImage.
	Manifest *manifest.Manifest
	pin      *os.File
}

// Close releases the pin.
func (p *PinnedImage) Close() error { return p.pin.Close() }

// GetPinFile returns the file that holds the pin. A child process that inherits it keeps the pin after Close.
func (p *PinnedImage) GetPinFile() *os.File { return p.pin }

// OpenImage pins the image that reference names and verifies it: every object is present, and either
// is unchanged since it was hashed during this mount of the filesystem, or is rehashed. It waits for no lock, so a paused
// agent cannot block it. The error wraps ErrImageNotFound or ErrIncomplete where they apply.
func (s *Store) OpenImage(ctx context.Context, reference string) (*PinnedImage, error) {
	pinned, err := s.pinImage(reference)
	if err != nil {
		return nil, err
	}

	// A seal does not replace this check, because it does not show a write that follows "chattr -i".
	if pinned.Manifest, err = (manifest.Loader{Source: s}).Load(ctx, pinned.Image.Manifest); err == nil {
		err = s.verifyFiles(ctx, pinned.Manifest)
	}
	if errors.Is(err, object.ErrNotFound) {
		s.requestRecheck()
		err = fmt.Errorf("%w: %w; repair it with \"wisp verify\"", ErrIncomplete, err)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open image %s: %w", reference, err), pinned.Close())
	}
	return pinned, nil
}

// PinImage is OpenImage for a caller that must not keep the manifest in memory.
func (s *Store) PinImage(ctx context.Context, reference string) (*PinnedImage, error) {
	pinned, err := s.OpenImage(ctx, reference)
	if err == nil {
		pinned.Manifest = nil
	}
	return pinned, err
}

func (s *Store) verifyFiles(ctx context.Context, image *manifest.Manifest) error {
	missing, err := s.checkFingerprints(ctx, object.ListDigests(image.Objects()))
	if err == nil && len(missing) > 0 {
		return fmt.Errorf("%w: %s (%d missing, corrupt or unreadable in total)", object.ErrNotFound, missing[0], len(missing))
	}
	return err
}

// pinImage creates the pin and then rereads the state. Collect writes the state and then rereads the
// pins. So either Collect sees the pin, or pinImage sees that the image was removed.
func (s *Store) pinImage(reference string) (*PinnedImage, error) {
	image, err := s.ResolveImage(reference)
	for err == nil {
		pinned := &PinnedImage{Image: image}
		if pinned.pin, err = s.createPin(image.Manifest); err != nil {
			return nil, fmt.Errorf("pin image %s: %w", reference, err)
		}
		if image, err = s.ResolveImage(reference); image == pinned.Image {
			return pinned, nil
		}
		err = errors.Join(err, pinned.Close())
	}
	return nil, err
}

// ResolveImage returns the image that OpenImage would open, without verifying it.
func (s *Store) ResolveImage(reference string) (Image, error) {
	current, err := s.readState()
	if err != nil {
		return Image{}, err
	}
	return current.resolveImage(reference)
}

// A pin is a read lock on one byte of the store directory, at an offset that the manifest's digest selects. It needs
// no write, so it works on a full or read-only disk, and it ends with its process.
func describePinLock(root object.Digest, lockType int16) *unix.Flock_t {
	return &unix.Flock_t{Type: lockType, Start: int64(binary.LittleEndian.Uint64(root[:]) >> 2), Len: 1}
}

func (s *Store) createPin(root object.Digest) (*os.File, error) {
	directory, err := openUnpolled(s.directory)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(directory.Fd(), unix.F_OFD_SETLK, describePinLock(root, unix.F_RDLCK)); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// listPinnedManifests returns the root digests of the pinned images among records, and those of all instances.
func (s *Store) listPinnedManifests(records []manifestRecord) (roots []object.Digest, err error) {
	directory, err := openUnpolled(s.directory)
	if err != nil {
		return nil, err
	}
	defer directory.Close()

	for _, record := range records {
		lock := describePinLock(record.Manifest, unix.F_WRLCK)
		if err := unix.FcntlFlock(directory.Fd(), unix.F_OFD_GETLK, lock); err != nil {
			return nil, fmt.Errorf("test the pin of manifest %s: %w", record.Manifest, err)
		}
		if lock.Type != unix.F_UNLCK {
			roots = append(roots, record.Manifest)
		}
	}

	instanceRoots, err := s.ListInstanceManifests() // An instance is created under a pin, so it is listed second.
	return append(roots, instanceRoots...), err
}
