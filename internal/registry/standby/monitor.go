package standby

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	pingInterval = 250 * time.Millisecond
	// minAlertInterval limits what a node that fails repeatedly costs the sites: about 500 bytes for each alert.
	minAlertInterval = 10 * time.Second
)

// failureLog has the results of the pings, by endpoint. It is safe for concurrent use.
type failureLog struct {
	mutex sync.Mutex
	// answeredPingTimes has the start of the latest ping that was answered.
	answeredPingTimes map[string]time.Time
	latestFailures    map[string]failure
	alertCount        uint64
}

type failure struct {
	// number is failureLog.alertCount just after the failure.
	number      uint64
	time        time.Time
	isConfirmed bool
}

func newFailureLog() failureLog {
	return failureLog{answeredPingTimes: map[string]time.Time{}, latestFailures: map[string]failure{}}
}

// listAlerts returns the alerts after the first sentCount, and the number of all alerts.
func (l *failureLog) listAlerts(sentCount uint64) (alerts []protocol.NodeAlert, alertCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for endpoint, latest := range l.latestFailures {
		if latest.number > sentCount {
			alerts = append(alerts, protocol.NodeAlert{Endpoint: endpoint, IsConfirmed: latest.isConfirmed})
		}
	}
	return alerts, l.alertCount
}

func (l *failureLog) recordAnswer(endpoint string, pingTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.answeredPingTimes[endpoint] = pingTime
}

// recordFailure takes the start of the failed ping. It reports false if the alert must wait for minAlertInterval.
func (l *failureLog) recordFailure(endpoint string, pingTime time.Time, voters metadata.Topology) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.latestFailures[endpoint].time) < minAlertInterval {
		return false
	}
	l.alertCount++
	l.latestFailures[endpoint] = failure{number: l.alertCount, time: time.Now(), isConfirmed: l.hasMajorityAnsweredLocked(pingTime, voters)}
	return true
}

// hasMajorityAnswered reports whether most of voters have answered a ping that began after startTime.
func (l *failureLog) hasMajorityAnswered(startTime time.Time, voters metadata.Topology) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.hasMajorityAnsweredLocked(startTime, voters)
}

func (l *failureLog) hasMajorityAnsweredLocked(startTime time.Time, voters metadata.Topology) bool {
	answeringCount := 0
	for _, voter := range voters {
		if l.answeredPingTimes[voter.Endpoint].After(startTime) {
			answeringCount++
		}
	}
	return 2*answeringCount > len(voters)
}

// monitorNodes keeps one monitor running for each node. It keeps the previous list without a quorum.
func (s *Service) monitorNodes(ctx context.Context, group *sync.WaitGroup) {
	cancels := map[string]context.CancelFunc{}
	for ; ctx.Err() == nil; _ = notify.Sleep(ctx, nodeListInterval) {
		nodes, err := s.config.ListNodes(ctx)
		if err != nil {
			continue
		}
		if previous := s.nodes.Swap(&nodes); !slices.Equal(*previous, nodes) {
			s.changed.Broadcast()
		}

		for endpoint, cancel := range cancels {
			if !slices.ContainsFunc(nodes, func(node metadata.Node) bool { return node.Endpoint == endpoint }) {
				cancel()
				delete(cancels, endpoint)
			}
		}
		for _, node := range nodes {
			if cancels[node.Endpoint] == nil {
				monitorContext, cancel := context.WithCancel(ctx)
				cancels[node.Endpoint] = cancel
				group.Go(func() { s.monitorNode(monitorContext, node.Endpoint) })
				group.Go(func() { s.receiveHeartbeats(monitorContext, node.Endpoint) })
			}
		}
	}
}

func (s *Service) monitorNode(ctx context.Context, endpoint string) {
	for isFailureNew := false; notify.Sleep(ctx, pingInterval) == nil; {
		pingTime := time.Now()
		err := s.sendPing(ctx, endpoint, func() bool { return s.failures.hasMajorityAnswered(pingTime, s.nodes.Load().ListVoters()) })

		switch {
		case err == nil:
			isFailureNew = true
			s.failures.recordAnswer(endpoint, pingTime)
		case ctx.Err() != nil:
			return
		case isFailureNew && s.failures.recordFailure(endpoint, pingTime, s.nodes.Load().ListVoters()):
			isFailureNew = false
			s.changed.Broadcast()
		}
	}
}

// getFailureTime returns the time of the latest alert about endpoint, or zero.
func (l *failureLog) getFailureTime(endpoint string) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.latestFailures[endpoint].time
}
