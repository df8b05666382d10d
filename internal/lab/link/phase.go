package link

import (
	"fmt"
	"time"
)

// Phase changes the Conditions of a link for a time.
type Phase struct {
	Duration time.Duration
	// BitsPerSecond, unless zero, replaces the link's rate.
	BitsPerSecond float64
	// ExtraDelay is added to the one-way delay, as after a change of route.
	ExtraDelay time.Duration
	// Loss is the probability of an additional independent loss.
	Loss float64
	// IsStalled holds packets in the queue. IsDown drops them on arrival.
	IsStalled, IsDown bool
}

func (c Conditions) validatePhases() error {
	for _, phase := range c.Phases {
		if phase.Duration < time.Millisecond {
			return fmt.Errorf("phase duration %s is below 1 ms", phase.Duration)
		}
		if err := (Conditions{BitsPerSecond: phase.BitsPerSecond, Delay: phase.ExtraDelay, Loss: phase.Loss}).Validate(); err != nil {
			return fmt.Errorf("phase: %w", err)
		}
	}
	if len(c.Phases) > 0 && (c.BitsPerSecond == 0 || c.computeMeanRate() == 0) {
		return fmt.Errorf("%d phases need a rate, and one phase that carries packets", len(c.Phases))
	}
	return nil
}

// getPhaseRate returns the bits per second that the transmitter sends during phase.
func (c Conditions) getPhaseRate(phase Phase) float64 {
	switch {
	case phase.IsStalled:
		return 0
	case phase.BitsPerSecond > 0:
		return phase.BitsPerSecond
	default:
		return c.BitsPerSecond
	}
}

func (c Conditions) computePeriod() (period time.Duration) {
	for _, phase := range c.Phases {
		period += phase.Duration
	}
	return period
}

// computeMeanRate returns the link's capacity in bits per second, averaged over its phases.
func (c Conditions) computeMeanRate() float64 {
	if len(c.Phases) == 0 {
		return c.BitsPerSecond
	}
	var bitCount float64
	for _, phase := range c.Phases {
		if !phase.IsDown {
			bitCount += c.getPhaseRate(phase) * phase.Duration.Seconds()
		}
	}
	return bitCount / c.computePeriod().Seconds()
}

// findPhase returns the phase at elapsed and its remaining time, or the zero Phase if there are none.
func (c Conditions) findPhase(elapsed time.Duration) (Phase, time.Duration) {
	if len(c.Phases) > 0 {
		elapsed %= c.computePeriod()
	}
	for _, phase := range c.Phases {
		if elapsed -= phase.Duration; elapsed < 0 {
			return phase, -elapsed
		}
	}
	return Phase{}, 0
}

// computeSendTime returns how long the transmitter needs for byteCount bytes, if it starts them at elapsed.
func (c Conditions) computeSendTime(elapsed time.Duration, byteCount int64) (sendTime time.Duration) {
	if len(c.Phases) == 0 {
		return c.TransmissionTime(byteCount)
	}
	for bitCount := 8 * float64(byteCount); ; {
		phase, remainingTime := c.findPhase(elapsed + sendTime)
		rate := c.getPhaseRate(phase)
		if rate*remainingTime.Seconds() >= bitCount {
			return sendTime + time.Duration(bitCount/rate*float64(time.Second))
		}
		sendTime, bitCount = sendTime+remainingTime, bitCount-rate*remainingTime.Seconds()
	}
}

// Roaming takes each host of a LAN out of range periodically. The hosts' periods are staggered.
type Roaming struct{ InRange, OutOfRange time.Duration }

// isOutOfRange spreads host numbers over the period by the golden ratio, which suits any number of hosts.
func (r Roaming) isOutOfRange(hostNumber int, elapsed time.Duration) bool {
	period := r.InRange + r.OutOfRange
	return r.OutOfRange > 0 && (elapsed+time.Duration(0.618*float64(hostNumber)*float64(period)))%period >= r.InRange
}
