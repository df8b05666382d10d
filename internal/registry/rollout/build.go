package rollout

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Target is what a write makes of a tag.
type Target struct {
	Sequence uint64
	Action   protocol.RolloutAction
	Version  object.Digest
	Rollout  protocol.Rollout
	// StagePlan is stored in the tag's record, not in its log.
	StagePlan *protocol.StagePlan
	// IsRecreation is as in Change.
	IsRecreation bool
	// ReleasedPins are the sites that a pin with a source names. See Pin.IsRelease.
	ReleasedPins []string
	// RenewedPins are the robots that a pin names. PinExpiry replaces their Pin.ExpiryUptime, even if the version stays.
	RenewedPins []string
	PinExpiry   time.Duration
}

// BuildChange returns the change from s to target, and the state after it. The directory of that state descends from
// directory, which must descend from that of s.
func (s *State) BuildChange(directory *Directory, target Target) (Change, *State) {
	next := s.Clone(directory)
	return next.advanceTo(target), next
}

// advanceTo builds the change to target, and applies it.
func (s *State) advanceTo(target Target) Change {
	s.directory = s.directory.addSites(target.Rollout)
	change := Change{Sequence: target.Sequence, Action: target.Action, IsPaused: target.Rollout.IsPaused, IsRecreation: target.IsRecreation}
	knownVersionCount := len(s.versions)
	change.Version, change.Candidate = s.addVersion(target.Version), s.addVersion(target.Rollout.Candidate)
	s.compareSelections(&change, target.Rollout)
	s.comparePins(&change, target)
	for _, version := range s.versions[knownVersionCount:] {
		change.AddedVersions = append(change.AddedVersions, version.digest)
	}

	transition := s.newTransition(change)
	transition.change.Withdrawals = transition.listWithdrawals()
	transition.applyChange()
	return transition.change
}

// addVersion returns the index of digest, which may be zero or known.
func (s *State) addVersion(digest object.Digest) VersionIndex {
	if s.versionIndexes[digest] == 0 && !digest.IsZero() {
		s.versionIndexes[digest] = VersionIndex(len(s.versions))
		s.versions = append(s.versions, versionState{digest: digest})
	}
	return s.versionIndexes[digest]
}

func (s *State) compareSelections(change *Change, rollout protocol.Rollout) {
	change.Selected.Sites = s.directory.findSites(rollout.ListSelectedScopes())
	change.ClearsSelection = !s.stage.selected.computeDifference(change.Selected.Sites).IsZero()
	if !change.ClearsSelection {
		change.Selected.Sites = change.Selected.Sites.computeDifference(s.stage.selected)
	}
	if reached := s.directory.findSites(slices.Concat(rollout.ReachedSites, rollout.ReachedRobots)); !reached.isEqual(s.stage.reached) {
		change.Reached = &Scope{Sites: reached}
	}

	failures := []SiteFailures{}
	for _, site := range slices.Sorted(maps.Keys(rollout.FailedKeys)) {
		failures = append(failures, SiteFailures{Site: s.findSite(site), Keys: rollout.FailedKeys[site]})
	}
	isEqual := func(left, right SiteFailures) bool {
		return left.Site == right.Site && slices.Equal(left.Keys, right.Keys)
	}
	if !slices.EqualFunc(failures, s.failures, isEqual) {
		change.Failures = &failures
	}
}

func (s *State) comparePins(change *Change, target Target) {
	released, renewed := s.directory.findSites(target.ReleasedPins), s.directory.findSites(target.RenewedPins)
	changed := map[object.Digest]IndexSet[SiteIndex]{}
	var pinned IndexSet[SiteIndex]
	for name, version := range target.Rollout.Pins {
		site := s.findSite(name)
		pinned.addIndex(site)
		if released.hasIndex(site) || renewed.hasIndex(site) || version != s.versions[s.getSite(site).pin].digest {
			addToGroup(changed, version, site)
		}
	}
	for _, version := range slices.SortedFunc(maps.Keys(changed), object.Digest.Compare) {
		change.Pins = append(change.Pins, Pin{Version: s.addVersion(version), Scope: Scope{Sites: changed[version]}, IsRelease: !released.IsZero(), ExpiryUptime: target.PinExpiry})
	}
	slices.SortFunc(change.Pins, func(left, right Pin) int { return cmp.Compare(left.Version, right.Version) })

	for site, state := range s.sites {
		if state.pin != 0 && !pinned.hasIndex(SiteIndex(site)) {
			change.Unpinned.Sites.addIndex(SiteIndex(site))
		}
	}
}
