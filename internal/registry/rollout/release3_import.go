package rollout

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// This file reads the tags of releases 1 to 3, whose events have all sites and pins, and whose record has a Release3Table.

// Release3Table has the sequences and latest withdrawals of every site. It implements protocol.SiteRecordSource.
type Release3Table struct {
	// Default applies to the sites that are in no group.
	Default release3Site    `cbor:"1,keyasint"`
	Groups  []release3Group `cbor:"2,keyasint,omitempty"`

	// groupIndexes is built by the first lookup, after which Groups must not change.
	groupIndexes map[string]int
	indexOnce    sync.Once
}

type release3Group struct {
	State release3Site `cbor:"1,keyasint"`
	Sites []string     `cbor:"2,keyasint"`
}

type release3Site struct {
	protocol.SiteSequences
	Withdrawn protocol.VersionPrefixes `cbor:"9,keyasint,omitempty"`
	// UnlistedWithdrawal is protocol.TagRecord.UnlistedWithdrawalSequence.
	UnlistedWithdrawal uint64 `cbor:"10,keyasint,omitempty"`
	// Ranks has a group of two for each siteRank: the tag's newest version at the time, and the ranked one.
	Ranks protocol.VersionPrefixes `cbor:"13,keyasint,omitempty"`
}

// NewRelease2Table returns the table for an event of release 1 or 2, whose sequences stand for every site.
func NewRelease2Table(event protocol.TagEvent) *Release3Table {
	rollback, retry := event.RollbackSequence, event.RetrySequence
	sequences := protocol.SiteSequences{Change: rollback, Rollback: rollback, Retry: retry, OverrideRetry: retry}
	return &Release3Table{Default: release3Site{SiteSequences: sequences, UnlistedWithdrawal: rollback}}
}

func (t *Release3Table) findSite(site string) release3Site {
	t.indexOnce.Do(func() {
		t.groupIndexes = map[string]int{}
		for index, group := range t.Groups {
			for _, member := range group.Sites {
				t.groupIndexes[member] = index
			}
		}
	})
	if index, found := t.groupIndexes[protocol.GetScopeSite(site)]; found {
		return t.Groups[index].State
	}
	return t.Default
}

// GetSiteSequences implements protocol.SiteRecordSource.
func (t *Release3Table) GetSiteSequences(site string) protocol.SiteSequences {
	return t.findSite(site).SiteSequences
}

// ListWithdrawals implements protocol.SiteRecordSource.
func (t *Release3Table) ListWithdrawals(site string) protocol.WithdrawalList {
	state := t.findSite(site)
	return protocol.WithdrawalList{Versions: state.Withdrawn, TruncationSequence: state.UnlistedWithdrawal}
}

// IsWithdrawn implements protocol.SiteRecordSource, for the withdrawals that t lists.
func (t *Release3Table) IsWithdrawn(site string, version object.Digest) bool {
	return t.findSite(site).Withdrawn.HasVersion(version)
}

// HasRobotOverride implements protocol.SiteRecordSource. Release 3 selects only whole sites.
func (*Release3Table) HasRobotOverride(string) bool { return false }

// Importer turns the history of a tag into changes. The history has every move, so this recovers the withdrawals that a
// Release3Table had no room for.
type Importer struct {
	state    *State
	changes  []Change
	previous protocol.TagEvent
}

// NewImporter returns an Importer whose states have a directory that descends from directory.
func NewImporter(directory *Directory) *Importer { return &Importer{state: NewState(directory)} }

// AddEvent takes the next event of the history, and its action, which is empty if an earlier release wrote it.
func (i *Importer) AddEvent(event protocol.TagEvent, action protocol.RolloutAction) {
	if !event.IsDeletion {
		if action == "" {
			action = i.inferAction(event)
		}
		target := Target{Sequence: event.Sequence, Action: action, Version: event.Version, Rollout: event.Rollout}
		target.IsRecreation = i.previous.IsDeletion || len(i.changes) == 0
		i.changes = append(i.changes, i.state.advanceTo(target))
	}
	i.previous = event
}

// IsWithdrawn reports whether the events so far have withdrawn version from site.
func (i *Importer) IsWithdrawn(site string, version object.Digest) bool {
	return i.state.IsWithdrawn(site, version)
}

// inferAction cannot tell "start --percent 100" from a push. BuildState corrects the withdrawals of such a move.
func (i *Importer) inferAction(event protocol.TagEvent) protocol.RolloutAction {
	before, after := i.previous.Rollout, event.Rollout
	isMoved := event.Version != i.previous.Version
	switch {
	case isMoved && event.Version == before.Candidate && event.RetrySequence != event.Sequence:
		return protocol.RolloutExpand
	case isMoved && !event.IsExplicitMove && i.state.versions[i.state.versionIndexes[event.Version]].rank != 0:
		// Releases 1 and 2 did not mark explicit moves. The opposite reading would release withdrawn versions.
		return protocol.RolloutRollBack
	case isMoved, event.IsExplicitMove && after.Candidate.IsZero():
		return ActionSet
	case after.Candidate.IsZero() && !before.Candidate.IsZero():
		return protocol.RolloutRollBack
	case after.Candidate != before.Candidate, !slices.Equal(after.Sites, before.Sites):
		return protocol.RolloutStart
	case after.IsPaused != before.IsPaused, !slices.Equal(after.ReachedSites, before.ReachedSites):
		if after.IsPaused {
			return protocol.RolloutPause
		}
		return protocol.RolloutResume
	case len(after.Pins) < len(before.Pins):
		return protocol.RolloutUnpin
	case !maps.Equal(after.Pins, before.Pins):
		return protocol.RolloutPin
	default:
		return protocol.RolloutResume // No site's version changes.
	}
}

// BuildState returns the log and the state of a tag whose record has latest and table. Where the table lists all
// withdrawals from a site, the state has exactly those. i remains usable for later events.
func (i *Importer) BuildState(latest protocol.TagEvent, table *Release3Table) ([]Change, *State) {
	final := &Importer{state: i.state.Clone(i.state.directory), changes: slices.Clip(i.changes), previous: i.previous}
	if !latest.IsDeletion {
		// Earlier releases drop the failures of an ended rollout only when they read them, so the history may have more.
		hasSameFailures := maps.EqualFunc(latest.Rollout.FailedKeys, i.previous.Rollout.FailedKeys, slices.Equal)
		if latest.Sequence != i.previous.Sequence || !hasSameFailures {
			final.AddEvent(latest, "")
		}
	}

	state := final.state
	var groupedSites []string
	for _, group := range table.Groups {
		groupedSites = append(groupedSites, group.Sites...)
	}
	state.directory = state.directory.addSites(protocol.Rollout{Sites: groupedSites})

	indexesByPrefix := map[protocol.VersionPrefixes]VersionIndex{}
	for digest, index := range state.versionIndexes {
		indexesByPrefix[protocol.FormatVersionPrefix(digest)] = index
	}
	importGroup := func(site release3Site, names []string) ImportedGroup {
		group := ImportedGroup{Sites: state.directory.findSites(names), Sequences: site.SiteSequences, IsComplete: site.UnlistedWithdrawal == 0}
		for _, prefix := range strings.FieldsFunc(string(site.Withdrawn), func(character rune) bool { return character == ' ' || character == ',' }) {
			if index, found := indexesByPrefix[protocol.VersionPrefixes(prefix)]; found {
				group.Withdrawn.addIndex(index)
			}
		}
		return group
	}

	change := Change{Sequence: latest.Sequence, Action: ActionImport, Import: &Import{Default: importGroup(table.Default, nil)}}
	for _, group := range table.Groups {
		change.Import.Groups = append(change.Import.Groups, importGroup(group.State, group.Sites))
	}
	state.ApplyChange(change)
	return append(final.changes, change), state
}
