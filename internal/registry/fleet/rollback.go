package fleet

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// rollBack withdraws the candidate or, without one, undoes the tag's latest move that was not itself a rollback.
func (c rolloutChange) rollBack(event *protocol.TagEvent) error {
	if !event.Rollout.Candidate.IsZero() {
		event.Rollout = protocol.Rollout{Pins: event.Rollout.Pins}
		return nil
	}
	history, err := c.getHistory()
	if err != nil {
		return err
	}
	versions, isRolledBack := replayMoves(history)
	if len(versions) < 2 {
		return protocol.Errorf(protocol.CodeConflict, "tag %s has no earlier version: select one with 'wisp tag set'", c.Tag)
	}
	if event.Version = versions[len(versions)-2]; isRolledBack[event.Version] {
		return protocol.Errorf(protocol.CodeConflict, "tag %s has no earlier version to return to, because %s was rolled back: select one with 'wisp tag set'", c.Tag, event.Version)
	}
	return nil
}

// replayMoves returns the targets of the moves in history that no rollback has undone, oldest first, and the versions
// that were rolled back after their latest move.
func replayMoves(history []protocol.TagEvent) (versions []object.Digest, isRolledBack map[object.Digest]bool) {
	var previous protocol.TagEvent
	var release2Versions []object.Digest // Release 2 selects its targets as if no move were explicit.
	isRolledBack = map[object.Digest]bool{}
	for _, event := range history {
		if index := slices.Index(release2Versions, event.Version); index >= 0 {
			if !event.IsExplicitMove && index == len(release2Versions)-2 {
				isRolledBack[previous.Version] = true
			}
			release2Versions = release2Versions[:index]
		}
		release2Versions = append(release2Versions, event.Version)

		if !event.IsExplicitMove {
			for slices.Contains(versions, event.Version) && versions[len(versions)-1] != event.Version {
				isRolledBack[versions[len(versions)-1]], versions = true, versions[:len(versions)-1]
			}
			if event.Version == previous.Version && event.Rollout.Candidate.IsZero() {
				isRolledBack[previous.Rollout.Candidate] = true
			}
		}
		if len(versions) == 0 || versions[len(versions)-1] != event.Version {
			versions = append(versions, event.Version)
		}
		isRolledBack[event.Version], previous = false, event
	}
	return versions, isRolledBack
}
