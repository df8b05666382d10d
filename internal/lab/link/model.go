package link

import "time"

// Model is one direction of a link on a simulated clock that starts at zero. It needs no root.
type Model struct {
	shaper *shaper
	// latestTime is the delivery time of the latest packet that was not reordered.
	latestTime time.Duration
}

var modelData [maxUplinkMTU]byte

// NewModel returns an idle link. seed and stream determine its losses and jitter.
func NewModel(conditions Conditions, seed, stream uint64) *Model {
	return &Model{shaper: newShaper(conditions, seed, stream)}
}

// SetConditions changes the conditions for the packets that follow.
func (m *Model) SetConditions(conditions Conditions) { m.shaper.setConditions(conditions) }

// SchedulePacket returns the delivery time of a packet of size IP bytes, or false if it is dropped or lost.
func (m *Model) SchedulePacket(size int, now time.Duration) (time.Duration, bool) {
	deliveryTime, isDelivered := m.shaper.schedulePacket(packet{data: modelData[:size]}, m.shaper.phaseOrigin.Add(now))
	if !isDelivered {
		return 0, false
	}
	if m.shaper.drawReordering() {
		return deliveryTime.Sub(m.shaper.phaseOrigin) + m.shaper.conditions.ReorderDelay, true
	}
	m.latestTime = max(m.latestTime, deliveryTime.Sub(m.shaper.phaseOrigin))
	return m.latestTime, true
}

// GetQueueDelay returns how long a packet that is sent at now waits.
func (m *Model) GetQueueDelay(now time.Duration) time.Duration {
	return m.shaper.readQueueDelay(m.shaper.phaseOrigin.Add(now))
}
