package ratecontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// reportingLink has no queue, and reports each packet after a round trip, also a lost one.
type reportingLink struct {
	controller *Controller
	now        time.Duration
	sendTimes  []time.Duration
	outcomes   []Outcome
}

// sendFor returns the bytes that the controller sends within duration, if the link delivers one packet in each deliveryInterval.
func (l *reportingLink) sendFor(duration, deliveryInterval time.Duration) (sentBytes int) {
	const roundTrip, step = 300 * time.Millisecond, time.Millisecond
	for endTime, deliveryTime := l.now+duration, l.now+deliveryInterval; l.now < endTime; l.now += step {
		if l.controller.IsWindowOpen() && l.controller.GetSendTime() <= l.now {
			l.controller.StartTransfer(1<<30, l.now)
			l.controller.RecordPacket(fullPacketSize, 1<<20, 1<<30, l.now)
			isLost := l.now < deliveryTime
			if sentBytes += fullPacketSize; !isLost {
				deliveryTime = l.now + deliveryInterval
			}
			l.sendTimes, l.outcomes = append(l.sendTimes, l.now), append(l.outcomes, Outcome{IsLost: isLost, IsTimed: !isLost, ArrivalTime: l.now + roundTrip/2})
		}
		if len(l.sendTimes) > 0 && l.sendTimes[0]+roundTrip <= l.now {
			l.controller.ResolvePackets(l.outcomes[:1], l.now)
			l.sendTimes, l.outcomes = l.sendTimes[1:], l.outcomes[1:]
		}
	}
	return sentBytes
}

func TestRateFollowsTheDeliveredBytesWhileReportsArrive(t *testing.T) {
	t.Parallel()
	const linkRate = 625e3
	for name, deliveryInterval := range map[string]time.Duration{"no full packet arrives": time.Hour, "16 kbit/s": 750 * time.Millisecond} {
		link := &reportingLink{controller: New(linkRate, 300*time.Millisecond)}
		link.controller.SetRateLimit(linkRate)
		require.Greater(t, float64(link.sendFor(5*time.Second, 0)), 4*linkRate, name)
		require.Less(t, float64(link.sendFor(40*time.Second, deliveryInterval)), 2*linkRate+40*minRate, name)

		if deliveryInterval == time.Hour { // The capacity has had no measurement, and so is unchanged.
			link.sendFor(10*time.Second, 0)
			require.Greater(t, float64(link.sendFor(time.Second, 0)), 0.8*linkRate, name)
		}
	}
}
