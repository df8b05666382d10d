package access

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

var (
	// heldTokenScopes are those of robots and read-only tokens. A restore suspends the tokens of the other scopes.
	heldTokenScopes = []protocol.Scope{protocol.ScopeSite, protocol.ScopePull, protocol.ScopeStatus}
	// heldRouteScopes are those of the routes that reveal tags or content.
	heldRouteScopes = []protocol.Scope{protocol.ScopePull, protocol.ScopeInspect, protocol.ScopeProgress, protocol.ScopeFleet, protocol.ScopeSiteStatus}
	// trustPaths are exempt, because they return only public keys.
	trustPaths = []string{protocol.GetTrust.Path, protocol.GetTrustChain.Path, protocol.GetRevokedNodes.Path}
)

// SetHoldCheck makes the router refuse tags and content to robots and pull tokens while isHeld returns true.
// Call it before serving.
func (r *Router) SetHoldCheck(isHeld func(context.Context) (bool, error)) { r.isHeld = isHeld }

// CheckHold repeats the router's check for caller, whose request of a route with routeScope may be older than a restore.
func (r *Router) CheckHold(ctx context.Context, caller Principal, routeScope protocol.Scope) error {
	isAffected := slices.Contains(heldTokenScopes, caller.Scope) && slices.Contains(heldRouteScopes, routeScope)
	if r.isHeld == nil || !isAffected {
		return nil
	}
	if isHeld, err := r.isHeld(ctx); err != nil || !isHeld {
		return err
	}
	// An agent would poll after a retryable code. Its session announces the end of the hold instead.
	return protocol.Errorf(protocol.CodeForbidden, "%s", protocol.RestoreHoldReason)
}
