package link

import "time"

// SetReceiveDelay delays the packets that arrive for the host from now on. It requires a LAN without IsShared.
func (h *Host) SetReceiveDelay(delay time.Duration) {
	h.ingress.mutex.Lock()
	defer h.ingress.mutex.Unlock()
	h.ingress.conditions.Delay = delay
}

// SetRate limits the bits per second that the host sends, and those that it receives. Zero means unlimited. It
// requires a LAN without IsShared.
func (h *Host) SetRate(bitsPerSecond float64) {
	for _, direction := range []*shaper{h.ingress, h.egress} {
		direction.mutex.Lock()
		direction.conditions.BitsPerSecond = bitsPerSecond
		direction.mutex.Unlock()
	}
}
