package edge

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/lease"
)

// testQueue is a checkQueue whose rounds the test answers. The lease of each site has its name as its key, and is at epoch 2.
type testQueue struct {
	*checkQueue
	t      *testing.T
	rounds chan testRound
}

type testRound struct {
	checks  []check
	results chan []checkResult
}

func startTestQueue(t *testing.T) testQueue {
	q := testQueue{t: t, rounds: make(chan testRound, 4*maxRoundCount)}
	q.checkQueue = newCheckQueue(func(_ context.Context, checks []check) ([]checkResult, error) {
		round := testRound{checks: checks, results: make(chan []checkResult)}
		q.rounds <- round
		select {
		case results := <-round.results:
			return results, nil
		case <-t.Context().Done():
			return nil, t.Context().Err()
		}
	}, lease.NewSender(func(string) (lease.Summary, error) { return lease.Summary{Epoch: 2}, nil }))
	go q.runRounds(t.Context())
	return q
}

// startCredit returns a channel that receives the outcome of a successful check.
func (q testQueue) startCredit(site string, epoch uint64) <-chan checkOutcome {
	outcomes := make(chan checkOutcome, 1)
	go func() {
		if outcome, err := q.runCheck(q.t.Context(), &credential{authorization: site}, check{IsCredit: true, Epoch: epoch}); err == nil {
			outcomes <- outcome
		}
	}()
	return outcomes
}

func (q testQueue) takeRound() testRound {
	time.Sleep(maxRoundDelay)
	synctest.Wait()
	require.Len(q.t, q.rounds, 1)
	return <-q.rounds
}

func TestWriteAndUnansweredRoundDelayNoOtherCredit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		q := startTestQueue(t)
		q.startCredit("unanswered", 2)
		q.takeRound()

		moved := q.startCredit("moved", 2)
		first := q.takeRound()
		require.True(t, first.checks[0].IsDeferrable)
		first.results <- []checkResult{{IsDeferred: true}}
		write := q.takeRound()
		require.Equal(t, []check{{Authorization: "moved", IsCredit: true, Epoch: 2}}, write.checks)

		other := q.startCredit("other", 2)
		q.takeRound().results <- []checkResult{{LeaseKey: "other"}}
		require.NotNil(t, (<-other).sentLog)
		require.Empty(t, moved)
		write.results <- []checkResult{{LeaseKey: "moved"}}
		require.Equal(t, "moved", (<-moved).LeaseKey)
	})
}

func TestSteadyCreditsShareRounds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const creditCount, interval = 2000, 100 * time.Microsecond
		q, roundCount := startTestQueue(t), 0
		for range creditCount {
			q.startCredit("site", 2)
			time.Sleep(interval)
			for synctest.Wait(); len(q.rounds) > 0; roundCount++ {
				round := <-q.rounds
				round.results <- make([]checkResult, len(round.checks))
			}
		}
		require.InDelta(t, int(creditCount*interval/maxRoundDelay), roundCount, 3)
	})
}

func TestPruningWaitsForAnEarlierRoundAndDelaysNoLaterOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		q := startTestQueue(t)
		formerLog := q.sender.GetSentLog("site", 1)
		delayed := q.startCredit("site", 1)
		delayedRound := q.takeRound()
		time.Sleep(time.Hour) // The pruning is due.

		other := q.startCredit("other", 2)
		q.takeRound().results <- []checkResult{{}}
		<-other
		delayedRound.results <- []checkResult{{LeaseKey: "site"}}
		require.Same(t, formerLog, (<-delayed).sentLog)

		time.Sleep(time.Hour)
		require.True(t, protocol.HasCode(formerLog.RecordSent(object.Digest{}, nil), protocol.CodeStaleEpoch), "the log must have been pruned")
	})
}
