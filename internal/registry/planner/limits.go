package planner

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/base/telemetry"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// encodingTier is how much of an encoder a job may use. Each attempt that exceeds its bounds or fails on its content lowers it by one.
// So do repeated losses with their nodes. See journal/job-bounds.md.
type encodingTier int

const (
	tierFull encodingTier = iota
	// tierReduced runs alone on its node, without the slowest models.
	tierReduced
	// tierUnexpanded has only plain deltas, whose memory and time are linear in the files and bases as they are stored.
	tierUnexpanded
	// tierPlain reads no base and uses only zstd. It has no time limit, because nothing is cheaper.
	tierPlain
)

// minTimeLimit is the part of every time limit that does not depend on the input.
const minTimeLimit = 2 * time.Minute

// unexpandedTimeDivisor shortens the time limit of tierUnexpanded.
const unexpandedTimeDivisor = 4

// heapGrowthFactor allows for the error of a memory estimate.
const heapGrowthFactor = 3.0 / 2

// maxTimeLimit leaves time for all tiers within jobTimeout.
const maxTimeLimit = jobTimeout * 2 / 5

var (
	errTimeLimit     = errors.New("the time limit is exceeded")
	errMemoryLimit   = errors.New("the memory limit is exceeded")
	errEncoderDefect = errors.New("the encoder fails on this content")
	// errNoSpoolSpace passes a job to the next node.
	errNoSpoolSpace = protocol.Errorf(protocol.CodeUnavailable, "this node has no space for the temporary files of the job")
	// errMemoryInUse returns a job to the queue, because it needs more memory than other jobs leave.
	errMemoryInUse = errors.New("other jobs use the required memory")
)

// boundedTask is a job with the bounds that follow from its input.
type boundedTask struct {
	job   job
	queue *scheduler
	// memory is the estimate for the first two tiers, and the others those for tierUnexpanded and tierPlain.
	memory, unexpandedMemory, plainMemory int64
	timeLimit                             time.Duration
	// lostCount is the number of attempts whose nodes died.
	lostCount int
	// encode calls reserveMemory with its total size before it exceeds the estimate.
	encode func(ctx context.Context, tier encodingTier, reserveMemory func(size int64) error) (jobOutput, error)
}

// computeTimeLimit returns the time limit for size bytes of input.
func computeTimeLimit(size int64, timePerMiB time.Duration) time.Duration {
	return min(minTimeLimit+timePerMiB*time.Duration(size>>20), maxTimeLimit)
}

// runBounded returns the output of the highest tier that stays within the bounds of task.
func (s *Service) runBounded(ctx context.Context, task boundedTask) (jobOutput, error) {
	lostCount, err := s.attempts.countLost(ctx, task.job.Key)
	if err != nil {
		return jobOutput{}, err
	}
	// Most nodes that die with a job do not die of it, and every later site gets the result.
	tier := []encodingTier{tierFull, tierFull, tierFull, tierUnexpanded, tierPlain}[min(lostCount, 4)]
	task.lostCount = lostCount
	if tier > tierFull {
		fallbackCounter.WithLabelValues(fallbackStageJob).Inc()
		s.config.Logger.Warn("job uses a cheaper encoding, because nodes stopped while they ran it", "job", task.job.Key, "count", lostCount)
	}

	for isProvisional := false; ; {
		output, err := s.runTier(ctx, &task, tier)
		task.job.isMovable = false // Another node would repeat the failed attempt.
		switch {
		case errors.Is(err, errMemoryInUse):
			continue
		case errors.Is(err, scratch.ErrTemporaryFile) && !task.job.isLastResort:
			return output, fmt.Errorf("%w: %w", errNoSpoolSpace, err)
		case (errors.Is(err, errMemoryLimit) || errors.Is(err, scratch.ErrTemporaryFile)) && tier < tierPlain:
			tier, isProvisional = max(tier+1, tierUnexpanded), isProvisional || errors.Is(err, scratch.ErrTemporaryFile)
		case errors.Is(err, errTimeLimit) || (errors.Is(err, errEncoderDefect) && tier < tierPlain):
			tier++
		default:
			output.isProvisional = isProvisional
			return output, err
		}
		fallbackCounter.WithLabelValues(fallbackStageJob).Inc()
		s.config.Logger.Warn("job uses a cheaper encoding", "job", task.job.Key, "cause", err)
	}
}

// runTier makes one attempt. It raises the memory estimate of task if the encoder needs more.
func (s *Service) runTier(ctx context.Context, task *boundedTask, tier encodingTier) (jobOutput, error) {
	budget := min(task.queue.memoryBudget, encoderMemory)
	estimate := [...]*int64{tierFull: &task.memory, tierReduced: &task.memory, tierUnexpanded: &task.unexpandedMemory, tierPlain: &task.plainMemory}[tier]
	checkMemory := func() error {
		if tier < tierPlain && *estimate > budget {
			return fmt.Errorf("%w: required %d bytes, limit %d bytes", errMemoryLimit, *estimate, budget)
		}
		return nil
	}
	if err := checkMemory(); err != nil {
		return jobOutput{}, err
	}

	memory := *estimate
	if tier == tierReduced || task.lostCount > 1 {
		memory = task.queue.memoryBudget
	} else if task.lostCount == 1 {
		// It gets the most that any job may need, and excludes other such jobs, which a second death would give a cheaper encoding.
		memory = max(memory, budget, task.queue.memoryBudget/2+1)
	}
	worker, err := task.queue.acquireWorker(ctx, task.job, memory)
	if err != nil {
		return jobOutput{}, err
	}
	defer worker.releaseResources()
	if s.shouldPreempt(task.job) {
		return jobOutput{}, errPreempted
	}
	if s.isUpdateJob(task.job) {
		defer s.updates.startUpdateJob()()
	}
	defer s.attempts.startAttempt(ctx, task.job.Key)()

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go s.cancelOnPreemption(ctx, task.job, cancel)
	if task.lostCount > 1 && tier < tierPlain {
		go cancelOnHeapGrowth(ctx, heapGrowthFactor*encoderMemory, telemetry.ReadHeapBytes, cancel)
	}
	if tier == tierUnexpanded {
		go cancelAfterRunning(ctx, task.timeLimit/unexpandedTimeDivisor, cancel)
	} else if tier < tierPlain {
		go cancelAfterRunning(ctx, task.timeLimit, cancel)
	}
	output, err := task.encode(ctx, tier, func(size int64) error {
		*estimate = max(*estimate, size)
		if err := checkMemory(); err != nil || worker.tryGrow(size) {
			return err
		}
		return errMemoryInUse
	})
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return output, err
}

// cancelAfterRunning counts in steps, so that a pause of the process does not make a job cache a cheaper encoding.
func cancelAfterRunning(ctx context.Context, limit time.Duration, cancel context.CancelCauseFunc) {
	const stepCount = 100
	for range stepCount {
		if notify.Sleep(ctx, limit/stepCount) != nil {
			return
		}
	}
	cancel(fmt.Errorf("%w: %s", errTimeLimit, limit))
}

// cancelOnHeapGrowth tests whether a job has caused the deaths of its earlier nodes. The job must run alone, because Go cannot attribute memory.
func cancelOnHeapGrowth(ctx context.Context, maxGrowthBytes uint64, getHeapBytes func() uint64, cancel context.CancelCauseFunc) {
	const pollInterval = 10 * time.Millisecond
	for initialBytes := getHeapBytes(); notify.Sleep(ctx, pollInterval) == nil; {
		if heapBytes := getHeapBytes(); heapBytes > initialBytes+maxGrowthBytes {
			cancel(fmt.Errorf("%w: the heap has grown from %d to %d bytes", errMemoryLimit, initialBytes, heapBytes))
		}
	}
}
