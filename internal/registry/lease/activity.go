package lease

import (
	"context"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/transport"
)

// downloadActivity describes one robot's download requests. It is safe for concurrent use.
type downloadActivity struct {
	mutex sync.Mutex
	// requestTimes has the arrival times of the latest requests, newest first.
	requestTimes [1 + maxLateRequestCount]time.Time
	// sockets is the set of the open *transport.Socket values that carried a request.
	sockets sync.Map
}

// RecordRequest notes that the robot of ctx has made a download request, which extends a probe of that robot.
func (s *Sender) RecordRequest(ctx context.Context) {
	caller := access.GetPrincipal(ctx)
	s.getDownloadActivity(robotID{caller.Site, caller.Robot}).recordRequest(ctx)
}

// getDownloadActivity returns an entry that is deleted once it is too old to affect a probe.
func (s *Sender) getDownloadActivity(robot robotID) *downloadActivity {
	activity, isLoaded := s.downloads.LoadOrStore(robot, &downloadActivity{})
	if !isLoaded {
		s.pruneWhenIdle(robot, activity.(*downloadActivity))
	}
	return activity.(*downloadActivity)
}

func (s *Sender) pruneWhenIdle(robot robotID, activity *downloadActivity) {
	time.AfterFunc(activityIdleTimeout, func() {
		activity.mutex.Lock()
		defer activity.mutex.Unlock()
		if time.Since(activity.requestTimes[0]) < activityIdleTimeout {
			s.pruneWhenIdle(robot, activity)
		} else {
			s.downloads.CompareAndDelete(robot, activity)
		}
	})
}

func (a *downloadActivity) recordRequest(ctx context.Context) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	copy(a.requestTimes[1:], a.requestTimes[:])
	a.requestTimes[0] = time.Now()
	socket := transport.GetSocket(ctx)
	if lifetime, found := transport.GetConnectionLifetime(ctx); found && socket != nil {
		if _, isKnown := a.sockets.LoadOrStore(socket, true); !isKnown {
			context.AfterFunc(lifetime, func() { a.sockets.Delete(socket) })
		}
	}
}

// measureSilenceLocked returns the time since the latest request that shows a running process.
func (a *downloadActivity) measureSilenceLocked() time.Duration {
	socketCount := 0
	for range a.sockets.Range {
		socketCount++
	}
	if socketCount > 1 {
		return time.Since(a.requestTimes[maxLateRequestCount])
	}
	return time.Since(a.requestTimes[0])
}

// getRemainingTimeout returns how much longer the latest requests extend a probe. It is not positive if they do not.
func (a *downloadActivity) getRemainingTimeout() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return requestTimeout - a.measureSilenceLocked()
}

// abortIfSilent returns how much longer a probe that has lasted probeDuration must wait. If that is nothing, it resets
// the robot's connections: the kernel of a paused robot would receive their buffered data, and fill the uplink that
// its successor needs.
func (a *downloadActivity) abortIfSilent(probeDuration time.Duration) time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch silence := a.measureSilenceLocked(); {
	case silence < requestTimeout:
		return requestTimeout - silence
	case silence > maxProbeTimeout && probeDuration < idleProbeTimeout:
		return idleProbeTimeout - probeDuration
	}
	for key := range a.sockets.Range {
		socket := key.(*transport.Socket)
		_, _ = socket.SetLinger(0), socket.Close() // They fail only if the socket is closed.
	}
	return 0
}
