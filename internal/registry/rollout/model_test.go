package rollout

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

type releaseKind int

const (
	releaseByTag releaseKind = iota
	releaseToSite
	// releaseRepeated gave a site a version that the tag had named before.
	releaseRepeated
)

type modelRelease struct {
	version object.Digest
	kind    releaseKind
}

// siteModel applies the rules to the complete log of one site or robot, at every change of the tag.
type siteModel struct {
	name        string
	releases    []modelRelease
	isWithdrawn map[object.Digest]bool
	// changeSequence is that of the latest change of the site's version, and cancelSequence that of the latest one that
	// withdrew a version which the site was to get.
	changeSequence, cancelSequence uint64
}

func (m *siteModel) findTagRank(version object.Digest) int {
	return slices.Index(m.releases, modelRelease{version, releaseByTag})
}

func (m *siteModel) findRank(version object.Digest, prefersTagRank bool) int {
	if rank := m.findTagRank(version); rank >= 0 && prefersTagRank {
		return rank
	}
	return slices.IndexFunc(m.releases, func(release modelRelease) bool { return release.version == version && release.kind != releaseRepeated })
}

func (m *siteModel) hasCandidate(event protocol.TagEvent) bool {
	_, hasOverride := event.Rollout.FindOverride(m.name)
	return hasOverride && m.getPin(event).IsZero()
}

func (m *siteModel) getPin(event protocol.TagEvent) object.Digest {
	pin, _ := event.Rollout.FindPin(m.name)
	return pin
}

func (m *siteModel) repeatRelease(version object.Digest) {
	repeated := modelRelease{version, releaseRepeated}
	m.releases = append(slices.DeleteFunc(m.releases, func(release modelRelease) bool { return release == repeated }), repeated)
}

// applyMove returns the versions that a change from previous to next withdraws from the site, including tagVersions.
// wasWithdrawnFromTag describes the tag before the change.
func (m *siteModel) applyMove(action protocol.RolloutAction, previous, next protocol.TagEvent, tagVersions []object.Digest, wasWithdrawnFromTag func(object.Digest) bool) []object.Digest {
	before, after := previous.GetSiteRecord(m.name).Version, next.GetSiteRecord(m.name).Version
	if m.hasCandidate(previous) && before != after && m.findTagRank(before) >= 0 {
		m.repeatRelease(before)
	}
	if pin := m.getPin(next); pin != m.getPin(previous) && wasWithdrawnFromTag(pin) {
		m.repeatRelease(pin)
	}
	m.releases = append(m.releases, modelRelease{next.Version, releaseByTag}, modelRelease{after, releaseToSite})

	withdrawn, isRollback := slices.Clone(tagVersions), action == protocol.RolloutRollBack
	isRollout := m.hasCandidate(next) && action != protocol.RolloutUnpin
	if before != after && !isRollout && !before.IsZero() {
		areNamed := m.findTagRank(before) >= 0 && m.findTagRank(after) >= 0
		for index, release := range m.releases {
			rank := index
			if release.kind != releaseRepeated {
				rank = m.findRank(release.version, areNamed)
			}
			isOtherMove := isRollback && release.kind != releaseRepeated && m.findTagRank(release.version) >= 0
			isFallback := m.hasCandidate(next) && release.version == next.Version
			if release.kind == releaseRepeated && m.findTagRank(release.version) < m.findRank(after, areNamed) {
				isFallback = isFallback || !wasWithdrawnFromTag(release.version)
			}
			if !isOtherMove && !isFallback && m.findRank(after, areNamed) < rank && rank <= m.findRank(before, areNamed) {
				withdrawn = append(withdrawn, release.version)
			}
		}
		if isRollback || (m.hasCandidate(previous) && after == previous.Version) {
			withdrawn = append(withdrawn, before)
		}
	}

	withdrawn = slices.DeleteFunc(withdrawn, func(version object.Digest) bool { return version == after })
	for _, version := range withdrawn {
		m.isWithdrawn[version] = true
		m.releases = slices.DeleteFunc(m.releases, func(release modelRelease) bool { return release.version == version && release.kind != releaseByTag })
	}
	delete(m.isWithdrawn, after)
	if before != after || previous.IsDeletion {
		m.changeSequence = next.Sequence
	}
	if slices.Contains(withdrawn, before) {
		m.cancelSequence = next.Sequence
	}
	return withdrawn
}

// tagModel checks a testTag against one siteModel for each site, of which the first is never selected or pinned.
type tagModel struct {
	*testTag
	random *rand.Rand
	// sites has a site before its robots, which are robotIDs.
	sites    []*siteModel
	robotIDs []string
	// versions has the tag's versions without those that a return has passed. A rollback may select only the last but one.
	versions []object.Digest
	trace    []string
}

func newTagModel(t *testing.T, seed uint64) *tagModel {
	m := &tagModel{testTag: newTestTag(t, "depot", "lab", "yard"), random: rand.New(rand.NewPCG(seed, 0)), trace: []string{fmt.Sprint("seed ", seed)}}
	for _, site := range append([]string{""}, m.fleet.Sites...) {
		m.sites = append(m.sites, &siteModel{name: site, isWithdrawn: map[object.Digest]bool{}})
	}
	m.fleet.ListRobots = func(site string) []Robot {
		if site != "yard" {
			return nil
		}
		return []Robot{{Image: protocol.ImageStatus{Digest: m.event.Rollout.Candidate}}} // A pause leaves it the candidate.
	}
	return m
}

// runRandomChange returns the action of the change, or "" if that was refused.
func (m *tagModel) runRandomChange(source int) protocol.RolloutAction {
	sites := slices.Clone(m.fleet.Sites)
	m.random.Shuffle(len(sites), func(left, right int) { sites[left], sites[right] = sites[right], sites[left] })
	sites = sites[:1+m.random.IntN(2)]
	actions := []protocol.RolloutAction{
		ActionSet, ActionSet, ActionSet, protocol.RolloutStart, protocol.RolloutStart, protocol.RolloutExpand, protocol.RolloutPause, protocol.RolloutResume,
		protocol.RolloutRollBack, protocol.RolloutRollBack, protocol.RolloutPin, protocol.RolloutPin, protocol.RolloutUnpin, protocol.RolloutUnpin,
	}
	action, percent := actions[m.random.IntN(len(actions))], []int{0, 0, 100}[m.random.IntN(3)]
	switch {
	case m.event.IsDeletion:
		action = ActionSet
	case action == protocol.RolloutUnpin:
		sites = sites[:1]
	case action == protocol.RolloutPin && percent == 100:
		source = 0
	}

	switch {
	case action == ActionSet:
		m.pushVersion(source)
	case len(m.robotIDs) > 0 && m.random.IntN(2) == 0:
		return m.runRobotChange(action, source, sites)
	case m.tryCommand(action, source, percent, sites...) != nil:
		return ""
	}
	m.trace = append(m.trace, fmt.Sprint(action, " ", source, " ", percent, "% ", sites))
	return action
}

func (m *tagModel) applyChange(action protocol.RolloutAction, previous protocol.TagEvent) {
	if action == protocol.RolloutRollBack && previous.Rollout.Candidate.IsZero() {
		require.Equal(m, m.versions[len(m.versions)-2], m.event.Version, "the rollback skipped a version: %q", m.trace)
		for _, site := range m.sites {
			isReleased := site.isWithdrawn[m.event.Version] && site.getPin(m.event).IsZero()
			require.False(m, isReleased, "the rollback released a withdrawn version to site %q: %q", site.name, m.trace)
		}
	}
	if index := slices.Index(m.versions, m.event.Version); index >= 0 {
		m.versions = m.versions[:index]
	}
	m.versions = append(m.versions, m.event.Version)

	withdrawnFromTag := maps.Clone(m.sites[0].isWithdrawn)
	wasWithdrawnFromTag := func(version object.Digest) bool { return withdrawnFromTag[version] }
	tagVersions := m.sites[0].applyMove(action, previous, m.event, nil, wasWithdrawnFromTag)
	withdrawn := map[string][]object.Digest{} // A robot loses what its site does.
	for _, site := range m.sites[1:] {
		inherited := slices.Concat(tagVersions, withdrawn[protocol.GetScopeSite(site.name)])
		withdrawn[site.name] = site.applyMove(action, previous, m.event, inherited, wasWithdrawnFromTag)
	}
}

func (m *tagModel) checkState(name string, state *State, versionCount int) {
	if expanded := state.ExpandRollout(m.event.Rollout); string(protocol.Marshal(expanded)) != string(protocol.Marshal(m.event.Rollout)) {
		require.Equal(m, m.event.Rollout, expanded, "%s: %q", name, m.trace)
	}
	for _, site := range m.sites {
		listed := state.ListWithdrawals(site.name).Versions
		for number := 1; number <= versionCount; number++ {
			version := makeVersion(number)
			isListed := site.isWithdrawn[version] || m.isSharedWithdrawal(site, version)
			if actual := state.IsWithdrawn(site.name, version); actual != site.isWithdrawn[version] || isListed != listed.HasVersion(version) {
				require.FailNow(m, "wrong withdrawal", "%s, site %q, version %d: actual %t after %q", name, site.name, number, actual, m.trace)
			}
		}
		sequences := state.GetSiteSequences(site.name)
		if sequences.Change != site.changeSequence || sequences.Rollback < site.cancelSequence || sequences != m.state.GetSiteSequences(site.name) {
			require.FailNow(m, "wrong sequences", "%s, site %+v: actual %+v after %q", name, site, sequences, m.trace)
		}
	}
}

func TestStateAgreesWithTheModelForRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(600) {
		newTagModel(t, seed).runHistory()
	}
}

func (m *tagModel) runHistory() {
	const stepCount = 40
	for step := range stepCount {
		if m.event.Rollout.IsZero() && !m.event.IsDeletion && m.random.IntN(10) == 0 {
			m.deleteTag()
			m.trace = append(m.trace, "delete")
		}
		previous, versionCount := m.event, 4+step/3
		action := m.runRandomChange(versionCount - m.random.IntN(4))
		if action == "" {
			continue
		}
		m.applyChange(action, previous)
		m.checkState("writer", m.state, versionCount)
		m.checkRobotRecords(previous, versionCount)
		if m.random.IntN(8) == 0 {
			m.checkState("replay", replayChanges(m, m.state.GetDirectory(), m.log), versionCount)
			if len(m.robotIDs) == 0 { // Release 3 selects only whole sites.
				m.checkState("import", m.importHistory(m.state.BuildRelease3Table(m.event.Sequence)), versionCount)
			}
		}
	}
}
