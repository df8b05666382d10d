package edge

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/fleet"
)

const reportInterval, reportTimeout = time.Second, 2 * time.Second

type robotID struct{ site, robot string }

// trafficReporter tells core nodes the bytes of each site. It repeats a report that has no answer, so the failure of a
// core node can count one report twice, and that of the edge loses the unreported bytes. It is safe for concurrent use.
type trafficReporter struct {
	cores *coreSet
	meter fleet.Meter
	// sessions maps a robotID to a pointer to the *upstream of its latest session. Only that node can record its contact.
	sessions sync.Map

	// mutex guards unreported, and orders the samples of meter.
	mutex      sync.Mutex
	unreported map[robotID]fleet.EdgeTraffic
}

// addSession sends the reports about leader to core until remove is called.
func (r *trafficReporter) addSession(leader access.Principal, core *upstream) (remove func()) {
	id := robotID{leader.Site, leader.Robot}
	r.sessions.Store(id, &core)
	return func() { r.sessions.CompareAndDelete(id, &core) }
}

func (r *trafficReporter) runReports(ctx context.Context) {
	for notify.Sleep(ctx, reportInterval) == nil {
		r.sendReports(ctx)
	}
}

func (r *trafficReporter) sendReports(ctx context.Context) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.unreported == nil {
		r.unreported = map[robotID]fleet.EdgeTraffic{}
	}
	for id, traffic := range r.unreported {
		traffic.ReceiveAge = nil // It is outdated.
		r.unreported[id] = traffic
	}
	for _, traffic := range r.meter.TakeEdgeTraffic() {
		id := robotID{traffic.Site, traffic.Robot}
		r.unreported[id] = r.unreported[id].Add(traffic)
	}

	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var unreportedMutex sync.Mutex
	for core, reports := range r.groupByUpstream() {
		for chunk := range slices.Chunk(reports, maxSamplesPerReport) {
			calls.Go(func() {
				if _, err := callUpstream(ctx, core, reportTraffic, chunk); err != nil {
					return // The next call repeats it.
				}
				unreportedMutex.Lock()
				defer unreportedMutex.Unlock()
				for _, traffic := range chunk {
					delete(r.unreported, robotID{traffic.Site, traffic.Robot})
				}
			})
		}
	}
	calls.Wait()
}

// groupByUpstream returns nothing while all core nodes have failed.
func (r *trafficReporter) groupByUpstream() map[*upstream][]fleet.EdgeTraffic {
	ranked := r.cores.rankUpstreams(r.cores.config.NodeName)
	if len(ranked) == 0 {
		return nil
	}
	groups := map[*upstream][]fleet.EdgeTraffic{}
	for id, traffic := range r.unreported {
		core := ranked[0]
		if sessionCore, found := r.sessions.Load(id); found {
			core = *sessionCore.(**upstream)
		}
		groups[core] = append(groups[core], traffic)
	}
	return groups
}
