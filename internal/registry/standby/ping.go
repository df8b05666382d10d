package standby

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// pingTimeout applies to a process without heartbeats, and busyPingTimeout to one that sends them.
	pingTimeout, busyPingTimeout = time.Second, 15 * time.Second
	// minMachineTimeout applies to a machine whose kernel acknowledges nothing. It covers two retransmissions between nodes.
	minMachineTimeout = 500 * time.Millisecond
	// machineTimeoutRoundTripCount extends it between distant nodes.
	machineTimeoutRoundTripCount = 3
	machinePollInterval          = 50 * time.Millisecond
)

var (
	errMachineSilent = errors.New("the node's machine has not acknowledged a ping")
	errProcessSilent = errors.New("the node has neither answered a ping nor sent a heartbeat")
)

// sendPing fails before pingTimeout if the machine at endpoint is silent, and isConnected shows that this one is not the cause.
func (s *Service) sendPing(ctx context.Context, endpoint string, isConnected func() bool) error {
	ctx, cancelTimeout := context.WithTimeout(ctx, busyPingTimeout)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)

	var socket atomic.Pointer[net.TCPConn]
	startTime := time.Now()
	var checkMachine func()
	checkMachine = func() {
		switch duration := time.Since(startTime); {
		case duration >= pingTimeout && !s.HasRecentHeartbeat(endpoint):
			cancel(errProcessSilent)
		case isMachineSilent(socket.Load(), duration) && isConnected():
			cancel(errMachineSilent)
		case ctx.Err() == nil:
			time.AfterFunc(machinePollInterval, checkMachine)
		}
	}
	defer time.AfterFunc(minMachineTimeout, checkMachine).Stop()

	_, err := protocol.Ping.Invoke(traceSocket(ctx, &socket), s.config.Transport, endpoint, protocol.Empty{})
	return err
}

// isMachineSilent reports whether a retransmission on socket has timed out, and nothing has arrived during a ping. socket may be nil.
func isMachineSilent(socket *net.TCPConn, pingDuration time.Duration) bool {
	if socket == nil {
		return false
	}
	info, err := transport.ReadTCPInfo(socket)
	if err != nil {
		return false
	}
	timeout := minMachineTimeout + machineTimeoutRoundTripCount*time.Duration(info.Rtt)*time.Microsecond
	return info.Unacked > 0 && info.Retransmits > 0 && min(pingDuration, time.Duration(info.Last_ack_recv)*time.Millisecond) >= timeout
}
