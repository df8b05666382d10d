package store

// A container runtime starts whatever its name selects, which can lag behind the store. This file applies the rules of start.go and guard.go to such a name.

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
)

// ErrRejected reports a version that has failed on this robot, which has since activated another.
var ErrRejected = errors.New("has failed on this robot")

// CheckNamedVersion returns an error that wraps ErrUnsigned, ErrWithdrawn or ErrRejected unless a runtime's name of reference may start version.
// It says nothing about the runtime's copy.
func (s *Store) CheckNamedVersion(reference string, version object.Digest) error {
	current, err := s.readState()
	if err != nil {
		return err
	}
	image, pointer := Image{Reference: reference, Version: version}, current.Pointers[reference]
	if err := current.Publishers.checkStatement(image.getStatement()); err != nil {
		return err
	}
	isRejected := slices.ContainsFunc(pointer.Rejections, func(rejection Rejection) bool { return rejection.Version == version })
	switch {
	case current.isWithdrawn(image):
		return fmt.Errorf("version %.12s of %s %w", version.Hex(), reference, ErrWithdrawn)
	case isRejected && version != current.getStartImage(reference).Version:
		return fmt.Errorf("version %.12s of %s %w", version.Hex(), reference, ErrRejected)
	}
	return nil
}

// CheckActiveVersions applies CheckNamedVersion to the active image of each of pointers, the result of ListPointers. If v has followed
// references, it omits the others, so that a forgotten pull does not stop the application.
func (v *MemberView) CheckActiveVersions(pointers map[string]NamedPointer) error {
	statuses, err := v.store.ListReferences()
	for reference, status := range statuses {
		hasName := false
		for _, pointer := range pointers {
			hasName = hasName || pointer.Owner == reference
		}
		if isFollowed := len(v.followed) == 0 || slices.Contains(v.followed, reference); !hasName || !isFollowed || status.Active.Version.IsZero() {
			continue
		}
		if status.StartImage.Version.IsZero() {
			err = errors.Join(err, fmt.Errorf("%s cannot start: %w", reference, ErrUnprepared))
		} else {
			err = errors.Join(err, v.store.CheckNamedVersion(reference, status.StartImage.Version))
		}
	}
	return err
}

// IsVersionName reports whether name has the form of a result of FormatVersionName.
func IsVersionName(name string) bool {
	return strings.HasPrefix(name, versionRepository+"/") || strings.HasPrefix(name, versionRepository+":")
}
