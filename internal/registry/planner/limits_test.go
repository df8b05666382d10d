package planner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

const testMemoryBudget = 100

// newBoundedService returns a node that reaches the nodes in processIDs.
func newBoundedService(store *metadata.Store, name string, processIDs map[string]string) *Service {
	attempts := newAttemptLog(store, name, func(_ context.Context, other string) (string, error) { return processIDs[other], nil })
	processIDs[name] = attempts.processID
	return &Service{config: Config{Logger: slog.New(slog.DiscardHandler)}, workers: newScheduler(4, testMemoryBudget), attempts: attempts}
}

// listTiers runs encode as a task and returns the tier of each attempt.
func listTiers(t *testing.T, s *Service, task boundedTask, encode func(context.Context, encodingTier, func(int64) error) error) (tiers []encodingTier) {
	task.queue = s.workers
	task.encode = func(ctx context.Context, tier encodingTier, reserveMemory func(int64) error) (jobOutput, error) {
		tiers = append(tiers, tier)
		return jobOutput{}, encode(ctx, tier, reserveMemory)
	}
	_, err := s.runBounded(t.Context(), task)
	require.NoError(t, err)
	return tiers
}

func succeed(context.Context, encodingTier, func(int64) error) error { return nil }

func TestJobBeyondItsBoundsFallsBack(t *testing.T) {
	t.Parallel()
	s := newBoundedService(metadatatest.NewStore(t), "node1", map[string]string{})
	require.Equal(t, []encodingTier{tierUnexpanded}, listTiers(t, s, boundedTask{memory: testMemoryBudget + 1, timeLimit: time.Hour}, succeed))
	oversized := boundedTask{memory: testMemoryBudget + 1, unexpandedMemory: testMemoryBudget + 1, timeLimit: time.Hour}
	require.Equal(t, []encodingTier{tierPlain}, listTiers(t, s, oversized, succeed))

	require.Equal(t, []encodingTier{tierFull, tierUnexpanded, tierPlain}, listTiers(t, s, boundedTask{timeLimit: time.Hour},
		func(_ context.Context, tier encodingTier, reserveMemory func(int64) error) error {
			if tier == tierPlain {
				return nil
			}
			return reserveMemory(testMemoryBudget + 1)
		}))

	require.Equal(t, []encodingTier{tierFull, tierReduced, tierUnexpanded, tierPlain}, listTiers(t, s, boundedTask{timeLimit: time.Millisecond},
		func(ctx context.Context, tier encodingTier, _ func(int64) error) error {
			if tier < tierPlain {
				<-ctx.Done()
			}
			return ctx.Err()
		}))
	require.Zero(t, s.workers.measureLoad())
}

func TestJobBeyondItsMemoryBudgetKeepsPlainDeltas(t *testing.T) {
	t.Parallel()
	s, source := newBoundedService(metadatatest.NewStore(t), "node1", map[string]string{}), &object.MemoryStore{}
	content := testenv.GenerateContent(1, 100_000)
	spec := bundle.Spec{Items: []bundle.Item{bundle.NewItem(source.Add(content), source.Add(content[1:]))}}
	measureBundle := func(memory int64) int {
		var encoded bytes.Buffer
		listTiers(t, s, boundedTask{memory: memory, timeLimit: time.Hour}, func(ctx context.Context, tier encodingTier, _ func(int64) error) error {
			_, err := bundle.Encode(ctx, &encoded, reduceSpec(spec, tier), source, reduceCodecs(bundle.SupportedCodecs(), tier))
			return err
		})
		return encoded.Len()
	}
	const maxDeltaSize = 1000
	require.Less(t, measureBundle(testMemoryBudget), maxDeltaSize)
	require.Less(t, measureBundle(testMemoryBudget+1), maxDeltaSize)
}

func TestJobWaitsForMemoryThatOthersUse(t *testing.T) {
	t.Parallel()
	s := newBoundedService(metadatatest.NewStore(t), "node1", map[string]string{})
	other, err := s.workers.acquireWorker(t.Context(), job{}, 50)
	require.NoError(t, err)

	require.Equal(t, []encodingTier{tierFull, tierFull}, listTiers(t, s, boundedTask{memory: 10, timeLimit: time.Hour},
		func(_ context.Context, _ encodingTier, reserveMemory func(int64) error) error {
			err := reserveMemory(80)
			if errors.Is(err, errMemoryInUse) {
				other.releaseResources()
			}
			return err
		}))
	require.Zero(t, s.workers.measureLoad())
}

// startAttemptsElsewhere returns a node beside which nodeCount others run the job with the zero key, and a function that kills one of those.
func startAttemptsElsewhere(t *testing.T, nodeCount int) (survivor *Service, killNode func()) {
	store, processIDs := metadatatest.NewStore(t), map[string]string{}
	survivor = newBoundedService(store, "survivor", processIDs)
	for index := range nodeCount {
		t.Cleanup(newBoundedService(store, fmt.Sprint("node", index), processIDs).attempts.startAttempt(t.Context(), object.Digest{}))
	}
	testenv.WaitUntil(t, func() bool {
		records, _, err := survivor.attempts.table.List(t.Context(), "")
		return err == nil && len(records) == nodeCount
	})
	return survivor, func() {
		nodeCount--
		if name := fmt.Sprint("node", nodeCount); nodeCount%2 == 0 {
			delete(processIDs, name)
		} else {
			newBoundedService(store, name, processIDs) // The node has restarted.
		}
	}
}

func TestOnlyRepeatedDeathsOfNodesLowerAJobsTier(t *testing.T) {
	t.Parallel()
	survivor, killNode := startAttemptsElsewhere(t, 4)
	task := boundedTask{timeLimit: time.Hour}
	require.Equal(t, []encodingTier{tierFull}, listTiers(t, survivor, task, succeed), "the other attempts still run")

	for _, expected := range []encodingTier{tierFull, tierFull, tierUnexpanded, tierPlain} {
		killNode()
		require.Equal(t, []encodingTier{expected}, listTiers(t, survivor, task, func(context.Context, encodingTier, func(int64) error) error {
			require.Zero(t, survivor.workers.freeMemory, "the job must run alone")
			return nil
		}))
	}
}

func TestJobThatWasLostOnceExcludesOnlyOtherSuchJobsOnALargeNode(t *testing.T) {
	t.Parallel()
	survivor, killNode := startAttemptsElsewhere(t, 1)
	killNode()
	survivor.workers = newScheduler(4, 4*encoderMemory)
	listTiers(t, survivor, boundedTask{job: job{planSize: 1 << 30}, timeLimit: time.Hour}, func(ctx context.Context, _ encodingTier, _ func(int64) error) error {
		offer, lostJobMemory := job{LoadLimit: math.MaxInt64}, survivor.workers.measureLoad()
		require.GreaterOrEqual(t, lostJobMemory, int64(encoderMemory))
		_, err := survivor.workers.acquireWorker(ctx, offer, lostJobMemory)
		require.ErrorIs(t, err, errOfferRefused)
		_, err = survivor.workers.acquireWorker(ctx, job{LoadLimit: math.MaxInt64, planSize: 1 << 30}, encoderMemory)
		return err
	})
}

func TestRestartedNodeCountsItsOwnLostAttempt(t *testing.T) {
	t.Parallel()
	survivor, _ := startAttemptsElsewhere(t, 1)
	restarted := newBoundedService(survivor.attempts.store, "node0", map[string]string{})
	lostCount, err := restarted.attempts.countLost(t.Context(), object.Digest{})
	require.NoError(t, err)
	require.Equal(t, 1, lostCount)
}

func TestKnownIssueThreeCrashesDuringOneJobCacheACheaperEncoding(t *testing.T) {
	t.Parallel()
	const crashCount = 3
	survivor, killNode := startAttemptsElsewhere(t, crashCount)
	for range crashCount {
		killNode()
	}
	tiers := listTiers(t, survivor, boundedTask{timeLimit: time.Hour}, succeed)
	testenv.ExpectFailure(t, tiers[0] == tierFull, "the job has tier", tiers[0])
}

func TestHeapGrowthCancelsAJob(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancelCause(t.Context())
	heapBytes := uint64(1000)
	cancelOnHeapGrowth(ctx, 100, func() uint64 {
		heapBytes += 50
		return heapBytes
	}, cancel)
	require.ErrorIs(t, context.Cause(ctx), errMemoryLimit)
	require.EqualValues(t, 1200, heapBytes, "only the growth since the first reading counts")
}

func TestNodeRefusesAPlanWithACodecThatItLacks(t *testing.T) {
	t.Parallel()
	_, err := requireCodecs([]uint8{1, 200})
	require.ErrorIs(t, err, errUnsupportedCodec)
	require.False(t, isRefusal(err), "another node must compute the job")
}

func TestFullDiskFallsBackOnlyAsALastResort(t *testing.T) {
	t.Parallel()
	s := newBoundedService(metadatatest.NewStore(t), "node1", map[string]string{})
	encode := func(_ context.Context, tier encodingTier, _ func(int64) error) error {
		return map[encodingTier]error{tierFull: scratch.ErrTemporaryFile}[tier]
	}
	require.Equal(t, []encodingTier{tierFull, tierUnexpanded}, listTiers(t, s, boundedTask{job: job{isLastResort: true}, timeLimit: time.Hour}, encode))

	task := boundedTask{queue: s.workers, timeLimit: time.Hour, encode: func(ctx context.Context, tier encodingTier, _ func(int64) error) (jobOutput, error) {
		return jobOutput{}, encode(ctx, tier, nil)
	}}
	_, err := s.runBounded(t.Context(), task)
	require.ErrorIs(t, err, errNoSpoolSpace)

	task.job.isLastResort = true
	output, err := s.runBounded(t.Context(), task)
	require.NoError(t, err)
	require.True(t, output.isProvisional)
}

func TestUpdatePreemptsDeferredJobsThatNoClientWaitsFor(t *testing.T) {
	t.Parallel()
	s := newBoundedService(metadatatest.NewStore(t), "node1", map[string]string{})
	deferred := boundedTask{job: job{IsDeferred: true}, queue: s.workers, timeLimit: time.Hour}
	deferred.encode = func(ctx context.Context, _ encodingTier, _ func(int64) error) (jobOutput, error) {
		for ctx.Err() == nil {
			listTiers(t, s, boundedTask{timeLimit: time.Hour}, succeed)
		}
		return jobOutput{}, ctx.Err()
	}
	_, err := s.runBounded(t.Context(), deferred)
	require.ErrorIs(t, err, errPreempted)
	require.Zero(t, s.workers.measureLoad())

	defer s.workers.addDemand(deferred.job.Key)()
	require.Equal(t, []encodingTier{tierFull}, listTiers(t, s, deferred, succeed))
}

func TestPlainJobMayReserveMoreThanTheBudget(t *testing.T) {
	t.Parallel()
	s := newBoundedService(metadatatest.NewStore(t), "node1", map[string]string{})
	for _, plainMemory := range []int64{1, 2 * testMemoryBudget} {
		task := boundedTask{memory: 2 * testMemoryBudget, unexpandedMemory: 2 * testMemoryBudget, plainMemory: plainMemory}
		tiers := listTiers(t, s, task, func(_ context.Context, _ encodingTier, reserveMemory func(int64) error) error {
			require.NoError(t, reserveMemory(2*testMemoryBudget), "no other job runs, so a retry cannot succeed")
			return nil
		})
		require.Equal(t, []encodingTier{tierPlain}, tiers)
	}
	require.Zero(t, s.workers.measureLoad())
}
