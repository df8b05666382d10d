package client

import (
	"sync"
	"time"
)

// targetSlownessTimes maps target.formatKey to the time.Time of the latest refusal with protocol.SlowNodeHeader.
var targetSlownessTimes sync.Map

func (t target) recordSlowness() { targetSlownessTimes.Store(t.formatKey(), time.Now()) }

// isSlow holds for as long as t is dialed after the other targets.
func (t target) isSlow() bool {
	refusalTime, isFound := targetSlownessTimes.Load(t.formatKey())
	return isFound && time.Since(refusalTime.(time.Time)) < targetFailurePeriod
}
