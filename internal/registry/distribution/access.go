package distribution

import (
	"context"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// readableKeyCount limits Service.readableKeys.
const readableKeyCount = 1 << 16

// accessKey names a record, and the repository patterns of a token that may read it.
type accessKey struct{ patterns, key string }

func newAccessKey(patterns protocol.RepositoryPatterns, key string) accessKey {
	return accessKey{strings.Join(patterns, " "), key}
}

// authorizeRecord hides the blobs and manifests of other repositories from a token that is limited to some. Digests are
// not secret: build logs and SBOMs have them. It returns a repository of such a token that has the record, and "" for
// other tokens.
func (s *Service) authorizeRecord(ctx context.Context, stored kv.Record[record]) (repository string, err error) {
	caller := access.GetPrincipal(ctx)
	if !caller.IsLimited() {
		return "", nil
	}
	if index := slices.IndexFunc(stored.Value.PushedTo, caller.Repositories.Allows); index >= 0 {
		return stored.Value.PushedTo[index], nil
	}
	cacheKey := newAccessKey(caller.Repositories, stored.Key)
	if repository, found := s.readableKeys.Get(cacheKey); found {
		return repository, nil
	}

	// The search reads all records, so the requests for the layers of one image share it.
	if err := s.blobChecks.Acquire(ctx, 1); err != nil {
		return "", err
	}
	defer s.blobChecks.Release(1)
	if repository, found := s.readableKeys.Get(cacheKey); found {
		return repository, nil
	}
	return s.searchVersions(access.WithPrincipal(ctx, access.Principal{}), caller.Repositories, stored.Key)
}

// searchVersions returns a repository that patterns allow, and of which a version has the record of key.
func (s *Service) searchVersions(ctx context.Context, patterns protocol.RepositoryPatterns, key string) (repository string, err error) {
	graph, err := s.loadGraph(ctx, "")
	if err != nil {
		return "", err
	}
	for _, version := range graph.versions {
		if repository = version.Value.Repository; !patterns.Allows(repository) {
			continue
		}
		for _, rootKey := range graph.listManifestsAbove(version.Value, key) {
			keys, err := s.listReadableKeys(ctx, version.Value, rootKey, graph.values[rootKey])
			if err != nil {
				return "", err
			}
			for _, readableKey := range keys {
				s.readableKeys.Add(newAccessKey(patterns, readableKey), repository)
			}
			if slices.Contains(keys, key) {
				return repository, nil
			}
		}
	}
	return "", newUnknownError(key)
}

// listReadableKeys returns the keys of the records without which version could not have been pushed: the required
// ones, and the external layers whose files it has.
func (s *Service) listReadableKeys(ctx context.Context, version metadata.Version, rootKey string, root record) ([]string, error) {
	tree, err := s.loadStoredTree(ctx, rootKey, root)
	if isUnknown(err) {
		return nil, nil // An incomplete version must not hide what another one has.
	} else if err != nil {
		return nil, err
	}
	keys := append(slices.DeleteFunc(tree.children.listKeys(), func(key string) bool { return !tree.isRequired[key] }), rootKey)
	decoded, err := manifest.DecodeVersion(version.Content)
	if err != nil || len(tree.listExternalKeys()) == 0 || decoded.Platforms[0].Platform == manifest.ArtifactPlatform {
		return keys, err
	}

	images, err := (&importSession{Service: s, documentTree: tree}).resolveImages(ctx)
	for _, image := range images {
		for _, layer := range image.Layers {
			keys = append(keys, getLayerKey(layer.(*ociimage.BlobLayer)))
		}
	}
	return keys, err
}

// getVisibleRecord is getRecord for a key that a client has named.
func (s *Service) getVisibleRecord(ctx context.Context, key string) (kv.Record[record], error) {
	stored, err := s.getRecord(ctx, key)
	if err == nil {
		_, err = s.authorizeRecord(ctx, stored)
	}
	return stored, err
}
