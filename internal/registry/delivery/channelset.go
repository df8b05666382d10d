package delivery

import (
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/transport/datagram"
)

// activePeriod after its latest credit, a channel no longer counts: its robot may have failed.
const activePeriod = 5 * time.Second

// channelSet holds, by site, when each channel last had a credit. The zero value is ready. It is safe for concurrent use.
type channelSet struct {
	mutex       sync.Mutex
	creditTimes map[string]map[*datagram.Channel]time.Time
}

// countActive records a credit of channel, and returns the number of the site's active channels, including that one.
func (s *channelSet) countActive(site string, channel *datagram.Channel) (count int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.creditTimes == nil {
		s.creditTimes = map[string]map[*datagram.Channel]time.Time{}
	}
	if s.creditTimes[site] == nil {
		s.creditTimes[site] = map[*datagram.Channel]time.Time{}
	}
	now := time.Now()
	s.creditTimes[site][channel] = now
	for _, creditTime := range s.creditTimes[site] {
		if now.Sub(creditTime) < activePeriod {
			count++
		}
	}
	return count
}

func (s *channelSet) removeChannel(site string, channel *datagram.Channel) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(s.creditTimes[site], channel); len(s.creditTimes[site]) == 0 {
		delete(s.creditTimes, site)
	}
}
