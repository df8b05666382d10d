package rollout

import (
	"cmp"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxUrgentVersionCount limits protocol.TagRecord.UrgentVersions, which every later record repeats. A robot that runs an older
// version waits for its window.
const maxUrgentVersionCount = 4

// SetUrgency sets UrgentSequence and UrgentVersions of next, which follows previous and has resulted in s. isUrgent marks a rollback
// that ignores activation windows.
func (s *State) SetUrgency(next *protocol.TagEvent, previous protocol.TagEvent, isUrgent bool) {
	sequence, versions := previous.UrgentSequence, previous.UrgentVersions
	if isUrgent {
		// Robots may still run what a pause has withdrawn and, if the tag itself returns, what any earlier change has.
		minSequence := previous.ReleaseSequence
		if next.Version != previous.Version {
			minSequence = 0
		}
		left := s.listWithdrawalsAfter(minSequence).AppendMissing(protocol.FormatVersionPrefix(previous.GetNewestVersion()))
		sequence, versions = next.Sequence, versions.RemoveVersions(left).AppendMissing(left).KeepLast(maxUrgentVersionCount)
	}

	next.UrgentSequence, next.UrgentVersions = sequence, versions.RemoveVersions(protocol.FormatVersionPrefix(next.Version))
	if versions != "" && next.UrgentVersions == "" { // The tag has named each again.
		next.UrgentSequence = 0
	}
}

// listWithdrawalsAfter returns the versions that a change after sequence has withdrawn from any site, the latest last.
func (s *State) listWithdrawalsAfter(sequence uint64) (versions protocol.VersionPrefixes) {
	indexes := slices.SortedStableFunc(s.withdrawnVersions.listIndexes(), func(left, right VersionIndex) int {
		return cmp.Compare(s.versions[left].withdrawalSequence, s.versions[right].withdrawalSequence)
	})
	for _, index := range indexes[max(0, len(indexes)-maxUrgentVersionCount):] {
		if version := &s.versions[index]; version.withdrawalSequence > sequence {
			versions = versions.AppendMissing(protocol.FormatVersionPrefix(version.digest))
		}
	}
	return versions
}
