package transport

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// tlsRecordOverhead is what TLS 1.3 adds to each write.
const tlsRecordOverhead = 22

// modelUplink is an in-memory listener with fault injection and a traffic counter.
type modelUplink struct {
	*bufconn.Listener
	// isDropped discards all data without an error, as a NAT, a stalled proxy or a paused node does.
	isDropped atomic.Bool
	// ipByteCount counts each write as a TLS record in one packet, and a separate acknowledgment.
	ipByteCount atomic.Int64
}

func (u *modelUplink) Accept() (net.Conn, error) {
	connection, err := u.Listener.Accept()
	return &modelConnection{Conn: connection, uplink: u}, err
}

func (u *modelUplink) dialConnection(ctx context.Context, _, _ string) (net.Conn, error) {
	connection, err := u.DialContext(ctx)
	return &modelConnection{Conn: connection, uplink: u}, err
}

type modelConnection struct {
	net.Conn
	uplink   *modelUplink
	sendTime atomic.Pointer[time.Time]
}

func (c *modelConnection) Write(data []byte) (int, error) {
	c.sendTime.Store(new(time.Now()))
	if c.uplink.isDropped.Load() {
		return len(data), nil
	}
	c.uplink.ipByteCount.Add(int64(len(data) + tlsRecordOverhead + 2*packetHeaderSize))
	return c.Conn.Write(data)
}

func (c *modelConnection) getSendIdleTime() time.Duration { return time.Since(*c.sendTime.Load()) }

// openIdleSession opens a stream that carries only heartbeats. ended is closed when the client's read fails.
func openIdleSession(t *testing.T) (uplink *modelUplink, ended chan struct{}) {
	protocols := &http.Protocols{}
	protocols.SetUnencryptedHTTP2(true)
	uplink, ended = &modelUplink{Listener: bufconn.Listen(1 << 16)}, make(chan struct{})
	transport := NewTransport(nil)
	server := NewServer(protocol.NewRawHandler(func(ctx context.Context, _ io.Reader, output *protocol.ResponseStream) error {
		send := func() error { return output.SendFrame(protocol.RegistryMessage{}) }
		if err := send(); err != nil {
			return err
		}
		return notify.RunWatcher(ctx, new(Heartbeats).NewCheck(send))
	}), nil)
	server.Protocols, transport.Protocols = protocols, protocols
	go func() { _ = server.Serve(uplink) }() // Post reports a failure.
	t.Cleanup(func() { require.NoError(t, server.Close()) })

	transport.DialContext = uplink.dialConnection
	body, err := protocol.Post(t.Context(), transport, "http://registry"+protocol.OpenSession.Path, nil)
	require.NoError(t, err)
	go func() {
		defer close(ended)
		defer body.Close()
		for input := bufio.NewReader(body); err == nil; {
			err = protocol.ReadFrame(input, &protocol.RegistryMessage{})
		}
	}()
	return uplink, ended
}

func TestIdleSessionStaysOpenWithinTrafficBudget(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const hourCount = 24
		uplink, ended := openIdleSession(t)
		select {
		case <-ended:
			require.Fail(t, "the idle session ended")
		case <-time.After(hourCount * time.Hour):
		}
		require.Less(t, uplink.ipByteCount.Load()/hourCount, int64(9000))
	})
}

func TestSiteIntervalAppliesOnlyToALeaderThatKnowsIt(t *testing.T) {
	t.Parallel()
	for mode, expected := range map[protocol.HeartbeatMode]int{0: 48, protocol.HeartbeatsOverTCP: 4, protocol.HeartbeatsOverUDP: 4} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour+time.Second)
			defer cancel()
			var heartbeats Heartbeats
			heartbeats.SetMode(mode)
			heartbeats.SetSiteInterval(15 * time.Minute)
			actual := 0
			require.ErrorIs(t, notify.RunWatcher(ctx, heartbeats.NewCheck(func() error { actual++; return nil })), context.DeadlineExceeded)
			require.Equal(t, expected, actual, "mode %d", mode)
		})
	}
}

func TestIdleSessionDetectsDroppedConnection(t *testing.T) {
	t.Parallel()
	for idleTime := time.Millisecond; idleTime < 2*ServerPingInterval; idleTime += 5 * time.Second {
		synctest.Test(t, func(t *testing.T) {
			uplink, ended := openIdleSession(t)
			time.Sleep(idleTime)
			uplink.isDropped.Store(true)
			dropTime := time.Now()
			<-ended
			require.LessOrEqual(t, time.Since(dropTime), 90*time.Second, "dropped after %s", idleTime)
		})
	}
}

func TestKnownIssueIdleSessionIsLateToDetectADroppedConnection(t *testing.T) {
	t.Parallel()
	const maxStallDuration = 5 * time.Second
	var duration time.Duration
	synctest.Test(t, func(t *testing.T) {
		uplink, ended := openIdleSession(t)
		time.Sleep(time.Second)
		uplink.isDropped.Store(true)
		dropTime := time.Now()
		<-ended
		duration = time.Since(dropTime)
	})
	testenv.ExpectFailure(t, duration <= maxStallDuration, "the session ended after", duration)
}
