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
	// RollbackSequence is as in protocol.TagRecord.
	RollbackSequence uint64
	// trustNumber identifies the protocol.Trust that verified Resolution.
	trustNumber int
}

// Persist durably stores the tag record of r, unless images has a higher one.
func (r Release) Persist(images *store.Store) error {
	_, err := images.RecordTag(r.Reference.String(), store.TagRecord{Sequence: r.Sequence, Version: r.Digest, Signed: protocol.Marshal(r.Resolution)})
	return err
}

// VerifyResolution checks that the registry signed resolution for reference, and that its version object
// has the expected digest.
func VerifyResolution(reference protocol.Reference, resolution protocol.Resolution, source protocol.TrustSource) (Release, error) {
	trust := source.GetTrust()
	status := protocol.ImageStatus{Reference: reference, Digest: reference.Digest}
	var rollbackSequence uint64
	if reference.IsTag() {
		record, err := resolution.Record.Verify(trust)
		if err != nil {
			return Release{}, fmt.Errorf("verify the record of %s: %w", reference, err)
		}
		if record.Reference() != reference {
			return Release{}, fmt.Errorf("verify tag record: expected reference %s, actual reference %s", reference, record.Reference())
		}
		status.Digest, status.Sequence, rollbackSequence = record.Version, record.Sequence, record.RollbackSequence
	}
	if actual := object.ComputeDigest(resolution.Version); actual != status.Digest {
		return Release{}, fmt.Errorf("verify the version of %s: %w: expected digest %s, actual digest %s", reference, object.ErrCorrupt, status.Digest, actual)
	}
	return Release{ImageStatus: status, Resolution: resolution, RollbackSequence: rollbackSequence, trustNumber: trust.Number}, nil
}

func loadTags(images *store.Store, trust protocol.Trust) (map[protocol.Reference]Release, error) {
	records, err := images.ListTags()
	if err != nil {
		return nil, err
	}
	tags := map[protocol.Reference]Release{}
	for name, record := range records {
		var resolution protocol.Resolution
		reference, err := protocol.ParseReference(name)
		if err = errors.Join(err, protocol.Unmarshal(record.Signed, &resolution)); err == nil {
			tags[reference], err = VerifyResolution(reference, resolution, trust)
		}
		if err != nil {
			return nil, fmt.Errorf("load the stored record of %s for registry cluster %s: %w", name, trust.ClusterID, err)
		}
	}
	return tags, nil
}

// recordResolution verifies resolution and, for a tag, persists it before it becomes visible. It returns the
// release with the highest sequence seen.
func (c *Coordinator) recordResolution(reference protocol.Reference, resolution protocol.Resolution) (Release, error) {
	release, err := VerifyResolution(reference, resolution, c.config.Trust)
	if err != nil || !reference.IsTag() {
		return release, err
	}
	return c.recordRelease(release)
}

func (c *Coordinator) recordRelease(release Release) (Release, error) {
	reference := release.Reference
	if known := c.Snapshot().Tags[reference]; !c.isSuperseded(known, release.Sequence) {
		return known, nil
	}
	if err := release.Persist(c.config.Store); err != nil {
		return Release{}, err
	}
	c.applyEvent(func() {
		if c.isSuperseded(c.snapshot.Tags[reference], release.Sequence) {
			c.snapshot.Tags = maps.Clone(c.snapshot.Tags)
			c.snapshot.Tags[reference] = release
		}
		release = c.snapshot.Tags[reference]
	})
	return release, nil
}

// queueTags passes the valid resolutions that move a tag forward to recordQueuedTags. It performs no I/O, so
// a slow disk delays neither probe replies nor failure detection.
func (c *Coordinator) queueTags(resolutions ...protocol.Resolution) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, resolution := range resolutions {
		record, err := resolution.Record.DecodeUnverified()
		if err != nil || record.Site != "" && record.Site != c.config.Site || !c.isSuperseded(c.receivedTags[record.Reference()], record.Sequence) {
			continue
		}
		release, err := VerifyResolution(record.Reference(), resolution, c.config.Trust)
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
