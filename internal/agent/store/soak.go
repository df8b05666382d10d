package store

import (
	"context"
	"slices"
	"time"
)

// While the tag's record names the active image as soaking, the image does not become its own fallback. A failure of its
// repeated health check can therefore still reject it. At any other time that failure is only reported, because its cause
// is more likely the robot than a version which the fleet has accepted.
//
// A robot without contact cannot know when the rollout ends. It therefore trusts its record only until the image has been healthy
// for all soaks of the rollout. After that, a rejection needs a read of the tag.

// minSoakDuration covers the activations of a rollout whose soaks are short.
const minSoakDuration = 10 * time.Minute

func (s *state) getSoakDurations(reference string) (total, stage time.Duration) {
	record := s.Tags[reference].decodeSigned()
	return max(time.Duration(record.SoakSeconds)*time.Second, minSoakDuration), time.Duration(record.StageSoakSeconds) * time.Second
}

// IsSoakDoubtful reports whether the rollout that IsSoaking describes may have completed.
func (r ReferenceStatus) IsSoakDoubtful() bool {
	return r.IsSoaking && r.SoakedDuration >= r.SoakDuration
}

// AddSoakedDuration durably increases Activation.SoakedDuration. step must be in PhaseHealthy.
func (s *Store) AddSoakedDuration(step Activation, duration time.Duration) error {
	return s.updateStep(step, func(_ *state, p *Pointer) error {
		p.SoakedDuration += duration
		return nil
	})
}

func (s *state) isSoaking(image Image) bool {
	return s.Tags[image.Reference].decodeSigned().Soaking.HasVersion(image.Version)
}

// hasPassed reports whether p.Active has passed its health check and its soak, if it has one.
func (s *state) hasPassed(p *Pointer) bool {
	return p.Phase == PhaseHealthy && p.findRejection(p.Active) == "" && !s.isSoaking(p.Active) && !s.isFormerVersion(p.Active)
}

// confirmActive makes p.Active the fallback of later images if it has passed.
func (s *state) confirmActive(p *Pointer) {
	if s.hasPassed(p) {
		p.Fallback = p.Active
		s.recordPass(p)
	}
}

// revokePass undoes confirmActive for an image whose soak begins after it has passed, if another one can be its fallback.
func (s *state) revokePass(p *Pointer) {
	if !p.Fallback.hasContentOf(p.Active) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(p.PassedImages), p.Active.hasContentOf)
	for _, image := range others {
		if s.isUsableFallback(p, image) {
			p.Fallback, p.PassedImages = image, others
		}
	}
}

// NeedsRepeatedCheck reports whether the active image has passed its health check, and that check may run again.
func (r ReferenceStatus) NeedsRepeatedCheck() bool {
	return r.Phase == PhaseHealthy && r.findRejection(r.Active) == "" && r.ActiveRefusal == nil
}

// FinishRepeatedCheck durably stores that the repeated health check of step.Active has failed or, if failure is nil,
// passes again. step must be in PhaseHealthy. Only with isRecordTrusted can a failure reject the image.
func (s *Store) FinishRepeatedCheck(step Activation, failure error, isRecordTrusted bool) error {
	if failure != nil {
		_, _ = s.readCheckedState(context.Background()) // As in FinishStep.
	}
	return s.updateStep(step, func(current *state, p *Pointer) error {
		p.RepeatedFailure = ""
		if failure == nil {
			return nil
		}
		reason := describeFailure(p.Active, failure)
		if _, hasFallback := current.selectFallback(*p); hasFallback && isRecordTrusted && current.isSoaking(p.Active) {
			current.rejectActive(p, reason)
		} else {
			p.RepeatedFailure = reason
		}
		return nil
	})
}
