package transport

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// modelLink is a bottleneck that carries packets of modelPacketSize bytes. Times are in seconds.
type modelLink struct {
	rate, roundTrip, queueTime, loss float64
	// isPolicer makes the queue a token bucket.
	isPolicer bool
	// From modelChangeTime on, the round trip is longer by extraDelay, and the rate is laterRate unless that is zero.
	extraDelay, laterRate float64
	// These replace the usual expectations unless they are zero.
	minUtilization, maxDropFraction float64
}

const modelPacketSize, modelChangeTime, modelDuration = 1448, 20, 90

// modelPacket is acknowledged, or found to be lost, at feedbackTime.
type modelPacket struct {
	sendTime, feedbackTime float64
	isLost                 bool
}

type modelResult struct{ utilization, dropFraction, p95Delay float64 }

func (s *linkSample) receiveFeedback(packet modelPacket) {
	if packet.isLost {
		s.lostBytes += modelPacketSize
		return
	}
	s.deliveredBytes += modelPacketSize
	s.roundTripTime += (convertSeconds(packet.feedbackTime-packet.sendTime) - s.roundTripTime) / 8
}

// simulatePacing runs a sender that only the pacer limits.
func (l modelLink) simulatePacing() modelResult {
	return l.simulateDownload(newPacer(0), time.Unix(1e9, 0), math.Inf(1))
}

// simulateDownload ends after modelDuration, or when byteCount bytes have been delivered.
func (l modelLink) simulateDownload(p *pacer, startTime time.Time, byteCount float64) modelResult {
	random, endOffset := rand.New(rand.NewPCG(1, 1)), p.latest.deliveredBytes+byteCount
	p.latest.roundTripTime, p.latest.minRoundTripTime = convertSeconds(l.roundTrip), convertSeconds(l.roundTrip)
	var inFlight []modelPacket
	var delays []float64
	var sendTime, busyUntil, busyTime, sentCount, dropCount float64

	now := 0.0
	for ; now < modelDuration && p.latest.deliveredBytes < endOffset; now += pacingInterval.Seconds() {
		if now > modelChangeTime {
			l.roundTrip, l.rate = p.latest.minRoundTripTime.Seconds()+l.extraDelay, cmp.Or(l.laterRate, l.rate)
		}
		for ; len(inFlight) > 0 && inFlight[0].feedbackTime <= now; inFlight = inFlight[1:] {
			p.latest.receiveFeedback(inFlight[0])
		}
		p.latest.time, p.latest.inFlightBytes = startTime.Add(convertSeconds(now)), float64(len(inFlight)*modelPacketSize)

		for p.applySample(); sendTime < now+pacingInterval.Seconds(); sendTime += modelPacketSize / p.rate {
			if p.latest.deliveredBytes+float64(len(inFlight)*modelPacketSize) >= endOffset {
				continue
			}
			delay := max(busyUntil-sendTime, 0)
			isDropped := delay > l.queueTime
			if sentCount++; isDropped {
				dropCount++
			} else {
				busyUntil, busyTime = sendTime+delay+modelPacketSize/l.rate, busyTime+modelPacketSize/l.rate
			}
			if l.isPolicer {
				delay = 0
			}
			inFlight, delays = append(inFlight, modelPacket{sendTime, sendTime + delay + l.roundTrip, isDropped || random.Float64() < l.loss}), append(delays, delay)
		}
	}
	slices.Sort(delays)
	p.activeTime = p.latest.time
	return modelResult{busyTime / now, dropCount / sentCount, delays[len(delays)*95/100]}
}

func TestPacingFillsLinkWithLittleDelayAndFewDrops(t *testing.T) {
	t.Parallel()
	for _, link := range []modelLink{
		{queueTime: 2}, {queueTime: 2, loss: 0.03}, {queueTime: 2, loss: 0.12},
		{queueTime: 0.02}, {queueTime: 0.02, loss: 0.01}, {queueTime: 0.02, loss: 0.03}, {queueTime: 0.1, loss: 0.01},
		{queueTime: 0.15, isPolicer: true}, {queueTime: 1, isPolicer: true, loss: 0.01, maxDropFraction: 0.03},
		{queueTime: 0.15, isPolicer: true, extraDelay: 0.3, maxDropFraction: 0.12},
		{queueTime: 2, extraDelay: 0.2}, {queueTime: 2, extraDelay: 0.5}, {queueTime: 2, laterRate: 400e3}, {queueTime: 0.02, laterRate: 400e3, minUtilization: 0.75},
	} {
		for _, link.rate = range []float64{120e3, 250e3, 600e3} {
			for _, link.roundTrip = range []float64{0.3, 0.8} {
				result := link.simulatePacing()
				assert.Greater(t, result.utilization, cmp.Or(link.minUtilization, 0.88), "%+v", link)
				assert.Less(t, result.dropFraction, cmp.Or(link.maxDropFraction, 0.022), "%+v", link)
				assert.Less(t, result.p95Delay, 0.25, "%+v", link)
			}
		}
	}
}

func TestRateRecoversAfterLinkWasVerySlow(t *testing.T) {
	t.Parallel()
	for _, queueTime := range []float64{0.02, 2} {
		result := modelLink{rate: 25e3, laterRate: 250e3, roundTrip: 0.6, queueTime: queueTime}.simulatePacing()
		assert.Greater(t, result.utilization, 0.85, "queue of %g s", queueTime)
	}
}

func TestDownloadResumesNearTheRateOfALinkThatWasFull(t *testing.T) {
	t.Parallel()
	const linkRate, roundTrip = 600e3, 800 * time.Millisecond
	for emptyTime, isLimited := range map[time.Duration]bool{0: true, ratePeriod: false} {
		c := newPacingController(linkRate)
		sample := linkSample{time: time.Unix(1e9, 0), roundTripTime: roundTrip, minRoundTripTime: roundTrip}
		c.computeRate(sample)
		c.emptyTime, sample.time = emptyTime, sample.time.Add(time.Minute)
		assert.Equal(t, isLimited, c.computeRate(sample) <= resumptionGain*linkRate, "the queue was empty for %s", emptyTime)
		sample.time = sample.time.Add(pacingInterval)
		c.resumptionEnd = sample.time
		assert.Greater(t, c.computeRate(sample), 1.2*linkRate)
	}
}

// simulateLaterDownload precedes the download with a long one on earlier, and an idle minute.
func (l modelLink) simulateLaterDownload(earlier modelLink, byteCount float64) modelResult {
	p := newPacer(0)
	earlier.simulateDownload(p, time.Unix(1e9, 0), 20e6)
	startTime := p.activeTime.Add(time.Minute)
	p.verifyRateAfterIdle(byteCount, startTime)
	return l.simulateDownload(p, startTime, byteCount)
}

func TestDownloadDropsLittleAfterTheRateHasFallen(t *testing.T) {
	t.Parallel()
	for _, queueTime := range []float64{0.02, 0.1, 2} {
		for _, roundTrip := range []float64{0.3, 0.8} {
			fast, slow := modelLink{rate: 600e3, roundTrip: roundTrip, queueTime: queueTime}, modelLink{rate: 120e3, roundTrip: roundTrip, queueTime: queueTime}
			for _, byteCount := range []float64{50e3, 200e3, 1e6} {
				result := slow.simulateLaterDownload(fast, byteCount)
				assert.Less(t, result.dropFraction, 0.15, "%g bytes on %+v", byteCount, slow)
				assert.Less(t, result.p95Delay, 1.0, "%g bytes on %+v", byteCount, slow)
			}
			assert.Greater(t, fast.simulateLaterDownload(fast, 3e6).utilization, 0.7, "%+v", fast)
		}
	}
}

func TestWindowedMaximumDiscardsOldValues(t *testing.T) {
	t.Parallel()
	var window windowedMaximum
	window.addValue(-1, ratePeriod)
	for range ratePeriod/pacingInterval - 1 {
		assert.InDelta(t, -1, window.addValue(-2, ratePeriod), 0)
	}
	assert.InDelta(t, -2, window.addValue(-2, ratePeriod), 0)
}
