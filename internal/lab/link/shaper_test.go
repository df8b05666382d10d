package link

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// measureArrivals sends packetCount packets of 1,000 bytes at once and returns their delays in delivery order.
func measureArrivals(s *shaper, packetCount int) []time.Duration {
	start := time.Now()
	arrivals := make(chan time.Duration, packetCount)
	for range packetCount {
		s.sendPacket(packet{data: make([]byte, 1000)}, func(packet) { arrivals <- time.Since(start) })
	}
	time.Sleep(time.Hour)
	var delays []time.Duration
	for len(arrivals) > 0 {
		delays = append(delays, <-arrivals)
	}
	return delays
}

func TestShaperAppliesRateDelayAndQueueDepth(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newShaper(Conditions{BitsPerSecond: 8000, Delay: 10 * time.Second, Queue: 2 * time.Second}, 1, 1)
		expected := []time.Duration{11 * time.Second, 12 * time.Second, 13 * time.Second}
		require.Equal(t, expected, measureArrivals(s, 5))
		require.Equal(t, Counters{Packets: 5, IPBytes: 5000, QueueDropBytes: 2000}, s.readCounters())
		require.Equal(t, expected, measureArrivals(s, 5), "an idle period must not allow a burst")
	})
}

func TestJitterIsBounded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		delays := measureArrivals(newShaper(Conditions{Delay: time.Second, Jitter: time.Second}, 1, 1), 1000)
		require.Len(t, delays, 1000)
		require.GreaterOrEqual(t, slices.Min(delays), time.Second)
		require.InDelta(t, 1.99, slices.Max(delays).Seconds(), 0.01)
	})
}

func TestLossRateAndBurstLength(t *testing.T) {
	t.Parallel()
	for expectedLength, conditions := range map[float64]Conditions{
		1 / 0.97: {Loss: 0.03},
		8:        {BurstLoss: 0.03, BurstLength: 8},
	} {
		const packetCount = 2_000_000
		s := newShaper(conditions, 1, 1)
		var lossCount, burstCount float64
		wasLost := false
		for range packetCount {
			isLost := s.drawLoss()
			if isLost {
				lossCount++
				if !wasLost {
					burstCount++
				}
			}
			wasLost = isLost
		}
		require.InEpsilon(t, 0.03, lossCount/packetCount, 0.05)
		require.InEpsilon(t, expectedLength, lossCount/burstCount, 0.05)
	}
}

func TestPayloadCountsEachStreamByteOnce(t *testing.T) {
	t.Parallel()
	tracker := sequenceTracker{}
	initial := uint32(math.MaxUint32 - 150)
	for _, step := range []struct {
		name     string
		packet   packet
		expected int64
	}{
		{"SYN", packet{isSYN: true, sequence: initial}, 0},
		{"data", packet{sequence: initial, payloadSize: 100}, 100},
		{"gap across the wraparound", packet{sequence: initial + 200, payloadSize: 100}, 200},
		{"retransmission", packet{sequence: initial + 100, payloadSize: 100}, 0},
		{"reset", packet{sequence: 1 << 20}, 0},
		{"port reuse", packet{isSYN: true, sequence: 1 << 30}, 0},
		{"data after port reuse", packet{sequence: 1 << 30, payloadSize: 7}, 7},
	} {
		step.packet.isTCP = true
		require.Equal(t, step.expected, tracker.countNewPayload(step.packet), step.name)
	}
}

func TestInvalidConditionsAreRefused(t *testing.T) {
	t.Parallel()
	for _, conditions := range []Conditions{
		{BitsPerSecond: -1}, {Delay: -1}, {Loss: 1.1}, {Loss: math.NaN()}, {BurstLoss: 0.1}, {BurstLoss: 0.9, BurstLength: 2},
	} {
		require.Error(t, conditions.Validate(), "%+v", conditions)
	}
}

func FuzzParsePacket(f *testing.F) {
	f.Add([]byte{0: 0x45, 9: protocolTCP, 32: 0x50, 45: 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, isValid := parsePacket(data); isValid {
			require.GreaterOrEqual(t, parsed.payloadSize, 0)
			require.LessOrEqual(t, parsed.payloadSize, len(data))
		}
	})
}
