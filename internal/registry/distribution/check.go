package distribution

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// incompleteVersion is a version that OCI clients cannot pull, because a record or its content is absent.
type incompleteVersion struct {
	metadata.Version
	isGenerated bool
	cause       error
}

// CheckVersions implements gc.VersionChecker.
func (s *Service) CheckVersions(ctx context.Context, failures map[object.Digest]error) (damaged []protocol.DamagedVersion, err error) {
	incomplete, incompleteErr := s.listIncompleteVersions(ctx)
	graph, graphErr := s.loadGraph(ctx, "")
	incomplete, err = append(incomplete, graph.findLostContent(ctx, s.Packs, failures)...), errors.Join(incompleteErr, graphErr)
	for _, version := range incomplete {
		remedy := "push it again with an OCI client"
		if version.isGenerated {
			remedy = `run "wisp gc" to repair it`
		}
		message := fmt.Sprintf("its OCI image is incomplete (%v): %s", version.cause, remedy)
		damaged = append(damaged, protocol.DamagedVersion{Reference: version.Reference(), Error: message})
	}
	return damaged, err
}

// repairExports completes generated images, which a client may pull by digest without requesting a tag.
func (s *Service) repairExports(ctx context.Context) error {
	incomplete, err := s.listIncompleteVersions(ctx)
	for _, version := range incomplete {
		if version.isGenerated {
			if _, exportErr := s.findVersionManifest(ctx, version.Version); exportErr != nil {
				err = fmt.Errorf("version %s: %w", version.Reference(), exportErr)
			}
		}
	}
	if err != nil { // A full disk must not stop the collection.
		s.Logger.Warn("cannot repair a generated OCI image", "error", err)
	}
	return ctx.Err()
}

func (s *Service) listIncompleteVersions(ctx context.Context) (incomplete []incompleteVersion, err error) {
	uptime, err := s.Metadata.Clock.GetUptime(ctx)
	if err != nil {
		return nil, err
	}
	graph, err := s.loadGraph(ctx, "")
	if err != nil {
		return nil, err
	}
	for _, version := range graph.versions {
		decoded, err := manifest.DecodeVersion(version.Value.Content)
		if err != nil {
			continue // A newer node has committed another format.
		}
		_, _, isPushed := findAttachment(decoded)
		rootKey, hasRoot := graph.findManifestKey(version.Value)
		_, isExported := graph.values[exportPrefix+version.Value.Reference().Digest.String()]
		// A running export pins its manifest before it writes the links.
		if root := graph.values[rootKey]; !isPushed && !isExported && (!hasRoot || root.isPinned(uptime)) {
			continue
		}
		if err := s.checkVersion(ctx, graph, version); isUnknown(err) {
			incomplete = append(incomplete, incompleteVersion{version.Value, !isPushed, err})
		} else if err != nil {
			return nil, err
		}
	}
	return incomplete, nil
}

// checkVersion fails with an error that satisfies isUnknown if a record of version is absent, and version still exists.
func (s *Service) checkVersion(ctx context.Context, graph recordGraph, version kv.Record[metadata.Version]) error {
	digest := version.Value.Reference().Digest
	failure := newUnlistedError(digest)
	if rootKey, found := graph.findManifestKey(version.Value); found {
		if graph.hasAllRecords(version.Value) {
			return nil
		}
		// The absent record may be only an external layer.
		failure = s.checkRecords(ctx, rootKey, digest)
	}
	current, err := s.Metadata.Versions.Table().Get(ctx, version.Key)
	if err != nil || current.Revision != version.Revision {
		return err
	}
	return failure
}

func (g recordGraph) hasAllRecords(version metadata.Version) bool {
	for key := range g.markVersion(version) {
		if _, found := g.values[key]; !found {
			return false
		}
	}
	return true
}

// checkRecords fails with an error that satisfies isUnknown unless the manifest of rootKey lists version, and has all
// its children and links.
func (s *Service) checkRecords(ctx context.Context, rootKey string, version object.Digest) error {
	tree, err := s.loadVersionTree(ctx, rootKey, version)
	if err == nil {
		_, err = s.loadRecords(ctx, tree.linkKeys)
	}
	return err
}

func (s *Service) loadVersionTree(ctx context.Context, rootKey string, version object.Digest) (*documentTree, error) {
	root, err := s.getVersionRecord(ctx, rootKey, version)
	if err != nil {
		return nil, err
	}
	return s.loadStoredTree(ctx, rootKey, root.Value)
}

// getVersionRecord is getRecord for a manifest that must list version.
func (s *Service) getVersionRecord(ctx context.Context, key string, version object.Digest) (kv.Record[record], error) {
	stored, err := s.getRecord(ctx, key)
	if err == nil && !slices.Contains(stored.Value.Versions, version) {
		err = newUnlistedError(version)
	}
	return stored, err
}

func newUnlistedError(version object.Digest) error {
	return ocihttp.Errorf(ocihttp.ManifestUnknown, "no stored manifest belongs to version %s", version)
}
