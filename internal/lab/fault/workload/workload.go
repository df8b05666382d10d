// Package workload drives a registry and robots as their clients do, and records every request and response
// in a history. It injects no faults and needs only addresses, so it also works across real machines.
package workload

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// RecoveryTimeout bounds everything that must succeed once faults have ended.
	RecoveryTimeout = 2 * time.Minute
	// commandTimeout bounds one attempt of a command.
	commandTimeout = 40 * time.Second
	retryInterval  = 200 * time.Millisecond
	zipfExponent   = 1.3
)

// ErrInterrupted marks the error of a client that a fault stopped.
var ErrInterrupted = errors.New("the client was interrupted")

// NewRandom returns the generator of one named worker, so that its draws depend on no other worker.
func NewRandom(seed uint64, name string) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d/%s", seed, name))))
}

// DrawDuration returns a uniformly distributed duration below limit.
func DrawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func drawZipfIndex(random *rand.Rand, count int) int {
	return int(rand.NewZipf(random, zipfExponent, 1, uint64(count-1)).Uint64())
}

// RepeatUntilDone calls step, after a random delay below maxDelay each time, until load ends or step fails.
// The end of load does not cancel a running step.
func RepeatUntilDone(load context.Context, random *rand.Rand, maxDelay time.Duration, step func() error) error {
	for notify.Sleep(load, DrawDuration(random, maxDelay)) == nil && load.Err() == nil {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// recordCall runs call, which stores its response in the operation, and returns the recorded operation.
func recordCall(recorder *history.Recorder, operation history.Operation, call func(*history.Operation) error) history.Operation {
	operation = measureCall(operation, call)
	recorder.RecordOperation(operation)
	return operation
}

// measureCall runs call, and sets the interval and the outcome of operation.
func measureCall(operation history.Operation, call func(*history.Operation) error) history.Operation {
	operation.Start = time.Now()
	err := call(&operation)
	operation.End = time.Now()
	if operation.Outcome = classifyError(err); err != nil {
		operation.Error = err.Error()
	}
	return operation
}

func classifyError(err error) history.Outcome {
	commandError, isCommand := errors.AsType[*testbed.CommandError](err)
	switch {
	case err == nil:
		return history.OutcomeOK
	case errors.Is(err, ErrInterrupted), errors.Is(err, context.Canceled), errors.Is(err, ErrViolation):
		return history.OutcomeInterrupted
	case errors.Is(err, context.DeadlineExceeded):
		return history.OutcomeFailed
	case protocol.HasCode(err, protocol.CodeNotFound), isCommand && isAbsenceReport(commandError),
		strings.Contains(err.Error(), "MANIFEST_BLOB_UNKNOWN"):
		return history.OutcomeNotFound
	case protocol.HasCode(err, protocol.CodeConflict), protocol.HasCode(err, protocol.CodeStaleEpoch):
		return history.OutcomeConflict
	default:
		return history.OutcomeFailed
	}
}

func isAbsenceReport(failure *testbed.CommandError) bool {
	return failure.Arguments[0] == "pull" && strings.HasSuffix(failure.Stderr, "not found")
}

// ErrViolation aborts a run after the failure of an operation that must succeed. The history has the details.
var ErrViolation = errors.New("a required operation failed")

func requireSuccess(operation history.Operation) error {
	if operation.Outcome != history.OutcomeOK {
		return fmt.Errorf("%w: %s by %s: %s", ErrViolation, operation.Kind, operation.Client, operation.Error)
	}
	return nil
}

// getFailure returns the error of an operation that may be repeated.
func getFailure(operation history.Operation) error {
	if operation.Outcome != history.OutcomeOK {
		return errors.New(operation.Error)
	}
	return nil
}

// RecordWait repeats check until it succeeds, and records that as operation. It fails after RecoveryTimeout.
func RecordWait(ctx context.Context, recorder *history.Recorder, operation history.Operation, check func(context.Context) error) error {
	return requireSuccess(recordCall(recorder, operation, func(*history.Operation) error { return waitForRecovery(ctx, check) }))
}

func waitForRecovery(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, RecoveryTimeout)
	defer cancel()
	return testbed.WaitUntil(ctx, retryInterval, func() error {
		ctx, cancel := context.WithTimeout(ctx, commandTimeout)
		defer cancel()
		return check(ctx)
	})
}
