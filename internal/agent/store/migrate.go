package store

import (
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
)

// format1Activation holds the fields of a pointer of release 1 that Activation replaces.
type format1Activation struct {
	Healthy        Image         `json:"healthy"`
	FailedVersion  object.Digest `json:"failed_version"`
	AppliedVersion object.Digest `json:"applied_version"`
}

// migrateFormat1 completes a state that was decoded from content, a file of release 1.
func (s *state) migrateFormat1(content []byte) error {
	var old struct {
		Pointers map[string]format1Activation `json:"pointers"`
	}
	if err := durable.DecodeJSON(content, &old); err != nil {
		return err
	}

	s.ReplacedBytes = unknownReplacedBytes
	for reference, pointer := range s.Pointers {
		// The file has no checksum, and a sequence that damage has raised would hide releases.
		if tag, found := s.Tags[reference]; found {
			pointer.Current.Sequence = min(pointer.Current.Sequence, tag.Sequence)
		}
		pointer.migrateActivation(old.Pointers[reference])
		s.Pointers[reference] = pointer
	}
	return nil
}

func (p *Pointer) migrateActivation(old format1Activation) {
	switch p.Fallback = old.Healthy; {
	case old.AppliedVersion != p.Active.Version:
		p.Phase = PhaseApplying
	case old.Healthy.Version != p.Active.Version:
		p.Phase = PhaseChecking
	default:
		p.Phase = PhaseHealthy
	}

	isFailureRetried := old.FailedVersion == p.Active.Version && old.Healthy == (Image{})
	if !isFailureRetried && !old.FailedVersion.IsZero() {
		p.Rejections, p.Failure = []Rejection{{Version: old.FailedVersion, Reason: p.Failure}}, ""
	}
}
