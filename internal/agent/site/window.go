package site

import (
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// WindowSize limits the bytes that the leader has requested and that no other robot has synced. The rest
	// of the 1 MiB that a leader's failure may cost is for the successor's handshake and descriptors.
	WindowSize = 14 * protocol.SegmentSize
	// MaxRequestSize is the size of one range request. Small requests keep the window nearly full.
	MaxRequestSize = 2 * protocol.SegmentSize
	// The bytes in flight are limited to those received in the last flightDuration, or to minFlightSize if
	// that is more. Any excess would only delay control messages and a successor's handshake.
	flightDuration = 2 * time.Second
	minFlightSize  = 8 * protocol.SegmentSize
)

// Window decides when the leader may send another range request. Times are monotonic durations since any
// fixed instant. The zero value is ready for use. It is not safe for concurrent use.
type Window struct {
	inFlightBytes int64
	// arrivals is a ring of the latest segments, enough to fill WindowSize.
	arrivals     [WindowSize / protocol.SegmentSize]arrival
	arrivalCount int
}

type arrival struct {
	time      time.Duration
	byteCount int64
}

// IsOpen reports whether the leader may request another MaxRequestSize bytes.
func (w *Window) IsOpen(now time.Duration, unreplicatedBytes int64) bool {
	var recentBytes int64
	for _, segment := range w.arrivals {
		if now-segment.time < flightDuration {
			recentBytes += segment.byteCount
		}
	}
	requestedBytes := w.inFlightBytes + MaxRequestSize
	return requestedBytes <= max(recentBytes, minFlightSize) && requestedBytes+unreplicatedBytes <= WindowSize
}

// AddRequest records a request for byteCount bytes.
func (w *Window) AddRequest(byteCount int64) { w.inFlightBytes += byteCount }

// AddArrival records that a requested segment is stored.
func (w *Window) AddArrival(now time.Duration, byteCount int64) {
	w.inFlightBytes -= byteCount
	w.arrivals[w.arrivalCount%len(w.arrivals)] = arrival{time: now, byteCount: byteCount}
	w.arrivalCount++
}
