package transport

import (
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxBurstTime limits a burst, as a time at the socket's rate, unless that is less than packetSize.
	maxBurstTime, packetSize = 20 * time.Millisecond, 1500
	// The kernel paces up to maxKernelPacedUplinks for each core, which costs about a quarter of that core.
	maxKernelPacedUplinks = 16
	// Bursts slow a link whose random loss exceeds maxBurstLoss.
	maxBurstLoss = 0.06
	// wakeupInterval aligns the timers of all uplinks, so that one wakeup of a thread serves many.
	wakeupInterval = 5 * time.Millisecond
	// A burst that is up to maxBurstLateness late does not lower the rate.
	maxBurstLateness = 2 * wakeupInterval
	// fullRecordSize is the largest record of TLS 1.3. crypto/tls writes each record separately.
	fullRecordSize = 16<<10 + 22
	// maxUnpacedSize bytes are written without a wait. They are the end of a frame, or a control message.
	maxUnpacedSize = 256
)

// activePacerCount is the number of uplinks to which this process is sending.
var activePacerCount atomic.Int64

// coreCount is read once, because GOMAXPROCS takes the scheduler's lock.
var coreCount = int64(runtime.GOMAXPROCS(0))

func (p *pacer) allowsBursts() bool {
	return activePacerCount.Load() > maxKernelPacedUplinks*coreCount && p.toleratesBursts()
}

// toleratesBursts reports whether the link's queue has room for them, or the node is too busy to find out. Below
// minLinkRate, only BBR limits that queue.
func (p *pacer) toleratesBursts() bool {
	return p.getMaxRate() == maxSocketRate && p.ceiling.randomLoss < maxBurstLoss &&
		((p.ceiling.hasDeepQueue() && p.controller.linkRate > minLinkRate) || p.permit.isThrottled())
}

// burstPacer paces a socket's writes in place of the kernel, whose timer interrupt for every second packet costs a
// node more than all other work on that packet. See journal/serving-cost.md.
type burstPacer struct {
	// rate is in bytes per second. It is zero while the kernel paces the socket.
	rate atomic.Int64
	// dueTime is when the next burst may start. It and corkValue belong to the writing goroutine.
	dueTime   time.Time
	corkValue int
}

// Write implements net.Conn. Calls must not overlap, which a tls.Conn ensures.
func (s *Socket) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		size := len(data) - writtenCount
		if rate := s.bursts.rate.Load(); rate > 0 {
			if size = s.bursts.waitForBurst(size, float64(rate)); size > maxUnpacedSize {
				s.setCork(1)
			}
		}
		size, err = s.TCPConn.Write(data[writtenCount:][:size])
		writtenCount += size
	}

	if len(data) != fullRecordSize {
		s.setCork(0)
	}
	return writtenCount, err
}

// waitForBurst divides byteCount bytes into equal bursts, and returns the size of the first when it is due.
func (b *burstPacer) waitForBurst(byteCount int, rate float64) int {
	size := math.Ceil(float64(byteCount) / math.Ceil(float64(byteCount)/max(rate*maxBurstTime.Seconds(), packetSize)))
	now := time.Now()
	delay := max(b.dueTime.Sub(now), -maxBurstLateness)
	b.dueTime = now.Add(delay + convertSeconds(size/rate))
	if delay > 0 && size > maxUnpacedSize {
		time.Sleep(alignDelay(now, delay))
	}
	return int(size)
}

// setCork makes a partial packet wait for the next burst. The kernel's probe timer sends it if none follows.
func (s *Socket) setCork(value int) {
	if s.bursts.corkValue != value {
		s.bursts.corkValue = value
		_ = SetSocketOption(s.TCPConn, unix.IPPROTO_TCP, unix.TCP_CORK, value) // Write reports a closed socket.
	}
}

// alignDelay rounds the end of delay to a multiple of wakeupInterval.
func alignDelay(now time.Time, delay time.Duration) time.Duration {
	return now.Add(delay).Round(wakeupInterval).Sub(now)
}
