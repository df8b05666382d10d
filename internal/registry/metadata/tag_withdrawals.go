package metadata

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// recordWithdrawals applies change, which follows t, to the withdrawn versions of site in sequences.
func (t tagState) recordWithdrawals(sequences *protocol.SiteSequences, change tagChange, site string) {
	before, after := t.Event.GetSiteRecord(site), change.event.GetSiteRecord(site)
	withdrawn, order := t.listWithdrawnVersions(change, site), t.listNamedVersions()
	var group protocol.VersionPrefixes
	switch {
	case before.Version == after.Version:
	case len(withdrawn) > 0 && slices.Contains(order, versionPrefix(after.Version[:])):
		group, sequences.ReplacedOverrides = sequences.ReplacedOverrides, ""
	case slices.Contains(order, versionPrefix(before.Version[:])) || !t.isOverrideNewer(site, order[max(0, len(order)-2):]):
		sequences.ReplacedOverrides = "" // A rollback does not undo a pin from before the tag's last two versions.
	default:
		replaced := sequences.ReplacedOverrides.ExtendGroup(protocol.FormatVersionPrefix(before.Version[:]))
		sequences.ReplacedOverrides, _ = protocol.VersionPrefixes("").AppendPrefixes(replaced) // This bounds the group.
	}

	// What is withdrawn from the tag is withdrawn from a site with an override too, unless it is that site's version.
	for _, version := range slices.Concat(t.listWithdrawnVersions(change, ""), withdrawn) {
		group = group.ExtendGroup(protocol.FormatVersionPrefix(version[:]))
	}
	sequences.WithdrawVersions(group, change.event.Sequence)
	sequences.Withdrawn = sequences.Withdrawn.RemovePrefixes(protocol.FormatVersionPrefix(after.Version[:]))
}

// listWithdrawnVersions returns the versions from which change returns site. Versions are ordered by when the tag first
// named them, so that the release of a withdrawn version does not withdraw its predecessor.
func (t tagState) listWithdrawnVersions(change tagChange, site string) []versionPrefix {
	next, order := change.event, t.listNamedVersions()
	before, after := t.Event.GetSiteRecord(site).Version, next.GetSiteRecord(site).Version
	beforeIndex, afterIndex := slices.Index(order, versionPrefix(before[:])), slices.Index(order, versionPrefix(after[:]))
	isCompletion := next.Version != t.Event.Version && (change.action == protocol.RolloutStart || change.action == protocol.RolloutExpand)
	switch {
	case before == after:
		return nil
	case change.action == protocol.RolloutRollBack || t.isOverrideUndone(next, site):
		return []versionPrefix{versionPrefix(before[:])}
	case isCompletion || after == next.Rollout.Candidate || afterIndex < 0:
		return nil
	case beforeIndex < 0 && change.action != protocol.RolloutUnpin && t.isOverrideNewer(site, listNewVersions(order, afterIndex)):
		return append(listNewVersions(order, afterIndex+1), versionPrefix(before[:]))
	}
	return listNewVersions(order[:max(afterIndex, beforeIndex)+1], afterIndex+1)
}

// isOverrideNewer reports whether site has the candidate, or got its pinned version while the tag named one of versions.
func (t tagState) isOverrideNewer(site string, versions []versionPrefix) bool {
	overridden := t.Event.GetSiteSequences(site).OverriddenVersion
	return t.Event.Rollout.Pins[site].IsZero() ||
		slices.ContainsFunc(versions, func(version versionPrefix) bool { return protocol.FormatVersionPrefix(version[:]) == overridden })
}

// listNewVersions returns the elements of order from startIndex on that do not occur before it.
func listNewVersions(order []versionPrefix, startIndex int) []versionPrefix {
	return slices.DeleteFunc(slices.Clone(order[startIndex:]), func(version versionPrefix) bool { return slices.Contains(order[:startIndex], version) })
}

// isOverrideUndone reports whether next returns site to the tag's version from a candidate, or from a version that the
// tag has never named and that was pinned after the tag's latest move.
func (t tagState) isOverrideUndone(next protocol.TagEvent, site string) bool {
	if next.Version != t.Event.Version || next.GetSiteRecord(site).Version != next.Version {
		return false
	}
	pin, isPinned := t.Event.Rollout.Pins[site]
	return !isPinned || !slices.Contains(t.listNamedVersions(), versionPrefix(pin[:])) && t.Event.GetSiteSequences(site).Change > t.Event.GetSiteSequences("").Change
}
