package ratecontrol

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The simulated links of package datagram test the rates. A client may also report what no link would do.
func TestAnyOutcomesLeaveAUsableRate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		random := rand.New(rand.NewPCG(seed, 1))
		drawDuration := func() time.Duration { return time.Duration(random.Int64N(1 << random.IntN(35))) }
		controller, now, inFlightCount := New(float64(random.Uint32()>>random.IntN(32)), time.Second), time.Duration(0), 0
		for range 100 {
			for range random.IntN(200) {
				now += time.Duration(random.IntN(3)) * time.Millisecond
				controller.StartTransfer(random.Int64N(1<<40), now)
				controller.RecordPacket(900+random.IntN(601), 1<<20, 1<<30, now)
				inFlightCount++
			}
			outcomes, loss, offset := make([]Outcome, random.IntN(inFlightCount+1)), random.Float64()*random.Float64(), drawDuration()
			for index := range outcomes {
				isLost := random.Float64() < loss
				outcomes[index] = Outcome{IsLost: isLost, IsTimed: !isLost, ArrivalTime: now + offset + time.Duration(seed%2)*drawDuration()}
			}
			now, inFlightCount = now+drawDuration(), inFlightCount-len(outcomes)
			controller.ResolvePackets(outcomes, now)

			require.GreaterOrEqual(t, controller.rate, minRate, "seed %d", seed)
			require.GreaterOrEqual(t, controller.GetStatus().Capacity, minRate, "seed %d", seed)
			sendTime := controller.GetSendTime()
			require.True(t, sendTime >= 0 && sendTime < now+time.Hour, "seed %d: send time %s", seed, sendTime)
		}
	}
}
