package access

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/detach"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// maxAnonymousRequests bounds the request bodies that callers without a token can make one route hold.
	maxAnonymousRequests = 512
	overloadRetryDelay   = 5 * time.Second
)

// streamsPerClient has, for each route whose requests stay open, how many a node accepts for each of its connections.
// Each route has its own limit, so that idle sites and slow downloads displace no short request.
var streamsPerClient = map[string]int64{protocol.OpenSession.Pattern(): 1, protocol.WatchNodes.Pattern(): 2, protocol.StreamSegments.Pattern(): 1}

// admission refuses the client requests that exceed a node's limits. It is safe for concurrent use.
type admission struct {
	requestLimit int64
	runningCount atomic.Int64
}

// serveRequest passes request to handler or answers it with Retry-After. Requests of other nodes, and those
// that need no token, such as pings and health checks, always pass.
func (a *admission) serveRequest(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
	if scope := GetPrincipal(request.Context()).Scope; scope == "" || scope == protocol.ScopeNode || scope == protocol.ScopeEdge {
		handler.ServeHTTP(writer, request)
		return
	}
	a.serveWithinLimits(writer, request, handler)
}

// LimitAnonymousRequests gives handler its own limit, so that its callers cannot displace those with a token.
func LimitAnonymousRequests(handler http.Handler) http.Handler {
	limiter := &admission{requestLimit: maxAnonymousRequests}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		limiter.serveWithinLimits(writer, request.WithContext(WithClientAddress(request.Context(), request.RemoteAddr)), handler)
	})
}

func (a *admission) serveWithinLimits(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
	runningCount := a.runningCount.Add(1)
	defer detach.CleanUp(request.Context(), func() { a.runningCount.Add(-1) })
	refusal := &protocol.Error{Code: protocol.CodeOverloaded, RetryAfter: overloadRetryDelay}
	socket := transport.GetSocket(request.Context())
	isOverLimit := socket != nil && socket.IsOverLimit
	if isOverLimit {
		writer.Header().Set("Connection", "close")
	}
	switch {
	case isOverLimit && GetPrincipal(request.Context()).CheckScope(protocol.ScopePush) != nil: // Sites must not lock out a release or a rollback.
		refusal.Message = "node is at its connection limit"
	case runningCount > a.requestLimit:
		refusal.Message = fmt.Sprintf("node is at its limit of %d requests", a.requestLimit)
	default:
		handler.ServeHTTP(writer, request)
		return
	}
	protocol.WriteError(writer, refusal)
}
