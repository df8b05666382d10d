package protocol

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// IdlePingInterval is how long a client lets a connection stay silent before it sends an HTTP/2 PING. It
	// keeps carrier NAT mappings open and bounds how long a dead idle connection goes unnoticed.
	IdlePingInterval = 150 * time.Second
	// heartbeatInterval is the longest time for which a registry sends nothing to a site leader.
	heartbeatInterval = 75 * time.Second
	pingTimeout       = 30 * time.Second
	receiveWindow     = 4<<20 - 1
)

// Listen opens a registry's TCP listener with BBR, which fills a lossy link where cubic does not, and without
// TCP keepalive, which would cost each site 25 KB an hour.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: func(_, _ string, connection syscall.RawConn) error {
		return connection.Control(func(descriptor uintptr) {
			if err := unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
				slog.Warn("BBR is unavailable, so downloads over lossy links are slow; load tcp_bbr and add it to net.ipv4.tcp_allowed_congestion_control", "error", err)
			}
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
		Handler:           newDownloadHandler(handler),
		TLSConfig:         tlsConfig,
		ReadHeaderTimeout: time.Minute,
		MaxHeaderBytes:    64 << 10,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			// The server only pings a client that has missed its own pings.
			SendPingTimeout:               2*IdlePingInterval + pingTimeout,
			PingTimeout:                   pingTimeout,
			MaxReceiveBufferPerConnection: receiveWindow,
			MaxReceiveBufferPerStream:     receiveWindow,
		},
	}
}

// NewTransport returns an HTTP/2 transport with Wisp's settings. It ignores proxy variables.
func NewTransport(tlsConfig *tls.Config) *http.Transport {
	protocols := &http.Protocols{}
	protocols.SetHTTP2(true)
	return &http.Transport{
		DialContext:         (&net.Dialer{KeepAlive: -1, Timeout: pingTimeout}).DialContext,
		TLSClientConfig:     tlsConfig,
		TLSHandshakeTimeout: pingTimeout,
		DisableCompression:  true,
		Protocols:           protocols,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: IdlePingInterval, PingTimeout: pingTimeout},
	}
}
