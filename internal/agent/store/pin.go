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

// PinnedImage is an image that no process collects.
type PinnedImage struct {
	Image Image
	// Manifest is nil except in a result of OpenImage.
	Manifest  *manifest.Manifest
	reference string
	pin       *os.File
}

// Close releases the pin.
func (p *PinnedImage) Close() error { return p.pin.Close() }

// GetPinFile returns the file that holds the pin. A child process that inherits it keeps the pin after Close.
func (p *PinnedImage) GetPinFile() *os.File { return p.pin }

// OpenImage is PinImage, and also loads the manifest.
func (s *Store) OpenImage(ctx context.Context, reference string) (*PinnedImage, error) {
	pinned, err := s.PinImage(ctx, reference)
	if err != nil {
		return nil, err
	}
	if pinned.Manifest, err = (manifest.Loader{Source: s}).Load(ctx, pinned.Image.Manifest); err != nil {
		return nil, errors.Join(s.reportUnusableImage(pinned, err), pinned.Close())
	}
	return pinned, nil
}

// PinImage calls PinUnverifiedImage and VerifyPinnedImage.
func (s *Store) PinImage(ctx context.Context, reference string) (*PinnedImage, error) {
	pinned, err := s.PinUnverifiedImage(reference)
	if err != nil {
		return nil, err
	}
	if err := s.VerifyPinnedImage(ctx, pinned); err != nil {
		return nil, errors.Join(err, pinned.Close())
	}
	return pinned, nil
}

// VerifyPinnedImage checks that every object of an image is present, and either is unchanged since it was hashed during this
// mount of the filesystem, or is rehashed. A paused agent cannot block it. The error wraps ErrIncomplete where that applies.
func (s *Store) VerifyPinnedImage(ctx context.Context, pinned *PinnedImage) error {
	// A seal does not replace this check, because it does not show a write that follows "chattr -i".
	missing, err := s.checkImageFiles(ctx, pinned.Image.Manifest, sweepForStart)
	if err == nil && len(missing) > 0 {
		err = fmt.Errorf("%w: %s (%d missing, corrupt or unreadable in total)", object.ErrNotFound, missing[0], len(missing))
	}
	if err != nil {
		return s.reportUnusableImage(pinned, err)
	}
	return nil
}

// reportUnusableImage requests a repair if cause wraps object.ErrNotFound, and returns the error for the caller.
func (s *Store) reportUnusableImage(pinned *PinnedImage, cause error) error {
	if errors.Is(cause, object.ErrNotFound) {
		s.requestRecheck()
		cause = fmt.Errorf("%w: %w; repair it with \"wisp verify\"", ErrIncomplete, cause)
	}
	return fmt.Errorf("open image %s: %w", pinned.reference, cause)
}

// PinUnverifiedImage pins the image that reference names, without waiting for a lock. The error wraps ErrImageNotFound where
// that applies. It creates the pin and then rereads the state. Collect writes the state and then rereads the pins. So either
// Collect sees the pin, or this function sees that the image was removed.
func (s *Store) PinUnverifiedImage(reference string) (*PinnedImage, error) {
	image, err := s.ResolveImage(reference)
	for err == nil {
		pinned := &PinnedImage{Image: image, reference: reference}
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

// listPinnedManifests returns the root digests of the pinned images among records, and those of all instances and published directories.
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

	if current, err := s.readState(); err == nil { // Without a state, no reference starts.
		for _, image := range current.publishedImages {
			if !image.Manifest.IsZero() {
				roots = append(roots, image.Manifest)
			}
		}
	}
	instanceRoots, err := s.ListInstanceManifests() // An instance is created under a pin, so it is listed second.
	return append(roots, instanceRoots...), err
}
