package lease

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

const (
	// closeTimeout is how long a takeover waits for a sender. Without its answer, the site may have to wait for a holder.
	closeTimeout = time.Second
	// sentLogIdleTimeout is how long a log without requests keeps what its lease does not record.
	sentLogIdleTimeout = time.Minute
	// maxSentBoundaries and protocol.MaxTransfers bound a log. A leader's requests are a few runs of a few plans.
	maxSentBoundaries = 1024
)

// closeRoute makes a node stop sending for an epoch, and returns what it has sent. Reading without closing would
// let the old leader receive another window.
var closeRoute = protocol.NewRoute[leaseEpoch, closeResult]("node/close-epoch", protocol.ScopeNode)

type leaseEpoch struct {
	Key   string `cbor:"1,keyasint"`
	Epoch uint64 `cbor:"2,keyasint"`
}

type closeResult struct {
	Process ProcessID    `cbor:"1,keyasint"`
	Sent    SentSegments `cbor:"2,keyasint,omitempty"`
}

// SentLog lists the segments that this process has sent for one epoch of a lease. It is safe for concurrent use. A
// nil SentLog, that of a caller without a lease, records nothing.
type SentLog struct {
	mutex    sync.Mutex
	sent     SentSegments
	isClosed bool
	// olderPlans were in sent at the previous pruning. Sender.sentMutex guards it and useTime.
	olderPlans map[object.Digest]bool
	useTime    time.Time
}

// BeginRead is CheckEpoch for a request of segments. The caller passes each one to RecordSent before it sends it.
func (s *Service) BeginRead(ctx context.Context, epoch uint64) (*SentLog, error) {
	caller := access.GetPrincipal(ctx)
	if err := s.CheckEpoch(ctx, epoch); err != nil || caller.Scope != protocol.ScopeSite {
		return nil, err
	}
	key := s.findLeaseKey(caller, epoch)
	return s.sender.GetSentLog(key, epoch), s.RecordSender(ctx, key, epoch)
}

// findLeaseKey returns the key of the lease that caller holds at epoch, if it holds one.
func (s *Service) findLeaseKey(caller access.Principal, epoch uint64) string {
	return getLeaseKey(caller, !s.mirror.Get(getLeaseKey(caller, false)).Value.IsHeldBy(caller.Robot, epoch))
}

func (s *Service) isSenderRecorded(caller access.Principal, key string, epoch uint64) bool {
	record := s.mirror.Get(key).Value
	return record.IsHeldBy(caller.Robot, epoch) && slices.Contains(record.Senders, s.getSendingProcess(caller))
}

// RecordSender adds the process that holds the connection of the caller of ctx to the senders of its lease at epoch.
func (s *Service) RecordSender(ctx context.Context, key string, epoch uint64) error {
	caller := access.GetPrincipal(ctx)
	if s.isSenderRecorded(caller, key, epoch) {
		return nil
	}

	record, err := s.updater.Update(ctx, key, func(current Record) Record {
		if current.IsHeldBy(caller.Robot, epoch) {
			return current.AddSender(s.getSendingProcess(caller)).AddEdge(caller.Edge.Name)
		}
		return current
	})
	if err == nil && !record.IsHeldBy(caller.Robot, epoch) {
		err = newStaleEpochError(caller, epoch, record)
	}
	return err
}

// RecordSent adds segments of a plan. It fails with protocol.CodeStaleEpoch once a takeover has begun.
func (l *SentLog) RecordSent(planID object.Digest, segments protocol.SegmentSet) error {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()

	if l.isClosed {
		return protocol.Errorf(protocol.CodeStaleEpoch, "another robot is taking the site lease")
	}
	if _, isKnown := l.sent[planID]; !isKnown && len(l.sent) >= 4*protocol.MaxTransfers {
		return protocol.Errorf(protocol.CodeOverloaded, "the site has requested segments of %d plans within %s", len(l.sent), sentLogIdleTimeout)
	}

	sent := l.sent[planID].Union(segments)
	if len(sent) > maxSentBoundaries {
		sent = protocol.NewFullSegmentSet()
	}
	l.sent[planID] = sent
	return nil
}

// closeEpoch stops the senders of a lease, and returns the answers that arrive in time.
func (s *Service) closeEpoch(ctx context.Context, key string, record Record) (map[ProcessID]SentSegments, error) {
	closed := map[ProcessID]SentSegments{}
	if !record.HasRunningTransfer() {
		return closed, nil
	}

	results, err := callNodes(ctx, s, record.Edges, closeRoute, leaseEpoch{key, record.Epoch}, closeTimeout)
	for result := range results {
		closed[result.Process] = result.Sent
		if !slices.ContainsFunc(record.Senders, func(sender ProcessID) bool { _, found := closed[sender]; return !found }) {
			break
		}
	}
	return closed, err
}
