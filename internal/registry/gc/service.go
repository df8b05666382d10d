// Package gc deletes versions by retention policy, collects unreferenced objects and checks referenced ones.
//
// A collection takes no lock and trusts no clock. Any number of collections may run, pause or crash while
// pushes and repair continue. docs/internals/garbage-collection.md has the argument.
package gc

import (
	"cmp"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// Service is one node's garbage collector. It is safe for concurrent use.
type Service struct {
	metadata  *metadata.Store
	packs     *packstore.Store
	logger    *slog.Logger
	policies  *kv.Table[protocol.RetentionPolicy]
	schedules *kv.Table[schedule]
	providers []RootProvider
	// collectionSlot limits this node's memory to that of one collection.
	collectionSlot *semaphore.Weighted
	// hasFailedCollection describes the last scheduled collection of this node.
	hasFailedCollection atomic.Bool
}

// NewService returns the Service of one node.
func NewService(metadataStore *metadata.Store, packs *packstore.Store, logger *slog.Logger) *Service {
	return &Service{
		metadata:       metadataStore,
		packs:          packs,
		logger:         cmp.Or(logger, slog.Default()),
		policies:       kv.NewTable[protocol.RetentionPolicy](metadataStore.KV, "retention"),
		schedules:      kv.NewTable[schedule](metadataStore.KV, "collection-schedule"),
		collectionSlot: semaphore.NewWeighted(1),
	}
}

// RegisterRoutes serves collections, checks and retention policies.
func (s *Service) RegisterRoutes(router *access.Router) {
	access.Register(router, protocol.CollectGarbage, s.CollectGarbage)
	access.Register(router, protocol.UpdateCollectionSchedule, s.updateSchedule)
	access.Register(router, protocol.CheckStorage, s.CheckStorage)
	access.Register(router, protocol.SetRetentionPolicy, s.SetPolicy)
	access.Register(router, protocol.DeleteRetentionPolicy, s.deletePolicy)
	access.Register(router, protocol.ListRetentionPolicies, s.listPolicies)
}
