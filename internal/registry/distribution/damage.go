package distribution

import (
	"cmp"
	"context"
	"errors"
	"maps"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/layerrecipe"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// FindDamagedVersions returns the versions among the records of a snapshot whose pushed OCI images need an object of
// failures. source holds the snapshot's objects.
func FindDamagedVersions(ctx context.Context, records []protocol.MetadataRecord, source object.Source, failures map[object.Digest]error) map[object.Digest]error {
	graph := newRecordGraph(kv.DecodeRecords[metadata.Version](records, "versions"), kv.DecodeRecords[record](records, recordTableName))
	causes := map[object.Digest]error{}
	for _, version := range graph.findLostContent(ctx, source, failures) {
		if !version.isGenerated {
			causes[version.Reference().Digest] = version.cause
		}
	}
	return causes
}

// hasGeneratedImage reports whether version comes from `wisp push`.
func hasGeneratedImage(version metadata.Version) bool {
	decoded, err := manifest.DecodeVersion(version.Content)
	if err != nil {
		return false
	}
	_, _, isPushed := findAttachment(decoded)
	return !isPushed
}

// findLostContent returns the versions with a record that needs an object of failures.
func (g recordGraph) findLostContent(ctx context.Context, source object.Source, failures map[object.Digest]error) (damaged []incompleteVersion) {
	if len(failures) == 0 {
		return nil
	}
	causes := map[string]error{}
	for key, value := range g.values {
		lister := layerrecipe.Lister{Source: source}
		_ = value.addObjects(ctx, &lister) // The unreadable object is listed.
		for _, digest := range lister.Objects {
			causes[key] = cmp.Or(causes[key], failures[digest])
		}
	}
	for _, version := range g.versions {
		for key := range g.markVersion(version.Value) {
			if causes[key] != nil {
				damaged = append(damaged, incompleteVersion{version.Value, hasGeneratedImage(version.Value), causes[key]})
				break
			}
		}
	}
	return damaged
}

// regenerateLostContent generates those images again of which an object is lost.
func (s *Service) regenerateLostContent(ctx context.Context) error {
	graph, err := s.loadGraph(ctx, "")
	all, recordsByVersion := closure{}, map[*metadata.Version]closure{}
	for _, version := range graph.versions {
		if _, found := graph.findManifestKey(version.Value); found && hasGeneratedImage(version.Value) {
			records := closure{}
			for key := range graph.markVersion(version.Value) {
				records[key] = graph.values[key]
			}
			recordsByVersion[&version.Value] = records
			maps.Copy(all, records)
		}
	}

	hasLostContent := func(records closure) bool { return isUnknown(s.checkIntact(ctx, exportPrefix, records)) }
	if len(all) == 0 || !hasLostContent(all) {
		return err
	}
	for version, records := range recordsByVersion {
		if hasLostContent(records) {
			err = errors.Join(err, s.regenerateImage(ctx, *version))
		}
	}
	if err != nil { // The version's own files may be lost.
		s.Logger.Warn("cannot repair a generated OCI image", "error", err)
	}
	return ctx.Err()
}

func (s *Service) regenerateImage(ctx context.Context, version metadata.Version) error {
	deletion := s.records.Delete(exportPrefix + version.Reference().Digest.String())
	if _, err := s.Metadata.KV.Commit(ctx, kv.Transaction{Then: []kv.Operation{deletion}}); err != nil {
		return err
	}
	_, err := s.findVersionManifest(ctx, version)
	return err
}
