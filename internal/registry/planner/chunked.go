package planner

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

var errNeedsWholeManifests = errors.New("the plan needs whole manifests")

// pageSource caches the pages of manifests. Versions share most pages, and another node may have to send each.
type pageSource struct {
	source object.Source
	pages  *cache[[]byte]
}

// OpenObject implements object.Source.
func (s pageSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	content, err := s.pages.getValue(ctx, digest, func(ctx context.Context) ([]byte, error) {
		return object.ReadAll(ctx, s.source, digest, manifest.MaxPageSize)
	})
	if err != nil {
		return nil, err
	}
	return object.NewBytesReader(content), nil
}

func (s *Service) loadChunked(ctx context.Context, root object.Digest) (*manifest.Chunked, error) {
	return s.manifests.getValue(ctx, root, func(ctx context.Context) (*manifest.Chunked, error) { return s.chunks.Load(ctx, root) })
}

func (s *Service) loadManifest(ctx context.Context, root object.Digest) (*manifest.Manifest, error) {
	chunked, err := s.loadChunked(ctx, root)
	if err != nil {
		return nil, err
	}
	return chunked.Flatten(), nil
}

// loadPlanManifests returns the target of request, followed by its bases.
func (s *Service) loadPlanManifests(ctx context.Context, request protocol.PlanRequest) (manifests []*manifest.Chunked, err error) {
	for _, root := range append([]object.Digest{request.Manifest}, request.Bases...) {
		loaded, err := s.loadChunked(ctx, root)
		if err != nil {
			return nil, err
		}
		manifests = append(manifests, loaded)
	}
	return manifests, nil
}

// buildPlanFromChunks builds the usual plan: a complete one from bases that the registry holds. For any other, it fails
// with errNeedsWholeManifests. So it does for a request without bundle.CodecExecutable, whose agent also lacks subsets.
func (s *Service) buildPlanFromChunks(ctx context.Context, request protocol.PlanRequest, codecs []bundle.Codec, isLost map[object.Digest]bool) (jobOutput, error) {
	if request.Mode != protocol.PlanComplete || request.Base != nil || !slices.Contains(request.Codecs, uint8(bundle.CodecExecutable)) {
		return jobOutput{}, errNeedsWholeManifests
	}
	manifests, err := s.loadPlanManifests(ctx, request)
	if errors.Is(err, object.ErrNotFound) {
		return jobOutput{}, errNeedsWholeManifests
	} else if err != nil {
		return jobOutput{}, err
	}

	built, err := searchSource(ctx, s, func(ctx context.Context, source object.Source) (recipe.EncodedRecipe, error) {
		return recipe.BuildFromChunks(ctx, source, manifests[0], manifests[1:], isLost, codecs)
	})
	if err != nil {
		return jobOutput{}, err
	}

	var bases []object.Digest
	for _, index := range built.BaseIndexes {
		bases = append(bases, request.Bases[index])
	}
	holeSizes, err := s.measureHoles(ctx, built.Bundles)
	return newPlanOutput(request, built.Content, bases, built.Bundles, holeSizes, nil), err
}
