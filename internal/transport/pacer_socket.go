package transport

import (
	"errors"
	"math"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxSocketRate = math.MaxInt32
	// rateResolution is the least relative change of a socket's rate that is worth a system call.
	rateResolution = 0.002
	// steadyWindowGain is TCPBBRInfo.Cwnd_gain after BBR's startup phase, except while it measures the round trip.
	steadyWindowGain = 2 << 8
	// minResumptionGain is the growth of BBR's rate in one further startup phase that justifies another.
	minResumptionGain = 1.5
)

type pacedSocket struct {
	bursts                    *burstPacer
	deliveredBytes, lostBytes uint64
	rate                      float64
	restartTime               time.Time
	// info is the result of the last sample, or nil if that failed or a write was admitted since.
	info *unix.TCPInfo
	// countWrittenBytes reaches admittedBytes when all admitted writes are in the kernel.
	admittedBytes uint64
	// firstAckTime is the earliest time at which the socket can receive an acknowledgment after it was idle.
	firstAckTime time.Time
	// maxRoundTrip is the round trip that the socket's retransmission interval allows for.
	maxRoundTrip time.Duration
	// startupExitRate is BBR's estimate at the latest resumeStartup behind the present queue of other traffic, or zero.
	startupExitRate float64
}

// followRoundTrip keeps a long queue from causing retransmissions.
func (s *pacedSocket) followRoundTrip(connection *net.TCPConn, roundTrip time.Duration) {
	if roundTrip > max(s.maxRoundTrip, maxRetransmissionInterval/4) {
		s.maxRoundTrip = roundTrip * 5 / 4
		_ = controlSocket(connection, func(descriptor int) error { // It fails only if the socket is closed.
			limitRetransmissionInterval(descriptor, s.maxRoundTrip)
			return nil
		})
	}
}

// isUnresponsive reports that the latest sample found the socket in a retransmission timeout. Without TCP timestamps,
// Backoff stays set after the retransmissions are acknowledged.
func (s *pacedSocket) isUnresponsive() bool {
	return s.info != nil && s.info.Backoff > 0 && s.info.Unacked > 0
}

// countNewBytes returns the bytes that s.info shows as delivered, and as lost, since the previous call.
func (s *pacedSocket) countNewBytes() (deliveredBytes, lostBytes float64) {
	segmentSize, previousDelivered, previousLost := uint64(s.info.Snd_mss), s.deliveredBytes, s.lostBytes
	s.deliveredBytes = max(s.deliveredBytes, s.info.Bytes_acked+uint64(s.info.Sacked)*segmentSize)
	s.lostBytes = max(s.lostBytes, s.info.Bytes_retrans+uint64(max(s.info.Lost, s.info.Retrans)-s.info.Retrans)*segmentSize)
	return float64(s.deliveredBytes - previousDelivered), float64(s.lostBytes - previousLost)
}

// recordWrite takes the socket's counters before a write of byteCount bytes.
func (s *pacedSocket) recordWrite(info *unix.TCPInfo, byteCount int, now time.Time) {
	s.info, s.admittedBytes = nil, max(s.admittedBytes, countWrittenBytes(info))+uint64(byteCount)
	if info.Unacked == 0 {
		s.firstAckTime = now.Add(convertMicroseconds(info.Min_rtt))
	}
}

// isInfoCurrent reports that the socket has sent all admitted writes, and is idle or cannot have been acknowledged
// yet. It then needs no system call.
func (s *pacedSocket) isInfoCurrent(now time.Time) bool {
	return s.info != nil && s.info.Notsent_bytes == 0 && countWrittenBytes(s.info) >= s.admittedBytes &&
		(s.info.Unacked == 0 || now.Before(s.firstAckTime))
}

func countWrittenBytes(info *unix.TCPInfo) uint64 {
	return info.Bytes_sent - info.Bytes_retrans + uint64(info.Notsent_bytes)
}

// restartBBR resets the state of BBR and keeps the congestion window. Selecting the same algorithm has no effect.
func (s *pacedSocket) restartBBR(connection *net.TCPConn, baseRoundTrip time.Duration) {
	info, err := ReadTCPInfo(connection)
	if err != nil || info.Snd_cwnd <= probeWindowPackets || !hasBBR(connection) {
		return
	}
	// A restart takes the kernel's minimum round trip of the last five minutes, which may be that of a shorter route.
	if baseRoundTrip > 5*convertMicroseconds(info.Min_rtt)/2 {
		return
	}
	s.resetCongestionControl(connection)
}

// resumeStartup restarts BBR if its startup phase has ended too early behind a queue of other traffic. At a round trip of
// seconds, BBR measures the delay for half of the time. It can take those rounds for a full link, and then needs
// minutes to double its rate. A restart keeps a window of two round trips, so it doubles the rate unless the link is full.
func (s *pacedSocket) resumeStartup(connection *net.TCPConn) {
	var state *unix.TCPBBRInfo
	err := controlSocket(connection, func(descriptor int) (err error) {
		state, err = unix.GetsockoptTCPCCBBRInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CC_INFO)
		return err
	})
	if err == nil && s.needsAnotherStartup(state) && hasBBR(connection) {
		s.startupExitRate = getBBRRate(state)
		s.resetCongestionControl(connection)
	}
}

func (s *pacedSocket) needsAnotherStartup(state *unix.TCPBBRInfo) bool {
	isLimitedByBBR := s.info != nil && s.info.Notsent_bytes > 0
	hasLeftStartup := state.Cwnd_gain == steadyWindowGain
	rate := getBBRRate(state)
	hasGrown := rate > minResumptionGain*s.startupExitRate
	return isLimitedByBBR && hasLeftStartup && hasGrown && rate < minLinkRate
}

// getBBRRate returns BBR's estimate of the link, in bytes per second.
func getBBRRate(state *unix.TCPBBRInfo) float64 {
	return float64(uint64(state.Bw_hi)<<32 | uint64(state.Bw_lo))
}

func (s *pacedSocket) resetCongestionControl(connection *net.TCPConn) {
	s.restartTime = time.Now()
	_ = controlSocket(connection, func(descriptor int) error { // A failure costs only throughput.
		return errors.Join(
			unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"),
			unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"))
	})
}

func (s *pacedSocket) limitRate(connection *net.TCPConn, rate float64, allowsBursts bool) {
	burstRate := 0.0
	if allowsBursts {
		burstRate, rate = rate, 0 // Linux does not pace a socket whose rate is zero, not even under BBR.
	}
	s.bursts.rate.Store(int64(burstRate))
	if math.Abs(rate-s.rate) > rateResolution*rate {
		s.rate = rate
		_ = SetSocketOption(connection, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(min(rate, maxSocketRate))) // It fails only if the socket is closed.
	}
}
