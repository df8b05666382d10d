// Package transport holds the settings of sockets, TLS and HTTP/2 that all Wisp connections share, and paces
// downloads over uplinks.
package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/detach"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Over TCP, an idle site receives three heartbeats and one ping in every ServerPingInterval, which costs 8 KB an hour and
// keeps carrier NAT mappings open. journal/idle-connections.md has the alternatives.
const (
	// MaxHeartbeatInterval is the longest time for which a registry sends nothing to a site leader, unless an operator
	// allows up to MaxSiteHeartbeatInterval.
	MaxHeartbeatInterval     = 75 * time.Second
	MaxSiteHeartbeatInterval = time.Hour
	// MinHeartbeatInterval is the shortest interval that a client can request.
	MinHeartbeatInterval = 5 * time.Second
	// A client whose heartbeat is maxHeartbeatDelay late sends a ping.
	maxHeartbeatDelay = 5 * time.Second
	// ClientPingTimeout is how long it then waits for any reply.
	ClientPingTimeout = 10 * time.Second
	// ServerPingInterval is the longest time for which a connected client sends nothing.
	ServerPingInterval = 4*MaxHeartbeatInterval - 5*time.Second
	serverPingTimeout  = 30 * time.Second
	handshakeTimeout   = 30 * time.Second
	// continueTimeout is how long a protocol.DeferredBody waits, in case a proxy ignores the Expect header.
	continueTimeout = 2 * time.Second
	receiveWindow   = 4<<20 - 1
)

// Listen opens a registry's TCP listener with BBR, which fills a lossy link where cubic does not, and without
// TCP keepalive, which would cost each site 25 KB an hour.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: func(_, _ string, connection syscall.RawConn) error {
		return connection.Control(func(descriptor uintptr) {
			if err := unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
				slog.Warn("BBR is unavailable, so downloads over lossy links are slow; load tcp_bbr and add it to net.ipv4.tcp_allowed_congestion_control", "error", err)
			}
			limitRetransmissionInterval(int(descriptor), 0)
		})
	}}
	config.SetMultipathTCP(false)
	connectionLimit, err := computeConnectionLimit()
	if err != nil {
		return nil, err
	}
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return newSocketListener(listener.(*net.TCPListener), connectionLimit), nil
}

// NewServer returns an HTTP server with Wisp's transport settings. Start it with ServeTLS(listener, "", "").
func NewServer(handler http.Handler, tlsConfig *tls.Config) *http.Server {
	connections := &connectionTracker{}
	return &http.Server{
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return withSocket(connections.startLifetime(ctx, connection), connection)
		},
		ConnState:         connections.observeState,
		Handler:           limitHTTP1Connections(detachIdleStreams(withRequestedHeartbeats(withParallelHeader(handler)))),
		TLSConfig:         tlsConfig,
		ReadHeaderTimeout: time.Minute,
		MaxHeaderBytes:    64 << 10,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			SendPingTimeout:               ServerPingInterval,
			PingTimeout:                   serverPingTimeout,
			MaxReceiveBufferPerConnection: receiveWindow,
			MaxReceiveBufferPerStream:     receiveWindow,
		},
	}
}

// detachIdleStreams applies detach.NewHandler to the streams that each site keeps open.
func detachIdleStreams(next http.Handler) http.Handler {
	detached := detach.NewHandler(next)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; path == protocol.OpenSession.Path || path == protocol.WatchNodes.Path {
			detached.ServeHTTP(writer, request)
		} else {
			next.ServeHTTP(writer, request)
		}
	})
}

// NewTransport returns an HTTP/2 transport with Wisp's settings. It ignores proxy variables, as traffic between
// nodes must.
func NewTransport(tlsConfig *tls.Config) *http.Transport {
	protocols := &http.Protocols{}
	protocols.SetHTTP2(true)
	return &http.Transport{
		DialContext:           (&net.Dialer{KeepAlive: -1, Timeout: handshakeTimeout}).DialContext,
		TLSClientConfig:       tlsConfig,
		TLSHandshakeTimeout:   handshakeTimeout,
		ExpectContinueTimeout: continueTimeout,
		DisableCompression:    true,
		Protocols:             protocols,
		HTTP2:                 &http.HTTP2Config{SendPingTimeout: ComputePingInterval(0), PingTimeout: ClientPingTimeout},
	}
}
