package updater

import (
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Robots keep the download of a version that only single robots get, because those may be switched off when the rest of the site
// needs it. They also keep it after its override has ended: the plan of the next candidate omits the files that a canary holds.

const (
	candidatesFileName = "candidates-v1"
	maxCandidateCount  = 8
)

// candidate is a manifest that an override of a followed tag has named, and that this robot stores only as a plan.
type candidate struct {
	Manifest  object.Digest      `cbor:"1,keyasint"`
	Reference protocol.Reference `cbor:"2,keyasint"`
	// ReadyVersion was last ready for Reference on this robot during that override. The entry ends with the next one.
	ReadyVersion object.Digest `cbor:"3,keyasint"`
}

// candidateList repeats the file candidatesFileName, oldest first. Its entries are replaced, never modified.
type candidateList struct {
	mutex   sync.Mutex
	entries []candidate
}

// loadCandidates treats an absent or damaged file as empty, which can cost only bytes.
func (u *Updater) loadCandidates() {
	content, err := os.ReadFile(filepath.Join(u.config.PendingDirectory, candidatesFileName))
	if err == nil && protocol.Unmarshal(content, &u.candidates.entries) != nil {
		u.candidates.entries = nil
	}
}

// computeCandidates returns the entries for snapshot, and whether they differ from the saved ones.
func (u *Updater) computeCandidates(snapshot coordinator.Snapshot) (entries []candidate, isChanged bool) {
	u.candidates.mutex.Lock()
	saved := u.candidates.entries
	u.candidates.mutex.Unlock()

	self := snapshot.View[:1]
	newCandidate := func(root object.Digest, reference protocol.Reference) candidate {
		image, _ := findReadyImage(snapshot, protocol.ImageStatus{Reference: reference}) // It is zero before the first image.
		return candidate{root, reference, image.Digest}
	}
	entries = slices.DeleteFunc(slices.Clone(saved), func(entry candidate) bool {
		return entry != newCandidate(entry.Manifest, entry.Reference) || self.HasManifest(entry.Manifest) || len(self.ListPlans(entry.Manifest)) == 0
	})
	for _, plan := range self[0].Plans {
		for _, reference := range u.config.Followed {
			entry := newCandidate(plan.Manifest, reference)
			if !self.HasManifest(plan.Manifest) && !slices.Contains(entries, entry) && hasOverride(snapshot.Tags[reference], plan.Manifest) {
				entries = append(entries, entry)
			}
		}
	}
	for len(entries) > maxCandidateCount && !isInOverride(snapshot, entries[0].Manifest) {
		entries = entries[1:]
	}
	return entries, !slices.Equal(entries, saved)
}

func (u *Updater) saveCandidates(snapshot coordinator.Snapshot) {
	entries, isChanged := u.computeCandidates(snapshot)
	if !isChanged {
		return
	}
	u.candidates.mutex.Lock()
	u.candidates.entries = entries
	u.candidates.mutex.Unlock()

	err := durable.MakeDirectory(u.config.PendingDirectory, 0o700)
	if err == nil {
		err = durable.WriteFile(filepath.Join(u.config.PendingDirectory, candidatesFileName), protocol.Marshal(entries), 0o600)
	}
	if err != nil {
		u.config.Logger.Warn("save the list of rollout candidates", "error", err)
	}
}

// partitionFinishedPlans divides the result of site.View.ListObsoletePlans into the plans to delete, and those of ended overrides.
// It omits those of current overrides. A shortage of disk space evicts all of them.
func (u *Updater) partitionFinishedPlans(snapshot coordinator.Snapshot) (obsolete, retained []site.Plan) {
	entries, _ := u.computeCandidates(snapshot)
	for _, plan := range snapshot.View.ListObsoletePlans() {
		switch {
		case !snapshot.View[0].HasManifest(plan.Manifest) && isInOverride(snapshot, plan.Manifest):
		case slices.ContainsFunc(entries, func(entry candidate) bool { return entry.Manifest == plan.Manifest }):
			retained = append(retained, plan)
		default:
			obsolete = append(obsolete, plan)
		}
	}
	return obsolete, retained
}

// isInOverride reports whether a tag gives a version with the manifest root to a single robot of the site.
func isInOverride(snapshot coordinator.Snapshot, root object.Digest) bool {
	for _, release := range snapshot.Tags {
		if hasOverride(release, root) {
			return true
		}
	}
	return false
}

func hasOverride(release coordinator.Release, root object.Digest) bool {
	hasRoot := func(platform manifest.PlatformManifest) bool { return platform.Manifest == root }
	for _, override := range release.SiteOverrides {
		// An override that leaves the version as it is has nothing to decode.
		if version, err := manifest.DecodeVersion(override.Version); err == nil && slices.ContainsFunc(version.Platforms, hasRoot) {
			return true
		}
	}
	return false
}
