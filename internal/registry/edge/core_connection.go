package edge

import (
	"cmp"
	"context"
	"crypto/tls"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	maxStreamCount = 1000
	// maxFrameSize is the lowest that HTTP/2 allows. Go's client holds a buffer of that size for each open request body, so
	// the default would cost an edge 512 KiB for each session.
	maxFrameSize = 16 << 10
	// streamWindow for all streams fits in the connection's window, so an upload that waits delays no other request.
	streamWindow = 1 << 20
)

// Gate admits the listed edges to a core node. The zero value admits none. It is safe for concurrent use.
type Gate struct {
	membership atomic.Pointer[membership]
	changed    notify.Signal
	clients    clientConnections
}

// membership is immutable. A restore or a forced quorum can leave a listed edge with one of revokedKeyNumbers.
type membership struct {
	edges             metadata.Topology
	revokedKeyNumbers []int
}

// SetNodes replaces the list of nodes, and closes the connections of the edges that were removed, replaced or revoked.
func (g *Gate) SetNodes(nodes metadata.Topology, revokedKeyNumbers []int) {
	g.membership.Store(&membership{edges: nodes.ListEdgeNodes(), revokedKeyNumbers: revokedKeyNumbers})
	g.changed.Broadcast()
}

// checkEdge fails with protocol.CodeUnavailable, because the edge's clients must try another endpoint.
func (g *Gate) checkEdge(state *tls.ConnectionState) error {
	current := g.membership.Load()
	switch {
	case state.NegotiatedProtocol != applicationProtocol || len(state.VerifiedChains) == 0:
		return protocol.Errorf(protocol.CodeForbidden, "an edge needs its certificate and the application protocol %s", applicationProtocol)
	case current == nil:
		return protocol.Errorf(protocol.CodeUnavailable, "this core node has not yet read the list of nodes")
	}
	certificate := state.PeerCertificates[0]
	if err := CheckCertificate(certificate, current.edges); err != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "%s", err.Error())
	}
	if keyNumber := protocol.ParseKeyNumber(certificate); slices.Contains(current.revokedKeyNumbers, keyNumber) {
		return protocol.Errorf(protocol.CodeUnavailable, `key number %d is revoked: run "wisp cluster remove %s", or "wisp cluster replace %[2]s" and restart the edge with its new directory`,
			keyNumber, certificate.Subject.CommonName)
	}
	return nil
}

// IdentifyEdge returns the edge that has sent request, and whether it has forwarded it for a client.
func (g *Gate) IdentifyEdge(request *http.Request) (sender access.Edge, isForwarded bool, err error) {
	if err := g.checkEdge(request.TLS); err != nil {
		return sender, false, err
	}
	sender.Name = request.TLS.PeerCertificates[0].Subject.CommonName
	if sender.ProcessID, err = strconv.ParseUint(request.Header.Get(processHeader), 10, 64); err != nil {
		return sender, false, protocol.Errorf(protocol.CodeInvalid, "invalid header %s: %w", processHeader, err)
	}
	microseconds, _ := strconv.ParseUint(request.Header.Get(roundTripHeader), 10, 32) // Only a session has the header.
	sender.RoundTrip = time.Duration(microseconds) * time.Microsecond
	sender.AcceptsPartReferences = request.Header.Get(partReferencesHeader) == request.Header.Get(processHeader)
	return sender, request.Header.Get(clientHeader) != "", nil
}

// ServeConnections makes server, which has not started, accept the connections of edges.
func (g *Gate) ServeConnections(server *http.Server) {
	server.Protocols = &http.Protocols{}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.TLSConfig.NextProtos = append(server.TLSConfig.NextProtos, applicationProtocol)
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){applicationProtocol: g.serveConnection}
}

// serveConnection hides the socket from the handlers, because it is not a site's: they must not meter, pace or reset it.
//
//nolint:staticcheck // net/http has no HTTP/2 settings for single connections.
func (g *Gate) serveConnection(server *http.Server, connection *tls.Conn, handler http.Handler) {
	state := connection.ConnectionState()
	if len(state.VerifiedChains) == 0 || protocol.ParseNodeRole(state.PeerCertificates[0]) != protocol.RoleEdge {
		return
	}
	// net/http passes the result of Server.ConnContext through this method.
	ctx, cancel := context.WithCancel(transport.WithoutSocket(handler.(interface{ BaseContext() context.Context }).BaseContext()))
	defer cancel()
	go func() {
		isAdmitted := func() bool { return g.checkEdge(&state) == nil }
		if g.changed.WaitUntil(ctx, isAdmitted) == nil && g.changed.WaitUntil(ctx, func() bool { return !isAdmitted() }) == nil {
			_ = connection.NetConn().Close() // It fails only if the connection is closed.
		}
	}()

	settings := &http2.Server{
		MaxConcurrentStreams: maxStreamCount, MaxReadFrameSize: maxFrameSize, ReadIdleTimeout: pingInterval, PingTimeout: pingTimeout,
		MaxUploadBufferPerStream: streamWindow, MaxUploadBufferPerConnection: maxStreamCount * streamWindow,
		// The default scheduler visits every idle session for each frame.
		NewWriteScheduler: http2.NewRandomWriteScheduler,
	}
	settings.ServeConn(connection, &http2.ServeConnOpts{
		Context: ctx, BaseConfig: &http.Server{MaxHeaderBytes: server.MaxHeaderBytes, ErrorLog: server.ErrorLog},
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			request.RemoteAddr = cmp.Or(request.Header.Get(clientHeader), request.RemoteAddr)
			handler.ServeHTTP(writer, g.clients.withClientLifetime(ctx, request))
		}),
	})
}
