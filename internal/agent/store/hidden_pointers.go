package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

// A command of release 3 or 4 starts Pointer.Active without reading the symlink of a published directory, and its "wisp activate"
// makes Pointer.Current active without the files. So while either differs from the image that the symlink names, the state files
// hide the pointer behind a substitute that has only that image. The substitute is absent while starts are refused, and while
// the symlink may change. Its Active has sequence 0, so that a "wisp activate" changes it, which this release then carries out.

// hiddenPointer is a Pointer that the state files replace.
type hiddenPointer struct {
	Actual Pointer `json:"actual"`
	// Shown is the Current of the substitute, or zero if there is none.
	Shown Image `json:"shown,omitzero"`
	// RetainedVersions were added to those of the state, so that a collection by an earlier release keeps the hidden images.
	RetainedVersions []object.Digest `json:"retained_versions,omitempty"`
}

// listHiddenPointers returns, by reference, the pointers that need a substitute now. It requires s.publishedImages.
func (s *state) listHiddenPointers() map[string]hiddenPointer {
	hidden := map[string]hiddenPointer{}
	for reference := range s.Directories {
		p, found := s.Pointers[reference]
		shown := s.getStartImage(reference)
		switch isSwitching := shown != p.Active && p.AttemptCount > 0; {
		case !found, shown == p.Active && p.IsCurrentActive() && !s.mayNeedFallback(p):
			continue
		case isSwitching, shown == Image{}:
			shown = Image{}
		default:
			shown.Sequence = max(shown.Sequence, 1)
		}
		isRetained := func(version object.Digest) bool {
			return version.IsZero() || slices.Contains(s.RetainedVersions, version)
		}
		versions := slices.DeleteFunc([]object.Digest{p.Current.Version, p.Active.Version, p.Fallback.Version}, isRetained)
		hidden[reference] = hiddenPointer{Actual: p, Shown: shown, RetainedVersions: versions}
	}
	return hidden
}

// mayNeedFallback reports whether an earlier release could activate p.Fallback although activation is manual.
func (s *state) mayNeedFallback(p Pointer) bool {
	return p.findRejection(p.Active) != "" || (p.Phase != PhaseHealthy && !s.isEligible(p.Active))
}

// hidePointers turns s into the form for the state files. It modifies no map of s.
func (s *state) hidePointers(hidden map[string]hiddenPointer) {
	s.HiddenPointers, s.Pointers = hidden, maps.Clone(s.Pointers)
	for reference, h := range hidden {
		s.RetainedVersions = slices.Concat(s.RetainedVersions, h.RetainedVersions)
		substitute := h.Actual
		substitute.Current, substitute.Active = h.Shown, h.Shown
		substitute.Failure = cmp.Or(h.Actual.Failure, h.Actual.findRejection(h.Actual.Current)) // "wisp status" shows it.
		if substitute.Active.Sequence = 0; s.mayNeedFallback(substitute) {
			substitute.Fallback = Image{}
		}
		if s.Pointers[reference] = substitute; h.Shown == (Image{}) {
			delete(s.Pointers, reference)
		}
	}
}

// revealPointers reverses hidePointers, and keeps what a command of an earlier release has since done to a substitute.
func (s *state) revealPointers() {
	for reference, h := range s.HiddenPointers {
		s.RetainedVersions = slices.DeleteFunc(s.RetainedVersions, func(version object.Digest) bool { return slices.Contains(h.RetainedVersions, version) })
		substitute, found := s.Pointers[reference]
		switch actual := h.Actual; {
		case s.IsExtended:
			s.Pointers[reference] = actual
		case substitute.Current == h.Shown && s.hasRecord(actual.Current) && s.hasRecord(actual.Active):
			if found && substitute.Active == substitute.Current {
				// A refusal leaves the active image. The image is verified before its copy is written, and before its hook.
				_ = s.activateCurrent(&actual, newInstallationPreconditions(actual.Current))
			}
			s.Pointers[reference] = actual
		case found: // That command has pulled another image, or the extension is of a write that has failed.
			if substitute.Active.hasContentOf(h.Shown) {
				substitute.Active.Sequence = h.Shown.Sequence
			}
			substitute.Fallback, substitute.Failure = cmp.Or(substitute.Fallback, actual.Fallback), actual.Failure
			s.Pointers[reference] = substitute
		}
	}
}

func (s *state) hasRecord(image Image) bool {
	return slices.ContainsFunc(s.Manifests, func(record manifestRecord) bool { return record.HeldManifest == image.getHeldManifest() })
}

// RefreshHiddenPointers follows a change of a published directory's symlink. It writes only if a substitute is outdated.
func (s *Store) RefreshHiddenPointers() error {
	current, err := s.readState()
	hasSameImage := func(left, right hiddenPointer) bool { return left.Shown == right.Shown }
	if err != nil || (current.IsExtended && maps.EqualFunc(current.HiddenPointers, current.listHiddenPointers(), hasSameImage)) {
		return err
	}
	return s.updateState(func(*state) bool { return true })
}
