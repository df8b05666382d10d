package datagram

import (
	"math"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/link"
)

type cubicAcknowledgment struct {
	time, sendTime time.Duration
	isLost         bool
}

// cubicFlow models another download on a simulated link, after the window function of RFC 9438. A nil flow sends nothing.
type cubicFlow struct {
	delay             time.Duration
	window, maxWindow float64
	plateauTime       float64
	reductionTime     time.Duration
	inFlight          []cubicAcknowledgment
}

func (f *cubicFlow) getEventTime() time.Duration {
	switch {
	case f == nil:
		return never
	case len(f.inFlight) == 0:
		return 0
	}
	return f.inFlight[0].time
}

func (f *cubicFlow) runEvent(model *link.Model, now time.Duration) {
	if len(f.inFlight) > 0 {
		oldest := f.inFlight[0]
		switch f.inFlight = f.inFlight[1:]; {
		case oldest.isLost && oldest.sendTime > f.reductionTime:
			if f.window < f.maxWindow {
				f.maxWindow = 0.85 * f.window
			} else {
				f.maxWindow = f.window
			}
			f.window, f.reductionTime = 0.7*f.window, now
			f.plateauTime = math.Cbrt((f.maxWindow - f.window) / 0.4)
		case oldest.isLost:
		case f.maxWindow == 0 && model.GetQueueDelay(now) > 100*time.Millisecond: // HyStart ends the slow start.
			f.maxWindow, f.reductionTime = f.window, now
		case f.maxWindow == 0:
			f.window++
		default:
			target := f.maxWindow + 0.4*math.Pow((now-f.reductionTime).Seconds()-f.plateauTime, 3)
			f.window += min(max(target-f.window, 0.5), f.window/2) / f.window
		}
	}
	for float64(len(f.inFlight)) < max(f.window, 2) {
		deliveryTime, isDelivered := model.SchedulePacket(maxMTU, now)
		if !isDelivered {
			deliveryTime = now + model.GetQueueDelay(now) + f.delay
		}
		f.inFlight = append(f.inFlight, cubicAcknowledgment{deliveryTime + f.delay, now, !isDelivered})
	}
}
