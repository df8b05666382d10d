package edge

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/lease"
)

// roundTimeout applies to a core node that answers its polls but not a check.
const roundTimeout = 10 * time.Second

// credential is the Authorization header of a request, which a datagram channel keeps.
type credential struct {
	authorization string
	// checkTime is the start of the latest successful check, or nil.
	checkTime atomic.Pointer[time.Time]
}

type credentialKey struct{}

// getCredential takes the context of a request of Service.ServeHTTP.
func getCredential(ctx context.Context) *credential { return ctx.Value(credentialKey{}).(*credential) }

// checkQueue sends checks to a core node in rounds, one at a time. A check joins only a round that starts after its
// arrival, and no result is reused, so an edge that is paused or cut off serves no later credit of a former leader.
// lease/edge_model_test.go has the model. It is safe for concurrent use.
type checkQueue struct {
	cores   *coreSet
	sender  *lease.Sender
	pending chan pendingCheck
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

func newCheckQueue(cores *coreSet, sender *lease.Sender) *checkQueue {
	return &checkQueue{cores: cores, sender: sender, pending: make(chan pendingCheck, maxChecksPerRound)}
}

// runCheck returns the result of request for the holder of current, or the refusal as an error.
func (q *checkQueue) runCheck(ctx context.Context, current *credential, request check) (checkOutcome, error) {
	request.Authorization = current.authorization
	startTime, pending := time.Now(), pendingCheck{check: request, outcome: make(chan checkOutcome, 1)}
	select {
	case q.pending <- pending:
	case <-ctx.Done():
		return checkOutcome{}, context.Cause(ctx)
	}

	select {
	case outcome := <-pending.outcome:
		if outcome.Refusal != nil {
			return checkOutcome{}, outcome.Refusal
		}
		current.checkTime.Store(&startTime)
		return outcome, nil
	case <-ctx.Done():
		return checkOutcome{}, context.Cause(ctx)
	}
}

func (q *checkQueue) runRounds(ctx context.Context) {
	for {
		select {
		case first := <-q.pending:
			round := []pendingCheck{first}
			for len(q.pending) > 0 && len(round) < maxChecksPerRound {
				round = append(round, <-q.pending)
			}
			q.runRound(ctx, round)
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
	results, err := callCore(ctx, q.cores, q.cores.config.NodeName, checkCallers, checks)
	if err == nil && len(results) != len(checks) {
		err = protocol.Errorf(protocol.CodeInternal, "expected %d results of checks, actual count %d", len(checks), len(results))
	}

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
