package coordinator

import (
	"context"
	"errors"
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
	// Record is the content of Resolution.Record.
	Record protocol.TagRecord
	// trustNumber identifies the protocol.Trust that verified Resolution.
	trustNumber int
}

// PersistRelease durably stores the tag record of release, unless the store has a higher one.
func (c *Coordinator) PersistRelease(release Release) error {
	c.recordMutex.Lock()
	defer c.recordMutex.Unlock()

	name := release.Reference.String()
	if c.needsReset[name] {
		if err := c.config.Store.ResetTag(name); err != nil {
			return err
		}
		delete(c.needsReset, name)
	}

	_, err := c.config.Store.RecordTag(name, store.TagRecord{
		RetrySequence: release.Record.RetrySequence,
		Site:          c.config.Site, Sequence: release.Sequence, Version: release.Digest, Signed: protocol.Marshal(release.Resolution),
	})
	return err
}

// VerifyResolution checks that the registry signed resolution for reference, and that its version object
// has the expected digest.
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
	return Release{ImageStatus: status, Resolution: resolution, Record: record, trustNumber: trust.Number}, nil
}

// verifyRelease is VerifyResolution for a record that must apply to this robot's site.
func (c *Coordinator) verifyRelease(reference protocol.Reference, resolution protocol.Resolution, trust protocol.TrustSource) (Release, error) {
	release, err := VerifyResolution(reference, resolution, trust)
	if actual := release.Record.Site; actual != "" && actual != c.config.Site {
		return Release{}, fmt.Errorf("verify the record of %s: expected site %q, actual site %q", reference, c.config.Site, actual)
	}
	return release, err
}

// loadTags resets the tags whose records are invalid, or were read for another site or cluster. Even a record that
// names no site does not apply after a move, because the new site may be pinned.
func (c *Coordinator) loadTags() (map[protocol.Reference]Release, error) {
	records, err := c.config.Store.ListTags()
	if err != nil {
		return nil, err
	}

	tags := map[protocol.Reference]Release{}
	for name, stored := range records {
		release, err := c.decodeStoredRecord(name, stored)
		if err == nil {
			tags[release.Reference] = release
			continue
		}
		c.config.Logger.Warn("discard a stored tag record", "reference", name, "error", err)
		c.needsReset[name] = c.config.Store.ResetTag(name) != nil // PersistRelease repeats a failed write.
	}
	return tags, nil
}

func (c *Coordinator) decodeStoredRecord(name string, stored store.TagRecord) (Release, error) {
	if stored.Site != "" && c.config.Site != "" && stored.Site != c.config.Site {
		return Release{}, fmt.Errorf("expected site %q, actual site %q", c.config.Site, stored.Site)
	}

	var resolution protocol.Resolution
	reference, err := protocol.ParseReference(name)
	if err = errors.Join(err, protocol.Unmarshal(stored.Signed, &resolution)); err != nil {
		return Release{}, err
	}
	return c.verifyRelease(reference, resolution, c.config.Trust.GetTrust().WithRetiredKeys())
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
	return c.recordRelease(release)
}

func (c *Coordinator) recordRelease(release Release) (Release, error) {
	if known := c.Snapshot().Tags[release.Reference]; !c.isSuperseded(known, release.Record) {
		return known, nil
	}
	if err := c.PersistRelease(release); err != nil {
		return Release{}, err
	}

	c.applyEvent(func() {
		if known := c.snapshot.Tags[release.Reference]; !c.isSuperseded(known, release.Record) {
			release = known
			return
		}
		c.snapshot.Tags = maps.Clone(c.snapshot.Tags)
		c.snapshot.Tags[release.Reference] = release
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

// queueTags passes the valid resolutions that move a tag forward to recordQueuedTags. It performs no I/O, so
// a slow disk delays neither probe replies nor failure detection.
func (c *Coordinator) queueTags(resolutions ...protocol.Resolution) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, resolution := range resolutions {
		record, err := resolution.Record.DecodeUnverified()
		if err != nil || !c.isSuperseded(c.receivedTags[record.Reference()], record) {
			continue
		}
		release, err := c.verifyRelease(record.Reference(), resolution, c.config.Trust)
		if err != nil {
			c.config.Logger.Debug("ignore invalid tag record", "error", err)
			continue
		}
		c.receivedTags[release.Reference] = release
		c.tagReceived.Broadcast()
	}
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

func (s Snapshot) listRelayedTags() []protocol.Resolution {
	var resolutions []protocol.Resolution
	for _, reference := range s.listFollowedTags() {
		if release, found := s.Tags[reference]; found {
			resolutions = append(resolutions, release.Resolution)
		}
	}
	return resolutions
}
