package transport

import (
	"context"
	"sync/atomic"
	"time"
)

// GetFollowUpDelay returns when a further packet should follow an urgent message on the connection of the request that ctx
// belongs to, or zero if that is no uplink. TCP repeats the lost end of a flight after two or three round trips, but a packet
// that precedes an acknowledged one after 1.25. A delay below a quarter of a round trip adds nothing to that.
func GetFollowUpDelay(ctx context.Context) time.Duration {
	if socket := GetSocket(ctx); socket != nil {
		if roundTrip := ReadMinRoundTrip(socket.TCPConn); roundTrip >= MinUplinkRoundTrip {
			return roundTrip / 5
		}
	}
	return 0
}

// FollowUps sends one packet after each group of a stream's urgent messages. The zero value is ready. It is safe for concurrent use.
type FollowUps struct{ isScheduled atomic.Bool }

// ScheduleFollowUp calls send after GetFollowUpDelay, unless that is zero or a call is scheduled.
func (f *FollowUps) ScheduleFollowUp(ctx context.Context, send func()) {
	if delay := GetFollowUpDelay(ctx); delay > 0 && !f.isScheduled.Swap(true) {
		time.AfterFunc(delay, func() {
			f.isScheduled.Store(false)
			send()
		})
	}
}
