package planner

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func (s *Service) readManifestDiff(ctx context.Context, request protocol.ManifestDiffRequest) (response protocol.ManifestDiff, err error) {
	if err := s.config.CheckEpoch(ctx, request.Epoch); err != nil {
		return response, err
	}
	if len(request.Bases) > protocol.MaxPlanBases {
		return response, protocol.Errorf(protocol.CodeInvalid, "diff request has %d bases; the limit is %d", len(request.Bases), protocol.MaxPlanBases)
	}
	if err := s.authorizePage(ctx, protocol.PageRequest{Page: request.Manifest, Manifest: request.Manifest}); err != nil {
		return response, err
	}
	hidden, err := s.config.Visibility.FindHiddenManifests(ctx, request.Bases...)
	if err != nil {
		return response, err
	}
	request.Bases = slices.DeleteFunc(request.Bases, func(base object.Digest) bool { return slices.Contains(hidden, base) })

	if response, err = s.encodeManifestDiff(ctx, request); errors.Is(err, object.ErrNotFound) {
		return response, protocol.Errorf(protocol.CodeNotFound, "read manifest %s: %w", request.Manifest, err)
	}
	return response, err
}

func (s *Service) encodeManifestDiff(ctx context.Context, request protocol.ManifestDiffRequest) (response protocol.ManifestDiff, err error) {
	target, err := s.loadManifest(ctx, request.Manifest)
	if err != nil {
		return response, err
	}
	roots, err := s.selectBases(ctx, request.Manifest, request.Bases)
	if err != nil {
		return response, err
	}

	var bases manifest.Bases
	if len(roots) > 0 {
		if base, err := s.loadManifest(ctx, roots[0]); err == nil {
			response.Base, bases = roots[0], manifest.Bases{base}
		} else if !errors.Is(err, object.ErrNotFound) {
			return response, err
		}
	}
	response.Diff, _, err = manifest.EncodeDiff(target, bases, nil)
	return response, err
}
