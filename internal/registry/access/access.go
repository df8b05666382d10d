// Package access authenticates registry requests and enforces the scope of every route.
package access

import (
	"context"
	"net/http"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// Authenticator identifies a caller, or fails with protocol.CodeUnauthenticated.
type Authenticator func(*http.Request) (Principal, error)

// Router is an http.Handler on which no route can be registered without a scope.
type Router struct {
	mux          http.ServeMux
	authenticate Authenticator
	observer     func(http.ResponseWriter, *http.Request) http.ResponseWriter
	isHeld       func(context.Context) (bool, error)
	admission    admission
	patterns     []string
	// handlers has the typed handler of each route of Register and RegisterList, by path.
	handlers map[string]any
}

// NewRouter returns a Router that serves only protocol.Ping.
func NewRouter(authenticate Authenticator) *Router {
	router := &Router{authenticate: authenticate, handlers: map[string]any{}, admission: admission{requestLimit: transport.GetClientLimit()}}
	Register(router, protocol.Ping, func(context.Context, protocol.Empty) (protocol.Empty, error) { return protocol.Empty{}, nil })
	return router
}

// Register serves a route whose request and response are single messages. It checks the repositories of a
// protocol.RepositoryRequest.
func Register[Request, Response any](router *Router, route protocol.Route[Request, Response], handle func(context.Context, Request) (Response, error)) {
	handleChecked := func(ctx context.Context, request Request) (response Response, err error) {
		if err := CheckRequestRepositories(ctx, request); err != nil {
			return response, err
		}
		return handle(ctx, request)
	}
	router.handlers[route.Path] = func(ctx context.Context, request Request) (any, error) { return handleChecked(ctx, request) }

	handler := route.NewHandler(handleChecked)
	if route.HasRequestIDHeader {
		handler = readRequestID(handler)
	}
	if _, isEmpty := any(*new(Request)).(protocol.Empty); route.Scope == protocol.ScopePublic && !isEmpty {
		handler = LimitAnonymousRequests(handler)
	}
	router.Handle(route.Pattern(), route.Scope, handler)
}

// CallRoute runs a route of Register for the caller of ctx, who has been authorized for the route's scope. requestID is as GetRequestID.
// The result is a Response, or a protocol.LazyList for a route of RegisterList.
func CallRoute[Request, Response any](ctx context.Context, router *Router, route protocol.Route[Request, Response], request Request, requestID string) (any, error) {
	handle := router.handlers[route.Path].(func(context.Context, Request) (any, error))
	return handle(context.WithValue(ctx, requestIDKey{}, requestID), request)
}

// CheckRequestRepositories fails if request is a protocol.RepositoryRequest that names a repository which the caller may not use.
func CheckRequestRepositories(ctx context.Context, request any) error {
	if named, isNamed := request.(protocol.RepositoryRequest); isNamed {
		return GetPrincipal(ctx).CheckRepositories(named.ListRepositories()...)
	}
	return nil
}

// Handle serves an http.ServeMux pattern to callers whose scope includes the given one.
func (r *Router) Handle(pattern string, scope protocol.Scope, handler http.Handler) {
	r.patterns = append(r.patterns, pattern)
	if pattern != "/" && scope != protocol.ScopeNode { // A node's stream is as slow as the client that feeds it.
		handler = transport.RequireProgress(handler)
	}
	limiter := &r.admission
	if streamCount, isStream := streamsPerClient[pattern]; isStream {
		limiter = &admission{requestLimit: streamCount * r.admission.requestLimit}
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
		principal.writeCallerHeader(writer.Header())
		request = request.WithContext(WithPrincipal(request.Context(), principal))
		if r.observer != nil {
			writer = r.observer(writer, request)
		}
		limiter.serveRequest(writer, request, handler)
	}))
}

// ListPatterns returns the pattern of each route.
func (r *Router) ListPatterns() []string { return r.patterns }

// ObserveRequests passes each authorized request to observe, which may wrap its body and returns the writer to use.
// Call it before serving.
func (r *Router) ObserveRequests(observe func(http.ResponseWriter, *http.Request) http.ResponseWriter) {
	r.observer = observe
}

// Authorize returns the caller of request if its scope includes the given one, and no restore holds it back.
func (r *Router) Authorize(request *http.Request, scope protocol.Scope) (Principal, error) {
	if scope == protocol.ScopePublic {
		return Principal{}, nil
	}
	principal, err := r.authenticate(request)
	if err != nil {
		return Principal{}, err
	}
	if err := principal.CheckScope(scope); err != nil || slices.Contains(trustPaths, request.URL.Path) {
		return principal, err
	}
	return principal, r.CheckHold(request.Context(), principal, scope)
}

// ServeHTTP implements http.Handler.
func (r *Router) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	r.mux.ServeHTTP(writer, request)
}
