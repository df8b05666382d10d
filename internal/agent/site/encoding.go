package site

import (
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// A site gets the modelled encoding of a large addition, which a robot decodes at about 30 Mbit/s of its zstd size. A leader that
// measures a faster uplink asks for a plan of the quick encoding. See journal/deferred-bundles.md.

const (
	// An uplink is fast once fastSampleBytes arrive within fastSampleDuration, which is 54 Mbit/s. The bytes exceed a policer's burst.
	fastSampleBytes    = 16 << 20
	fastSampleDuration = 2500 * time.Millisecond
	// It is slow once a full window yields less than slowSampleBytes in slowSampleDuration, which is 10 Mbit/s.
	slowSampleBytes    = 24 << 20
	slowSampleDuration = 20 * time.Second
	// minReviewedBytes must remain of a plan. Fewer would not outweigh the recipe of another.
	minReviewedBytes = 16 << 20
)

// rateSample counts the bytes that have arrived since startTime.
type rateSample struct {
	startTime time.Duration
	byteCount int64
}

// speedMeter classifies the uplink by the arrivals of segments.
type speedMeter struct {
	// speed is the result of the latest conclusive sample. stepEncodings resets it.
	speed                  protocol.UplinkSpeed
	fastSample, slowSample rateSample
}

// addArrival counts byteCount. isSaturated reports that the uplink, and not a robot or the registry, has limited the download.
func (m *speedMeter) addArrival(now time.Duration, byteCount int64, isSaturated bool) {
	if now > m.fastSample.startTime+fastSampleDuration {
		m.fastSample = rateSample{startTime: now}
	} else if m.fastSample.byteCount += byteCount; m.fastSample.byteCount >= fastSampleBytes {
		m.speed, m.fastSample = protocol.UplinkFast, rateSample{startTime: now}
	}

	if m.slowSample.byteCount += byteCount; !isSaturated || m.slowSample.byteCount >= slowSampleBytes {
		m.slowSample = rateSample{startTime: now}
	} else if now >= m.slowSample.startTime+slowSampleDuration {
		m.speed, m.slowSample = protocol.UplinkSlow, rateSample{startTime: now}
	}
}

// restartSamples discards the running samples after a failed credit, whose bytes have not arrived.
func (m *speedMeter) restartSamples(now time.Duration) {
	m.fastSample, m.slowSample = rateSample{startTime: now - fastSampleDuration - 1}, rateSample{startTime: now}
}

// stepEncodings requests a review of each large plan whose encoding may not suit the uplink. Claims keep what has arrived.
func (l *leader) stepEncodings() {
	speed := l.meter.speed
	if l.meter.speed = protocol.UplinkUnmeasured; speed == protocol.UplinkFast && l.isSavingBytes() {
		return
	}
	for _, d := range l.downloads {
		mayBeQuick := d.uplinkSpeed == protocol.UplinkFast || d.isResumed
		needsOtherEncoding := speed > d.uplinkSpeed && (speed == protocol.UplinkFast || mayBeQuick)
		if !needsOtherEncoding || !d.isAdmitted() {
			continue
		}
		p := d.progress
		if speed == protocol.UplinkFast && !l.storesAllReceivedSegments(d) {
			continue // A variant shares only the storage of this robot, and would download the others again.
		}
		if estimateBytes(p.state, p.listRequestable()) >= minReviewedBytes {
			d.uplinkSpeed, p.needsReview, p.nextReviewTime, p.basePauseEndTime = speed, true, l.now, l.now+maxBaseReviewPause
		}
	}
}

func (l *leader) storesAllReceivedSegments(d *download) bool {
	p := d.progress
	return l.listReceivedSegments(d.planID, d).Difference(p.inFlight).Difference(p.state.Copies[l.view[0].Name].Present).IsEmpty()
}

// isSavingBytes reports whether the operator has stated that the bytes of this connection cost money.
func (l *leader) isSavingBytes() bool {
	hasBudget := l.policy.RemainingBytes > 0 && l.preference.isConnectionMetered
	return hasBudget || l.policy.MaxMeteredBytes > 0 || slices.Contains(l.view.ListCommonCodecs(), uint8(bundle.OptionPreferBytes))
}
