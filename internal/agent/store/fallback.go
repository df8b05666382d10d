package store

import (
	"slices"
)

// maxPassedImageCount limits the Activation.PassedImages that stay listed while they are incomplete or collected.
const maxPassedImageCount = 5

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
	if s.hasPassed(p) && s.isChecked(p.Active.Reference) {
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
	if !s.isWithdrawn(p.Fallback) && !s.isFormerVersion(p.Fallback) && p.findRejection(p.Fallback) == "" {
		index := slices.IndexFunc(candidates, p.Fallback.hasContentOf)
		if index < 0 {
			return
		}
		candidates = candidates[index+1:]
	}
	for _, image := range candidates {
		if s.isUsableFallback(p, image) && !s.isFormerVersion(image) {
			p.Fallback = image
		}
	}

	if _, found := s.selectFallback(*p); !found { // A rollback that waits for the update lock may have lost its image.
		p.removeRejection(p.Active)
	}
}
