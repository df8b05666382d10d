package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// dialTimeout limits the TCP handshake, and then the TLS handshake, beyond what the path's round trips explain.
	// Linux repeats a SYN after 1, 3, 7 and 15 s, so a longer timeout would miss short periods of connectivity.
	dialTimeout = 10 * time.Second
)

// dialOptions is what a Client has learned about its path to the registry.
type dialOptions struct {
	config Config
	// roundTrip is the latest measurement, or zero.
	roundTrip time.Duration
	// hasSmallSegments avoids an MTU black hole, which drops large packets without an ICMP error.
	hasSmallSegments bool
	// heartbeatInterval is zero unless the path closes idle connections sooner than the default allows.
	heartbeatInterval time.Duration
	// isStandby leaves the pings of an idle connection to its node.
	isStandby bool
	// interfaceName, unless empty, is the unmetered interface to which sockets are bound.
	interfaceName string
}

// dialedSocket is a TCP connection to a target, before its TLS handshake.
type dialedSocket struct {
	target target
	socket *net.TCPConn
	// wire is the result of coalesceWrites for socket.
	wire        net.Conn
	connectTime time.Duration
	// tlsState is set by the handshake.
	tlsState *tls.ConnectionState
}

func (o dialOptions) dialConnection(ctx context.Context, destination target) (*connection, error) {
	dialed, err := o.dialSocket(ctx, destination)
	if err != nil {
		return nil, err
	}
	return o.runHandshake(ctx, dialed)
}

func (o dialOptions) dialSocket(ctx context.Context, destination target) (dialedSocket, error) {
	dialer := net.Dialer{KeepAlive: -1, Timeout: dialTimeout + 2*o.roundTrip, Control: o.configureSocket}

	startTime := time.Now()
	socket, err := dialer.DialContext(ctx, "tcp", destination.socketAddress)
	if err != nil {
		return dialedSocket{}, fmt.Errorf("connect to %s: %w", destination, err)
	}
	return dialedSocket{target: destination, socket: socket.(*net.TCPConn), wire: coalesceWrites(socket.(*net.TCPConn)), connectTime: time.Since(startTime)}, nil
}

func (o dialOptions) configureSocket(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		if o.config.PrepareSocket != nil {
			err = o.config.PrepareSocket(int(descriptor))
		}
		if err == nil && o.interfaceName != "" {
			err = unix.BindToDevice(int(descriptor), o.interfaceName)
		}
	})
	if err == nil && o.hasSmallSegments {
		err = transport.LimitSegmentSize(socket)
	}
	return errors.Join(controlErr, err)
}

// abortSocket sends one reset, instead of the four packets of an orderly close.
func (d dialedSocket) abortSocket() {
	_, _ = d.socket.SetLinger(0), d.socket.Close() // They fail only if the socket is closed.
}

// runHandshake owns the socket. It fails with errNoResponse after a timeout.
func (o dialOptions) runHandshake(ctx context.Context, dialed dialedSocket) (*connection, error) {
	timeout := dialTimeout + 4*max(o.roundTrip, transport.ReadMinRoundTrip(dialed.socket))
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("%w for %s", errNoResponse, timeout.Round(time.Second)))
	defer cancel()

	startTime := time.Now()
	var tlsState tls.ConnectionState
	dialed.tlsState = &tlsState
	// Only this handshake may get tracedContext: the hook would also run for each connection that a check below dials.
	tracedContext := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{TLSHandshakeDone: func(state tls.ConnectionState, _ error) { tlsState = state }})
	httpConnection, err := o.newTransport(dialed).NewClientConn(tracedContext, "https", dialed.target.address)
	if err != nil {
		dialed.abortSocket()
		return nil, fmt.Errorf("connect to %s: %w", dialed.target, cmp.Or(context.Cause(ctx), err))
	}
	established := newConnection(o, dialed, httpConnection, time.Since(startTime))
	if err = o.config.removalCheck.checkConnection(ctx, established); err == nil {
		err = o.config.edgeGuard.checkConnection(ctx, established)
	}
	if err != nil {
		established.close(err)
		return nil, fmt.Errorf("connect to %s: %w", dialed.target, err)
	}
	return established, nil
}

// newTransport returns a transport whose only connection is dialed.
func (o dialOptions) newTransport(dialed dialedSocket) *http.Transport {
	host, _, _ := net.SplitHostPort(dialed.target.address) // parseEndpoint joined the address.
	httpTransport := transport.NewTransport(transport.SetPeerVerifier(transport.NewTLSConfig(), func(chain []*x509.Certificate) error {
		if err := o.config.verifyChain(chain); err != nil {
			return err
		}
		return chain[0].VerifyHostname(host)
	}))
	httpTransport.TLSHandshakeTimeout = 0
	// A frame is delivered only when it is complete, so a larger one would delay its first segment.
	httpTransport.HTTP2.MaxReadFrameSize = protocol.MaxSegmentFrameSize
	httpTransport.HTTP2.SendPingTimeout = 0 // The watchdog tests a connection with calls, and a Session its own.
	if o.isStandby {
		httpTransport.HTTP2.SendPingTimeout = transport.ComputePingInterval(transport.ServerPingInterval)
	}
	httpTransport.HTTP2.PingTimeout += 2 * o.roundTrip

	stream, proxy := dialed.wire, dialed.target.proxy
	if proxy != nil && proxy.Scheme == "https" {
		// The transport would verify the proxy as if it were the registry.
		stream = tls.Client(stream, &tls.Config{ServerName: proxy.Hostname()})
		proxy = &url.URL{Scheme: "http", User: proxy.User, Host: dialed.target.socketAddress}
	}
	httpTransport.Proxy = http.ProxyURL(proxy)
	httpTransport.DialContext = func(context.Context, string, string) (net.Conn, error) { return stream, nil }
	return httpTransport
}

// verifyChain accepts the cluster's current authorities, and those of c.Roots that the cluster has not retired.
func (c Config) verifyChain(chain []*x509.Certificate) error {
	if c.VerifyNode != nil && len(chain) > 0 {
		if err := c.VerifyNode(chain[0]); err != nil {
			return err
		}
	}
	if c.GetClusterRoots != nil && c.Roots != nil {
		if current, all := c.GetClusterRoots(); current != nil && transport.VerifyChain(chain, all) == nil {
			return transport.VerifyChain(chain, current)
		}
	}
	return transport.VerifyChain(chain, c.Roots)
}
