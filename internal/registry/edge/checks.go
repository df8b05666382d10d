package edge

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/lease"
)

const (
	// roundTimeout applies to a core node that answers its polls but not a check.
	roundTimeout = 10 * time.Second
	// maxRoundCount rounds of one kind run at once. At 100 ms each, they carry 80,000 credits a second.
	maxRoundCount = 16
	// The start of a round that is not full is followed by a pause of roundDelayPerCheck for each check, up to maxRoundDelay. An
	// idle edge then delays no check, and a busy one causes at most 100 linearizable reads a second.
	roundDelayPerCheck, maxRoundDelay = time.Millisecond, 10 * time.Millisecond
)

// credential is the Authorization header of a request, which a datagram channel keeps.
type credential struct {
	authorization string
	// checkTime is the start of the latest successful check, or nil.
	checkTime atomic.Pointer[time.Time]
}

type credentialKey struct{}

// getCredential takes the context of a request of Service.ServeHTTP.
func getCredential(ctx context.Context) *credential { return ctx.Value(credentialKey{}).(*credential) }

// checkQueue sends checks to core nodes in concurrent rounds. A check joins only a round that starts after its
// arrival, and no result is reused, so an edge that is paused or cut off serves no later credit of a former leader.
// lease/edge_model_test.go has the model. It is safe for concurrent use.
type checkQueue struct {
	sender *lease.Sender
	// sendRound returns one result for each check.
	sendRound func(context.Context, []check) ([]checkResult, error)
	// pending has the new checks, and deferred those that need a write. They have separate rounds.
	pending, deferred chan pendingCheck
}

type pendingCheck struct {
	check check
	// outcome has capacity 1.
	outcome chan checkOutcome
}

type checkOutcome struct {
	checkResult
	// sentLog is that of LeaseKey, or nil.
	sentLog *lease.SentLog
}

func newCheckQueue(sendRound func(context.Context, []check) ([]checkResult, error), sender *lease.Sender) *checkQueue {
	return &checkQueue{sendRound: sendRound, sender: sender, pending: make(chan pendingCheck, maxChecksPerRound), deferred: make(chan pendingCheck, maxChecksPerRound)}
}

// runCheck returns the result of request for the holder of current, or the refusal as an error.
func (q *checkQueue) runCheck(ctx context.Context, current *credential, request check) (checkOutcome, error) {
	request.Authorization, request.IsDeferrable = current.authorization, request.IsCredit
	startTime := time.Now()
	outcome, err := waitForOutcome(ctx, q.pending, request)
	if err == nil && outcome.IsDeferred {
		request.IsDeferrable = false
		outcome, err = waitForOutcome(ctx, q.deferred, request)
	}
	if err == nil {
		current.checkTime.Store(&startTime)
	}
	return outcome, err
}

func waitForOutcome(ctx context.Context, queue chan<- pendingCheck, request check) (checkOutcome, error) {
	pending := pendingCheck{check: request, outcome: make(chan checkOutcome, 1)}
	select {
	case queue <- pending:
	case <-ctx.Done():
		return checkOutcome{}, context.Cause(ctx)
	}

	select {
	case outcome := <-pending.outcome:
		if outcome.Refusal != nil {
			return checkOutcome{}, outcome.Refusal
		}
		return outcome, nil
	case <-ctx.Done():
		return checkOutcome{}, context.Cause(ctx)
	}
}

// runRounds returns when ctx and all rounds have ended.
func (q *checkQueue) runRounds(ctx context.Context) {
	var running sync.WaitGroup
	running.Go(func() { q.serveQueue(ctx, q.deferred) })
	q.serveQueue(ctx, q.pending)
	running.Wait()
}

func (q *checkQueue) serveQueue(ctx context.Context, queue <-chan pendingCheck) {
	var running sync.WaitGroup
	defer running.Wait()
	for slots := make(chan struct{}, maxRoundCount); ; {
		slots <- struct{}{} // Every round ends with ctx.
		select {
		case first := <-queue:
			round := []pendingCheck{first}
			for len(queue) > 0 && len(round) < maxChecksPerRound {
				round = append(round, <-queue)
			}
			running.Go(func() {
				q.runRound(ctx, round)
				<-slots
			})
			if len(round) < maxChecksPerRound {
				_ = notify.Sleep(ctx, min(time.Duration(len(round))*roundDelayPerCheck, maxRoundDelay)) // The next iteration returns if ctx has ended.
			}
		case <-ctx.Done():
			return
		}
	}
}

func (q *checkQueue) runRound(ctx context.Context, round []pendingCheck) {
	defer q.sender.SuspendPruning()()
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	checks := make([]check, len(round))
	for index, pending := range round {
		checks[index] = pending.check
	}
	results, err := q.sendRound(ctx, checks)

	for index, pending := range round {
		var outcome checkOutcome
		if err != nil { // The cause is not the client's, so it must try another endpoint.
			outcome.Refusal = &protocol.Error{Code: protocol.CodeUnavailable, Message: err.Error()}
		} else if outcome.checkResult = results[index]; outcome.LeaseKey != "" {
			outcome.sentLog = q.sender.GetSentLog(outcome.LeaseKey, pending.check.Epoch)
		}
		pending.outcome <- outcome
	}
}

// sendRound prefers the node with the fewest running rounds, so one that is paused or cut off delays few checks until it counts as failed.
func (s *coreSet) sendRound(ctx context.Context, checks []check) (results []checkResult, err error) {
	ranked := s.rankUpstreamsByLoad(s.config.NodeName, func(core *upstream) int64 { return core.roundCount.Load() })
	err = s.tryRankedUpstreams(ctx, ranked, func(core *upstream) (err error) {
		core.roundCount.Add(1)
		defer core.roundCount.Add(-1)
		results, err = callUpstream(ctx, core, checkCallers, checks)
		return err
	})
	if err == nil && len(results) != len(checks) {
		err = protocol.Errorf(protocol.CodeInternal, "expected %d results of checks, actual count %d", len(checks), len(results))
	}
	return results, err
}
