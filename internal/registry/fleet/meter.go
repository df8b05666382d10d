package fleet

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// A node saves its activity every saveInterval while sites connect or download, and otherwise every
	// idleSaveInterval. A crash loses the count of at most one interval.
	saveInterval     = 2 * time.Second
	idleSaveInterval = time.Minute
	// idleByteCount exceeds the traffic of an idle connection in one saveInterval.
	idleByteCount = 1 << 10
	monthLayout   = "2006-01"
)

// siteActivity is what one node, or after add all nodes, observed of a site.
type siteActivity struct {
	TotalBytes int64 `cbor:"1,keyasint"`
	// MonthBytes is the part of TotalBytes that belongs to Month.
	MonthBytes  int64                     `cbor:"2,keyasint"`
	Month       string                    `cbor:"3,keyasint"`
	ContactTime int64                     `cbor:"4,keyasint"`
	Progress    protocol.DownloadProgress `cbor:"5,keyasint,omitzero"`
	// ProgressTime is the time of the report of Progress, in Unix milliseconds.
	ProgressTime int64 `cbor:"6,keyasint,omitempty"`
}

// addActivity merges other into a, whose Month it keeps.
func (a siteActivity) addActivity(other siteActivity) siteActivity {
	a.TotalBytes += other.TotalBytes
	a.ContactTime = max(a.ContactTime, other.ContactTime)
	if other.Month == a.Month {
		a.MonthBytes += other.MonthBytes
	}
	if other.ProgressTime > a.ProgressTime {
		a.Progress, a.ProgressTime = other.Progress, other.ProgressTime
	}
	return a
}

func formatMonth(now time.Time) string { return now.UTC().Format(monthLayout) }

// sumActivity merges what all nodes saved about site.
func (s *Service) sumActivity(site string, now time.Time) siteActivity {
	sum := siteActivity{Month: formatMonth(now)}
	for _, node := range s.activity.mirror.List() {
		sum = sum.addActivity(node.Value[site])
	}
	return sum
}

type meteredSocket struct {
	site      string
	byteCount int64
}

// meter attributes the kernel's byte counts of this node's connections to sites.
type meter struct {
	mutex   sync.Mutex
	sockets map[*transport.Socket]*meteredSocket
	sites   map[string]siteActivity
	// isActive reports a change, other than idle traffic, since the previous poll.
	isActive bool
}

func newMeter(saved map[string]siteActivity) *meter {
	m := &meter{sockets: map[*transport.Socket]*meteredSocket{}, sites: map[string]siteActivity{}}
	maps.Copy(m.sites, saved)
	return m
}

func (m *meter) addSocket(site string, socket *transport.Socket) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sockets[socket] == nil {
		m.sockets[socket] = &meteredSocket{site: site}
	}
}

// pollSockets counts the traffic since the previous call and returns a copy of all activity.
func (m *meter) pollSockets(now time.Time) (sites map[string]siteActivity, isActive bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for socket, metered := range m.sockets {
		byteCount, isOpen := socket.CountIPBytes()
		if added := byteCount - metered.byteCount; added > 0 {
			change := siteActivity{TotalBytes: added, MonthBytes: added, Month: formatMonth(now), ContactTime: socket.GetLastReceiveTime().Unix()}
			m.sites[metered.site], metered.byteCount = change.addActivity(m.sites[metered.site]), byteCount
			uplinkByteCounter.WithLabelValues(metered.site).Add(float64(added))
			m.isActive = m.isActive || added > idleByteCount
		}
		if !isOpen {
			delete(m.sockets, socket)
		}
	}
	isActive, m.isActive = m.isActive, false
	return maps.Clone(m.sites), isActive
}

// ReportProgress replaces the progress of a site's download.
func (s *Service) ReportProgress(site string, progress protocol.DownloadProgress) {
	s.meter.mutex.Lock()
	defer s.meter.mutex.Unlock()
	activity := s.meter.sites[site]
	activity.Progress, activity.ProgressTime = progress, time.Now().UnixMilli()
	s.meter.sites[site], s.meter.isActive = activity, true
}

// StartMeter saves this node's activity until the returned function, which waits for a last save, is called.
func (s *Service) StartMeter() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		var saveTime time.Time
		for isStopping := false; !isStopping; {
			isStopping = notify.Sleep(ctx, saveInterval) != nil
			if sites, isActive := s.meter.pollSockets(time.Now()); isActive || isStopping || time.Since(saveTime) > idleSaveInterval {
				saveTime = time.Now()
				s.saveActivity(sites)
			}
		}
	})
	return func() { cancel(); running.Wait() }
}

func (s *Service) saveActivity(sites map[string]siteActivity) {
	if maps.Equal(sites, s.activity.mirror.Get(s.nodeName).Value) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), saveInterval)
	defer cancel()
	if _, err := s.store.Commit(ctx, metadata.Transaction{Then: []metadata.Operation{s.activity.table.Put(s.nodeName, sites)}}); err != nil {
		s.logger.Warn("uplink usage was not saved", "error", err)
	}
}
