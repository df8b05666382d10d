package metadata

import (
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// storedSiteSequences names the event that Table describes, because a node of release 2 keeps it while it moves the tag.
type storedSiteSequences struct {
	EventSequence uint64                      `cbor:"1,keyasint"`
	Table         *protocol.SiteSequenceTable `cbor:"2,keyasint,omitempty"`
}

// Expand implements Expander.
func (t *tagState) Expand() {
	if t.StoredSiteSequences.EventSequence == t.Event.Sequence {
		t.Event.SiteSequences = t.StoredSiteSequences.Table
	}
	if rollout := &t.Event.Rollout; rollout.FailedReleaseSequence != t.Event.ReleaseSequence {
		rollout.FailedKeys, rollout.FailedReleaseSequence = nil, 0
	}
}

const (
	// maxEarlierVersions is how far back a move of a tag is recognized as a rollback.
	maxEarlierVersions = 100
	// maxOldPinCount limits the versions that stay listed before those, because a site was pinned at them.
	maxOldPinCount = 28
)

type versionPrefix [6]byte

// listNamedVersions returns the EarlierVersions of the state that follows t. The caller must not modify them.
func (t tagState) listNamedVersions() []versionPrefix {
	versions, current := t.EarlierVersions, versionPrefix(t.Event.Version[:])
	if len(versions) > 0 && versions[len(versions)-1] == current {
		return versions
	}
	versions = append(slices.Clone(versions), current)
	if index := len(versions) - maxEarlierVersions - 1; index >= 0 && !t.hasPinOf(versions[index]) {
		versions = slices.Delete(versions, index, index+1)
	}
	return versions[max(len(versions)-maxEarlierVersions-maxOldPinCount, 0):]
}

func (t tagState) hasPinOf(version versionPrefix) bool {
	for _, pin := range t.Event.Rollout.Pins {
		if versionPrefix(pin[:]) == version {
			return true
		}
	}
	return false
}

// isReturnedBy reports whether next moves the tag to a version that it named before.
func (t tagState) isReturnedBy(next protocol.TagEvent) bool {
	return next.Version != t.Event.Version && slices.Contains(t.EarlierVersions, versionPrefix(next.Version[:]))
}

// deriveSequences returns the event of change, which follows t, with its derived sequences. Its own RollbackSequence and
// RetrySequence cover all sites, for nodes of release 2.
func (t tagState) deriveSequences(change tagChange) protocol.TagEvent {
	previous, next, action := t.Event, change.event, change.action
	next.RollbackSequence, next.RetrySequence = previous.RollbackSequence, previous.RetrySequence
	next.ReleaseSequence, next.ReleaseTime = previous.ReleaseSequence, previous.ReleaseTime
	isRepeated := next.GetNewestVersion() == previous.GetNewestVersion()
	if !isRepeated || !t.isLive() {
		next.ReleaseSequence = next.Sequence
	}
	if isRepeated && change.isReleaseToAllSites() {
		next.RetrySequence = next.Sequence
	}
	isCandidateWithdrawn := next.Version == previous.Version && !previous.Rollout.Candidate.IsZero() && previous.Rollout.Candidate != next.Rollout.Candidate
	if t.isReturnedBy(next) || isCandidateWithdrawn || action == protocol.RolloutRollBack || action == protocol.RolloutPause || action == protocol.RolloutPin {
		next.RollbackSequence = next.Sequence
	}
	next.SiteSequences = t.deriveSiteSequenceTable(change)
	return next
}

func (t tagState) deriveSiteSequenceTable(change tagChange) *protocol.SiteSequenceTable {
	var sites []string
	for _, rollout := range []protocol.Rollout{t.Event.Rollout, change.event.Rollout} {
		sites = slices.AppendSeq(append(sites, rollout.Sites...), maps.Keys(rollout.Pins))
	}
	if t.Event.SiteSequences != nil {
		for _, group := range t.Event.SiteSequences.Groups {
			sites = append(sites, group.Sites...)
		}
	}
	slices.Sort(sites)

	rule := t.newWithdrawalRule(change)
	table, groupIndexes := &protocol.SiteSequenceTable{Default: t.deriveSiteSequences(change, rule, "")}, map[protocol.SiteSequences]int{}
	for _, site := range slices.Compact(sites) {
		sequences := t.deriveSiteSequences(change, rule, site)
		if index, found := groupIndexes[sequences]; found {
			table.Groups[index].Sites = append(table.Groups[index].Sites, site)
		} else if sequences != table.Default {
			groupIndexes[sequences] = len(table.Groups)
			table.Groups = append(table.Groups, protocol.SiteSequenceGroup{Sequences: sequences, Sites: []string{site}})
		}
	}
	table.ShortenLists(change.event.Sequence)
	return table
}

func (t tagState) deriveSiteSequences(change tagChange, rule withdrawalRule, site string) protocol.SiteSequences {
	next, action := change.event, change.action
	sequences, before, after := t.Event.GetSiteSequences(site), t.Event.GetSiteRecord(site), next.GetSiteRecord(site)
	isChanged := after.Version != before.Version || !t.isLive()
	isPinned, isPinChanged := !next.Rollout.Pins[site].IsZero(), next.Rollout.Pins[site] != t.Event.Rollout.Pins[site]
	retrySequence := before.RetrySequence
	if isChanged {
		sequences.Change, retrySequence = next.Sequence, next.Sequence
	}
	rule.recordWithdrawals(&sequences, site)
	// An override that ends for another version is withdrawn, whatever ends it.
	if isPinned && isPinChanged || isChanged && (before.Site != "" || action == protocol.RolloutRollBack || t.isReturnedBy(next)) {
		sequences.Rollback = next.Sequence
	}

	_, wasSelected := slices.BinarySearch(t.Event.Rollout.Sites, site)
	_, isSelected := slices.BinarySearch(next.Rollout.Sites, site)
	switch {
	case !isPinned && !isSelected:
		sequences.OverrideRetry = 0
	case slices.Contains(change.sitesPinnedToSource, site):
		sequences.OverrideRetry = next.Sequence
	case isPinChanged:
		sequences.OverrideRetry = retrySequence
	case !isPinned && (!wasSelected || action == protocol.RolloutStart):
		sequences.OverrideRetry = next.Sequence
	}
	if change.isReleaseToAllSites() {
		sequences.Retry = next.Sequence
	} else if after.Site == "" && (isPinChanged || next.Version != t.Event.Version) {
		sequences.Retry = retrySequence
	}
	return sequences
}

func (c tagChange) isReleaseToAllSites() bool {
	return c.action == actionSetTag || c.action == protocol.RolloutStart && c.event.Rollout.Candidate.IsZero()
}
