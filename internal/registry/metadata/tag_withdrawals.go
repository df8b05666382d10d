package metadata

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// withdrawalRule decides what one change of a tag withdraws from each site.
//
// A site's versions are ordered by when the tag first named them or the site first got them. A withdrawn candidate or pin
// loses that rank, and between two versions of the tag, the tag's order applies. A move to an earlier version withdraws those that
// it passes, unless a rollout makes it. A rollback, and the return from a candidate to the tag's version, withdraw the
// site's previous version in any case. A rollback undoes one move, so it passes no other version of the tag.
// An unpin to a candidate does not withdraw the tag's version, which is that candidate's fallback.
// What is withdrawn from the tag is withdrawn from every site that has another version.
type withdrawalRule struct {
	previous protocol.TagEvent
	change   tagChange
	// named has the distinct versions that the tag has named up to previous, oldest first.
	named []protocol.VersionPrefixes
	// tagGroup is withdrawn from the sites without an override.
	tagGroup protocol.VersionPrefixes
}

func (t tagState) newWithdrawalRule(change tagChange) withdrawalRule {
	rule := withdrawalRule{previous: t.Event, change: change}
	for _, version := range t.listNamedVersions() {
		rule.named = appendDistinct(rule.named, protocol.FormatVersionPrefix(version[:]))
	}
	rule.tagGroup = rule.findWithdrawnGroup("", nil)
	return rule
}

func appendDistinct(versions []protocol.VersionPrefixes, version protocol.VersionPrefixes) []protocol.VersionPrefixes {
	if slices.Contains(versions, version) {
		return versions
	}
	return append(versions, version)
}

func hasCandidate(event protocol.TagEvent, site string) bool {
	_, hasOverride := event.Rollout.FindOverride(site)
	return hasOverride && event.Rollout.Pins[site].IsZero()
}

func getSiteVersion(event protocol.TagEvent, site string) protocol.VersionPrefixes {
	version := event.GetSiteRecord(site).Version
	return protocol.FormatVersionPrefix(version[:])
}

// recordWithdrawals applies the change to the withdrawn versions and the overrides of site in sequences.
func (r withdrawalRule) recordWithdrawals(sequences *protocol.SiteSequences, site string) {
	after, overrides := getSiteVersion(r.change.event, site), r.addOverrides(sequences.Overrides.Decode(), site)
	group := r.findWithdrawnGroup(site, overrides).RemovePrefixes(after)
	sequences.WithdrawVersions(group, r.change.event.Sequence)
	sequences.Withdrawn = sequences.Withdrawn.RemovePrefixes(after)

	overrides = slices.DeleteFunc(overrides, func(override protocol.Override) bool { return override.Version.RemovePrefixes(group) == "" })
	for len(overrides) > maxOldOverrideCount && !slices.Contains(r.named, overrides[maxOldOverrideCount].Predecessor) {
		overrides = overrides[1:]
	}
	sequences.Overrides = protocol.EncodeOverrides(overrides)
}

// maxOldOverrideCount limits a site's overrides from before the tag's earlier versions, so that its group can merge with others.
const maxOldOverrideCount = 2

// addOverrides appends a new pin of site, and a candidate that ends there without becoming the tag's version.
func (r withdrawalRule) addOverrides(overrides []protocol.Override, site string) []protocol.Override {
	addVersion := func(version protocol.VersionPrefixes) {
		isListed := slices.ContainsFunc(overrides, func(override protocol.Override) bool { return override.Version == version })
		if !isListed && !slices.Contains(r.named, version) {
			overrides = append(overrides, protocol.Override{Predecessor: r.named[len(r.named)-1], Version: version})
		}
	}

	next := r.change.event
	before, after := getSiteVersion(r.previous, site), getSiteVersion(next, site)
	hasNewPin := !next.Rollout.Pins[site].IsZero() && next.Rollout.Pins[site] != r.previous.Rollout.Pins[site]
	if hasCandidate(r.previous, site) && before != after {
		addVersion(before)
	}
	if hasNewPin {
		addVersion(after)
	}
	return overrides
}

// sortVersions returns r.named and overrides, oldest first. Only the first occurrence of a version is its rank.
func (r withdrawalRule) sortVersions(overrides []protocol.Override) (order []protocol.VersionPrefixes) {
	remaining := r.named
	for _, override := range overrides {
		precedingCount := slices.Index(remaining, override.Predecessor) + 1
		order, remaining = append(append(order, remaining[:precedingCount]...), override.Version), remaining[precedingCount:]
	}
	return append(order, remaining...)
}

// findWithdrawnGroup returns r.tagGroup and the versions that the move of site withdraws.
func (r withdrawalRule) findWithdrawnGroup(site string, overrides []protocol.Override) protocol.VersionPrefixes {
	group, next, action := r.tagGroup, r.change.event, r.change.action
	before, after := getSiteVersion(r.previous, site), getSiteVersion(next, site)
	isCompletion := next.Version != r.previous.Version && (action == protocol.RolloutStart || action == protocol.RolloutExpand)
	if before == after || isCompletion || hasCandidate(next, site) && action != protocol.RolloutUnpin {
		return group
	}

	isNamed := func(version protocol.VersionPrefixes) bool {
		return slices.Contains(r.named, version) || version == getSiteVersion(next, "")
	}
	if isNamed(before) && isNamed(after) {
		overrides = slices.DeleteFunc(slices.Clone(overrides), func(override protocol.Override) bool { return isNamed(override.Version) })
	}
	order := r.sortVersions(overrides)
	if afterIndex := slices.Index(order, after); afterIndex >= 0 {
		for _, version := range order[afterIndex+1 : max(afterIndex, slices.Index(order, before))+1] {
			isFallback := hasCandidate(next, site) && version == getSiteVersion(next, "")
			if !isFallback && !slices.Contains(order[:afterIndex+1], version) && (action != protocol.RolloutRollBack || !isNamed(version)) {
				group = group.ExtendGroup(version)
			}
		}
	}
	if action == protocol.RolloutRollBack || hasCandidate(r.previous, site) && after == getSiteVersion(r.previous, "") {
		group = group.ExtendGroup(before)
	}
	return group
}
