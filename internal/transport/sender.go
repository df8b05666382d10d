package transport

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// MinUplinkRoundTrip separates uplinks from local networks, which need no pacing.
const MinUplinkRoundTrip = 100 * time.Millisecond

// ParallelHeader on a response asks a client behind an uplink to use several connections, because the congestion
// control of the registry, or of a proxy in front of it, may take random loss for congestion.
const ParallelHeader = "Wisp-Parallel"

// IsUplink reports whether connection has the round-trip time of a cellular or satellite link.
func IsUplink(connection *net.TCPConn) bool {
	return ReadMinRoundTrip(connection) >= MinUplinkRoundTrip
}

// withParallelHeader sets ParallelHeader on the responses that precede a download, unless it will cross an uplink
// under BBR.
func withParallelHeader(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch socket := GetSocket(request.Context()); request.URL.Path {
		case protocol.OpenSession.Path, protocol.CreatePlan.Path, protocol.StreamSegments.Path:
			if socket != nil && !socket.isNodeBusy() && (!IsUplink(socket.TCPConn) || !hasBBR(socket.TCPConn)) {
				writer.Header().Set(ParallelHeader, "1")
			}
		}
		next.ServeHTTP(writer, request)
	})
}

// PacerSet holds the pacer of each uplink that has an open download connection. The zero value is ready.
type PacerSet struct {
	mutex    sync.Mutex
	byUplink map[string]*pacer
	bySocket map[*net.TCPConn]*pacer
}

// NewSender returns the Sender for the request that ctx belongs to. All robots of a site share one uplink. A client
// without a site has its own. wake, of capacity 1, receives a value when RequestTurn should be called again.
func (s *PacerSet) NewSender(ctx context.Context, site string, hint protocol.LinkHint, wake chan<- struct{}) *Sender {
	socket := GetSocket(ctx)
	if socket == nil {
		return nil
	}
	if socket.beginDownload(); !IsUplink(socket.TCPConn) {
		return nil
	}
	if site == "" {
		site = "/" + strconv.FormatUint(hint.GroupID, 10) // The name of a site has no slash.
	}
	lifetime, _ := GetConnectionLifetime(ctx) // A request that has a Socket has a lifetime.
	return &Sender{pacer: s.getPacer(lifetime, socket, site, hint), socket: socket, groupID: hint.GroupID, wake: wake}
}

// getPacer assigns socket to the pacer of uplinkID until lifetime ends, unless it has one.
func (s *PacerSet) getPacer(lifetime context.Context, socket *Socket, uplinkID string, hint protocol.LinkHint) *pacer {
	connection := socket.TCPConn
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if existing := s.bySocket[connection]; existing != nil {
		return existing
	}
	if s.byUplink == nil {
		s.byUplink, s.bySocket = map[string]*pacer{}, map[*net.TCPConn]*pacer{}
	}

	p := s.byUplink[uplinkID]
	if p == nil {
		p = newPacer(float64(hint.ExpectedRate))
	}
	s.byUplink[uplinkID], s.bySocket[connection] = p, p
	p.addSocket(connection, &socket.bursts)

	context.AfterFunc(lifetime, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.bySocket, connection)
		if p.removeSocket(connection) == 0 {
			delete(s.byUplink, uplinkID)
		}
	})
	return p
}

// Rank orders the writes of one client. Priority is that of protocol.CreditFrame.
type Rank struct{ Priority, Sequence uint64 }

// Precedes reports whether r is more urgent than other.
func (r Rank) Precedes(other Rank) bool {
	if r.Priority != other.Priority {
		return r.Priority < other.Priority
	}
	return r.Sequence < other.Sequence
}

// Sender paces the writes of one stream. A nil Sender, that of a local network, admits every write.
type Sender struct {
	pacer   *pacer
	socket  *Socket
	groupID uint64
	wake    chan<- struct{}
	// pacer.mutex guards rank.
	rank Rank
}

// RequestTurn returns zero if the caller must write byteCount bytes now. Otherwise the Sender stays in the uplink's
// queue, and the caller repeats the request after the returned delay or a wakeup, or calls LeaveQueue.
func (s *Sender) RequestTurn(rank Rank, byteCount int) time.Duration {
	if s == nil {
		return 0
	}
	return s.pacer.requestTurn(s, rank, byteCount)
}

// LeaveQueue withdraws the latest RequestTurn, if it is waiting.
func (s *Sender) LeaveQueue() {
	if s != nil {
		s.pacer.mutex.Lock()
		defer s.pacer.mutex.Unlock()
		s.pacer.queue.removeSender(s)
	}
}

// SetRateLimit limits the IP bits per second of the whole uplink. Zero removes the limit.
func (s *Sender) SetRateLimit(bitsPerSecond int64) {
	if s != nil {
		s.pacer.mutex.Lock()
		defer s.pacer.mutex.Unlock()
		s.pacer.rateLimit = float64(bitsPerSecond) / 8 * payloadFraction
	}
}

// GetStriping returns the advice for the Sender's client.
func (s *Sender) GetStriping() protocol.Striping {
	if s == nil {
		return 0
	}
	s.pacer.mutex.Lock()
	defer s.pacer.mutex.Unlock()
	if striping := s.pacer.selectStriping(); striping != protocol.StripingOn || !s.socket.isNodeBusy() {
		return striping
	}
	return 0
}

// turnQueue holds the Senders that wait for one uplink. Clients take turns, and each is served in the order of its ranks.
type turnQueue struct {
	senders []*Sender
	// latestGroupID is the client of the latest turn.
	latestGroupID uint64
}

// selectNext returns the Sender whose turn it is, or nil.
func (q *turnQueue) selectNext() (next *Sender) {
	for _, candidate := range q.senders {
		// The subtraction wraps, so the first client after latestGroupID has the lowest distance.
		distance := candidate.groupID - q.latestGroupID - 1
		if next == nil || distance < next.groupID-q.latestGroupID-1 || (candidate.groupID == next.groupID && candidate.rank.Precedes(next.rank)) {
			next = candidate
		}
	}
	return next
}

func (q *turnQueue) wakeNext() {
	if next := q.selectNext(); next != nil {
		select {
		case next.wake <- struct{}{}:
		default:
		}
	}
}

func (q *turnQueue) addSender(sender *Sender) {
	if !slices.Contains(q.senders, sender) {
		q.senders = append(q.senders, sender)
	}
}

func (q *turnQueue) removeSender(sender *Sender) {
	if index := slices.Index(q.senders, sender); index >= 0 {
		q.senders = slices.Delete(q.senders, index, index+1)
		q.wakeNext()
	}
}
