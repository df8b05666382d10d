package planner

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// selectRequestBases is selectBases for request. The site lacks files of a cancelled or damaged base, so such a base
// must not displace the images that have other versions of those files.
func (s *Service) selectRequestBases(ctx context.Context, request protocol.PlanRequest) ([]object.Digest, error) {
	selected, err := s.selectBases(ctx, request.Manifest, request.Bases)
	if err == nil && request.Mode == protocol.PlanComplete {
		return s.removeUselessBases(ctx, request.Manifest, selected)
	}
	if err != nil || request.Mode != protocol.PlanContentOnly || len(selected) == len(request.Bases) {
		return selected, err
	}

	complete, err := s.listCompleteBases(ctx, request)
	if err != nil {
		return nil, err
	}
	added, err := s.selectBases(ctx, request.Manifest, complete)
	return append(selected, slices.DeleteFunc(added, func(base object.Digest) bool { return slices.Contains(selected, base) })...), err
}

// listCompleteBases returns the stored bases of a PlanContentOnly of which the site lacks no file.
func (s *Service) listCompleteBases(ctx context.Context, request protocol.PlanRequest) (complete []object.Digest, err error) {
	target, err := s.loadManifest(ctx, request.Manifest)
	if err != nil {
		return nil, err
	}
	isExcluded := map[object.Digest]bool{}
	if err := markObjects(isExcluded, target, request.Excluded); err != nil {
		return nil, err
	}
	missing := slices.DeleteFunc(object.ListDigests(target.Objects()), func(digest object.Digest) bool { return isExcluded[digest] })

	for _, root := range request.Bases {
		switch base, err := s.loadChunked(ctx, root); {
		case errors.Is(err, object.ErrNotFound):
		case err != nil:
			return nil, err
		case len(request.Lost[root]) == 0 && len(base.FindMissing(slices.Values(missing))) == len(missing):
			complete = append(complete, root)
		}
	}
	return complete, nil
}
