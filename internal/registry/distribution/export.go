package distribution

import (
	"bytes"
	"context"
	"io"

	"github.com/opencontainers/go-digest"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/flatimage"
	"github.com/wisp-registry/wisp/internal/ociimage/layerrecipe"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// waitForExport returns the key of the manifest generated from a version. Generating it reads every file, and
// continues if ctx ends, so that a client that times out succeeds when it retries.
func (s *Service) waitForExport(ctx context.Context, versionDigest object.Digest, version *manifest.Version) (string, error) {
	var key any
	var err error
	done := make(chan struct{})
	s.background.Go(func() {
		defer close(done)
		key, err, _ = s.runningExports.Do(versionDigest.String(), func() (any, error) { return s.ensureExport(s.lifetime, versionDigest, version) })
	})
	select {
	case <-done:
		return key.(string), err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

// ensureExport also repeats an export that a collection left incomplete because its version was briefly deleted.
func (s *Service) ensureExport(ctx context.Context, versionDigest object.Digest, version *manifest.Version) (string, error) {
	exportKey := exportPrefix + versionDigest.String()
	if existing, err := s.loadClosure(ctx, []string{exportKey}); err == nil {
		return existing[exportKey].References[0], nil
	} else if !isUnknown(err) {
		return "", err
	}
	if err := s.exports.Acquire(ctx, 1); err != nil {
		return "", err
	}
	defer s.exports.Release(1)
	session := &exportSession{Service: s, sink: newDeduplicatingSink(ctx, s.Packs)}
	defer session.sink.Close()
	defer func() { s.releasePins(ctx, session.pinnedKeys) }()
	rootKey, err := session.storeVersion(ctx, versionDigest, version)
	if err == nil {
		_, err = s.records.Update(ctx, exportKey, func(record) record {
			return record{Versions: []object.Digest{versionDigest}, References: []string{rootKey}}
		})
	}
	return rootKey, err
}

// exportSession stores a generated image in the same records as a pushed one, so other images may reuse its blobs.
type exportSession struct {
	*Service
	sink       *deduplicatingSink
	pinnedKeys []string
}

func (x *exportSession) storeVersion(ctx context.Context, versionDigest object.Digest, version *manifest.Version) (rootKey string, err error) {
	images := make([]flatimage.Image, len(version.Platforms))
	for index, platform := range version.Platforms {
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
	return x.storeRecord(ctx, getBlobKey(config.Digest), []object.Digest{info.Digest}, func(stored *metadata.Record[record], _ *metadata.Transaction) error {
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
	childKeys, children, err := x.loadChildren(ctx, "", parsed)
	if err != nil {
		return err
	}
	if _, err := x.storeContent(ctx, generated.Content); err != nil {
		return err
	}
	x.pinnedKeys = append(x.pinnedKeys, getManifestKey(generated.Digest))
	if err := x.recordDocument(ctx, "", parsed, childKeys, version); err != nil {
		return err
	}
	return x.renewRecords(ctx, parsed, children)
}
