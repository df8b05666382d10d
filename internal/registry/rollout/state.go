package rollout

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// State is the result of a tag's changes. It implements protocol.SiteRecordSource. Only ApplyChange modifies it, so a State
// that is no longer modified is safe for concurrent use.
type State struct {
	directory *Directory
	stage     stage
	failures  []SiteFailures
	pinCount  int
	// startSequence is that of the latest protocol.RolloutStart.
	startSequence uint64

	// versions is indexed by VersionIndex, so its first element is unused.
	versions       []versionState
	versionIndexes map[object.Digest]VersionIndex
	// namedVersions has the versions that the tag itself has named, ordered by the first time.
	namedVersions []VersionIndex
	// withdrawnVersions has, among others, every version that is withdrawn from any site.
	withdrawnVersions IndexSet[VersionIndex]
	// moves has the moves that no rollback or return has undone, oldest first. Their versions are distinct.
	moves []move
	// rolledBackVersion is zero unless the latest change of the newest version was a rollback.
	rolledBackVersion VersionIndex
	// ranks has the ranks of all sites, oldest first. An element remains when its last site is removed.
	ranks []sharedRank

	// sequences are those of a site that was never selected or pinned.
	sequences protocol.SiteSequences
	// sites is indexed by SiteIndex. A site beyond its end has the zero siteState. The element of a robot counts only if it isForked.
	sites []siteState
}

// stage is what a tag gives to the sites that have no pin.
type stage struct {
	version, candidate VersionIndex
	isPaused           bool
	selected, reached  IndexSet[SiteIndex]
}

func (s stage) getNewestVersion() VersionIndex { return cmp.Or(s.candidate, s.version) }

type versionState struct {
	digest object.Digest
	// rank is the version's position in State.namedVersions, starting at 1, or zero.
	rank int
	// rankIndexes lists the version's elements of State.ranks, and is immutable.
	rankIndexes []int
	// The version is withdrawn from a site if exactly one of these holds: isWithdrawn, and that exceptions has the site.
	isWithdrawn bool
	exceptions  IndexSet[SiteIndex]
	// withdrawalSequence is that of its latest withdrawal from any site.
	withdrawalSequence uint64
	// isRolledBackCandidate is set if its rollout was rolled back after the tag last named it.
	isRolledBackCandidate bool
}

func (v versionState) isWithdrawnFrom(site SiteIndex) bool {
	return v.isWithdrawn != v.exceptions.hasIndex(site)
}

// siteState describes a site or a robot.
type siteState struct {
	// pin is its own, and pinExpiry the Pin.ExpiryUptime of that.
	pin       VersionIndex
	pinExpiry time.Duration
	// sequences were current at updateSequence. See State.getSequences.
	sequences      protocol.SiteSequences
	updateSequence uint64
	// isForked is set for a robot that the tag has ever selected or pinned. robots lists those of a site, and is immutable.
	isForked bool
	robots   []SiteIndex
}

// noSite stands for a site that the Directory lacks.
const noSite = ^SiteIndex(0)

// NewState returns the state of a tag without changes.
func NewState(directory *Directory) *State {
	return &State{directory: directory, versions: make([]versionState, 1), versionIndexes: map[object.Digest]VersionIndex{}}
}

// Clone returns a copy of s that uses directory, which must descend from that of s.
func (s *State) Clone(directory *Directory) *State {
	clone := *s
	clone.directory, clone.versionIndexes = directory, maps.Clone(s.versionIndexes)
	clone.versions, clone.namedVersions = slices.Clone(s.versions), slices.Clone(s.namedVersions)
	clone.moves, clone.ranks, clone.sites = slices.Clone(s.moves), slices.Clone(s.ranks), slices.Clone(s.sites)
	return &clone
}

// GetDirectory returns the directory that names the sites of s.
func (s *State) GetDirectory() *Directory { return s.directory }

// findSite returns the index of a scope in the directory.
func (s *State) findSite(name string) SiteIndex {
	if site, found := s.directory.indexes[name]; found {
		return site
	}
	return noSite
}

func (s *State) getSite(site SiteIndex) siteState {
	if uint64(site) < uint64(len(s.sites)) {
		return s.sites[site]
	}
	return siteState{}
}

// updateSite returns a pointer that is valid until the next call.
func (s *State) updateSite(site SiteIndex) *siteState {
	if missingCount := int(site) + 1 - len(s.sites); missingCount > 0 {
		s.sites = append(s.sites, make([]siteState, missingCount)...)
	}
	return &s.sites[site]
}

// assignmentSource is why a site gets its version.
type assignmentSource uint8

const (
	sourceTag assignmentSource = iota
	sourceCandidate
	sourcePin
)

// assignment is what one site gets.
type assignment struct {
	version VersionIndex
	source  assignmentSource
	// isSelected is also set while a pin or a pause withholds the candidate.
	isSelected bool
}

func (a assignment) getPin() VersionIndex {
	if a.source == sourcePin {
		return a.version
	}
	return 0
}

// assignVersion takes the parent of site, and the pin that applies to site.
func (s stage) assignVersion(site, parent SiteIndex, pin VersionIndex) assignment {
	isIn := func(scopes IndexSet[SiteIndex]) bool {
		return scopes.hasIndex(site) || (parent != noSite && scopes.hasIndex(parent))
	}
	isSelected := isIn(s.selected)
	switch {
	case pin != 0:
		return assignment{pin, sourcePin, isSelected}
	case isSelected && (!s.isPaused || isIn(s.reached)):
		return assignment{s.candidate, sourceCandidate, isSelected}
	default:
		return assignment{s.version, sourceTag, isSelected}
	}
}

func (s *State) getAssignment(site SiteIndex) assignment {
	parent := s.directory.getParent(site)
	return s.stage.assignVersion(site, parent, cmp.Or(s.getSite(site).pin, s.getSite(parent).pin))
}

// getSequences adds the tag's later moves to the stored sequences of site, so that a move need not update every site.
// source is that of its current assignment.
func (s *State) getSequences(site SiteIndex, source assignmentSource) protocol.SiteSequences {
	stored := s.getSite(site)
	selectLater := func(siteSequence, tagSequence uint64) uint64 {
		if tagSequence > stored.updateSequence {
			return tagSequence
		}
		return siteSequence
	}
	sequences := stored.sequences
	sequences.Retry = selectLater(sequences.Retry, s.sequences.Retry)
	if source == sourceTag {
		sequences.Change = selectLater(sequences.Change, s.sequences.Change)
		sequences.Rollback = selectLater(sequences.Rollback, s.sequences.Rollback)
	}
	return sequences
}

// GetSiteSequences implements protocol.SiteRecordSource.
func (s *State) GetSiteSequences(site string) protocol.SiteSequences {
	index := s.findScope(site)
	return s.getSequences(index, s.getAssignment(index).source)
}

// IsWithdrawn reports whether version is withdrawn from site, however long ago that happened.
func (s *State) IsWithdrawn(site string, version object.Digest) bool {
	return s.versions[s.versionIndexes[version]].isWithdrawnFrom(s.findScope(site))
}

// ListWithdrawals implements protocol.SiteRecordSource.
func (s *State) ListWithdrawals(site string) protocol.WithdrawalList {
	return s.listWithdrawals(s.findScope(site), s.findSharedWithdrawals(s.findSite(protocol.GetScopeSite(site))))
}

// listWithdrawals adds shared to the versions that are withdrawn from siteIndex.
func (s *State) listWithdrawals(siteIndex SiteIndex, shared IndexSet[VersionIndex]) protocol.WithdrawalList {
	var withdrawn []protocol.WithdrawnVersion
	for index := range s.withdrawnVersions.listIndexes() {
		if version := &s.versions[index]; version.isWithdrawnFrom(siteIndex) || shared.hasIndex(index) {
			withdrawn = append(withdrawn, protocol.WithdrawnVersion{Version: version.digest, Sequence: version.withdrawalSequence})
		}
	}
	slices.SortStableFunc(withdrawn, func(left, right protocol.WithdrawnVersion) int { return cmp.Compare(left.Sequence, right.Sequence) })
	return protocol.NewWithdrawalList(withdrawn)
}

// ExpandRollout returns summary with the sites, pins and failures of s.
func (s *State) ExpandRollout(summary protocol.Rollout) protocol.Rollout {
	expanded := SummarizeRollout(summary)
	expanded.Sites, expanded.Robots = s.directory.listNames(s.stage.selected)
	expanded.ReachedSites, expanded.ReachedRobots = s.directory.listNames(s.stage.reached)
	if s.pinCount > 0 {
		expanded.Pins = make(map[string]object.Digest, s.pinCount)
		for site, state := range s.sites {
			if state.pin != 0 {
				expanded.Pins[s.directory.names[site]] = s.versions[state.pin].digest
			}
		}
	}
	if len(s.failures) > 0 {
		expanded.FailedKeys = map[string][]protocol.KeyID{}
		for _, failures := range s.failures {
			expanded.FailedKeys[s.directory.names[failures.Site]] = failures.Keys
		}
	}
	return expanded
}

// SummarizeRollout returns the part of rollout that has a bounded size.
func SummarizeRollout(rollout protocol.Rollout) protocol.Rollout {
	rollout.Sites, rollout.ReachedSites, rollout.Pins, rollout.FailedKeys = nil, nil, nil, nil
	rollout.Robots, rollout.ReachedRobots = nil, nil
	return rollout
}
