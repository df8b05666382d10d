package rollout

import "github.com/wisp-registry/wisp/internal/protocol"

// ApplyChange advances s by the next change of its tag. The directory of s must have every site of change.
func (s *State) ApplyChange(change Change) {
	for _, digest := range change.AddedVersions {
		s.addVersion(digest)
	}
	if change.Import != nil {
		s.applyImport(change.Sequence, *change.Import)
	} else {
		s.newTransition(change).applyChange()
	}
}

func (t *transition) applyChange() {
	s, movesTag := t.state, t.movesTag()

	// These steps read the stage and the tag's sequences from before the change.
	releases := t.updateSites()
	s.sequences = t.advanceSequences(s.sequences, t.describeSite(noSite))
	t.recordMove()

	s.stage = t.next
	if version := &s.versions[s.stage.version]; version.rank == 0 {
		s.namedVersions = append(s.namedVersions, s.stage.version)
		version.rank = len(s.namedVersions)
	}
	if t.change.Action == protocol.RolloutStart {
		s.startSequence = t.change.Sequence
	}
	if t.change.Failures != nil {
		s.failures = *t.change.Failures
	}

	for _, withdrawal := range t.change.Withdrawals {
		s.applyWithdrawal(withdrawal, t.change.Sequence)
	}
	if movesTag {
		s.endTagWithdrawal()
	}
	for version, sites := range releases {
		s.versions[version].setWithdrawn(sites, false)
	}
}

// updateSites updates the affected sites, and returns for each version the sites that get it in place of another.
func (t *transition) updateSites() (releases map[VersionIndex]IndexSet[SiteIndex]) {
	s, releases := t.state, map[VersionIndex]IndexSet[SiteIndex]{}
	for _, effect := range t.effects {
		site := effect.index
		if effect.changesVersion() && s.withdrawnVersions.hasIndex(effect.after.version) {
			addToGroup(releases, effect.after.version, site)
		}
		sequences, updated := t.advanceSequences(s.getSequences(site, effect.before.source), effect), s.updateSite(site)
		updated.sequences, updated.updateSequence = sequences, t.change.Sequence
	}

	// The effect on a robot depends on the earlier pin of its site.
	for site, pin := range t.pins {
		updated := s.updateSite(site)
		if updated.pin != 0 {
			s.pinCount--
		}
		if updated.pin, updated.pinExpiry = pin.Version, pin.ExpiryUptime; updated.pin != 0 {
			s.pinCount++
		}
	}
	return releases
}

// setWithdrawn begins or ends the withdrawal of v from sites.
func (v *versionState) setWithdrawn(sites IndexSet[SiteIndex], isWithdrawn bool) {
	if isWithdrawn == v.isWithdrawn {
		v.exceptions = v.exceptions.computeDifference(sites)
	} else {
		v.exceptions = v.exceptions.computeUnion(sites)
	}
}

// applyWithdrawal follows the update of the stage and the pins.
func (s *State) applyWithdrawal(withdrawal Withdrawal, sequence uint64) {
	s.withdrawnVersions = s.withdrawnVersions.computeUnion(withdrawal.Versions)
	sites, holders := s.includeRobots(withdrawal.Scope.Sites), map[VersionIndex]IndexSet[SiteIndex]{}
	if withdrawal.Scope.IsZero() {
		for index := range s.sites {
			sites.addIndex(SiteIndex(index))
		}
	}
	for site := range sites.listIndexes() {
		if version := s.getAssignment(site).version; withdrawal.Versions.hasIndex(version) {
			addToGroup(holders, version, site)
		}
	}

	for index := range withdrawal.Versions.listIndexes() {
		version, losingSites := &s.versions[index], sites.computeDifference(holders[index])
		version.withdrawalSequence = sequence
		if withdrawal.Scope.IsZero() {
			version.isWithdrawn, version.exceptions = true, holders[index]
		} else {
			version.setWithdrawn(losingSites, true)
		}
		s.removeRanks(index, losingSites)
	}
}

// endTagWithdrawal ends the withdrawal of the tag's version from every site but those that have another version.
func (s *State) endTagWithdrawal() {
	if !s.withdrawnVersions.hasIndex(s.stage.version) {
		return
	}
	version := &s.versions[s.stage.version]
	var remaining IndexSet[SiteIndex]
	for index := range s.sites {
		if site := SiteIndex(index); version.isWithdrawnFrom(site) && s.getAssignment(site).version != s.stage.version {
			remaining.addIndex(site)
		}
	}
	version.isWithdrawn, version.exceptions = false, remaining
}

func (s *State) applyImport(sequence uint64, imported Import) {
	groups, ungrouped := append([]ImportedGroup{imported.Default}, imported.Groups...), IndexSet[SiteIndex]{}
	for site := range s.sites {
		ungrouped.addIndex(SiteIndex(site))
	}
	for _, group := range imported.Groups {
		ungrouped = ungrouped.computeDifference(group.Sites)
	}
	groups[0].Sites = ungrouped

	s.sequences = imported.Default.Sequences
	for _, group := range groups {
		s.withdrawnVersions = s.withdrawnVersions.computeUnion(group.Withdrawn)
		for site := range group.Sites.listIndexes() {
			state := s.updateSite(site)
			state.sequences, state.updateSequence = group.Sequences, sequence
		}
	}
	for index := range s.withdrawnVersions.listIndexes() {
		s.importWithdrawal(index, sequence, groups)
	}
}

// importWithdrawal makes the withdrawals of one version agree with groups, of which the first is the default.
func (s *State) importWithdrawal(index VersionIndex, sequence uint64, groups []ImportedGroup) {
	replayed, version := s.versions[index], &s.versions[index]
	importSite := func(group ImportedGroup, site SiteIndex) bool {
		wasWithdrawn := replayed.isWithdrawnFrom(site)
		if !group.Withdrawn.hasIndex(index) || s.getAssignment(site).version == index {
			return wasWithdrawn && !group.IsComplete
		}
		if !wasWithdrawn {
			version.withdrawalSequence = sequence
		}
		return true
	}

	version.isWithdrawn, version.exceptions = importSite(groups[0], noSite), IndexSet[SiteIndex]{}
	for _, group := range groups {
		for site := range group.Sites.listIndexes() {
			if importSite(group, site) != version.isWithdrawn {
				version.exceptions.addIndex(site)
			}
		}
	}
}
