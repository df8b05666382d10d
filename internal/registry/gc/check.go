package gc

import (
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/jobs"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

const (
	maxConcurrentObjectChecks = 8
	checkpointInterval        = time.Second
)

// checkState is the checkpoint of a check.
type checkState struct {
	Replicas packstore.ReplicaCheck `cbor:"1,keyasint"`
	// LastVersion is the position of the last version that Report includes.
	LastVersion walkPosition         `cbor:"2,keyasint"`
	Report      protocol.CheckReport `cbor:"3,keyasint"`
}

// storageCheck is one attempt at a check. It skips the objects that it has verified recently, so its memory is bounded, and it
// may read and count an object more than once.
type storageCheck struct {
	*Service
	checkState
	checkpoints rate.Sometimes
	walker      manifest.Walker
	// Large objects have their own cache, because they are few and take longest to verify.
	smallObjects, largeObjects object.RecentSet
	// rootFailures has the error of each lost object that a provider needs.
	rootFailures map[object.Digest]error
}

// CheckStorage implements protocol.StorageCheckJob. Damage is part of the report. An error means that the check is
// incomplete, for example because the nodes that may hold an object are unreachable.
func (s *Service) CheckStorage(ctx context.Context, _ protocol.Empty) (protocol.CheckReport, error) {
	ctx, err := s.packs.AcceptLostReplicas(ctx)
	if err != nil {
		return protocol.CheckReport{}, err
	}
	c := &storageCheck{Service: s, checkpoints: rate.Sometimes{Interval: checkpointInterval}, rootFailures: map[object.Digest]error{}}
	c.smallObjects.Capacity, c.largeObjects.Capacity = s.Limits.CachedObjectCount, s.Limits.CachedObjectCount
	c.walker = manifest.Walker{Source: s.packs, VisitedCapacity: s.Limits.CachedPageCount, VisitObjects: func(ctx context.Context, files []object.Info) error {
		return c.verifyObjects(ctx, object.ListDigests(files))
	}}
	c.Report = protocol.CheckReport{DamagedVersions: []protocol.DamagedVersion{}, DamagedBlobs: []object.Digest{}}
	if err := jobs.LoadCheckpoint(ctx, &c.checkState); err != nil {
		return protocol.CheckReport{}, err
	}
	for _, runStep := range []func(context.Context) error{c.checkReplicas, c.checkVersions, c.checkTags, c.checkProviderRoots, c.checkProviderVersions} {
		if err := runStep(ctx); err != nil {
			return protocol.CheckReport{}, err
		}
	}
	return c.Report, nil
}

func (c *storageCheck) saveCheckpoint(ctx context.Context) {
	c.checkpoints.Do(func() { jobs.SaveCheckpoint(ctx, c.checkState) })
}

func (c *storageCheck) checkReplicas(ctx context.Context) error {
	jobs.SetProgress(ctx, "verifying replicas", 0, 0)
	err := c.packs.ContinueReplicaCheck(ctx, &c.Replicas, func(doneCount, totalCount int) {
		jobs.SetProgress(ctx, "verifying replicas", doneCount, totalCount)
		c.saveCheckpoint(ctx)
	})
	c.Report.CorruptReplicaCount, c.Report.UncheckedNodes = c.Replicas.DamagedCount, c.Replicas.UncheckedNodes
	return err
}

func (c *storageCheck) checkVersions(ctx context.Context) error {
	records, err := c.listVersionsForWalk(ctx)
	if err != nil {
		return err
	}
	for index, record := range records {
		position := getWalkPosition(record)
		if position.compare(c.LastVersion) <= 0 {
			continue
		}
		jobs.SetProgress(ctx, "verifying versions", index, len(records))
		if err := c.checkVersion(ctx, record); packstore.IsDataLoss(err) {
			c.Report.DamagedVersions = append(c.Report.DamagedVersions, protocol.DamagedVersion{Reference: record.Value.Reference(), Error: err.Error()})
		} else if err != nil {
			return fmt.Errorf("check version %s: %w", record.Key, err)
		}
		c.Report.VersionCount++
		c.LastVersion = position
		if isLast := index == len(records)-1; isLast {
			jobs.SaveCheckpoint(ctx, c.checkState)
		} else {
			c.saveCheckpoint(ctx)
		}
	}
	return nil
}

func (c *storageCheck) checkTags(ctx context.Context) error {
	dangling, err := c.metadata.Tags.ListDanglingVersions(ctx)
	c.Report.DamagedVersions = append(c.Report.DamagedVersions, dangling...)
	return err
}

// checkVersion reports data loss only if the version existed throughout the walk, and so was not collected.
func (c *storageCheck) checkVersion(ctx context.Context, record versionRecord) error {
	for record.Exists() {
		failure := c.walker.Walk(ctx, record.Value.Reference().Digest)
		if !packstore.IsDataLoss(failure) {
			return failure
		}
		current, err := c.metadata.Versions.Table().Get(ctx, record.Key)
		if err != nil {
			return err
		}
		if current.Revision == record.Revision {
			return failure
		}
		record = current
	}
	return nil
}

// verifyObjects hashes the objects that it has not verified recently.
func (c *storageCheck) verifyObjects(ctx context.Context, digests []object.Digest) error {
	sizes := map[object.Digest]*int64{}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentObjectChecks)
	for _, digest := range digests {
		if c.smallObjects.Contains(digest) || c.largeObjects.Contains(digest) || sizes[digest] != nil {
			continue
		}
		size := new(int64)
		sizes[digest] = size
		reads.Go(func() (err error) {
			*size, err = c.verifyObject(ctx, digest)
			return err
		})
	}
	err := reads.Wait()
	for digest, size := range sizes {
		switch {
		case *size < 0:
			continue
		case *size > pack.ChunkSize:
			c.largeObjects.Add(digest)
		default:
			c.smallObjects.Add(digest)
		}
		c.Report.ObjectCount++
		c.Report.ContentBytes += *size
	}
	return err
}

// verifyObject returns the size of an object after hashing all of it, or -1 and an error.
func (c *storageCheck) verifyObject(ctx context.Context, expected object.Digest) (int64, error) {
	reader, err := c.packs.OpenObject(ctx, expected)
	if err != nil {
		return -1, err
	}
	defer reader.Close()
	hasher := object.NewHasher()
	size, err := io.Copy(hasher, reader)
	if err != nil {
		return -1, err
	}
	if actual := hasher.Info().Digest; actual != expected {
		return -1, fmt.Errorf("%w: expected digest %s, actual digest %s", object.ErrCorrupt, expected, actual)
	}
	return size, nil
}
