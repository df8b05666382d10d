package store

import (
	"fmt"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// TagRecord is a value of a tag. The caller verifies the signature; the store reads only the withdrawn versions from Signed.
type TagRecord struct {
	// Site is the site for which the record was read, or empty.
	Site string `json:"site,omitempty"`
	// RobotKey selects the robot's part of Signed.
	RobotKey protocol.RobotKey `json:"robot_key,omitempty"`
	Sequence uint64            `json:"sequence"`
	Version  object.Digest     `json:"version"`
	// RetrySequence is as in protocol.TagRecord.
	RetrySequence uint64 `json:"retry_sequence,omitempty"`
	// Signed is the encoding of the registry's signed record, which the agent relays to peers.
	Signed []byte `json:"signed"`
	// SignedProof is an earlier record that shows the site to have no override, if Signed does not.
	SignedProof []byte `json:"signed_proof,omitempty"`
	// SignedBeforeLoss is the latest Signed from before the registry lost writes. The store sets it.
	SignedBeforeLoss []byte `json:"signed_before_loss,omitempty"`
	// UnlistedWithdrawals are the versions of the robot's images that are or may be withdrawn, and that Signed has no
	// room for. The store sets it.
	UnlistedWithdrawals []object.Digest `json:"unlisted_withdrawals,omitempty"`
	// UnconfirmedWithdrawals are those of UnlistedWithdrawals for which that is unknown. A command of release 3 drops this
	// field, so they then count as withdrawn.
	UnconfirmedWithdrawals []object.Digest `json:"unconfirmed_withdrawals,omitempty"`
	// OverrideVersions are those of the robot's images that only a rollout or pin has named. In a record with an override, it is nil
	// only after a write by an earlier release. The store sets it.
	OverrideVersions []object.Digest `json:"override_versions,omitzero"`
	// FormerVersions were OverrideVersions, or withdrawn, at the robot's former site or with its former key. The store sets it.
	FormerVersions []object.Digest `json:"former_versions,omitempty"`
}

// SetIdentity durably stores the robot's site and key. This Store uses them even if that fails.
func (s *Store) SetIdentity(site string, key protocol.RobotKey) error {
	return s.storeSetting("identity", func(current *state) (isModified bool) {
		isModified, current.Site, current.RobotKey = current.Site != site || current.RobotKey != key, site, key
		return isModified
	})
}

// hasRecordOfOtherSite reports whether the robot has moved since it stored the record of reference.
func (s *state) hasRecordOfOtherSite(reference string) bool {
	recordSite := s.Tags[reference].Site
	return s.Site != "" && recordSite != "" && recordSite != s.Site
}

// RecordTag durably stores record unless reference has a record of the same site with a higher sequence.
// It returns the highest record, which is the one to show and act on.
func (s *Store) RecordTag(reference string, record TagRecord) (TagRecord, error) {
	err := s.updateState(func(current *state) bool {
		if highest, found := current.Tags[reference]; found && highest.Site == record.Site && highest.Sequence > record.Sequence {
			record = highest
			return false
		}
		current.setTag(reference, record)
		return true
	})
	if err != nil {
		return TagRecord{}, fmt.Errorf("record sequence %d of %s: %w", record.Sequence, reference, err)
	}
	return record, nil
}

func (s *state) setTag(reference string, record TagRecord) {
	s.setUnlistedWithdrawals(reference, &record)
	setOverrideVersions(&record, s.Tags[reference], s.listHeldVersions(reference))
	s.storeTag(reference, record)
}

func (s *state) storeTag(reference string, record TagRecord) {
	p, found := s.Pointers[reference]
	wasSoaking := found && s.isSoaking(p.Active)
	s.Tags[reference] = record
	if found {
		if wasSoaking && !s.isWithdrawn(p.Active) {
			s.confirmActive(&p)
		}
		if s.isSoaking(p.Active) {
			s.revokePass(&p)
		}
		s.updateFallback(&p)
		s.Pointers[reference] = p
	}
}

// ResetTag deletes the record of reference and the sequence of its ready image, which stays ready. Sequences from
// different clusters are not comparable.
func (s *Store) ResetTag(reference string) error {
	return s.updateState(func(current *state) bool {
		delete(current.Tags, reference)
		current.clearSequencesAbove(reference, 0)
		return true
	})
}

// ClearSequencesAbove deletes the sequences of the ready and active images of reference if they exceed maxSequence.
func (s *Store) ClearSequencesAbove(reference string, maxSequence uint64) error {
	return s.updateState(func(current *state) bool { return current.clearSequencesAbove(reference, maxSequence) })
}

func (s *state) clearSequencesAbove(reference string, maxSequence uint64) (isModified bool) {
	pointer := s.Pointers[reference]
	if pointer.Current.Sequence <= maxSequence {
		return false
	}
	pointer.Current.Sequence, pointer.Active.Sequence = 0, 0
	for index, rejection := range pointer.Rejections {
		pointer.Rejections[index].Sequence = min(rejection.Sequence, maxSequence)
	}
	s.Pointers[reference] = pointer
	return true
}

// ListTags returns the highest record seen for each reference.
func (s *Store) ListTags() (map[string]TagRecord, error) {
	current, err := s.readState()
	if err != nil {
		return nil, err
	}
	return current.Tags, nil
}
