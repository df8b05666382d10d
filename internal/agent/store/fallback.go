package store

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxPassedImageCount limits the Activation.PassedImages that stay listed while they are incomplete or collected.
const maxPassedImageCount = 5

// decodeSigned returns the zero record if the reference has none.
func (r TagRecord) decodeSigned() (record protocol.TagRecord) {
	var resolution protocol.Resolution
	if protocol.Unmarshal(r.Signed, &resolution) == nil {
		record, _ = resolution.Record.DecodeUnverified() // The caller of RecordTag has decoded it.
	}
	return record
}

// listUnlistedWithdrawals returns the TagRecord.UnlistedWithdrawals for next, which is about to replace the record of reference.
func (s *state) listUnlistedWithdrawals(reference string, next protocol.TagRecord) (versions []object.Digest) {
	stored, p := s.Tags[reference], s.Pointers[reference]
	var truncated protocol.VersionPrefixes
	if earlier := stored.decodeSigned(); mayOmitWithdrawals(next, earlier) {
		truncated = earlier.Withdrawn
	}
	for _, image := range append([]Image{p.Current, p.Previous, p.Active, p.Fallback}, p.PassedImages...) {
		version := image.Version
		wasWithdrawn := truncated.HasVersion(version) || slices.Contains(stored.UnlistedWithdrawals, version)
		if wasWithdrawn && version != next.Version && !next.Withdrawn.HasVersion(version) && !slices.Contains(versions, version) {
			versions = append(versions, version)
		}
	}
	return versions
}

// mayOmitWithdrawals reports whether next may lack a withdrawal of earlier that has not ended. A node of release 2 signs
// no list and no recipient. After it has changed the tag, other nodes list nothing up to the latest rollback.
func mayOmitWithdrawals(next, earlier protocol.TagRecord) bool {
	isSignedByRelease2 := next.Recipient+next.Site == "" && earlier.Recipient+earlier.Site != ""
	return isSignedByRelease2 || next.UnlistedWithdrawalSequence >= max(earlier.RollbackSequence, 1)
}

// isWithdrawn reads the signed record, because a command of release 2 drops other fields when it writes the state.
func (s *state) isWithdrawn(image Image) bool {
	stored := s.Tags[image.Reference]
	record := stored.decodeSigned()
	// The list may lack an image that came after the version to which the site has returned. That version's rejection dates it.
	isUnlisted := image.Version != record.Version && image.Sequence < record.UnlistedWithdrawalSequence &&
		slices.ContainsFunc(s.Pointers[image.Reference].Rejections, func(r Rejection) bool {
			return r.Version == record.Version && r.Sequence != 0 && r.Sequence < image.Sequence
		})
	return record.Withdrawn.HasVersion(image.Version) || isUnlisted || slices.Contains(stored.UnlistedWithdrawals, image.Version)
}

// isAwaitingUntriedVersion reports whether p.Active works while the tag names a version that has not failed and is not p.Fallback.
func (s *state) isAwaitingUntriedVersion(p Pointer) bool {
	version := s.Tags[p.Active.Reference].Version
	isRejected := slices.ContainsFunc(p.Rejections, func(r Rejection) bool { return r.Version == version })
	isRepeatingSteps := p.Failure == "" && slices.ContainsFunc(p.PassedImages, p.Active.hasContentOf)
	return (p.Phase == PhaseHealthy || isRepeatingSteps || !s.isChecked(p.Active.Reference)) && !isRejected && version != p.Fallback.Version
}

func (s *state) isUsableFallback(p *Pointer, image Image) bool {
	return s.isEligible(image) && p.findRejection(image) == ""
}

// recordPass makes a healthy p.Active the last of p.PassedImages.
func (s *state) recordPass(p *Pointer) {
	if p.Phase == PhaseHealthy && s.isChecked(p.Active.Reference) {
		s.appendPassedImage(p, p.Active)
	}
}

// recordReplacement precedes the activation of image in place of other content. A fallback to which the robot returns
// stays the fallback if the replaced image is released again.
func (s *state) recordReplacement(p *Pointer, image Image) {
	s.recordPass(p) // Release 2 may have dropped p.PassedImages.
	if image.hasContentOf(p.Fallback) && slices.ContainsFunc(p.PassedImages, image.hasContentOf) {
		s.appendPassedImage(p, image)
	}
}

func (s *state) appendPassedImage(p *Pointer, image Image) {
	images := append(slices.DeleteFunc(slices.Clone(p.PassedImages), image.hasContentOf), image)
	olderCount := max(0, len(images)-maxPassedImageCount)
	older := slices.DeleteFunc(images[:olderCount], func(passed Image) bool { return !s.isComplete(passed) })
	p.PassedImages = slices.Concat(older, images[olderCount:])
}

// updateFallback replaces a withdrawn p.Fallback with the latest usable image that has passed, and undoes that when
// the withdrawal ends.
func (s *state) updateFallback(p *Pointer) {
	candidates := p.PassedImages
	if !s.isWithdrawn(p.Fallback) && p.findRejection(p.Fallback) == "" {
		index := slices.IndexFunc(candidates, p.Fallback.hasContentOf)
		if index < 0 {
			return
		}
		candidates = candidates[index+1:]
	}
	for _, image := range candidates {
		if s.isUsableFallback(p, image) {
			p.Fallback = image
		}
	}

	if _, found := s.selectFallback(*p); !found { // A rollback that waits for the update lock may have lost its image.
		p.removeRejection(p.Active)
	}
}
