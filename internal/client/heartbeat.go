package client

import (
	"context"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// keepaliveInterval prevents the node's pings, which cost more than an empty message, where no heartbeat precedes them.
	keepaliveInterval = transport.ServerPingInterval - 10*time.Second
	// After maxMissCount consecutive datagram heartbeats have not arrived, the session asks for them over TCP.
	maxMissCount = 2
	// A connection that was dropped while datagram heartbeats arrived shows a NAT that needs TCP heartbeats, for streamHeartbeatPeriod.
	streamHeartbeatPeriod = 6 * time.Hour
)

func (c *Client) selectHeartbeatMode() protocol.HeartbeatMode {
	if dropTime := c.streamDropTime.Load(); dropTime != nil && time.Since(*dropTime) < streamHeartbeatPeriod {
		return protocol.HeartbeatsOverTCP
	}
	return protocol.HeartbeatsOverUDP
}

// testReportedDrop tests the connection of c, which its node suspects to be dropped.
func (c *channel) testReportedDrop() {
	silence, err := c.connection.measureSilence()
	if err != nil || silence.received < transport.MaxHeartbeatInterval || c.datagrams.GetStatus().IsWaiting {
		c.connection.testConnection(true)
		return
	}
	previous := c.owner.streamDropTime.Swap(new(time.Now())) // The next session opens as soon as the test fails.
	if c.connection.testConnection(true); c.connection.isOpen() {
		c.owner.streamDropTime.Store(previous)
	}
}

// silenceTimes has the times since a connection last received and sent data, and since its channel received a packet.
type silenceTimes struct{ received, sent, datagram time.Duration }

func (c *connection) measureSilence() (silenceTimes, error) {
	info, err := transport.ReadTCPInfo(c.socket)
	if err != nil {
		return silenceTimes{}, err
	}
	times := silenceTimes{time.Duration(info.Last_data_recv) * time.Millisecond, time.Duration(info.Last_data_sent) * time.Millisecond, time.Since(c.dialTime)}
	if current := c.channel.Load(); current != nil {
		times.datagram = min(times.datagram, time.Since(current.datagrams.GetStatus().ArrivalTime))
	}
	return times, nil
}

// applyHeartbeatInterval follows the site's setting. An operator who accepts a late reaction to failures pays for no standby.
func (s *Session) applyHeartbeatInterval(owner *Client, interval time.Duration) {
	s.siteInterval.Store(int64(interval))
	if needsStandby := interval <= transport.MaxHeartbeatInterval; needsStandby && s.stopStandby == nil {
		var ctx context.Context
		ctx, s.stopStandby = context.WithCancel(s.lifetime)
		owner.keepStandby(ctx, s.connection)
	} else if !needsStandby && s.stopStandby != nil {
		s.stopStandby()
		s.stopStandby = nil
	}
}

// watchHeartbeats tests the connection when a heartbeat is late, until the session ends.
func (s *Session) watchHeartbeats() {
	var missTime time.Time
	for missCount, delay := 0, transport.MinHeartbeatInterval; notify.Sleep(s.lifetime, delay) == nil; {
		s.connection.closeIfEstimateExpired()
		silence, err := s.connection.measureSilence()
		if err != nil {
			return
		}
		limit := transport.ComputePingInterval(transport.SelectHeartbeatInterval(s.connection.options.heartbeatInterval, time.Duration(s.siteInterval.Load())))
		delay = min(limit-min(silence.received, silence.datagram), transport.MaxHeartbeatInterval) // The setting may change.

		switch {
		case delay <= 0:
			if silence.datagram < time.Since(missTime) {
				missCount = 0
			}
			missCount, missTime, delay = missCount+1, time.Now(), time.Second
			if s.connection.requireAnswer(); missCount == maxMissCount && s.connection.channel.Load() != nil {
				_ = s.Send(protocol.LeaderMessage{Heartbeats: protocol.HeartbeatsOverTCP}) // Receive reports a failure.
			}
		case silence.sent < keepaliveInterval:
			delay = min(delay, keepaliveInterval-silence.sent)
		case silence.received > transport.ComputePingInterval(0):
			_ = s.Send(protocol.LeaderMessage{}) // Receive reports a failure.
		}
	}
}

// requireAnswer sends a ping, and closes the connection if nothing arrives in time.
func (c *connection) requireAnswer() {
	timeout := transport.ClientPingTimeout + 2*c.options.roundTrip
	defer time.AfterFunc(timeout, func() {
		if silence, err := c.measureSilence(); err == nil && silence.received >= timeout {
			c.close(fmt.Errorf("%w for %s", errNoResponse, silence.received))
		}
	}).Stop()

	// The watchdog replaces a dropped connection sooner. Unlike a call, the ping does not end the session's idle time.
	c.idlePingCount.Add(1)
	defer c.idlePingCount.Add(-1)
	c.callCount.Add(1)
	defer c.callCount.Add(-1)
	c.callStarted.Broadcast()
	c.sendPing()
}
