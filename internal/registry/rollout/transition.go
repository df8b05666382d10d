package rollout

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// transition relates a State to a Change that it has not yet applied.
type transition struct {
	state  *State
	change Change
	// next is the stage after the change.
	next stage
	// pins has the sites of change.Pins and, with the zero Pin, those of change.Unpinned.
	pins map[SiteIndex]Pin
	// effects describes each of listAffectedSites.
	effects []siteTransition
}

// newTransition forks the robots that change selects or pins for the first time, and extends the ranks.
func (s *State) newTransition(change Change) *transition {
	s.forkRobots(change.Selected.Sites)
	for _, pin := range change.Pins {
		s.forkRobots(pin.Scope.Sites)
	}

	next := stage{version: change.Version, candidate: change.Candidate, isPaused: change.IsPaused, selected: s.stage.selected, reached: s.stage.reached}
	if change.ClearsSelection {
		next.selected = change.Selected.Sites
	} else if !change.Selected.IsZero() {
		next.selected = next.selected.computeUnion(change.Selected.Sites)
	}
	if change.Reached != nil {
		next.reached = change.Reached.Sites
	}

	t := &transition{state: s, change: change, next: next, pins: map[SiteIndex]Pin{}}
	for _, pin := range slices.Concat(change.Pins, []Pin{{Scope: change.Unpinned}}) {
		for site := range pin.Scope.Sites.listIndexes() {
			t.pins[site] = pin
		}
	}

	affected := t.listAffectedSites()
	t.effects = make([]siteTransition, 0, affected.getBitmap().GetCardinality())
	for site := range affected.listIndexes() {
		t.effects = append(t.effects, t.describeSite(site))
	}
	t.extendRanks()
	return t
}

// listAffectedSites returns the sites and forked robots whose assignment may change other than by following the tag's version.
func (t *transition) listAffectedSites() IndexSet[SiteIndex] {
	return t.state.includeRobots(t.listChangedScopes())
}

func (t *transition) listChangedScopes() (sites IndexSet[SiteIndex]) {
	for site := range t.pins {
		sites.addIndex(site)
	}
	switch t.change.Action {
	case protocol.RolloutPin, protocol.RolloutUnpin:
		return sites
	case protocol.RolloutExpand:
		if t.next.candidate != 0 {
			return sites.computeUnion(t.change.Selected.Sites)
		}
	}
	return sites.computeUnion(t.state.stage.selected).computeUnion(t.next.selected)
}

// siteTransition is the effect of a change on one site.
type siteTransition struct {
	index         SiteIndex
	before, after assignment
	// isPinRelease is Pin.IsRelease, if the change pins the site.
	isPinRelease bool
}

func (t siteTransition) changesVersion() bool { return t.before.version != t.after.version }

func (t siteTransition) changesPin() bool { return t.before.getPin() != t.after.getPin() }

func (t *transition) describeSite(site SiteIndex) siteTransition {
	parent, pin := t.state.directory.getParent(site), t.getNextPin(site)
	if pin.Version == 0 && parent != noSite {
		pin = t.getNextPin(parent)
	}
	return siteTransition{index: site, before: t.state.getAssignment(site), after: t.next.assignVersion(site, parent, pin.Version), isPinRelease: pin.IsRelease}
}

// getNextPin returns the own pin of site after the change.
func (t *transition) getNextPin(site SiteIndex) Pin {
	if pin, isChanged := t.pins[site]; isChanged {
		return pin
	}
	return Pin{Version: t.state.getSite(site).pin}
}

func (t *transition) movesTag() bool { return t.next.version != t.state.stage.version }

// isReturn reports whether the tag moves to a version that it has named before.
func (t *transition) isReturn() bool {
	return t.movesTag() && t.state.versions[t.next.version].rank != 0
}

func (t *transition) isReleaseToAllSites() bool {
	return t.change.Action == ActionSet || (t.change.Action == protocol.RolloutStart && t.next.candidate == 0)
}

// advanceSequences returns the sequences of a site after the change.
func (t *transition) advanceSequences(sequences protocol.SiteSequences, site siteTransition) protocol.SiteSequences {
	now, action := t.change.Sequence, t.change.Action
	hadOverride, isPinned := site.before.source != sourceTag, site.after.source == sourcePin
	isChanged := site.changesVersion() || t.change.IsRecreation

	// A site that keeps its version keeps its retry sequence, also if it now gets that version for another reason.
	retry := sequences.Retry
	if isChanged {
		sequences.Change, retry = now, now
	} else if hadOverride {
		retry = sequences.OverrideRetry
	}

	// Whatever replaces a candidate or pin cancels its download.
	cancelsDownload := hadOverride || action == protocol.RolloutRollBack || t.isReturn()
	if (isChanged && cancelsDownload) || (isPinned && site.changesPin()) {
		sequences.Rollback = now
	}

	isSelectedAnew := !site.before.isSelected || action == protocol.RolloutStart
	switch {
	case !isPinned && !site.after.isSelected:
		sequences.OverrideRetry = 0
	case site.isPinRelease:
		sequences.OverrideRetry = now
	case site.changesPin():
		sequences.OverrideRetry = retry
	case !isPinned && isSelectedAnew:
		sequences.OverrideRetry = now
	}

	if t.isReleaseToAllSites() {
		sequences.Retry = now
	} else if site.after.source == sourceTag && (site.changesPin() || t.movesTag()) {
		sequences.Retry = retry
	}
	return sequences
}
