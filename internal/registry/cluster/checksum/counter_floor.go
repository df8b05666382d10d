package checksum

import (
	"bytes"
	"encoding/hex"
	"regexp"
)

const counterFloorPath = "/tables/counters/floor"

var counterFloorPattern = regexp.MustCompile(`^/wisp/v1/[^/]+` + counterFloorPath + `$`)

// CounterFloor is the record of metadata.Store.GetCounterFloor in hexadecimal, or empty if that record is absent.
type CounterFloor string

// ApplyWrite returns the floor after a write of value to key.
func (f CounterFloor) ApplyWrite(key, value []byte) CounterFloor {
	if bytes.HasSuffix(key, []byte(counterFloorPath)) && counterFloorPattern.Match(key) {
		return CounterFloor(hex.EncodeToString(value))
	}
	return f
}

// GetCounterFloor returns the floor that the rows record.
func (h *History) GetCounterFloor() CounterFloor { return h.counterFloor }

// GetCounterFloor returns the floor that the applied rows record.
func (t *Tracker) GetCounterFloor() CounterFloor {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.history.counterFloor
}
