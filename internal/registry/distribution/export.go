package distribution

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/opencontainers/go-digest"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/ociimage/flatimage"
	"github.com/wisp-registry/wisp/internal/ociimage/layerrecipe"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// maxExportAttempts limits how often collections may remove records of a generated image before it is served.
const maxExportAttempts = 4

// findGeneratedManifest returns the manifest generated from version, which reference names.
//
// The commit of such a version renews no record, so a collection that saw the version deleted may have removed, or may
// still remove, any of its records. An export therefore counts only if it is newer than the version's record.
func (s *Service) findGeneratedManifest(ctx context.Context, reference protocol.Reference, version *manifest.Version) (stored kv.Record[record], err error) {
	committed, err := s.Metadata.Versions.Table().Get(ctx, reference.String())
	for attemptCount := 0; err == nil; attemptCount++ {
		if stored, err = s.getExport(ctx, reference.Digest, committed.Revision); !isUnknown(err) {
			return stored, err
		}
		if attemptCount == maxExportAttempts {
			return stored, protocol.Errorf(protocol.CodeUnavailable, "the OCI image of %s is incomplete after %d attempts: %v", reference, attemptCount, err)
		}
		if err = s.waitForExport(ctx, reference.Digest, version); isUnknown(err) {
			err = nil
		}
	}
	return stored, err
}

// getExport returns the manifest of a complete export that was recorded after minRevision.
func (s *Service) getExport(ctx context.Context, version object.Digest, minRevision int64) (stored kv.Record[record], err error) {
	export, err := s.records.Get(ctx, exportPrefix+version.String())
	if err != nil || export.Revision <= minRevision || !export.Value.isExactExport() {
		return stored, cmp.Or(err, newUnlistedError(version))
	}
	if err := s.checkRecords(ctx, export.Value.References[0], version); err != nil {
		return stored, err
	}
	return s.getRecord(ctx, export.Value.References[0])
}

// waitForExport calls ensureExport, which continues if ctx ends, so that a client that times out succeeds when it retries.
func (s *Service) waitForExport(ctx context.Context, versionDigest object.Digest, version *manifest.Version) error {
	done := make(chan error, 1)
	s.background.Go(func() {
		_, err, _ := s.runningExports.Do(versionDigest.String(), func() (any, error) { return nil, s.ensureExport(s.lifetime, versionDigest, version) })
		done <- err
	})
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ensureExport renews the records of the image generated from version. If one is absent or damaged, it generates the image.
func (s *Service) ensureExport(ctx context.Context, versionDigest object.Digest, version *manifest.Version) error {
	tree, err := s.loadExportTree(ctx, versionDigest, version)
	if isUnknown(err) {
		return s.generateExport(ctx, versionDigest, version)
	} else if err != nil {
		return err
	}
	if err := s.checkIntact(ctx, getManifestKey(tree.document.digest), tree.children); isUnknown(err) {
		// If a file of the version itself is lost, its other platforms stay pullable.
		if err := s.generateExport(ctx, versionDigest, version); !packstore.IsDataLoss(err) {
			return err
		}
	} else if err != nil {
		return err
	}
	return s.recordExport(ctx, versionDigest, version, tree)
}

func (s *Service) loadExportTree(ctx context.Context, versionDigest object.Digest, version *manifest.Version) (*documentTree, error) {
	existing, err := s.getRecord(ctx, exportPrefix+versionDigest.String())
	if err == nil && !existing.Value.isExactExport() {
		err = s.checkFormerExport(ctx, versionDigest, version)
	}
	if err != nil {
		return nil, err
	}
	return s.loadVersionTree(ctx, existing.Value.References[0], versionDigest)
}

// generateExport reads every file of version.
func (s *Service) generateExport(ctx context.Context, versionDigest object.Digest, version *manifest.Version) error {
	if err := s.exports.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.exports.Release(1)
	session := &exportSession{Service: s, sink: newDeduplicatingSink(ctx, s.Packs)}
	session.sink.writesStoredObjects = true
	defer session.sink.Close()
	defer func() { s.releasePins(ctx, "", session.pinnedKeys) }()
	rootKey, err := session.storeVersion(ctx, versionDigest, version)
	if err != nil {
		return err
	}
	tree, err := s.loadVersionTree(ctx, rootKey, versionDigest)
	if err != nil {
		return err
	}
	return s.recordExport(ctx, versionDigest, version, tree)
}

func (r record) isExactExport() bool { return slices.Contains(r.References, r.ExactKey) }

// checkFormerExport returns an error that satisfies isUnknown if version has a default ACL, so that it is generated again.
func (s *Service) checkFormerExport(ctx context.Context, versionDigest object.Digest, version *manifest.Version) error {
	for _, platform := range version.ListImages() {
		if files, err := manifest.Load(ctx, s.Packs, platform.Manifest); err != nil || len(ociimage.FindDefaultACLs(files.Entries)) > 0 {
			return cmp.Or(err, newUnlistedError(versionDigest))
		}
	}
	return nil
}

// recordExport commits an export as a push commits a version. See deleteDeadRecords.
func (s *Service) recordExport(ctx context.Context, versionDigest object.Digest, version *manifest.Version, tree *documentTree) error {
	var sources []object.Digest
	for _, platform := range version.ListImages() {
		if digest, err := manifest.LoadTreeDigest(ctx, s.Packs, platform.Manifest); err == nil {
			sources = append(sources, digest)
		} else if !packstore.IsDataLoss(err) {
			return err
		}
	}
	rootKey := getManifestKey(tree.document.digest)
	write := s.records.Put(exportPrefix+versionDigest.String(), record{Versions: []object.Digest{versionDigest}, References: []string{rootKey}, ExactKey: rootKey, Sources: sources})
	_, err := kv.RetryOnConflict(func() (int64, error) {
		generation, err := s.Metadata.Versions.GetGeneration(ctx)
		if err == nil {
			err = s.renewRecords(ctx, tree)
		}
		if err != nil {
			return 0, err
		}
		return s.Metadata.KV.Commit(ctx, kv.Transaction{If: []kv.Condition{s.Metadata.Versions.IfGeneration(generation)}, Then: []kv.Operation{write}})
	})
	return err
}

// exportSession stores a generated image in the same records as a pushed one, so other images may reuse its blobs.
type exportSession struct {
	*Service
	sink       *deduplicatingSink
	pinnedKeys []string
}

func (x *exportSession) storeVersion(ctx context.Context, versionDigest object.Digest, version *manifest.Version) (rootKey string, err error) {
	platforms := version.ListImages()
	images := make([]flatimage.Image, len(platforms))
	for index, platform := range platforms {
		if images[index], err = x.storeImage(ctx, platform); err != nil {
			return "", err
		}
	}
	root, err := flatimage.NewRoot(images)
	if err != nil {
		return "", err
	}
	return getManifestKey(root.Digest), x.storeManifest(ctx, root, versionDigest)
}

func (x *exportSession) storeImage(ctx context.Context, platform manifest.PlatformManifest) (image flatimage.Image, err error) {
	files, err := manifest.Load(ctx, x.Packs, platform.Manifest)
	if err != nil {
		return image, err
	}
	x.sink.skipObjects(files.Objects()) // The version keeps them.
	layer, err := x.storeLayer(ctx, files)
	if err != nil {
		return image, err
	}
	if image, err = flatimage.NewImage(platform.Platform, files.Config, layer); err != nil {
		return image, err
	}
	if err := x.storeConfig(ctx, image.Config); err != nil {
		return image, err
	}
	return image, x.storeManifest(ctx, image.Manifest, object.Digest{})
}

func (x *exportSession) storeLayer(ctx context.Context, files *manifest.Manifest) (object.Info, error) {
	layer, err := flatimage.NewLayer(files)
	if err != nil {
		return object.Info{}, err
	}
	archive, hasher := layer.Open(ctx, x.Packs), object.NewHasher()
	defer archive.Close()
	root, err := layerrecipe.Build(ctx, func() io.ReadCloser { return io.NopCloser(io.TeeReader(archive, hasher)) }, x.sink)
	if err == nil {
		err = x.sink.commitObjects(ctx)
	}
	if err != nil {
		return object.Info{}, err
	}
	pin, err := x.preparePin(ctx, "")
	if err != nil {
		return object.Info{}, err
	}
	key := blobPrefix + hasher.Info().Digest.String()
	x.pinnedKeys = append(x.pinnedKeys, key)
	return hasher.Info(), x.recordRecipe(ctx, key, hasher.Info(), root, pin)
}

func (x *exportSession) storeContent(ctx context.Context, content []byte) (object.Info, error) {
	info, err := x.sink.writer.PutObject(ctx, bytes.NewReader(content))
	if err != nil {
		return info, err
	}
	return info, x.sink.commitObjects(ctx)
}

func (x *exportSession) storeConfig(ctx context.Context, config flatimage.Document) error {
	info, err := x.storeContent(ctx, config.Content)
	if err != nil {
		return err
	}
	pin, err := x.preparePin(ctx, "")
	if err != nil {
		return err
	}
	x.pinnedKeys = append(x.pinnedKeys, getBlobKey(config.Digest))
	return x.storeRecord(ctx, getBlobKey(config.Digest), []object.Digest{info.Digest}, func(stored *kv.Record[record], _ *kv.Transaction) error {
		stored.Value.Content, stored.Value.Parts = info, []object.Info{info}
		pin(&stored.Value)
		return nil
	})
}

func (x *exportSession) storeManifest(ctx context.Context, generated flatimage.Document, version object.Digest) error {
	parsed, err := parseDocument(generated.Content, generated.MediaType, digest.Canonical)
	if err != nil {
		return err
	}
	tree, err := x.loadTree(ctx, parsed)
	if err != nil {
		return err
	}
	if _, err := x.storeContent(ctx, generated.Content); err != nil {
		return err
	}
	x.pinnedKeys = append(x.pinnedKeys, getManifestKey(generated.Digest))
	return x.recordDocument(ctx, "", parsed, tree.listChildKeys(), version)
}
