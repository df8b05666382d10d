package lease

import (
	"context"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// A wrong result of a probe costs a takeover, not safety: the old epoch is refused from then on.
const (
	// minProbeTimeout covers a round trip on an idle satellite link.
	minProbeTimeout = 1200 * time.Millisecond
	// idleProbeTimeout also covers one retransmission. It applies to a leader that has requested nothing for
	// maxProbeTimeout, because the missing reply is then the only evidence of a failure.
	idleProbeTimeout = 2500 * time.Millisecond
	// requestTimeout extends a probe beyond the leader's latest download request. The probe queues behind the
	// download, whereas the requests travel in the other direction and show that the leader is alive.
	requestTimeout = 3500 * time.Millisecond
	// maxLateRequestCount requests on parallel connections extend no probe: the kernel of a paused leader
	// retransmits its lost requests, and on a connection without other traffic it does so seconds later.
	maxLateRequestCount = 2
	// maxProbeTimeout exceeds the transmission time of a download window at 1 Mbit/s.
	maxProbeTimeout = 12 * time.Second
	// congestedTimeoutFactor extends the probe on an uplink whose queue delays a reply by seconds.
	congestedTimeoutFactor = 3
	activityIdleTimeout    = time.Minute
	// nodeTimeout covers a request between nodes.
	nodeTimeout = 500 * time.Millisecond
)

var probeRoute = protocol.NewRoute[probeRequest, probeResult]("node/probe", protocol.ScopeNode)

type probeRequest struct {
	Leader              robotID  `cbor:"1,keyasint"`
	ChallengerAddresses []string `cbor:"6,keyasint,omitempty"`
	Challengers         []string `cbor:"7,keyasint,omitempty"`
	// Timeout is how long the node waits for the leader's reply.
	Timeout time.Duration `cbor:"3,keyasint"`
	// Elapsed is the duration of the earlier rounds.
	Elapsed time.Duration `cbor:"5,keyasint,omitempty"`
}

type probeResult struct {
	Reply *protocol.ProbeReply `cbor:"1,keyasint,omitempty"`
	// Extension is the duration of the next round, if there is no Reply.
	Extension time.Duration `cbor:"2,keyasint,omitempty"`
}

// probeLeader returns nil if the leader's reply does not arrive in time. It probes in rounds, so that a paused
// node delays the result by one short timeout only. The challenger shares the leader's uplink, so the round trip of
// its connection includes the queues in which the reply may wait.
func (s *Service) probeLeader(ctx context.Context, leader robotID, challenger string, challenge protocol.LeaseRequest) (*protocol.ProbeReply, error) {
	pathTimeout := min(measureRoundTrip(transport.GetSocket(ctx))*3/2, maxProbeTimeout)
	request := probeRequest{
		Leader: leader, Challengers: append([]string{challenger}, challenge.Peers...), ChallengerAddresses: challenge.Addresses,
		Timeout: max(minProbeTimeout, pathTimeout),
	}
	if pathTimeout > idleProbeTimeout { // A full queue also drops packets.
		request.Timeout *= congestedTimeoutFactor
	}

	for startTime, limit := time.Now(), max(maxProbeTimeout, request.Timeout); request.Timeout > 0 && time.Since(startTime) < limit; {
		results, err := callAllNodes(ctx, s, probeRoute, request, request.Timeout+nodeTimeout)
		if err != nil {
			return nil, err
		}

		var extension time.Duration
		for result := range results {
			if result.Reply != nil {
				return result.Reply, nil
			}
			extension = max(extension, result.Extension)
		}
		request.Timeout, request.Elapsed = extension, time.Since(startTime)
	}
	return nil, ctx.Err()
}

// measureRoundTrip returns the current round-trip time of socket, or zero if that is unknown.
func measureRoundTrip(socket *transport.Socket) time.Duration {
	if socket == nil {
		return 0
	}
	info, err := transport.ReadTCPInfo(socket.TCPConn)
	if err != nil {
		return 0
	}
	return time.Duration(info.Rtt) * time.Microsecond
}

// probeLocalSession probes the leader if its session is on this node.
func (s *Service) probeLocalSession(ctx context.Context, request probeRequest) (probeResult, error) {
	current, found := s.sessions.Load(request.Leader)
	if !found {
		return probeResult{}, nil
	}

	probeContext, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	if reply, err := current.(*session).sendProbe(probeContext, request); err == nil || ctx.Err() != nil {
		return probeResult{Reply: &reply}, err
	}
	return probeResult{Extension: s.getDownloadActivity(request.Leader).abortIfSilent(request.Elapsed + request.Timeout)}, nil
}

// downloadActivity describes one robot's download requests. It is safe for concurrent use.
type downloadActivity struct {
	mutex sync.Mutex
	// requestTimes has the arrival times of the latest requests, newest first.
	requestTimes [1 + maxLateRequestCount]time.Time
	// sockets is the set of the open *transport.Socket values that carried a request.
	sockets sync.Map
}

// getDownloadActivity returns an entry that is deleted once it is too old to affect a probe.
func (s *Service) getDownloadActivity(robot robotID) *downloadActivity {
	activity, isLoaded := s.downloads.LoadOrStore(robot, &downloadActivity{})
	if !isLoaded {
		s.pruneWhenIdle(robot, activity.(*downloadActivity))
	}
	return activity.(*downloadActivity)
}

func (s *Service) pruneWhenIdle(robot robotID, activity *downloadActivity) {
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
