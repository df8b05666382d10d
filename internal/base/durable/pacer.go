package durable

import (
	"sync"
	"time"
)

// These values are from journal/write-path.md.
const (
	// stallDuration is the duration of a burst from which other programs are taken to wait for the disk.
	stallDuration = 35 * time.Millisecond
	// burstInterval, times the rate, is the size of a burst.
	burstInterval = 10 * time.Millisecond
	// Rates are in bytes per second.
	minRate, initialRate, maxRate = 12 << 20, 48 << 20, 4 << 30
	// A burst at minRate is too small to stall any usable disk, so its stall is that of another program. The next burst then has
	// contendedRate times that duration, so that an update is not starved.
	contendedRate, maxContendedSize = 32 << 20, 32 << 20
	// From minFullBurstCount consecutive full bursts on, the rate grows with each: by initialGrowth until the first stall, and
	// then by steadyGrowth. A shorter series shows only the size of the disk's cache.
	minFullBurstCount           = 8
	initialGrowth, steadyGrowth = 1.04, 1.005
	// stallBackoff multiplies the rate after a stall.
	stallBackoff = 0.65
	// A rate that exceeds the disk's stalls again within confirmationTime. Until then, a stall below certainStallDuration only
	// stops the growth, because a journal commit or a busy CPU also delays one burst.
	confirmationTime, certainStallDuration = 250 * time.Millisecond, 2 * stallDuration
	// A stall was not due to the rate once that has grown by outgrownStallFactor without another. initialGrowth then applies again.
	outgrownStallFactor = 1.4
)

// Pacer spaces bursts of writes so that the disk's queue stays short, and another program's fsync finds little ahead of it. It
// needs no I/O controller: it raises its rate until a burst stalls, and then lowers it. The zero value is ready, and
// is safe for concurrent use.
type Pacer struct {
	// mutex is held during a burst, so that its duration measures the disk.
	mutex sync.Mutex
	rate  float64
	// stalledRate is the rate at the latest stall, or zero.
	stalledRate float64
	// confirmationEnd is confirmationTime after the latest stall.
	confirmationEnd time.Time
	nextTime        time.Time
	// fullBurstCount is the number of bursts since the writer last had too little for one.
	fullBurstCount int
	// contendedSize, unless zero, is the size of the next burst.
	contendedSize int64
}

// RunBurst waits until a burst is due, and calls write. That writes about maxSize bytes, or fewer if it has no more, waits for
// the disk, and returns the number.
func (p *Pacer) RunBurst(write func(maxSize int64) (size int64, err error)) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.rate == 0 {
		p.rate = initialRate
	}
	time.Sleep(time.Until(p.nextTime))

	startTime, maxSize := time.Now(), max(int64(p.rate*burstInterval.Seconds()), p.contendedSize)
	size, err := write(maxSize)
	if p.fullBurstCount++; size < maxSize {
		p.fullBurstCount = 0
	}
	switch duration := time.Since(startTime); {
	case p.contendedSize > 0:
		p.contendedSize = 0
		return err
	case duration >= stallDuration && p.rate == minRate:
		p.contendedSize = int64(min(contendedRate*duration.Seconds(), maxContendedSize))
	case duration >= stallDuration:
		if duration >= certainStallDuration || startTime.Before(p.confirmationEnd) {
			p.rate, p.stalledRate = max(p.rate*stallBackoff, minRate), p.rate
		}
		p.confirmationEnd = time.Now().Add(confirmationTime)
	case p.fullBurstCount < minFullBurstCount, startTime.Before(p.confirmationEnd):
	case p.rate < outgrownStallFactor*p.stalledRate:
		p.rate = min(p.rate*steadyGrowth, maxRate)
	default:
		p.rate = min(p.rate*initialGrowth, maxRate)
	}
	p.nextTime = startTime.Add(time.Duration(float64(size) / p.rate * float64(time.Second)))
	return err
}
