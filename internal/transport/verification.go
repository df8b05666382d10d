package transport

import "time"

const (
	// A link's rate is unverified after maxIdleTime and a round trip without data.
	maxIdleTime = 3 * time.Second
	// In each round trip, a download may exceed the verified rate by unverifiedFraction of its size, which it loses if the
	// link has become slower. After a failed probe, slowerLinkFraction applies.
	unverifiedFraction, slowerLinkFraction = 0.06, 0.02
	// A probe lasts for at least verificationTime, over which its delivery rate is measured.
	verificationTime = 2 * pacingInterval
)

// rateVerifier limits a download that follows an idle period, during which the link may have become slower than the
// pacer's estimates. The excess of the first round trip is a probe at up to the earlier rate. The zero value has no limit.
type rateVerifier struct {
	// limit is in payload bytes per second, or zero.
	limit float64
	// The probe is sent from startTime to probeEnd, and acknowledged by resultTime.
	startTime, probeEnd, resultTime time.Time
	probeRate                       float64
	// verifiedRate is the highest delivery rate since startTime.
	verifiedRate, downloadBytes float64
}

// newRateVerifier takes the client's estimate of the download's size, or zero.
func newRateVerifier(downloadBytes, earlierRate float64, roundTrip time.Duration, now time.Time) rateVerifier {
	excessBytes := unverifiedFraction * downloadBytes
	probeTime := max(convertSeconds(min(excessBytes/max(earlierRate-minLinkRate, 1), roundTrip.Seconds())), verificationTime)
	v := rateVerifier{
		startTime: now, probeEnd: now.Add(probeTime - pacingInterval/2), probeRate: minLinkRate + excessBytes/probeTime.Seconds(),
		verifiedRate: minLinkRate, downloadBytes: downloadBytes,
	}
	if v.limit = v.probeRate; probeTime < roundTrip { // Otherwise the next round trip follows without a pause.
		v.resultTime = now.Add(roundTrip + probeTime + verificationTime)
	}
	return v
}

// addSample takes the latest sample, and that of verificationTime before it.
func (v *rateVerifier) addSample(latest, earlier linkSample) {
	if v.limit == 0 {
		return
	}
	if !earlier.time.Before(v.startTime) { // Acknowledgments that arrive together would show more than was sent.
		earlier.deliveredBytes += trainErrorBytes
		v.verifiedRate = max(v.verifiedRate, min(latest.computeRateSince(earlier), max(v.limit, v.probeRate)))
	}
	v.downloadBytes = max(v.downloadBytes, latest.remainingBytes, v.verifiedRate*latest.time.Sub(v.startTime).Seconds())

	fraction := unverifiedFraction
	switch {
	case latest.time.Before(v.probeEnd):
		return
	case latest.time.Before(v.resultTime):
		fraction = 0
	case !v.resultTime.IsZero() && v.verifiedRate < 0.6*v.probeRate:
		fraction = slowerLinkFraction
	}
	v.limit = v.verifiedRate + fraction*v.downloadBytes/max(latest.roundTripTime, MinUplinkRoundTrip).Seconds()
}
