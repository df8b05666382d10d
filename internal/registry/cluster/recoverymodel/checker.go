// Package recoverymodel is a model checker for tests. Its own tests have a bounded model of Raft with generations, fences, pairs,
// zones, added nodes and rolled-back disks, with atomic elections and one write. The tests of package cluster have a model of histories and
// forced quorums. The removal of a node from the list is in neither.
package recoverymodel

// An explicit-state checker. It stores 64-bit fingerprints, so a run of n states omits one with a probability of about n*n/2^65.

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	workerCount = 3
	// maxBreadthFirstCount states are searched breadth-first, which gives shortest traces. The rest are searched depth-first.
	maxBreadthFirstCount = 1_000_000
)

// Step names a transition. Format is a fmt template that takes Arguments by explicit index.
type Step struct {
	Format    string
	Arguments [6]int
}

// String implements fmt.Stringer.
func (s Step) String() string {
	var arguments []any
	for _, argument := range s.Arguments {
		arguments = append(arguments, argument)
	}
	return fmt.Sprintf(s.Format+"%[7]s", append(arguments, "")...)
}

// Model is a transition system. Its methods must be safe for concurrent use.
type Model[State any] interface {
	VisitSuccessors(state *State, visit func(Step, *State))
	// FindViolation returns the name of a violated invariant, or "".
	FindViolation(state *State) string
	ComputeFingerprint(state *State) uint64
}

// Result describes one search.
type Result struct {
	StateCount int64
	// IsComplete is false if the search ended at a violation or at its state limit.
	IsComplete bool
	Violation  string
	Trace      []Step
	Duration   time.Duration
}

type search[State any] struct {
	model      Model[State]
	table      []atomic.Uint64
	stateCount atomic.Int64
	isStopped  atomic.Bool
	once       sync.Once
	trace      []Step
}

// insertState reports whether state is new.
func (s *search[State]) insertState(state *State) bool {
	fingerprint := max(s.model.ComputeFingerprint(state), 1)
	for index := fingerprint; ; index++ {
		slot := &s.table[index&uint64(len(s.table)-1)]
		if slot.Load() == 0 && slot.CompareAndSwap(0, fingerprint) {
			if s.stateCount.Add(1) > int64(len(s.table))*3/4 {
				s.isStopped.Store(true)
			}
			return true
		}
		if slot.Load() == fingerprint {
			return false
		}
	}
}

func (s *search[State]) recordViolation(trace []Step) {
	s.once.Do(func() { s.trace = slices.Clone(trace); s.isStopped.Store(true) })
}

func (s *search[State]) searchDepthFirst(state *State, trace []Step) {
	s.model.VisitSuccessors(state, func(step Step, next *State) {
		if s.isStopped.Load() || !s.insertState(next) {
			return
		}
		if s.model.FindViolation(next) != "" {
			s.recordViolation(append(trace, step))
			return
		}
		s.searchDepthFirst(next, append(trace, step))
	})
}

// Check searches every state that is reachable from initial, up to three quarters of 2^tableBits states.
func Check[State any](model Model[State], initial State, tableBits int) Result {
	type record struct {
		state       State
		step        Step
		parentIndex int
	}
	startTime := time.Now()
	s := &search[State]{model: model, table: make([]atomic.Uint64, 1<<tableBits)}
	records := []record{{state: initial}}
	buildTrace := func(index int) []Step {
		trace := make([]Step, 0, 256)
		for ; index > 0; index = records[index].parentIndex {
			trace = append(trace, records[index].step)
		}
		slices.Reverse(trace)
		return trace
	}
	s.insertState(&initial)
	index := 0
	for ; index < len(records) && len(records) < maxBreadthFirstCount && !s.isStopped.Load(); index++ {
		current := records[index].state
		model.VisitSuccessors(&current, func(step Step, next *State) {
			if !s.insertState(next) {
				return
			}
			records = append(records, record{*next, step, index})
			if model.FindViolation(next) != "" {
				s.recordViolation(buildTrace(len(records) - 1))
			}
		})
	}
	var workers sync.WaitGroup
	var nextIndex atomic.Int64
	nextIndex.Store(int64(index))
	for range workerCount {
		workers.Go(func() {
			for index := int(nextIndex.Add(1) - 1); index < len(records) && !s.isStopped.Load(); index = int(nextIndex.Add(1) - 1) {
				s.searchDepthFirst(&records[index].state, buildTrace(index))
			}
		})
	}
	workers.Wait()
	result := Result{StateCount: s.stateCount.Load(), IsComplete: !s.isStopped.Load(), Duration: time.Since(startTime)}
	if s.trace != nil {
		result.Trace = shortenTrace(model, initial, s.trace)
		result.Violation = replayTrace(model, initial, result.Trace)
	}
	return result
}

// replayTrace returns the violation at the end of trace, or "" if there is none or a step is not enabled.
func replayTrace[State any](model Model[State], state State, trace []Step) string {
	for _, expected := range trace {
		current, isEnabled := state, false
		model.VisitSuccessors(&current, func(actual Step, next *State) {
			if actual == expected && !isEnabled {
				state, isEnabled = *next, true
			}
		})
		if !isEnabled {
			return ""
		}
	}
	return model.FindViolation(&state)
}

func shortenTrace[State any](model Model[State], initial State, trace []Step) []Step {
	for index := len(trace) - 1; index >= 0; index-- {
		if shorter := slices.Delete(slices.Clone(trace), index, index+1); replayTrace(model, initial, shorter) != "" {
			return shortenTrace(model, initial, shorter)
		}
	}
	return trace
}
