package planner

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// excludeSiteData keeps the plan for a shared repository independent of the caller's site data, so that sites still share the
// plan and the record of its readers. It removes such bases from request, and returns a context that hides such claims.
func (s *Service) excludeSiteData(ctx context.Context, request *protocol.PlanRequest) context.Context {
	if protocol.IsSiteData(request.Repository) {
		return ctx
	}
	caller := access.GetPrincipal(ctx)
	if request.Base == nil {
		request.Bases = s.config.Visibility.RemoveSiteData(caller.Repositories, slices.Clone(request.Bases))
	}
	caller.Repositories = caller.Repositories.RemoveSiteData()
	return access.WithPrincipal(ctx, caller)
}

// findSufficientPatterns implements AuthorizePart.
func (s *Service) findSufficientPatterns(ctx context.Context, request protocol.PartRequest) (protocol.RepositoryPatterns, error) {
	patterns := access.GetPrincipal(ctx).Repositories
	if shared := patterns.RemoveSiteData(); len(shared) < len(patterns) {
		if err := s.authorizePart(access.WithPrincipal(ctx, access.Principal{Repositories: shared}), request); !protocol.HasCode(err, protocol.CodeNotFound) {
			return shared, err
		}
	}
	return patterns, s.authorizePart(ctx, request)
}

func isSiteDataVersion(version protocol.Reference) bool {
	return protocol.IsSiteData(version.Repository)
}
