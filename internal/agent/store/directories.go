package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
)

// A reference with a published directory changes in two writes: that of the state, and the rename of the directory's symlink.
// The change of its active image waits for the copy of the files: see Conditions.Files. Between the writes, which a crash or
// "wisp activate" can separate for long, starts use the image that the symlink names. So they never get files of two versions.
// A first image is active at once, and its starts are refused until the symlink names it.

// ErrUnprepared starts the DeferralReason of an image whose files are not in their directory.
var ErrUnprepared = errors.New("the agent has not yet copied the files to their directory")

// PublishedDirectory is where package datadirectory keeps the files of a reference.
type PublishedDirectory struct {
	// LinkPath is the symlink, whose target contains the result of FormatCopyID.
	LinkPath string `json:"link_path"`
	Member   string `json:"member,omitempty"`
}

// FormatCopyID identifies the files that d gets from the manifest root.
func (d PublishedDirectory) FormatCopyID(root object.Digest) string {
	return fmt.Sprintf("%.20s", object.ComputeDigest(append(root[:], d.Member...)).Hex())
}

// SetPublishedDirectories durably replaces the directories, by reference. This Store uses them even if that fails.
func (s *Store) SetPublishedDirectories(directories map[string]PublishedDirectory) error {
	return s.storeSetting("directories", func(current *state) (isModified bool) {
		isModified, current.Directories = !maps.Equal(current.Directories, directories), directories
		return isModified
	})
}

// ListPublishedDirectories returns the argument of the last SetPublishedDirectories of any process.
func (s *Store) ListPublishedDirectories() (map[string]PublishedDirectory, error) {
	current, err := s.readState()
	if err != nil {
		return nil, err
	}
	return current.Directories, nil
}

// SetUnpreparedManifest stores Activation.UnpreparedManifest.
func (s *Store) SetUnpreparedManifest(reference string, root object.Digest) error {
	return s.updatePointer(reference, func(_ *state, p *Pointer) error {
		p.UnpreparedManifest = root
		return nil
	})
}

// readPublishedImages sets s.publishedImages and s.versionsWithoutFiles. It reads a symlink only in PhaseApplying, which ends after its rename.
func (s *state) readPublishedImages() {
	s.publishedImages, s.versionsWithoutFiles = map[string]Image{}, nil
	for _, reference := range slices.Sorted(maps.Keys(s.Directories)) {
		directory, p := s.Directories[reference], s.Pointers[reference]
		if p.Phase != PhaseApplying {
			continue
		}
		target, isVisible := directory.readLink()
		if !isVisible {
			continue
		}
		candidates := []Image{p.Active, p.Current, p.Previous, p.Fallback}
		for _, record := range s.Manifests {
			candidates = append(candidates, Image{Reference: reference, Version: record.Version, Manifest: record.Manifest})
		}
		isPublished := func(image Image) bool { return strings.Contains(target, directory.FormatCopyID(image.Manifest)) }
		if index := slices.IndexFunc(candidates, isPublished); index > 0 {
			s.publishedImages[reference] = candidates[index]
		} else if index < 0 {
			s.publishedImages[reference] = Image{}
			if _, err := os.Stat(directory.LinkPath); err == nil {
				s.versionsWithoutFiles = append(s.versionsWithoutFiles, p.Current.Version, p.Active.Version)
			}
		}
	}

	// The hook and the health check of another reference may be using the names that they have already got.
	for reference, p := range s.Pointers {
		if hasBegun := p.Phase != PhaseApplying || p.AttemptCount > 0; hasBegun && s.getStartImage(reference) == p.Active {
			s.versionsWithoutFiles = slices.DeleteFunc(s.versionsWithoutFiles, func(version object.Digest) bool { return version == p.Active.Version })
		}
	}
}

// readLink returns "" if there is no symlink. isVisible is false for a process that lacks the directory, as in another mount namespace.
func (d PublishedDirectory) readLink() (target string, isVisible bool) {
	target, err := os.Readlink(d.LinkPath)
	_, directoryErr := os.Stat(filepath.Dir(d.LinkPath))
	return target, directoryErr == nil && !errors.Is(err, fs.ErrPermission)
}

// getStartImage returns the image that a start of reference gets, or zero if it is refused.
func (s *state) getStartImage(reference string) Image {
	if published, found := s.publishedImages[reference]; found {
		return published
	}
	return s.Pointers[reference].Active
}

// CheckVersionNames fails with ErrUnprepared while the active image of reference lacks its version names, because the directory of
// another reference has not yet got the files of that version.
func (s *Store) CheckVersionNames(reference string) error {
	current, err := s.readState()
	if err == nil && slices.Contains(current.versionsWithoutFiles, current.getStartImage(reference).Version) {
		return fmt.Errorf("another reference has the same release, and %w", ErrUnprepared)
	}
	return err
}
