package access

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// Principal is an authenticated caller.
type Principal struct {
	Scope protocol.Scope
	// Site is set for site scope. Robot is set too if the token came from enrollment.
	Site  string
	Robot string
	// TokenID is empty for a node.
	TokenID string
	// Identity is as in protocol.TokenInfo. With OutlivesToken, the registry acts for it, whether or not the token has expired.
	Identity      protocol.Identity
	OutlivesToken bool
	// Repositories are those of the token or, for a robot, of all robots of its site, because any of them may lead.
	Repositories protocol.RepositoryPatterns
	// StatedRepositories are Repositories before protocol.RepositoryPatterns.ApplySiteData. Only a core node sets them.
	StatedRepositories protocol.RepositoryPatterns
	// IsSuspended and VisibleSite are as in protocol.TokenInfo.
	IsSuspended bool
	VisibleSite string
	Edge        Edge
}

type principalKey struct{}

// WithPrincipal returns a context that carries principal.
func WithPrincipal(ctx context.Context, principal Principal) context.Context {
	return context.WithValue(ctx, principalKey{}, principal)
}

// GetPrincipal returns the caller of the request that ctx belongs to; it is zero on a public route.
func GetPrincipal(ctx context.Context) Principal {
	principal, _ := ctx.Value(principalKey{}).(Principal)
	return principal
}

// GetOwnerID returns the ID to which p's tags, images and uploads belong: that of its identity, or else of its token.
func (p Principal) GetOwnerID() string { return cmp.Or(p.Identity.ID, p.TokenID) }

// IsLimited reports whether p has access to only some repositories.
func (p Principal) IsLimited() bool { return len(p.Repositories) > 0 }

// CheckRepositories fails with protocol.CodeForbidden unless p has access to all of repositories.
func (p Principal) CheckRepositories(repositories ...string) error {
	for _, repository := range repositories {
		if !p.Repositories.Allows(repository) {
			remedy := ""
			if p.Site != "" {
				remedy = `: see "wisp site access"`
			}
			return protocol.Errorf(protocol.CodeForbidden, "the token allows only the repositories %s, not %.255q%s", strings.Join(p.Repositories, ", "), repository, remedy)
		}
	}
	return nil
}

// CheckScope fails unless p may call a route that requires scope.
func (p Principal) CheckScope(scope protocol.Scope) error {
	switch {
	case !p.Scope.Includes(scope):
		return protocol.Errorf(protocol.CodeForbidden, "this operation needs scope %s, but the token has scope %s", scope, p.Scope)
	case p.IsSuspended && scope == protocol.ScopeSite:
		return p.newSuspensionError(protocol.CodeUnavailable) // An agent repeats its enrollment after this code.
	case p.IsSuspended:
		return p.newSuspensionError(protocol.CodeForbidden)
	case p.VisibleSite != "" && scope != protocol.ScopeSiteStatus:
		return protocol.Errorf(protocol.CodeForbidden, "this operation covers all sites, but the token allows only %s", p.VisibleSite)
	case (scope == protocol.ScopeFleet || scope == protocol.ScopeSiteStatus) && !slices.Contains(p.Repositories.List(), "*"):
		return protocol.Errorf(protocol.CodeForbidden, "this operation covers all repositories, but the token allows only %s", strings.Join(p.Repositories, ", "))
	}
	return nil
}

func (p Principal) newSuspensionError(code protocol.Code) error {
	return protocol.Errorf(code, `token %s is suspended since the registry was restored: an admin must run "wisp token confirm %[1]s"`, p.TokenID)
}

// SelectAllowed returns the elements whose repositories the caller of the request that ctx belongs to has access to.
// It modifies elements.
func SelectAllowed[Element any](ctx context.Context, elements []Element, getRepository func(Element) string) []Element {
	patterns := GetPrincipal(ctx).Repositories
	return slices.DeleteFunc(elements, func(element Element) bool { return !patterns.Allows(getRepository(element)) })
}
