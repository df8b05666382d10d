package lease

import (
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/transport"
)

// silenceRoute calls downloadActivity.abortIfSilent on the edge that holds a leader's connections.
var silenceRoute = protocol.NewRoute[silenceRequest, time.Duration]("node/abort-if-silent", protocol.ScopeNode)

type silenceRequest struct {
	Leader        robotID       `cbor:"1,keyasint"`
	ProbeDuration time.Duration `cbor:"2,keyasint"`
}

// CheckEdgeRead is CheckEpoch for a caller whose segments an edge sends. That edge keeps the SentLog, under the returned key,
// which is empty for a caller without a lease. It makes no write: unless isSenderRecorded, the edge may send only after RecordSender.
func (s *Service) CheckEdgeRead(ctx context.Context, epoch uint64) (key string, isSenderRecorded bool, err error) {
	caller := access.GetPrincipal(ctx)
	if caller.Scope != protocol.ScopeSite {
		return "", true, nil
	}
	if err := s.checkHolder(ctx, caller, epoch); err != nil {
		return "", false, err
	}
	if err := s.checkPolicy(caller, epoch); err != nil {
		return "", false, err
	}
	key = s.findLeaseKey(caller, epoch)
	return key, s.isSenderRecorded(caller, key, epoch), nil
}

// GetSummary describes the lease with the given key, by this node's possibly stale state.
func (s *Service) GetSummary(key string) Summary {
	record := s.mirror.Get(key).Value
	summary := Summary{Epoch: record.Epoch}
	for _, transfer := range record.Transfers {
		summary.Plans = append(summary.Plans, transfer.Plan)
	}
	return summary
}

// getSendingProcess returns the process that holds the connection of caller.
func (s *Service) getSendingProcess(caller access.Principal) ProcessID {
	if caller.HasEdge() {
		return ProcessID(caller.Edge.ProcessID)
	}
	return s.sender.processID
}

// callEdgeIfSilent leaves half of nodeTimeout for this node's own answer to the probe.
func (s *Service) callEdgeIfSilent(ctx context.Context, edgeName string, request silenceRequest) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout/2)
	defer cancel()
	edge, err := s.config.Metadata.Nodes.Table().Get(ctx, edgeName)
	if err != nil {
		return 0, err
	}
	return silenceRoute.Invoke(ctx, transport.RequirePeer(s.config.Transport, edgeName), edge.Value.Endpoint, request)
}
