package restart

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// getPolicyRevisions implements protocol.GetPolicyRevisions.
func (s *Service) getPolicyRevisions(ctx context.Context, _ protocol.Empty) (protocol.PolicyRevisions, error) {
	policies, err := s.store.Activation.ListPolicies(ctx)
	revisions, callerSite := protocol.PolicyRevisions{}, access.GetPrincipal(ctx).Site
	for _, policy := range policies {
		if policy.IsRestrictive() && (callerSite == "" || callerSite == policy.Site) {
			revisions[protocol.HashSiteName(policy.Site)] = policy.Revision
		}
	}
	return revisions, err
}
