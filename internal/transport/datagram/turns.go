package datagram

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minTurnsPerCore channels send at once even if other work fills the cores.
	minTurnsPerCore = 128
	// A worker that finds due wakeups for maxBusyTime in a row is overloaded. A late wakeup alone shows no overload: the
	// host of a virtual machine also delays an idle one.
	maxBusyTime = burstPhaseCount * burstStep
	// In each regulationInterval, the limit on turns changes by one of these factors. It stays above minLimitFraction of
	// the running turns, which end only slowly.
	regulationInterval                             = burstStep
	limitIncrease, limitDecrease, minLimitFraction = 1.015, 0.97, 0.8

	// The first quantum of a transfer covers a small update. Later ones are larger, because the start of a turn costs probes,
	// and because a client of release 4 takes a low rate for throttled UDP unless it has pauses of 10 s.
	firstQuantumBytes, quantumBytes, maxQuantumDuration = 256 << 10, 2 << 20, 20 * time.Second
	// A transfer is new after newTransferDelay without content. It precedes the quanta of the last newTransferAdvance.
	newTransferDelay, newTransferAdvance = 3 * time.Second, time.Minute
)

// turnQueue limits the number of channels that send content at once to what the node's cores can pace. Each of them
// gets the whole rate of its link, at the cost for each byte that it has on an idle node. A channel holds a turn only
// while it can send, so a silent client delays no other. See journal/edge-overload.md. It is safe for concurrent use.
type turnQueue struct {
	waitForIdleCore func() error
	minLimit        float64
	// hasBusyWorker reports an overloaded worker since the last regulation.
	hasBusyWorker atomic.Bool

	// mutex is taken after that of a Channel.
	mutex        sync.Mutex
	waiting      channelHeap
	runningCount int
	limit        float64
	isRegulating bool
}

func newTurnQueue(coreCount int, waitForIdleCore func() error) *turnQueue {
	minLimit := float64(coreCount * minTurnsPerCore)
	return &turnQueue{waitForIdleCore: waitForIdleCore, minLimit: minLimit, limit: minLimit}
}

func (q *turnQueue) recordBusyTime(busyTime time.Duration) {
	if busyTime > maxBusyTime {
		q.hasBusyWorker.Store(true)
	}
}

// requestTurn reports whether the turn starts now. Otherwise q calls channel.startTurn, in the order of rank.
// endTurn must follow in both cases.
func (q *turnQueue) requestTurn(channel *Channel, rank time.Duration) (isStarted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isStarted = len(q.waiting) == 0 && float64(q.runningCount) < q.limit; isStarted {
		q.runningCount++
	} else {
		q.waiting.addChannel(channel, rank)
	}
	if !q.isRegulating && q.needsRegulationLocked() {
		q.isRegulating = true
		go q.regulateTurns()
	}
	return isStarted
}

func (q *turnQueue) endTurn() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.runningCount--
}

func (q *turnQueue) needsRegulationLocked() bool {
	return len(q.waiting) > 0 || float64(q.runningCount) > q.minLimit
}

// regulateTurns alternates between a sleep and a wait for an idle core. The node is overloaded if that wait takes longer,
// so a pause of the whole process, which prolongs both, is tolerated.
func (q *turnQueue) regulateTurns() {
	q.hasBusyWorker.Store(false)
	for isNeeded := true; isNeeded; {
		sleepTime := time.Now()
		time.Sleep(regulationInterval)
		wakeTime := time.Now()
		_ = q.waitForIdleCore() // It fails only once the node closes.
		isOverloaded := q.hasBusyWorker.Swap(false) || time.Since(wakeTime) > wakeTime.Sub(sleepTime)

		var started []*Channel
		started, isNeeded = q.updateLimit(isOverloaded)
		for _, channel := range started {
			channel.startTurn()
		}
	}
}

// updateLimit returns the channels whose turns start, and whether regulation must continue.
func (q *turnQueue) updateLimit(isOverloaded bool) (started []*Channel, isNeeded bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	runningCount := float64(q.runningCount)
	if isOverloaded {
		q.limit = max(min(q.limit, runningCount+float64(len(q.waiting)))*limitDecrease, min(q.limit, minLimitFraction*runningCount), q.minLimit)
	} else if runningCount+float64(len(q.waiting)) > minLimitFraction*q.limit {
		q.limit *= limitIncrease
	}
	for ; len(q.waiting) > 0 && float64(q.runningCount) < q.limit; q.runningCount++ {
		started = append(started, q.waiting.takeFirst().channel)
	}
	q.isRegulating = q.needsRegulationLocked()
	return started, q.isRegulating
}

// quantum is what a channel may send, in one turn or several, before it yields to those that have waited longer.
// The zero value precedes the first transfer.
type quantum struct {
	// rank is the start of the previous quantum, so a slow link, which needs longer for each, waits less.
	rank           time.Duration
	remainingBytes int
	// startTime is zero until the first turn. contentTime is the end of the latest one.
	startTime, contentTime time.Duration
}

func (q *quantum) isSpent(now time.Duration) bool {
	return q.remainingBytes <= 0 || (q.startTime != 0 && now-q.startTime > maxQuantumDuration)
}

// selectRank returns the rank of the next turn.
func (q *quantum) selectRank(now time.Duration) time.Duration {
	switch {
	case q.contentTime == 0 || now-q.contentTime > newTransferDelay:
		*q = quantum{rank: now - newTransferAdvance, remainingBytes: firstQuantumBytes}
	case q.isSpent(now):
		*q = quantum{rank: q.startTime, remainingBytes: quantumBytes}
	}
	return q.rank
}
