package lease

import (
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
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
	pathTimeout := min(max(MeasureRoundTrip(transport.GetSocket(ctx)), access.GetPrincipal(ctx).Edge.RoundTrip)*3/2, maxProbeTimeout)
	request := probeRequest{
		Leader: leader, Challengers: append([]string{challenger}, challenge.Peers...), ChallengerAddresses: challenge.Addresses,
		Timeout: max(minProbeTimeout, pathTimeout),
	}
	if pathTimeout > idleProbeTimeout { // A full queue also drops packets.
		request.Timeout *= congestedTimeoutFactor
	}

	for startTime, limit := time.Now(), max(maxProbeTimeout, request.Timeout); request.Timeout > 0 && time.Since(startTime) < limit; {
		results, err := callNodes(ctx, s, nil, probeRoute, request, request.Timeout+nodeTimeout)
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

// MeasureRoundTrip returns the current round-trip time of socket, or zero if that is unknown.
func MeasureRoundTrip(socket *transport.Socket) time.Duration {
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
	silence := silenceRequest{Leader: request.Leader, ProbeDuration: request.Elapsed + request.Timeout}
	return probeResult{Extension: s.extendProbe(ctx, current.(*session).caller, silence)}, nil
}

// extendProbe asks the process that holds the connections of leader for the result of downloadActivity.abortIfSilent.
func (s *Service) extendProbe(ctx context.Context, leader access.Principal, request silenceRequest) time.Duration {
	activity := s.sender.getDownloadActivity(request.Leader)
	if leader.HasEdge() && activity.getRemainingTimeout() <= 0 {
		if extension, err := s.callEdgeIfSilent(ctx, leader.Edge.Name, request); err == nil {
			return extension
		}
	}
	return activity.abortIfSilent(request.ProbeDuration)
}
