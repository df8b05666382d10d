// Package planner computes, caches and serves the plans and parts that sites download.
package planner

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/jobs"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
	"github.com/wisp-registry/wisp/internal/registry/visibility"
)

// Capacities of the in-memory caches, in bytes.
const (
	partCacheSize       = 512 << 20
	manifestCacheSize   = 512 << 20
	pageCacheSize       = 32 << 20
	planCacheSize       = 128 << 20
	artifactCacheSize   = 32 << 20
	comparisonCacheSize = 32 << 20
	holeCacheSize       = 4 << 20
	variantCacheSize    = 1 << 20
	// A build that changes 380 MB has about 45 MB of summaries, and its plan reads those of up to five versions.
	minSummaryCacheSize, maxSummaryCacheSize, summaryMemoryDivisor = 128 << 20, 256 << 20, 32
	// entrySize approximates the memory of one manifest entry or bundle item.
	entrySize = 256
)

const (
	// encoderMemory limits the bundle.Spec.EstimateEncoderMemory of one job on every node, and that of all running jobs on a small one.
	encoderMemory = 1536 << 20
	// A larger node gives its jobs 1/encoderMemoryDivisor of its memory, and up to workerMemory for each worker.
	encoderMemoryDivisor, workerMemory = 3, 512 << 20
	maxWorkerCount                     = 16
)

// newBundleScheduler leaves one core for requests.
func newBundleScheduler(coreCount int, memoryLimit int64) *scheduler {
	workerCount := min(max(coreCount-1, 1), maxWorkerCount)
	return newScheduler(workerCount, max(encoderMemory, min(memoryLimit/encoderMemoryDivisor, int64(workerCount)*workerMemory)))
}

// countPlanWorkers returns how many plans a node builds at once. Each also reads files concurrently, and may copy whole manifests.
func countPlanWorkers() int { return min(max(runtime.GOMAXPROCS(0)/2, 2), maxWorkerCount/2) }

// Config holds the dependencies of a Service.
type Config struct {
	NodeName   string
	Signer     protocol.Signer
	Metadata   *metadata.Store
	Packs      *packstore.Store
	Visibility *visibility.Index
	// SpoolDirectory holds the temporary files of encoders. It must be on a disk, which os.TempDir() often is not.
	SpoolDirectory string
	// MemoryLimit is the bytes that the process may use, or zero for a small node.
	MemoryLimit int64
	// Transport carries requests to other nodes.
	Transport http.RoundTripper
	// CheckEpoch refuses a robot that does not hold its site's lease at epoch.
	CheckEpoch func(ctx context.Context, epoch uint64) error
	Logger     *slog.Logger
}

// Service is one node's planner. It is safe for concurrent use.
type Service struct {
	config Config
	tasks  *taskGroup
	// workers encodes bundles.
	workers *scheduler
	// planners is separate from workers, so that a plan does not queue behind bundles.
	planners      *scheduler
	artifactTable *kv.Table[artifact]
	recordedPlans *planIndex
	readerWrites  singleflight.Group
	// computations has the jobs that this node computes, by their keys.
	computations singleflight.Group
	attempts     *attemptLog
	// repairSlot admits one search for the records of a lost object.
	repairSlot *semaphore.Weighted
	// deferredRuns has the plans whose deferred bundles this node requests, and deferredSlots limits those requests.
	deferredRuns   singleflight.Group
	deferredSlots  *semaphore.Weighted
	updates        updateActivity
	precomputation *precomputation
	// ownPackSlots limits the small results that have a pack of their own. sharedPacks takes the others, and rarePacks those that nobody waits for.
	ownPackSlots           *semaphore.Weighted
	sharedPacks, rarePacks *sharedPackWriter

	artifacts   *cache[artifact]
	chunks      *manifest.ChunkCache
	manifests   *cache[*manifest.Chunked]
	comparisons *cache[*recipe.Comparison]
	// replacements has the results of recipe.HasReplacedFile.
	replacements *cache[bool]
	// betterVersions and relatedContents have the results of recipe.FindBetterVersions and recipe.FindRelatedContents, and
	// searchSlots limits their concurrent calls.
	betterVersions  *cache[[]bool]
	relatedContents *cache[*recipe.RelatedContents]
	searchSlots     *semaphore.Weighted
	// holeSizes has the results of measureObjectHoles.
	holeSizes  *cache[int64]
	summaries  *recipe.SummaryCache
	plans      *cache[*storedPlan]
	variants   *cache[planVariant]
	objects    *cache[[]byte]
	chunkLists *cache[pack.Entry]
	// progressTables has the results of bundle.MeasureProgress.
	progressTables    *cache[[]int64]
	signedDescriptors *cache[protocol.Signed[protocol.Descriptor]]
	// collections maps the ID of a plan to its running *partCollection.
	collections sync.Map
}

// NewService returns a Service. The caller closes it before its dependencies. ctx bounds only the call.
func NewService(ctx context.Context, config Config) (*Service, error) {
	artifactTable := kv.NewTable[artifact](config.Metadata.KV, "artifacts")
	recordedPlans, err := newPlanIndex(ctx, artifactTable)
	if err != nil {
		return nil, err
	}
	tasks := newTaskGroup()
	s := &Service{
		repairSlot:        semaphore.NewWeighted(1),
		deferredSlots:     semaphore.NewWeighted(encodeAheadCount),
		config:            config,
		precomputation:    newPrecomputation(),
		ownPackSlots:      semaphore.NewWeighted(maxOwnPackCount),
		sharedPacks:       newSharedPackWriter(tasks, config.Packs, 0),
		rarePacks:         newSharedPackWriter(tasks, config.Packs, rarePackDelay),
		tasks:             tasks,
		workers:           newBundleScheduler(runtime.GOMAXPROCS(0), config.MemoryLimit),
		planners:          newScheduler(countPlanWorkers(), 0),
		artifactTable:     artifactTable,
		recordedPlans:     recordedPlans,
		artifacts:         newCache(tasks, artifactCacheSize, func(artifact) int { return entrySize }),
		manifests:         newCache(tasks, manifestCacheSize, measureManifest),
		chunks:            manifest.NewChunkCache(pageSource{config.Packs, newCache(tasks, pageCacheSize, measureContent)}),
		replacements:      newCache(tasks, maxCachedReplacements, func(bool) int { return 1 }),
		betterVersions:    newCache(tasks, maxCachedReplacements, func([]bool) int { return 1 }),
		relatedContents:   newCache(tasks, comparisonCacheSize, func(related *recipe.RelatedContents) int { return entrySize + related.MeasureSize() }),
		searchSlots:       semaphore.NewWeighted(int64(countPlanWorkers())),
		holeSizes:         newCache(tasks, holeCacheSize, func(int64) int { return entrySize }),
		summaries:         recipe.NewSummaryCache(int(min(max(config.MemoryLimit/summaryMemoryDivisor, minSummaryCacheSize), maxSummaryCacheSize))),
		comparisons:       newCache(tasks, comparisonCacheSize, func(comparison *recipe.Comparison) int { return entrySize + comparison.MeasureSize() }),
		plans:             newCache(tasks, planCacheSize, func(plan *storedPlan) int { return (1 + plan.countItems()) * entrySize }),
		variants:          newCache(tasks, variantCacheSize, func(variant planVariant) int { return entrySize + len(variant.Choices) }),
		progressTables:    newCache(tasks, artifactCacheSize, func(progress []int64) int { return entrySize + 8*len(progress) }),
		chunkLists:        newCache(tasks, artifactCacheSize, func(entry pack.Entry) int { return entrySize + len(entry.Chunks)*len(object.Digest{}) }),
		signedDescriptors: newCache(tasks, artifactCacheSize, func(signed protocol.Signed[protocol.Descriptor]) int { return entrySize + len(signed.Payload) }),
		objects:           newCache(tasks, partCacheSize, measureContent),
	}
	s.attempts = newAttemptLog(config.Metadata, config.NodeName, s.getProcessID)
	return s, nil
}

func measureContent(content []byte) int { return entrySize + len(content) }

// measureManifest rounds small manifests up, because they load quickly and would fill the cache with past versions.
func measureManifest(m *manifest.Chunked) int {
	const maxManifestCount = 24
	return max(m.EntryCount()*entrySize+len(m.Config()), manifestCacheSize/maxManifestCount)
}

// Close cancels running computations and waits for them.
func (s *Service) Close() { s.tasks.stopTasks() }

// RegisterRoutes serves plans, descriptors and pages.
func (s *Service) RegisterRoutes(router *access.Router, runner *jobs.Runner) {
	access.Register(router, protocol.CreatePlan, s.CreatePlan)
	access.Register(router, protocol.GetPlan, s.getPlan)
	access.Register(router, protocol.GetDescriptor, addRepair(s, s.getDescriptor))
	access.Register(router, protocol.ComparePlans, s.comparePlans)
	access.Register(router, protocol.ReadPage, s.readPage)
	access.Register(router, protocol.ReadManifestDiff, s.readManifestDiff)
	jobs.Register(router, runner, protocol.DiffJob, addRepair(s, s.diffImages))
	access.RegisterList(router, protocol.DescribeTagHistory, s.describeHistory)
	access.Register(router, computeRoute, s.computeForPeer)
	access.Register(router, uploadRoute, s.receiveUploadNotice)
	access.Register(router, processRoute, func(context.Context, protocol.Empty) (string, error) { return s.attempts.processID, nil })
}

// AuthorizePart fails if OpenPart would refuse the caller of ctx. It reads no part. It returns patterns with which any
// caller may read the part: those of this one, without site data unless that is necessary.
func (s *Service) AuthorizePart(ctx context.Context, request protocol.PartRequest) (protocol.RepositoryPatterns, error) {
	return addRepair(s, s.findSufficientPatterns)(ctx, request)
}

func (s *Service) readPage(ctx context.Context, request protocol.PageRequest) ([]byte, error) {
	if err := s.config.CheckEpoch(ctx, request.Epoch); err != nil {
		return nil, err
	}
	if err := s.authorizePage(ctx, request); err != nil {
		return nil, err
	}
	content, err := object.ReadAll(ctx, s.config.Packs, request.Page, manifest.MaxPageSize)
	if errors.Is(err, object.ErrNotFound) {
		return nil, protocol.Errorf(protocol.CodeNotFound, "read manifest page: %w", err)
	}
	return content, err
}
