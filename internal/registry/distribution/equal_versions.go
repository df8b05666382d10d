package distribution

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// exportEqualVersions generates the images of the versions of repository that may yield the manifest with the digest
// reference. Versions that differ only in their layers do, and one that was never requested would restore a deleted manifest.
func (s *Service) exportEqualVersions(ctx context.Context, repository, reference string) error {
	stored, _, err := s.findManifest(ctx, repository, reference)
	if err != nil {
		return err
	}
	versions, _, err := s.Metadata.Versions.Table().List(ctx, repository+"@")
	versions = slices.DeleteFunc(versions, func(version kv.Record[metadata.Version]) bool {
		decoded, err := manifest.DecodeVersion(version.Value.Content)
		return err != nil || len(decoded.Attachments) > 0
	})
	isListed := func(version kv.Record[metadata.Version]) bool {
		return slices.Contains(stored.Value.Versions, version.Value.Reference().Digest)
	}
	index := slices.IndexFunc(versions, isListed)
	if err != nil || index < 0 {
		return err
	}
	expected, err := s.listTreeDigests(ctx, versions[index].Value)
	if err != nil || len(expected) == 0 {
		return err
	}

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRecordCalls)
	for _, version := range slices.DeleteFunc(versions, isListed) {
		group.Go(func() error {
			actual, err := s.listTreeDigests(ctx, version.Value)
			if err == nil && slices.Equal(expected, actual) {
				_, err = s.findVersionManifest(ctx, version.Value)
			}
			return ignoreDataLoss(err)
		})
	}
	return group.Wait()
}

// listTreeDigests returns the manifest.LoadTreeDigest of each platform of version, or none if version is damaged.
func (s *Service) listTreeDigests(ctx context.Context, version metadata.Version) (digests []object.Digest, err error) {
	for _, root := range version.ListManifests() {
		digest, err := manifest.LoadTreeDigest(ctx, s.Packs, root)
		if err != nil {
			return nil, ignoreDataLoss(err)
		}
		digests = append(digests, digest)
	}
	return digests, nil
}

// ignoreDataLoss keeps damaged versions deletable.
func ignoreDataLoss(err error) error {
	if packstore.IsDataLoss(err) {
		return nil
	}
	return err
}
