package gc

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// expireDeletedVersions deletes the records of the deleted versions that have been collected.
func (s *Service) expireDeletedVersions(ctx context.Context) error {
	records, _, err := s.metadata.Versions.DeletedVersions().List(ctx, "")
	if err != nil || len(records) == 0 {
		return err
	}

	var roots []object.Digest
	for _, record := range records {
		roots = append(roots, record.Value.ListManifests()...)
	}
	stored, err := s.packs.FindSizes(ctx, roots)
	if err != nil {
		return err
	}

	records = slices.DeleteFunc(records, func(record kv.Record[metadata.Version]) bool {
		return slices.ContainsFunc(record.Value.ListManifests(), func(root object.Digest) bool { return stored[root] > 0 })
	})
	_, err = DeleteUnchanged(ctx, s.metadata, s.metadata.Versions.DeletedVersions(), records)
	return err
}
