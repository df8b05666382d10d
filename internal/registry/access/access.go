// Package access authenticates registry requests and enforces the scope of every route.
package access

import (
	"context"
	"net/http"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// Principal is an authenticated caller.
type Principal struct {
	Scope protocol.Scope
	// Site is set for site scope. Robot is set too if the token came from enrollment.
	Site  string
	Robot string
	// TokenID is empty for a node.
	TokenID string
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

// Authenticator identifies a caller, or fails with protocol.CodeUnauthenticated.
type Authenticator func(*http.Request) (Principal, error)

// Router is an http.Handler on which no route can be registered without a scope.
type Router struct {
	mux          http.ServeMux
	authenticate Authenticator
	observer     func(http.ResponseWriter, *http.Request) http.ResponseWriter
	admission    admission
}

// NewRouter returns a Router that serves only protocol.Ping.
func NewRouter(authenticate Authenticator) *Router {
	router := &Router{authenticate: authenticate, admission: admission{requestLimit: maxRunningRequests}}
	Register(router, protocol.Ping, func(context.Context, protocol.Empty) (protocol.Empty, error) { return protocol.Empty{}, nil })
	return router
}

// Register serves a route whose request and response are single messages.
func Register[Request, Response any](router *Router, route protocol.Route[Request, Response], handle func(context.Context, Request) (Response, error)) {
	router.Handle(route.Pattern(), route.Scope, route.NewHandler(handle))
}

// Handle serves an http.ServeMux pattern to callers whose scope includes the given one.
func (r *Router) Handle(pattern string, scope protocol.Scope, handler http.Handler) {
	if pattern != "/" && scope != protocol.ScopeNode { // A node's stream is as slow as the client that feeds it.
		handler = transport.RequireProgress(handler)
	}
	r.mux.Handle(pattern, measureRequests(pattern, func(writer http.ResponseWriter, request *http.Request) {
		principal, err := r.Authorize(request, scope)
		if protocol.HasCode(err, protocol.CodeUnauthenticated) {
			writer.Header().Set("WWW-Authenticate", `Basic realm="Wisp"`) // A browser then asks for the token.
		}
		if err != nil {
			protocol.WriteError(writer, err)
			return
		}
		request = request.WithContext(WithPrincipal(request.Context(), principal))
		if r.observer != nil {
			writer = r.observer(writer, request)
		}
		r.admission.serveRequest(writer, request, handler)
	}))
}

// ObserveRequests passes each authorized request to observe, which may wrap its body and returns the writer to use.
// Call it before serving.
func (r *Router) ObserveRequests(observe func(http.ResponseWriter, *http.Request) http.ResponseWriter) {
	r.observer = observe
}

// Authorize returns the caller of request if its scope includes the given one.
func (r *Router) Authorize(request *http.Request, scope protocol.Scope) (Principal, error) {
	if scope == protocol.ScopePublic {
		return Principal{}, nil
	}
	principal, err := r.authenticate(request)
	if err != nil {
		return Principal{}, err
	}
	if !principal.Scope.Includes(scope) {
		return Principal{}, protocol.Errorf(protocol.CodeForbidden, "this operation needs scope %s, but the token has scope %s", scope, principal.Scope)
	}
	return principal, nil
}

// ServeHTTP implements http.Handler.
func (r *Router) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	r.mux.ServeHTTP(writer, request)
}
