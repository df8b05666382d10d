package gc

import (
	"context"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

const maxConcurrentObjectChecks = 8

// storageCheck is the state of one check. It reads an object once, however many versions share it.
type storageCheck struct {
	*Service
	walker     manifest.Walker
	isVerified map[object.Digest]bool
	// rootFailures has the error of each lost object of Roots.Objects.
	rootFailures map[object.Digest]error
	report       protocol.CheckReport
}

// CheckStorage implements protocol.CheckStorage. Damage is part of the report. An error means that the check is
// incomplete, for example because the nodes that may hold an object are unreachable.
func (s *Service) CheckStorage(ctx context.Context, _ protocol.Empty) (report protocol.CheckReport, err error) {
	c := &storageCheck{Service: s, isVerified: map[object.Digest]bool{}, rootFailures: map[object.Digest]error{}}
	c.walker = manifest.Walker{Source: s.packs, VisitObjects: c.verifyFiles}
	c.report = protocol.CheckReport{DamagedVersions: []protocol.DamagedVersion{}, DamagedBlobs: []object.Digest{}}
	if c.report.CorruptReplicaCount, c.report.UncheckedNodes, err = s.packs.VerifyReplicas(ctx); err != nil {
		return report, err
	}
	if err := c.checkVersions(ctx); err != nil {
		return report, err
	}
	dangling, err := s.metadata.Tags.ListDanglingVersions(ctx)
	if err != nil {
		return report, err
	}
	c.report.DamagedVersions = append(c.report.DamagedVersions, dangling...)
	if err := c.checkProviderRoots(ctx); err != nil {
		return report, err
	}
	err = c.checkProviderVersions(ctx)
	c.report.ObjectCount = len(c.isVerified)
	return c.report, err
}

func (c *storageCheck) checkVersions(ctx context.Context) error {
	records, _, err := c.metadata.Versions.Table().List(ctx, "")
	c.report.VersionCount = len(records)
	for _, record := range records {
		if err := c.checkVersion(ctx, record); packstore.IsDataLoss(err) {
			c.report.DamagedVersions = append(c.report.DamagedVersions, protocol.DamagedVersion{Reference: record.Value.Reference(), Error: err.Error()})
		} else if err != nil {
			return fmt.Errorf("check version %s: %w", record.Key, err)
		}
	}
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

func (c *storageCheck) checkProviderRoots(ctx context.Context) error {
	roots, err := c.ListProviderRoots(ctx)
	for _, digest := range roots.Objects {
		if err := c.verifyFiles(ctx, []object.Info{{Digest: digest}}); packstore.IsDataLoss(err) {
			c.rootFailures[digest] = err
		} else if err != nil {
			return err
		}
	}
	if len(c.rootFailures) == 0 {
		return err
	}
	// A root that has expired since the first listing may have been collected.
	roots, err = c.ListProviderRoots(ctx)
	slices.SortFunc(roots.Objects, object.Digest.Compare)
	c.report.DamagedBlobs = slices.DeleteFunc(slices.Compact(roots.Objects), func(digest object.Digest) bool { return c.rootFailures[digest] == nil })
	return err
}

// verifyFiles verifies the digests of files. It ignores their stated sizes, which the commit has checked.
func (c *storageCheck) verifyFiles(ctx context.Context, files []object.Info) error {
	sizes := map[object.Digest]*int64{}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentObjectChecks)
	for _, file := range files {
		if !c.isVerified[file.Digest] && sizes[file.Digest] == nil {
			size := new(int64)
			sizes[file.Digest] = size
			reads.Go(func() (err error) {
				*size, err = c.verifyObject(ctx, file.Digest)
				return err
			})
		}
	}
	err := reads.Wait()
	for digest, size := range sizes {
		if *size >= 0 {
			c.isVerified[digest] = true
			c.report.ContentBytes += *size
		}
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
