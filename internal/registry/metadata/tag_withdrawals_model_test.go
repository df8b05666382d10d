package metadata

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

type modelRelease struct {
	version    byte
	isOverride bool
}

// siteModel applies the rule of withdrawals to the complete log of one site.
type siteModel struct {
	releases    []modelRelease
	isWithdrawn map[byte]bool
}

func (m *siteModel) findTagRank(version byte) int {
	return slices.Index(m.releases, modelRelease{version, false})
}

func (m *siteModel) findRank(version byte, prefersTagRank bool) int {
	if rank := m.findTagRank(version); rank >= 0 && prefersTagRank {
		return rank
	}
	return slices.IndexFunc(m.releases, func(release modelRelease) bool { return release.version == version })
}

// applyMove returns the versions that a change from previous to next withdraws from site, including tagVersions.
func (m *siteModel) applyMove(site string, action protocol.RolloutAction, previous, next protocol.TagEvent, tagVersions []byte) []byte {
	before, after := previous.GetSiteRecord(site).Version[0], next.GetSiteRecord(site).Version[0]
	hasCandidate := func(event protocol.TagEvent) bool {
		return event.GetSiteRecord(site).Site != "" && event.Rollout.Pins[site].IsZero()
	}
	m.releases = append(m.releases, modelRelease{next.Version[0], false}, modelRelease{after, true})

	withdrawn := slices.Clone(tagVersions)
	if isRollout := hasCandidate(next) && action != protocol.RolloutUnpin || action == protocol.RolloutExpand; before != after && !isRollout {
		areNamed := m.findTagRank(before) >= 0 && m.findTagRank(after) >= 0
		for _, release := range m.releases {
			if action == protocol.RolloutRollBack && m.findTagRank(release.version) >= 0 || hasCandidate(next) && release.version == next.Version[0] {
				continue
			}
			if rank := m.findRank(release.version, areNamed); m.findRank(after, areNamed) < rank && rank <= m.findRank(before, areNamed) {
				withdrawn = append(withdrawn, release.version)
			}
		}
		if action == protocol.RolloutRollBack || hasCandidate(previous) && after == previous.Version[0] {
			withdrawn = append(withdrawn, before)
		}
	}
	for _, version := range withdrawn {
		if version != after {
			m.isWithdrawn[version] = true
			m.releases = slices.DeleteFunc(m.releases, func(release modelRelease) bool { return release == modelRelease{version, true} })
		}
	}
	delete(m.isWithdrawn, after)
	return withdrawn
}

// drawChange returns the action, version and rollout of a change that can follow event.
func drawChange(random *rand.Rand, event protocol.TagEvent, source byte) (protocol.RolloutAction, byte, protocol.Rollout) {
	version, rollout, pins := event.Version[0], event.Rollout, protocol.Rollout{Pins: event.Rollout.Pins}
	switch choice, hasCandidate := random.IntN(9), !rollout.Candidate.IsZero(); {
	case choice <= 1:
		rollout.Pins = buildLabPin(source).Pins
		return protocol.RolloutPin, version, rollout
	case choice == 2:
		rollout.Pins = nil
		return protocol.RolloutUnpin, version, rollout
	case choice == 3 && source != version:
		pins.Candidate, pins.Sites = object.Digest{source}, []string{"depot", "lab"}[:1+random.IntN(2)]
		return protocol.RolloutStart, version, pins
	case choice == 4 && hasCandidate:
		return protocol.RolloutRollBack, version, pins
	case choice == 4:
		return protocol.RolloutRollBack, source, pins
	case choice == 5 && hasCandidate:
		return protocol.RolloutExpand, rollout.Candidate[0], pins
	case choice == 6 && hasCandidate:
		if rollout.IsPaused = !rollout.IsPaused; rollout.IsPaused {
			return protocol.RolloutPause, version, rollout
		}
		return protocol.RolloutResume, version, rollout
	}
	return actionSetTag, source, pins
}

func TestWithdrawalsFollowTheRuleForRandomHistories(t *testing.T) {
	t.Parallel()
	const stepCount = 30
	for seed := range uint64(1000) {
		random, models := rand.New(rand.NewPCG(seed, 0)), map[string]*siteModel{}
		for _, site := range []string{"", "lab"} {
			models[site] = &siteModel{releases: []modelRelease{{version: 1}}, isWithdrawn: map[byte]bool{}}
		}
		state := tagState{}.applyChange(actionSetTag, 1, protocol.Rollout{})
		var trace []string
		for step := range stepCount {
			previous, versionCount := state.Event, 4+step/3
			action, version, rollout := drawChange(random, previous, byte(versionCount-random.IntN(4)))
			if action == actionSetTag && previous.Rollout.IsZero() && random.IntN(3) == 0 {
				state, trace = state.buildDeletion(), append(trace, "delete")
			}
			state = state.applyChange(action, version, rollout)
			trace = append(trace, fmt.Sprintf("%s: tag %d, lab %d", action, version, state.Event.GetSiteRecord("lab").Version[0]))

			var withdrawn []byte
			for _, site := range []string{"", "lab"} {
				withdrawn = models[site].applyMove(site, action, previous, state.Event, withdrawn)
				for checked := range byte(versionCount + 1) {
					if actual := state.Event.GetSiteRecord(site).Withdrawn.HasVersion(object.Digest{checked}); actual != models[site].isWithdrawn[checked] {
						require.FailNow(t, "wrong withdrawal", "seed %d, site %q, version %d: actual %t after %q", seed, site, checked, actual, trace)
					}
				}
			}
		}
	}
}
