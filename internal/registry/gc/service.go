// Package gc deletes versions by retention policy, collects unreferenced objects and checks referenced ones.
//
// A collection takes no lock and trusts no clock. Any number of collections may run, pause or crash while
// pushes and repair continue. docs/internals/garbage-collection.md has the argument.
package gc

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/jobs"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// Limits bound the memory of collections and checks, and the number of packs. Their results are correct with any positive values.
type Limits struct {
	// CachedObjectCount and CachedPageCount are the numbers of recent digests that a walk skips. With fewer than one
	// image has, a walk repeats work for each version.
	CachedObjectCount, CachedPageCount int
	// BufferedMarkCount is markset.Config.BufferLength.
	BufferedMarkCount int
	// LookupLength is the number of pack entries that are looked up in one pass over the marks.
	LookupLength int
	// RepackLength is the number of objects from which they are repacked.
	RepackLength int
	// UnmergedPackCount is the number of newest small packs that are not merged.
	UnmergedPackCount int
}

// DefaultLimits need about 300 MB.
var DefaultLimits = Limits{
	CachedObjectCount: 450_000, CachedPageCount: 200_000, BufferedMarkCount: 4 << 20, LookupLength: 2 << 20, RepackLength: 64 << 10,
	UnmergedPackCount: 4096,
}

// Service is one node's garbage collector. It is safe for concurrent use.
type Service struct {
	// Limits may be changed before the first call.
	Limits Limits

	metadata  *metadata.Store
	packs     *packstore.Store
	logger    *slog.Logger
	policies  *kv.Table[protocol.RetentionPolicy]
	schedules *kv.Table[schedule]
	providers []RootProvider
	// collectionSlot limits this node's memory to that of one collection.
	collectionSlot *semaphore.Weighted
	// versionMirror is nil until a collection needs it. collectionSlot protects it.
	versionMirror *kv.Mirror[versionDigest]
	// hasFailedCollection describes the last scheduled collection of this node.
	hasFailedCollection atomic.Bool
	heartbeatInterval   time.Duration
}

// NewService returns the Service of one node.
func NewService(metadataStore *metadata.Store, packs *packstore.Store, logger *slog.Logger) *Service {
	return &Service{
		Limits:         DefaultLimits,
		metadata:       metadataStore,
		packs:          packs,
		logger:         cmp.Or(logger, slog.Default()),
		policies:       kv.NewTable[protocol.RetentionPolicy](metadataStore.KV, "retention"),
		schedules:      kv.NewTable[schedule](metadataStore.KV, "collection-schedule"),
		collectionSlot: semaphore.NewWeighted(1),

		heartbeatInterval: schedulePollInterval,
	}
}

// RegisterRoutes serves collections, checks and retention policies.
func (s *Service) RegisterRoutes(router *access.Router, runner *jobs.Runner) {
	jobs.Register(router, runner, protocol.CollectionJob, s.CollectGarbage)
	access.Register(router, protocol.UpdateCollectionSchedule, s.updateSchedule)
	jobs.Register(router, runner, protocol.StorageCheckJob, s.CheckStorage)
	access.Register(router, protocol.SetRetentionPolicy, s.SetPolicy)
	access.Register(router, protocol.DeleteRetentionPolicy, s.deletePolicy)
	access.Register(router, protocol.ListRetentionPolicies, s.listPolicies)
}
