package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// tagRetryInterval separates attempts to persist a relayed record, as when the disk is full.
const tagRetryInterval = 5 * time.Second

// Release is a verified resolution: the version that a reference names.
type Release struct {
	protocol.ImageStatus
	Resolution protocol.Resolution
	// Record is the content of Resolution.Record, after Coordinator.ApplyOverride for this robot.
	Record protocol.TagRecord
	// ownVersion, unless nil, is the encoded version that this robot gets in place of Resolution.Version.
	ownVersion []byte
	// SiteOverrides are those of all robots of the site, which Record lacks.
	SiteOverrides protocol.RobotOverrides
	// trustChangeCount identifies the protocol.Trust that verified Resolution.
	trustChangeCount int
	// isForSite reports that the registry has applied the pins and rollouts of this robot's site to Record. A record
	// from an archive, a direct pull or another site may name a version that this site must not have.
	isForSite bool
	// proof is the latest earlier release that names this site as its recipient, if Record does not. It ends earlier overrides.
	proof *Release
}

// GetEncodedVersion returns the version object of r.Digest.
func (r Release) GetEncodedVersion() []byte {
	if r.ownVersion != nil {
		return r.ownVersion
	}
	return r.Resolution.Version
}

// ApplyOverride returns what this robot gets from release, which describes the unselected robots of its site.
func (c *Coordinator) ApplyOverride(release Release) Release {
	if release.Record.Robots == nil {
		return release
	}
	release.SiteOverrides = *release.Record.Robots
	release.Record, release.ownVersion = release.Record.ApplyOverride(c.config.RobotKey)
	if release.ownVersion != nil {
		release.Digest = release.Record.Version
	}
	return release
}

// PersistRelease durably stores the tag record of release, unless the store has a higher one.
func (c *Coordinator) PersistRelease(release Release) error {
	c.recordMutex.Lock()
	defer c.recordMutex.Unlock()

	name := release.Reference.String()
	if reset, found := c.failedResets[name]; found {
		if err := reset(); err != nil {
			return err
		}
		delete(c.failedResets, name)
	}

	_, err := c.config.Store.RecordTag(name, c.buildStoredRecord(release, c.selectProof(c.Snapshot().Tags[release.Reference], release)))
	return err
}

// buildStoredRecord takes the proof of release, or nil.
func (c *Coordinator) buildStoredRecord(release Release, proof *Release) store.TagRecord {
	record := store.TagRecord{
		Site: c.config.Site, RobotKey: c.config.RobotKey, Sequence: release.Sequence, Version: release.Digest,
		RetrySequence: release.Record.RetrySequence, Signed: protocol.Marshal(release.Resolution),
	}
	if proof != nil {
		record.SignedProof = protocol.Marshal(proof.Resolution)
	}
	return record
}

// VerifyResolution checks that the registry signed resolution for reference, and that its version object
// has the expected digest. The result is that of a robot without an override.
func VerifyResolution(reference protocol.Reference, resolution protocol.Resolution, source protocol.TrustSource) (Release, error) {
	trust := source.GetTrust()
	status := protocol.ImageStatus{Reference: reference, Digest: reference.Digest}
	var record protocol.TagRecord
	if reference.IsTag() {
		var err error
		if record, err = resolution.Record.Verify(trust); err != nil {
			return Release{}, fmt.Errorf("verify the record of %s: %w", reference, err)
		}
		if record.Reference() != reference {
			return Release{}, fmt.Errorf("verify tag record: expected reference %s, actual reference %s", reference, record.Reference())
		}
		status.Digest, status.Sequence = record.Version, record.Sequence
	}
	if actual := object.ComputeDigest(resolution.Version); actual != status.Digest {
		return Release{}, fmt.Errorf("verify the version of %s: %w: expected digest %s, actual digest %s", reference, object.ErrCorrupt, status.Digest, actual)
	}
	return Release{ImageStatus: status, Resolution: resolution, Record: record, trustChangeCount: trust.CountChanges()}, nil
}

// verifyRelease is VerifyResolution for this robot, and for a record that must apply to its site.
func (c *Coordinator) verifyRelease(reference protocol.Reference, resolution protocol.Resolution, trust protocol.TrustSource) (Release, error) {
	release, err := VerifyResolution(reference, resolution, trust)
	if actual := release.Record.Site; actual != "" && actual != c.config.Site {
		return Release{}, fmt.Errorf("verify the record of %s: expected site %q, actual site %q", reference, c.config.Site, actual)
	}
	release.isForSite = c.isSignedForSite(release.Record)
	return c.ApplyOverride(release), err
}

func (c *Coordinator) isSignedForSite(record protocol.TagRecord) bool {
	return c.config.Site != "" && cmp.Or(record.Site, record.Recipient) == c.config.Site
}

// selectProof returns the proof of next, which replaces known.
func (c *Coordinator) selectProof(known, next Release) *Release {
	switch {
	case c.isSignedForSite(next.Record):
		return nil
	case next.proof == nil && c.isSignedForSite(known.Record) && known.Record.Site == "":
		return &known
	}
	return cmp.Or(next.proof, known.proof)
}

// isSuperseded reports whether next should replace known. Only a record for this site ends an override. An equal record
// replaces one that peers may refuse, because its key is retired or it names no recipient.
func (c *Coordinator) isSuperseded(known, next Release) bool {
	if next.Record.Sequence != known.Sequence {
		hasNewerProof := next.proof != nil && next.proof.Sequence > known.Sequence
		return next.Record.Sequence > known.Sequence && (known.Record.Site == "" || next.isForSite || hasNewerProof)
	}
	if next.Record.Version != known.Digest {
		return false
	}
	addsSiteSignature := c.isSignedForSite(next.Record) && !c.isSignedForSite(known.Record)
	return addsSiteSignature || !known.isSignedBy(c.config.Trust.GetTrust())
}

// recordResolution verifies the result of a read that began when known was the tag's record. It persists a tag
// record before that becomes visible, and returns the latest release.
func (c *Coordinator) recordResolution(reference protocol.Reference, resolution protocol.Resolution, known Release) (Release, error) {
	release, err := c.verifyRelease(reference, resolution, c.config.Trust)
	if err != nil || !reference.IsTag() {
		return release, err
	}
	if err := release.Record.CheckFollows(known.Record); err != nil {
		return Release{}, err
	}
	release.isForSite = c.config.Site != "" // The record names no recipient if its node is of release 2, or has refused the robot's token.
	return c.recordRelease(release)
}

func (c *Coordinator) recordRelease(release Release) (Release, error) {
	if known := c.Snapshot().Tags[release.Reference]; !c.isSuperseded(known, release) {
		return known, nil
	}
	if err := c.PersistRelease(release); err != nil {
		return Release{}, err
	}

	c.applyEvent(func() {
		if known := c.snapshot.Tags[release.Reference]; !c.isSuperseded(known, release) {
			release = known
			return
		}
		release.proof = c.selectProof(c.snapshot.Tags[release.Reference], release)
		c.snapshot.Tags = maps.Clone(c.snapshot.Tags)
		c.snapshot.Tags[release.Reference] = release
		if c.isSuperseded(c.receivedTags[release.Reference], release) {
			c.receivedTags[release.Reference] = release
		}
		c.self.TagConflicts = slices.DeleteFunc(slices.Clone(c.self.TagConflicts), func(conflict protocol.TagConflict) bool {
			return conflict.Reference == release.Reference && conflict.Sequence < release.Sequence
		})
	})
	return release, nil
}

// recordTagConflict publishes conflict, in place of an earlier one of its tag.
func (c *Coordinator) recordTagConflict(conflict protocol.TagConflict) {
	c.Publish(func(self *site.Member) {
		isReplaced := func(other protocol.TagConflict) bool { return other.Reference == conflict.Reference }
		self.TagConflicts = append(slices.DeleteFunc(slices.Clone(self.TagConflicts), isReplaced), conflict)
	})
}

// queueTags passes the valid relayed resolutions that move a tag forward to recordQueuedTags. It performs no I/O, so
// a slow disk delays neither probe replies nor failure detection.
func (c *Coordinator) queueTags(resolutions ...protocol.Resolution) {
	var candidates []Release
	for _, resolution := range resolutions {
		if record, err := resolution.Record.DecodeUnverified(); err == nil && record.Sequence >= c.minSequences[record.Reference()] {
			candidates = append(candidates, Release{Resolution: resolution, Record: record, isForSite: c.isSignedForSite(record)})
		}
	}

	// Overrides come first, because they exclude the records that are not for this site.
	slices.SortStableFunc(candidates, func(left, right Release) int { return strings.Compare(right.Record.Site, left.Record.Site) })
	for _, candidate := range candidates {
		c.queueRelease(candidate)
	}
}

// queueSessionTag is queueTags for a resolution from this robot's own session, which is always for its site.
func (c *Coordinator) queueSessionTag(resolution protocol.Resolution) {
	if record, err := resolution.Record.DecodeUnverified(); err == nil {
		c.queueRelease(Release{Resolution: resolution, Record: record, isForSite: true})
	}
}

// queueRelease verifies candidate only if it has an effect, because peers relay the same records with every state.
func (c *Coordinator) queueRelease(candidate Release) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reference := candidate.Record.Reference()
	known := c.receivedTags[reference]
	isAccepted := c.isSuperseded(known, c.ApplyOverride(candidate))
	if !isAccepted && candidate.Record.Sequence <= max(known.Sequence, c.refusedSequences[reference]) {
		return
	}

	release, err := c.verifyRelease(reference, candidate.Resolution, c.config.Trust)
	if err != nil {
		c.config.Logger.Debug("ignore invalid tag record", "error", err)
		return
	}
	if isAccepted {
		release.isForSite, release.proof = candidate.isForSite, c.selectProof(known, release)
		c.receivedTags[reference] = release
	} else {
		c.refusedSequences[reference] = release.Sequence
	}
	c.tagReceived.Broadcast()
}

// recordQueuedTags persists received records, with retries, until ctx ends.
func (c *Coordinator) recordQueuedTags(ctx context.Context) {
	for ctx.Err() == nil {
		received := c.tagReceived.Wait()
		c.mutex.Lock()
		releases := maps.Clone(c.receivedTags)
		c.mutex.Unlock()
		var failure string
		var retry <-chan time.Time
		stopTimer := c.WatchDiskWrite(func(self *site.Member, reason string) { self.TagFailure = reason })
		for _, release := range releases {
			if _, err := c.recordRelease(release); err != nil {
				failure, retry = err.Error(), time.After(tagRetryInterval)
			}
		}
		stopTimer()
		c.Publish(func(self *site.Member) { self.TagFailure = failure })
		select {
		case <-received:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// listFollowedTags returns the distinct tags that members follow, sorted.
func (s Snapshot) listFollowedTags() []protocol.Reference {
	isFollowed := map[protocol.Reference]bool{}
	for _, member := range s.View {
		for _, reference := range member.FollowedTags {
			isFollowed[reference] = true
		}
	}
	return slices.SortedFunc(maps.Keys(isFollowed), func(left, right protocol.Reference) int {
		return strings.Compare(left.String(), right.String())
	})
}

func (c *Coordinator) buildPublishedState(snapshot Snapshot) publishedState {
	state := publishedState{Member: snapshot.View[0]}
	for _, reference := range snapshot.listFollowedTags() {
		release, found := snapshot.Tags[reference]
		if !found {
			continue
		}
		resolutions := &state.Tags
		if c.isHiddenFromRelease3(release.Record) {
			resolutions = &state.PolicyTags
		}
		if release.proof != nil {
			*resolutions = append(*resolutions, release.proof.Resolution)
		}
		*resolutions = append(*resolutions, release.Resolution)
	}
	return state
}
