package planner

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// errPageFound ends the search for a page.
var errPageFound = errors.New("page found")

// authorizePart lets a caller that is limited to some repositories read only the parts of their plans.
func (s *Service) authorizePart(ctx context.Context, request protocol.PartRequest) error {
	if !access.GetPrincipal(ctx).IsLimited() {
		return nil
	}
	if request.Plan.IsZero() {
		return protocol.Errorf(protocol.CodeForbidden, "a token with repository patterns must name the plan of part %s: upgrade the client", request.Part)
	}

	stored, err := s.loadVisiblePlan(ctx, request.Plan)
	if err != nil || request.Index == 0 && request.Part == stored.Recipe {
		return err
	}
	if request.Index > 0 && request.Index <= len(stored.Bundles) {
		if result, err := s.getArtifact(ctx, stored.newBundleJob(request.Index)); err != nil || result.Part.Digest == request.Part {
			return err
		}
	}
	return protocol.Errorf(protocol.CodeNotFound, "plan has expired: %s is not part %d of plan %s", request.Part, request.Index, request.Plan)
}

// authorizePage lets a caller that is limited to some repositories read only the pages of their manifests.
func (s *Service) authorizePage(ctx context.Context, request protocol.PageRequest) error {
	if !access.GetPrincipal(ctx).IsLimited() {
		return nil
	}

	hidden, err := s.config.Visibility.FindHiddenManifests(ctx, request.Manifest)
	if err == nil && len(hidden) == 0 {
		_, err = manifest.Loader{Source: s.config.Packs, VisitPages: func(_ context.Context, pages []object.Digest) error {
			if slices.Contains(pages, request.Page) {
				return errPageFound
			}
			return nil
		}}.Load(ctx, request.Manifest)
	}

	switch {
	case errors.Is(err, errPageFound):
		return nil
	case err != nil:
		return err
	default:
		return protocol.Errorf(protocol.CodeNotFound, "page %s is in no manifest of the token's repositories", request.Page)
	}
}

// loadVisiblePlan is loadPlan for a plan that a client has named.
func (s *Service) loadVisiblePlan(ctx context.Context, id object.Digest) (*storedPlan, error) {
	stored, err := s.loadPlan(ctx, id)
	if err != nil {
		return nil, err
	}
	hidden, err := s.config.Visibility.FindHiddenManifests(ctx, stored.Plan.Manifest)
	if len(hidden) > 0 {
		return nil, protocol.Errorf(protocol.CodeNotFound, "plan has expired: %s is for no manifest of the token's repositories", id)
	}
	return stored, err
}

// removeUnknownBases limits request to the bases in the repositories of the caller of ctx, because a delta reveals much
// of its base. Absent bases are removed too, so they look the same, and no cached plan says that they are absent.
func (s *Service) removeUnknownBases(ctx context.Context, request *protocol.PlanRequest) (unknown []object.Digest, err error) {
	if request.Base != nil {
		request.Base = &protocol.BaseDescription{Outline: request.Base.Outline, Diff: request.Base.Diff, Repositories: access.GetPrincipal(ctx).Repositories}
		return nil, nil
	}

	if unknown, err = s.config.Visibility.FindUnknownManifests(ctx, request.Bases...); len(unknown) > 0 {
		request.Bases = slices.DeleteFunc(slices.Clone(request.Bases), func(base object.Digest) bool { return slices.Contains(unknown, base) })
		if request.Mode == protocol.PlanComplete {
			request.Mode = protocol.PlanManifestOnly
		}
	}
	return unknown, err
}
