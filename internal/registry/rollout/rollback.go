package rollout

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// move is the latest push, "tag set" or completed rollout that moved the tag to version.
type move struct {
	version VersionIndex
	// replaced is the version before it. It differs from that of the preceding move if this one was a return.
	replaced VersionIndex
}

// recordMove updates what later rollbacks need to know.
func (t *transition) recordMove() {
	s, isRollback := t.state, t.change.Action == protocol.RolloutRollBack
	if isRollback && s.stage.candidate != 0 {
		s.versions[s.stage.candidate].isRolledBackCandidate = true
	}
	s.versions[t.next.version].isRolledBackCandidate = false
	switch replaced := s.stage.getNewestVersion(); {
	case isRollback && replaced != t.next.version:
		s.rolledBackVersion = replaced
	case t.change.IsRecreation, replaced != t.next.getNewestVersion():
		s.rolledBackVersion = 0
	}
	if !t.movesTag() {
		return
	}

	index := -1
	if t.isReturn() {
		index = slices.IndexFunc(s.moves, func(earlier move) bool { return earlier.version == t.next.version })
	}
	switch added := (move{version: t.next.version, replaced: s.stage.version}); {
	case index < 0:
		s.moves = append(s.moves, added)
	case isRollback:
		s.moves = s.moves[:index+1]
	default:
		s.moves = append(s.moves[:index], added)
	}
}

// GetRolledBackVersion returns the version that a rollback has replaced with the newest one, or zero.
func (s *State) GetRolledBackVersion() object.Digest { return s.versions[s.rolledBackVersion].digest }

// FindRollbackTarget returns the version that the tag named before its latest remaining move. A refusal names tag.
func (s *State) FindRollbackTarget(tag protocol.Reference) (object.Digest, error) {
	latest := s.moves[len(s.moves)-1]
	if latest.replaced == 0 {
		return object.Digest{}, protocol.Errorf(protocol.CodeConflict, "tag %s has no earlier version: select one with 'wisp tag set'", tag)
	}

	target := s.versions[latest.replaced]
	wasReturn := len(s.moves) < 2 || s.moves[len(s.moves)-2].version != latest.replaced
	site, isWithdrawnFromSite := s.findWithdrawnFollower(target)
	var reason string
	switch {
	case target.isWithdrawn, target.isRolledBackCandidate:
		reason = "was rolled back"
	case isWithdrawnFromSite:
		reason = "was withdrawn from " + describeScope(site)
	case wasReturn:
		reason = "is later than its current one"
	default:
		return target.digest, nil
	}
	return object.Digest{}, protocol.Errorf(protocol.CodeConflict,
		"tag %s has no earlier version to return to, because its previous version %s: to release that again, run 'wisp tag set %s %[1]s'",
		tag, reason, protocol.Reference{Repository: tag.Repository, Digest: target.digest})
}

// findWithdrawnFollower returns a site or robot without a pin from which version is withdrawn.
func (s *State) findWithdrawnFollower(version versionState) (name string, found bool) {
	for site := range version.exceptions.listIndexes() {
		if version.isWithdrawnFrom(site) && s.hasOwnState(site) && s.getAssignment(site).source != sourcePin {
			return s.directory.names[site], true
		}
	}
	return "", false
}
