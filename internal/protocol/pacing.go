package protocol

import (
	"context"
	"errors"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Rates are in payload bytes per second. journal/download-engine.md has the measurements.
const (
	pacingInterval = 50 * time.Millisecond
	// restartInterval is shorter than the 10 s after which BBR stops sending for two round trips to measure the
	// path's delay.
	restartInterval = 8 * time.Second
	// targetQueueDelay is the queueing delay at which the pacing rate equals the link's rate.
	targetQueueDelay = 80 * time.Millisecond
	// fullQueueDelay is the queueing delay that shows a full link.
	fullQueueDelay = 120 * time.Millisecond
	// minLinkRate is just below the slowest supported uplink, 1 Mbit/s. It is the first estimate, and it keeps
	// jitter and competing traffic from starving a download.
	minLinkRate = 110e3
	// The queue is drained during the first drainSampleCount of every cycleSampleCount samples. A standing queue
	// would otherwise become part of the minimum round-trip time, and grow in every window.
	drainSampleCount, cycleSampleCount = int(750 * time.Millisecond / pacingInterval), int(10 * time.Second / pacingInterval)
	// minPacingGain limits how fast a queue is drained.
	minPacingGain = 0.7
	// startupGain applies to an empty queue until the link has been filled once.
	startupGain = 1.5
	// steadyResponse is the fraction of the delay error that one round trip corrects after that.
	steadyResponse = 0.5
	// rateSampleCount and delaySampleCount are the windows of the maximum delivery rate and the minimum
	// round-trip time. The latter exceeds cycleSampleCount.
	rateSampleCount, delaySampleCount = int(6 * time.Second / pacingInterval), int(15 * time.Second / pacingInterval)
)

// pacerSet maps each paced *net.TCPConn to the channel that wakes its goroutine. The zero value is ready.
type pacerSet struct{ wakeups sync.Map }

// activatePacer paces connection, which carries the request of ctx, until it is idle. expectedRate, unless zero,
// shortens the startup of a new connection.
func (s *pacerSet) activatePacer(ctx context.Context, connection *net.TCPConn, expectedRate uint64) {
	value, isRunning := s.wakeups.LoadOrStore(connection, make(chan struct{}, 1))
	wakeup := value.(chan struct{})
	select {
	case wakeup <- struct{}{}:
	default:
	}
	if isRunning {
		return
	}
	lifetime, _ := GetConnectionLifetime(ctx) // A request that has a Socket has a lifetime.
	go func() {
		defer s.wakeups.Delete(connection)
		controller := &pacingController{restartTime: time.Now(), expectedRate: float64(expectedRate)}
		for {
			select {
			case <-wakeup:
				controller.paceUntilIdle(connection)
			case <-lifetime.Done():
				return
			}
		}
	}()
}

type pacingSample struct {
	time           time.Time
	deliveredCount uint32
	// deliveryRate is the mean of the half round trip that ends with this sample.
	deliveryRate  float64
	roundTripTime time.Duration
}

// pacingController limits BBR, which by itself queues up to two round trips of data at the bottleneck. It
// keeps its estimates while the connection is idle, so a later download starts at the link's rate.
type pacingController struct {
	samples       []pacingSample
	hasFilledLink bool
	cycleIndex    int
	expectedRate  float64
	// isLinkRateMeasured is false while the delivery rate is below minLinkRate, where only BBR limits the queue.
	isLinkRateMeasured bool
	restartTime        time.Time
}

func (c *pacingController) paceUntilIdle(connection *net.TCPConn) {
	for idleCount := 0; idleCount < int(time.Second/pacingInterval); time.Sleep(pacingInterval) {
		info, err := ReadTCPInfo(connection)
		if err != nil {
			return
		}
		rate := c.computeRate(time.Now(), info)
		if SetSocketOption(connection, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(min(rate, math.MaxInt32))) != nil {
			return
		}
		if time.Since(c.restartTime) > restartInterval && c.isLinkRateMeasured {
			c.restartTime = time.Now()
			if restartBBR(connection) != nil {
				return
			}
		}
		if idleCount++; info.Unacked > 0 || info.Notsent_bytes > 0 {
			idleCount = 0
		}
	}
}

// restartBBR resets the state of BBR and keeps the congestion window. Selecting the same algorithm has no effect.
func restartBBR(connection *net.TCPConn) error {
	return controlSocket(connection, func(descriptor int) error {
		return errors.Join(
			unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"),
			unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"))
	})
}

// computeRate returns the pacing rate after one more sample.
func (c *pacingController) computeRate(now time.Time, info *unix.TCPInfo) float64 {
	latest := c.addSample(now, info)
	linkRate, baseRoundTrip := minLinkRate, latest.roundTripTime
	for index, sample := range c.samples {
		// The smoothed time includes the mean jitter, which the kernel's minimum would report as queueing.
		baseRoundTrip = min(baseRoundTrip, sample.roundTripTime)
		if index >= len(c.samples)-rateSampleCount {
			linkRate = max(linkRate, sample.deliveryRate)
		}
	}
	c.isLinkRateMeasured = linkRate > minLinkRate
	queueDelay := latest.roundTripTime - baseRoundTrip
	if queueDelay > fullQueueDelay {
		// The link is busy, so the current rate is its rate. A burst of acknowledgments inflates the maximum.
		linkRate, c.hasFilledLink = max(minLinkRate, latest.deliveryRate), true
	}
	if c.hasFilledLink {
		if c.cycleIndex = (c.cycleIndex + 1) % cycleSampleCount; c.cycleIndex < drainSampleCount {
			return linkRate * minPacingGain
		}
		return linkRate * max(1+steadyResponse*(targetQueueDelay-queueDelay).Seconds()/baseRoundTrip.Seconds(), minPacingGain)
	}
	return max(linkRate, c.expectedRate/startupGain) * (startupGain - (startupGain-1)*queueDelay.Seconds()/fullQueueDelay.Seconds())
}

func (c *pacingController) addSample(now time.Time, info *unix.TCPInfo) pacingSample {
	latest := pacingSample{time: now, deliveredCount: info.Delivered, roundTripTime: convertMicroseconds(info.Rtt)}
	for _, earlier := range slices.Backward(c.samples) {
		if elapsed := now.Sub(earlier.time); elapsed >= convertMicroseconds(info.Min_rtt)/2 {
			latest.deliveryRate = float64(latest.deliveredCount-earlier.deliveredCount) * float64(info.Snd_mss) / elapsed.Seconds()
			break
		}
	}
	c.samples = append(c.samples[max(len(c.samples)+1-delaySampleCount, 0):], latest)
	return latest
}
