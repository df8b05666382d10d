package planner

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// errPageFound ends the search for a page.
var errPageFound = errors.New("page found")

// authorizePart lets a caller that is limited to some repositories read only the parts of a plan. It gets a plan's ID
// from createPlan, which checks the repository.
func (s *Service) authorizePart(ctx context.Context, request protocol.PartRequest) error {
	if !access.GetPrincipal(ctx).IsLimited() {
		return nil
	}
	if request.Plan.IsZero() {
		return protocol.Errorf(protocol.CodeForbidden, "a token with repository patterns must name the plan of part %s: upgrade the client", request.Part)
	}

	stored, err := s.loadPlan(ctx, request.Plan)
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
	patterns := access.GetPrincipal(ctx).Repositories
	if len(patterns) == 0 {
		return nil
	}

	isAllowed, err := s.hasManifest(ctx, patterns, request.Manifest)
	if isAllowed {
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

// hasManifest reports whether a version of a repository that patterns allow has the manifest root.
func (s *Service) hasManifest(ctx context.Context, patterns protocol.RepositoryPatterns, root object.Digest) (bool, error) {
	for _, pattern := range patterns {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		if !isPrefix {
			prefix += "@"
		}
		records, _, err := s.config.Metadata.Versions().List(ctx, prefix)
		if err != nil {
			return false, err
		}

		for _, record := range records {
			version, err := manifest.DecodeVersion(record.Value.Content)
			if err == nil && slices.ContainsFunc(version.Platforms, func(platform manifest.PlatformManifest) bool { return platform.Manifest == root }) {
				return true, nil
			}
		}
	}
	return false, nil
}
