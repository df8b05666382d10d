package store

import (
	"cmp"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// A signed record lists only the latest withdrawals. The store therefore remembers those of its own images after they have
// left the list. If the list has lost a withdrawal that the robot never saw, any of its images may be withdrawn, and none
// becomes active until the registry has said which are. A registry that has lost writes knows only the withdrawals that robots have
// returned to it, so the store also keeps what it knew itself: see isSuspectAfterLostWrites.

// decodeSigned returns the zero record if the reference has none.
func (r TagRecord) decodeSigned() protocol.TagRecord {
	_, record := decodeTagRecord(r.Signed)
	record, _ = record.ApplyOverride(r.RobotKey)
	return record
}

func decodeTagRecord(encodedResolution []byte) (_ protocol.Signed[protocol.TagRecord], record protocol.TagRecord) {
	var resolution protocol.Resolution
	if protocol.Unmarshal(encodedResolution, &resolution) == nil {
		record, _ = resolution.Record.DecodeUnverified() // The caller of RecordTag has decoded it.
	}
	return resolution.Record, record
}

// isWithdrawn reports whether the version of image is withdrawn, or may be. A doubt does not displace the active version.
func (s *state) isWithdrawn(image Image) bool {
	stored := s.Tags[image.Reference]
	isActive := image.Version == s.Pointers[image.Reference].Active.Version
	if slices.Contains(stored.UnconfirmedWithdrawals, image.Version) {
		return !isActive
	}
	return stored.hasWithdrawal(image.Version) || (s.isFormerVersion(image) && !isActive)
}

func (r TagRecord) hasWithdrawal(version object.Digest) bool {
	return r.decodeSigned().Withdrawn.HasVersion(version) || slices.Contains(r.UnlistedWithdrawals, version)
}

// setUnlistedWithdrawals sets that field and UnconfirmedWithdrawals of next, which is about to replace the record of reference.
func (s *state) setUnlistedWithdrawals(reference string, next *TagRecord) {
	stored, signed := s.Tags[reference], next.decodeSigned()
	if stored.Site != next.Site {
		stored = TagRecord{} // The withdrawals from another site do not apply.
	}
	earlier := stored.decodeSigned()
	// A record that was not read for the site, such as that of an archive, lacks the withdrawals from that site alone.
	isForSite := func(record protocol.TagRecord) bool { return cmp.Or(record.Site, record.Recipient) == next.Site }
	isComplete := isForSite(signed) && signed.GetOmittedWithdrawalSequence() == 0
	var knownSequence uint64
	if isForSite(earlier) || !isForSite(signed) {
		knownSequence = earlier.Sequence
	}
	hasMissedWithdrawal := signed.GetOmittedWithdrawalSequence() > knownSequence

	next.SignedBeforeLoss = stored.SignedBeforeLoss
	if followsLoss := stored.Sequence != 0 && stored.Sequence <= signed.CounterFloor && earlier.CounterFloor < signed.CounterFloor; followsLoss {
		next.SignedBeforeLoss = stored.Signed
		// A robot that gets its records from archives may never reach the registry, and would have no fallback.
		hasMissedWithdrawal = hasMissedWithdrawal || (next.Site != "" && isForSite(signed))
	}

	next.UnlistedWithdrawals, next.UnconfirmedWithdrawals = nil, nil
	for _, version := range s.listHeldVersions(reference) {
		if version == next.Version || signed.Withdrawn.HasVersion(version) {
			continue
		}
		if s.isSuspectAfterLostWrites(reference, stored, signed.CounterFloor, version) {
			next.UnlistedWithdrawals = append(next.UnlistedWithdrawals, version)
			continue
		}
		if isComplete && signed.CounterFloor == 0 {
			continue
		}
		wasUnconfirmed := slices.Contains(stored.UnconfirmedWithdrawals, version)
		mayHaveLeftList := !isComplete && earlier.Withdrawn.HasVersion(version)
		wasWithdrawn := mayHaveLeftList || slices.Contains(stored.UnlistedWithdrawals, version)
		if wasWithdrawn || hasMissedWithdrawal {
			next.UnlistedWithdrawals = append(next.UnlistedWithdrawals, version)
		}
		if wasUnconfirmed || (hasMissedWithdrawal && !wasWithdrawn) {
			next.UnconfirmedWithdrawals = append(next.UnconfirmedWithdrawals, version)
		}
	}
}

// isSuspectAfterLostWrites reports whether version, which the next record does not name, counts as withdrawn because the
// changes up to counterFloor may be lost. That is so if the robot knew of its withdrawal, or has never activated it.
func (s *state) isSuspectAfterLostWrites(reference string, stored TagRecord, counterFloor uint64, version object.Digest) bool {
	if counterFloor == 0 || stored.Sequence == 0 {
		return false
	}
	if slices.Contains(stored.UnlistedWithdrawals, version) {
		return !slices.Contains(stored.UnconfirmedWithdrawals, version)
	}
	if stored.Sequence > counterFloor {
		return false
	}

	p := s.Pointers[reference]
	hasVersion := func(image Image) bool { return image.Version == version }
	isPending := version == stored.Version || hasVersion(p.Current)
	wasActive := slices.ContainsFunc(append([]Image{p.Active, p.Fallback}, p.PassedImages...), hasVersion)
	return stored.decodeSigned().Withdrawn.HasVersion(version) || (isPending && !wasActive)
}

// listHeldVersions returns the distinct versions that could become active for reference. The robot may still be downloading
// that of its stored record.
func (s *state) listHeldVersions(reference string) []object.Digest {
	p, versions := s.Pointers[reference], []object.Digest{s.Tags[reference].Version}
	for _, image := range append([]Image{p.Current, p.Previous, p.Active, p.Fallback}, p.PassedImages...) {
		versions = append(versions, image.Version)
	}
	slices.SortFunc(versions, object.Digest.Compare)
	return slices.DeleteFunc(slices.Compact(versions), object.Digest.IsZero)
}

// ConfirmWithdrawals records result, which is the registry's answer for versions. It ignores one that is older than the
// stored record, or for another site.
func (s *Store) ConfirmWithdrawals(reference string, versions []object.Digest, result protocol.WithdrawalResult) error {
	return s.updateState(func(current *state) bool { return current.confirmWithdrawals(reference, versions, result) })
}

func (s *state) confirmWithdrawals(reference string, versions []object.Digest, result protocol.WithdrawalResult) (isModified bool) {
	record, found := s.Tags[reference]
	if !found || record.Site != result.Site || record.Sequence > result.Sequence {
		return false
	}
	isAnswered := func(version object.Digest) bool { return slices.Contains(versions, version) }
	hasLostWrites := record.decodeSigned().CounterFloor != 0
	isReleased := func(version object.Digest) bool {
		mayBeUnknownToRegistry := hasLostWrites && !slices.Contains(record.UnconfirmedWithdrawals, version)
		return isAnswered(version) && !slices.Contains(result.Withdrawn, version) && !mayBeUnknownToRegistry
	}
	record.UnlistedWithdrawals = slices.DeleteFunc(slices.Clone(record.UnlistedWithdrawals), isReleased)
	record.UnconfirmedWithdrawals = slices.DeleteFunc(slices.Clone(record.UnconfirmedWithdrawals), isAnswered)
	s.storeTag(reference, record)
	return true
}

// ListWithdrawalRecords returns the signed records with withdrawals, including those from before a loss of writes.
func (s *Store) ListWithdrawalRecords() (held []protocol.Signed[protocol.TagRecord], err error) {
	records, err := s.ListTags()
	for _, stored := range records {
		for _, encoded := range [][]byte{stored.SignedBeforeLoss, stored.Signed} {
			if signed, record := decodeTagRecord(encoded); record.ListAllWithdrawals() != "" {
				held = append(held, signed)
			}
		}
	}
	return held, err
}
