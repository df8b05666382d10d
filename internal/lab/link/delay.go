package link

import "time"

// SetReceiveDelay delays the packets that arrive for the host from now on. It requires a LAN without IsShared.
func (h *Host) SetReceiveDelay(delay time.Duration) {
	h.ingress.mutex.Lock()
	defer h.ingress.mutex.Unlock()
	h.ingress.conditions.Delay = delay
}
