package peer

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	connectTimeout = 5 * time.Second
	// handshakeTimeout is long, because repeating a handshake would add to the congestion that has delayed it.
	handshakeTimeout      = 20 * time.Second
	idleConnectionTimeout = 30 * time.Second
)

// Caller is the authenticated sender of a request.
type Caller struct {
	Name string
	IP   netip.Addr
}

type callerKey struct{}

// GetCaller returns the sender of the request whose handler received ctx.
func GetCaller(ctx context.Context) Caller {
	caller, _ := ctx.Value(callerKey{}).(Caller)
	return caller
}

// Handle serves route to the robots of this site.
func Handle[Request, Response any](m *Mesh, route protocol.Route[Request, Response], handle func(context.Context, Request) (Response, error)) {
	m.routes.Handle(route.Pattern(), route.NewHandler(handle))
}

// HandleStream is Handle for a route whose response is a byte stream.
func HandleStream[Request any](m *Mesh, route protocol.Route[Request, protocol.Stream], handle func(context.Context, Request, *protocol.ResponseStream) error) {
	m.routes.Handle(route.Pattern(), route.NewStreamHandler(handle))
}

// Call invokes route on the named member, without retries. It fails when ctx ends, and with ErrNotMember
// when the member leaves. A handler's protocol.Error keeps its code.
func Call[Request, Response any](ctx context.Context, m *Mesh, member string, route protocol.Route[Request, Response], request Request) (Response, error) {
	var response Response
	stream := newResponseStream(ctx)
	if err := stream.sendRequest(m, member, route.Path, request); err != nil {
		return response, err
	}
	defer stream.Close()
	err := protocol.ReadMessage(stream, &response)
	return response, err
}

// parseIdentity returns the robot and the site that an enrollment certificate names.
func parseIdentity(certificate *x509.Certificate) (name, site string, err error) {
	subject := certificate.Subject
	if subject.CommonName == "" || len(subject.OrganizationalUnit) != 1 {
		return "", "", fmt.Errorf("certificate %q does not name a robot and its site", subject)
	}
	return subject.CommonName, subject.OrganizationalUnit[0], nil
}

// robotTransport connects to one robot: the first that it reaches. An address that passes to another robot
// is refused before a request is sent.
type robotTransport struct {
	*http.Transport
	// certificate is that of the first connection.
	certificate atomic.Pointer[x509.Certificate]
}

func (m *Mesh) newRobotTransport() *robotTransport {
	transport := &robotTransport{}
	transport.Transport = &http.Transport{
		DialContext:         (&net.Dialer{KeepAlive: -1, Timeout: connectTimeout, Control: configureSocket}).DialContext,
		TLSClientConfig:     m.newTLSConfig(transport.checkRobot),
		TLSHandshakeTimeout: handshakeTimeout,
		DisableCompression:  true,
		MaxIdleConnsPerHost: maxRequestCount,
		IdleConnTimeout:     idleConnectionTimeout,
	}
	return transport
}

func (t *robotTransport) checkRobot(leaf *x509.Certificate) error {
	t.certificate.CompareAndSwap(nil, leaf)
	if expected, name := t.certificate.Load().Subject.CommonName, leaf.Subject.CommonName; name != expected {
		return fmt.Errorf("expected robot %q, actual robot %q", expected, name)
	}
	return nil
}

// configureSocket adapts a socket to a shared medium. A failure costs only time. See journal/site-network.md.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// The system's default may be BBR, whose flows keep the queue full. Every process may select Reno.
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		// Exponential backoff would turn a few lost packets into seconds of silence.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	})
}

// serveRequests answers requests until ctx ends or the listener fails.
func (m *Mesh) serveRequests(ctx context.Context) error {
	server := &http.Server{
		Handler:     http.HandlerFunc(m.serveRequest),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, socketKey{}, connection.(*tls.Conn).NetConn())
		},
		ReadHeaderTimeout: 2 * idleConnectionTimeout,
		IdleTimeout:       2 * idleConnectionTimeout,
		ErrorLog:          m.debugLog,
	}
	config := m.newTLSConfig(func(*x509.Certificate) error { return nil })
	m.configureTrustChain(server, config)
	context.AfterFunc(ctx, func() { _ = server.Close() }) // Serve reports the listener's error.
	return server.Serve(tls.NewListener(m.listener, config))
}

func (m *Mesh) serveRequest(writer http.ResponseWriter, request *http.Request) {
	if !m.handlers.TryRLock() {
		panic(http.ErrAbortHandler)
	}
	defer m.handlers.RUnlock()
	// The connection may be older than the credentials.
	leaf := request.TLS.PeerCertificates[0]
	if m.credentials.Load().checkCertificate(leaf, m.site) != nil {
		panic(http.ErrAbortHandler)
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	go m.cancelWhenRefused(ctx, cancel, leaf)
	caller := Caller{leaf.Subject.CommonName, netip.MustParseAddrPort(request.RemoteAddr).Addr()}
	if request.URL.Path != subscribeRoute.Path {
		go m.paceResponse(ctx, caller.Name, ctx.Value(socketKey{}).(*net.TCPConn))
	}
	transport.RequireProgress(m.routes).ServeHTTP(writer, request.WithContext(context.WithValue(ctx, callerKey{}, caller)))
}
