package rollout

import "github.com/wisp-registry/wisp/internal/protocol"

// maxUrgentVersionCount limits protocol.TagRecord.UrgentVersions, which every later record repeats. A robot that runs an older
// version waits for its window.
const maxUrgentVersionCount = 4

// SetUrgency sets UrgentSequence and UrgentVersions of next, which follows previous and has resulted in s. isUrgent marks a rollback
// that ignores activation windows.
func (s *State) SetUrgency(next *protocol.TagEvent, previous protocol.TagEvent, isUrgent bool) {
	sequence, versions := previous.UrgentSequence, previous.UrgentVersions
	if isUrgent {
		var left protocol.VersionPrefixes
		if next.Version != previous.Version { // Robots may still run what an earlier, ordinary rollback has withdrawn.
			left = s.ListWithdrawals("").Versions
		}
		// A pause may already have withdrawn the candidates.
		for index := range s.withdrawnVersions.listIndexes() {
			if version := &s.versions[index]; version.withdrawalSequence > previous.ReleaseSequence {
				left = left.AppendMissing(protocol.FormatVersionPrefix(version.digest))
			}
		}
		left = left.AppendMissing(protocol.FormatVersionPrefix(previous.GetNewestVersion()))
		sequence, versions = next.Sequence, versions.RemoveVersions(left).AppendMissing(left).KeepLast(maxUrgentVersionCount)
	}

	next.UrgentSequence, next.UrgentVersions = sequence, versions.RemoveVersions(protocol.FormatVersionPrefix(next.Version))
	if versions != "" && next.UrgentVersions == "" { // The tag has named each again.
		next.UrgentSequence = 0
	}
}
