package standby

// A saturated process answers a ping only after all goroutines that were runnable before it, which can take seconds. The
// goroutine of a timer runs next, so its heartbeats stay on time. The receiver reads their age from its kernel, because it may be saturated too.

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// heartbeatRetryDelay follows the end of a stream, or the refusal of a node of release 4.
const heartbeatRetryDelay = 2 * time.Second

// streamHeartbeats returns one byte in each pingInterval. It is public as protocol.Ping is, because edges accept no certificate of an edge.
var streamHeartbeats = protocol.NewRoute[protocol.Empty, protocol.Stream]("standby/heartbeats", protocol.ScopePublic)

func sendHeartbeats(ctx context.Context, _ protocol.Empty, output *protocol.ResponseStream) (err error) {
	for ; err == nil; err = notify.Sleep(ctx, pingInterval) {
		if _, err := output.Write([]byte{0}); err != nil {
			return err
		}
		if err := output.Flush(); err != nil {
			return err
		}
	}
	return err
}

// receiveHeartbeats keeps a stream from endpoint open until ctx ends.
func (s *Service) receiveHeartbeats(ctx context.Context, endpoint string) {
	var socket atomic.Pointer[net.TCPConn]
	for ; ctx.Err() == nil; _ = notify.Sleep(ctx, heartbeatRetryDelay) {
		if body, err := streamHeartbeats.Open(traceSocket(ctx, &socket), s.config.Transport, endpoint, protocol.Empty{}); err == nil {
			current := socket.Load()
			s.heartbeatSockets.Store(endpoint, current)
			_, _ = io.Copy(io.Discard, body) // The pings report a failure.
			s.heartbeatSockets.CompareAndDelete(endpoint, current)
			_ = body.Close()
		}
	}
}

// HasRecentHeartbeat reports whether the process at endpoint has sent a heartbeat, or other data on that connection, within pingTimeout.
func (s *Service) HasRecentHeartbeat(endpoint string) bool {
	stored, _ := s.heartbeatSockets.Load(endpoint)
	socket, _ := stored.(*net.TCPConn)
	if socket == nil {
		return false
	}
	info, err := transport.ReadTCPInfo(socket)
	return err == nil && time.Duration(info.Last_data_recv)*time.Millisecond < pingTimeout
}

// traceSocket returns a context whose request stores its socket, or nil, in socket.
func traceSocket(ctx context.Context, socket *atomic.Pointer[net.TCPConn]) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if secured, isTLS := info.Conn.(*tls.Conn); isTLS {
			plain, _ := secured.NetConn().(*net.TCPConn)
			socket.Store(plain)
		}
	}})
}
