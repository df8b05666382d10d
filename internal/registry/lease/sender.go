package lease

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// Summary is the part of a Record by which a Sender prunes its logs. It may be stale.
type Summary struct {
	Epoch uint64          `cbor:"1,keyasint,omitempty"`
	Plans []object.Digest `cbor:"2,keyasint,omitempty"`
}

// Sender is what a takeover needs from a process that holds sites' connections, on a core node or an edge: what it has
// sent, and when each robot last made a request. It is safe for concurrent use.
type Sender struct {
	processID  ProcessID
	getSummary func(key string) (Summary, error)
	// downloads maps a robotID to the *downloadActivity of its recent requests to this process.
	downloads sync.Map

	// suspensions is the set of the channels that the running results of SuspendPruning close.
	suspensions sync.Map
	sentMutex   sync.Mutex
	sentLogs    map[leaseEpoch]*SentLog
}

// NewSender returns a Sender with a new ProcessID. getSummary describes the lease with the given key.
func NewSender(getSummary func(key string) (Summary, error)) *Sender {
	return &Sender{processID: ProcessID(rand.Uint64()), getSummary: getSummary, sentLogs: map[leaseEpoch]*SentLog{}}
}

// GetProcessID returns the value by which Record.Senders lists s.
func (s *Sender) GetProcessID() ProcessID { return s.processID }

// RegisterRoutes serves the requests of a core node that runs a takeover.
func (s *Sender) RegisterRoutes(router *access.Router) {
	access.Register(router, closeRoute, s.closeLocalEpoch)
	access.Register(router, silenceRoute, func(_ context.Context, request silenceRequest) (time.Duration, error) {
		return s.getDownloadActivity(request.Leader).abortIfSilent(request.ProbeDuration), nil
	})
}

// SuspendPruning keeps the logs of the epochs that are current until resume is called. An edge holds it from the start of a check until its calls of
// GetSentLog: a delayed result would otherwise open a new log for an epoch that was closed meanwhile.
func (s *Sender) SuspendPruning() (resume func()) {
	resumed := make(chan struct{})
	s.suspensions.Store(resumed, true)
	return func() {
		s.suspensions.Delete(resumed)
		close(resumed)
	}
}

// waitForSuspensions waits for those that began before the call, and delays no later one. A check that begins after a
// Summary was read cannot succeed for an earlier epoch.
func (s *Sender) waitForSuspensions() {
	var running []chan struct{}
	for resumed := range s.suspensions.Range {
		running = append(running, resumed.(chan struct{}))
	}
	for _, resumed := range running {
		<-resumed
	}
}

// GetSentLog returns the log of one epoch of the lease with the given key.
func (s *Sender) GetSentLog(key string, epoch uint64) *SentLog {
	id := leaseEpoch{key, epoch}
	s.sentMutex.Lock()
	defer s.sentMutex.Unlock()

	log := s.sentLogs[id]
	if log == nil {
		log = &SentLog{sent: SentSegments{}}
		s.sentLogs[id] = log
		time.AfterFunc(sentLogIdleTimeout, func() { s.pruneSentLog(id, log) })
	}
	log.useTime = time.Now()
	return log
}

// pruneSentLog deletes the plans that the lease does not record, and then the log once it is empty and idle. A leader
// requests at most one window of a plan without a record.
func (s *Sender) pruneSentLog(id leaseEpoch, log *SentLog) {
	record, err := s.getSummary(id.Key)
	if err != nil {
		time.AfterFunc(sentLogIdleTimeout, func() { s.pruneSentLog(id, log) })
		return
	}
	s.waitForSuspensions()
	s.sentMutex.Lock()
	defer s.sentMutex.Unlock()
	log.mutex.Lock()
	defer log.mutex.Unlock()

	maps.DeleteFunc(log.sent, func(planID object.Digest, _ protocol.SegmentSet) bool {
		return record.Epoch > id.Epoch || (!slices.Contains(record.Plans, planID) && log.olderPlans[planID])
	})
	log.olderPlans = map[object.Digest]bool{}
	for planID := range log.sent {
		log.olderPlans[planID] = true
	}

	if len(log.sent) == 0 && time.Since(log.useTime) >= sentLogIdleTimeout {
		log.isClosed = true
		delete(s.sentLogs, id)
		return
	}
	time.AfterFunc(sentLogIdleTimeout, func() { s.pruneSentLog(id, log) })
}

func (s *Sender) closeLocalEpoch(_ context.Context, id leaseEpoch) (closeResult, error) {
	log := s.GetSentLog(id.Key, id.Epoch)
	log.mutex.Lock()
	defer log.mutex.Unlock()

	log.isClosed = true
	return closeResult{Process: s.processID, Sent: maps.Clone(log.sent)}, nil
}
