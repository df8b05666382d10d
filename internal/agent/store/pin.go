package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// PinnedImage is a verified image that no process collects.
type PinnedImage struct {
	Image    Image
	Manifest *manifest.Manifest
	// PinFile is a locked, initially empty file whose content the caller may write by path. The pin lasts
	// as long as any reference to this open file, including that of a loop device.
	PinFile *os.File
}

// Close releases this process's reference to the pin. ListPins removes the files of released pins.
func (p *PinnedImage) Close() error { return p.PinFile.Close() }

// OpenImage pins the image that reference names and verifies it: every object is present, and either
// has an unchanged inode since it was last hashed or is rehashed now. It waits for no lock, so a paused
// agent cannot block it. The error wraps ErrImageNotFound or ErrIncomplete where they apply.
func (s *Store) OpenImage(ctx context.Context, reference string) (*PinnedImage, error) {
	return s.PrepareImage(ctx, reference, func(*PinnedImage) error { return nil })
}

// PrepareImage is OpenImage that calls prepare while it verifies the files. prepare must not use their content.
func (s *Store) PrepareImage(ctx context.Context, reference string, prepare func(*PinnedImage) error) (*PinnedImage, error) {
	pinned, err := s.pinImage(reference)
	if err != nil {
		return nil, err
	}
	if pinned.Manifest, err = (manifest.Loader{Source: s}).Load(ctx, pinned.Image.Manifest); err == nil {
		var group errgroup.Group
		group.Go(func() error { return prepare(pinned) })
		err = errors.Join(s.verifyFiles(ctx, pinned.Manifest), group.Wait())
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

func (s *Store) verifyFiles(ctx context.Context, image *manifest.Manifest) error {
	isRecorded := s.readFingerprints()
	result, err := s.checkObjects(ctx, object.ListDigests(image.Objects()), func(digest object.Digest, stat *unix.Stat_t) bool {
		return isRecorded[computeFingerprint(digest, stat)]
	}, readFromCache)
	if err != nil {
		return err
	}
	s.recordFingerprints(result.fingerprints)
	if len(result.missing) > 0 {
		return fmt.Errorf("%w: %s (%d missing, corrupt or unreadable in total)", object.ErrNotFound, result.missing[0], len(result.missing))
	}
	return nil
}

// pinImage creates the pin and then rereads the state. Collect writes the state and then rereads the
// pins. So either Collect sees the pin, or pinImage sees that the image was removed.
func (s *Store) pinImage(reference string) (*PinnedImage, error) {
	image, err := s.resolveImage(reference)
	for err == nil {
		pinned := &PinnedImage{Image: image}
		pinned.PinFile, err = createLockedEntry(s.getPath(pinDirectory, image.Manifest.Hex()+"-"), createPinFile)
		if err != nil {
			return nil, fmt.Errorf("pin image %s: %w", reference, err)
		}
		if image, err = s.resolveImage(reference); image == pinned.Image {
			return pinned, nil
		}
		err = errors.Join(err, pinned.Close())
	}
	return nil, err
}

func (s *Store) resolveImage(reference string) (Image, error) {
	current, err := s.readState()
	if err != nil {
		return Image{}, err
	}
	return current.resolveImage(reference)
}

func createPinFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Chmod(sharedFileMode), file.Close())
}

// ListPins returns the base name of every PinFile that is still open, and removes the other pin files.
func (s *Store) ListPins() ([]string, error) { return s.pruneUnlockedEntries(pinDirectory) }

func (s *Store) listPinnedManifests() ([]object.Digest, error) {
	names, err := s.ListPins()
	roots, instanceErr := s.listInstanceManifests() // An instance is created under a pin, so it is listed second.
	err = errors.Join(err, instanceErr)
	for _, name := range names {
		encoded, _, _ := strings.Cut(name, "-")
		if root, err := parseHexDigest(encoded); err == nil {
			roots = append(roots, root)
		}
	}
	return roots, err
}
