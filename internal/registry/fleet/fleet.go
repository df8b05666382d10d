// Package fleet combines enrollment records with what sites report about their robots, meters each site's uplink,
// and lets operators stage rollouts and limit downloads. See docs/fleet.md and docs/rollouts.md.
//
// Robot states are durable, and written in batches of sites. Contact, progress and byte counters stay in the memory of
// the node that observes them: the nodes poll each other, and save a checkpoint once a minute, and busy sites sooner.
package fleet

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// shutdownTimeout limits the last writes of a node that stops.
const shutdownTimeout = 2 * time.Second

// Config holds the dependencies of a Service.
type Config struct {
	Metadata *metadata.Store
	// Pages is as in ingest.FollowerGuard.
	Pages    object.Source
	NodeName string
	// Transport carries requests to other nodes.
	Transport http.RoundTripper
	Logger    *slog.Logger
}

// Service is safe for concurrent use.
type Service struct {
	config      Config
	store       *metadata.Store
	sites       mirroredTable[siteRecord]
	settings    mirroredTable[protocol.UplinkSettings]
	checkpoints mirroredTable[cbor.RawMessage]
	soaks       mirroredTable[soakRecord]
	failures    *failureTable
	askSites    AskFunc
	activity    *activityTable
	meter       Meter
	reports     reportQueue
	releases    *releaseMeter
	summaries   summaryTable
	// edgeReporters maps a callerID to the *Reporter of its open session through an edge.
	edgeReporters sync.Map
	// verifyingSites is the set of the names of the sites in which a robot has reported publisher keys.
	verifyingSites sync.Map
	// failingTags is the set of the protocol.Reference values that pauseFailingRollouts must check.
	failingTags sync.Map
	// unannouncedTags is the same for announceFailures.
	unannouncedTags sync.Map
	// pauseFailures maps a protocol.Reference to its pauseFailure.
	pauseFailures sync.Map
	// archiveUptime is the result of getArchiveUptime.
	archiveUptime atomic.Int64
}

type mirroredTable[Value any] struct {
	table  *kv.Table[Value]
	mirror *kv.Mirror[Value]
}

func (t *mirroredTable[Value]) openTable(ctx context.Context, store *metadata.Store, name string) (err error) {
	t.table = kv.NewTable[Value](store.KV, name)
	t.mirror, err = kv.NewMirror(ctx, t.table)
	return err
}

// NewService returns the Service of one node. ctx bounds only the call.
func NewService(ctx context.Context, config Config) (*Service, error) {
	store := config.Metadata
	s := &Service{config: config, store: store, activity: newActivityTable(config.NodeName), releases: newReleaseMeter(), failures: newFailureTable()}
	if err := errors.Join(s.sites.openTable(ctx, store, "site-status"), s.settings.openTable(ctx, store, "site-uplinks"), s.checkpoints.openTable(ctx, store, "site-activity")); err != nil {
		return nil, err
	}

	if err := errors.Join(s.soaks.openTable(ctx, store, metadata.SoakTableName), s.failures.openTable(ctx, store, "robot-failures")); err != nil {
		return nil, err
	}

	s.failures.mirror.Observe(s.observeStoredFailure)
	s.sites.mirror.Observe(s.observeFailures)
	s.sites.mirror.Observe(s.observeVerifyingRobots)
	s.sites.mirror.Observe(s.releases.observeSite)
	s.sites.mirror.Observe(s.summaries.observeRecord)
	store.Robots.ObserveListings(s.summaries.observeListing)
	s.checkpoints.mirror.Observe(s.observeCheckpoint)
	return s, store.Nodes.FollowNodes(ctx, s.activity.setNodes)
}

// RegisterRoutes serves status, rollouts, revocations of robots and uplink settings.
func (s *Service) RegisterRoutes(router *access.Router) {
	access.Register(router, protocol.GetFleetStatus, s.GetVisibleStatus)
	access.Register(router, protocol.ListUplinkUsage, s.listUplinkUsage)
	access.Register(router, protocol.GetRolloutStatus, s.getRolloutStatus)
	access.Register(router, protocol.ChangeRollout, s.changeRollout)
	access.Register(router, protocol.CheckSoak, s.checkSoak)
	access.Register(router, protocol.ChangeUplinkSettings, s.changeUplinkSettings)
	access.Register(router, protocol.RevokeRobot, s.revokeRobot)
	access.Register(router, protocol.ListRelatedRobots, s.listRelatedRobots)
	access.Register(router, activityRoute, s.activity.answerPoll)
	router.ObserveRequests(s.meter.ObserveRequest)
}

// Start runs the background work until the returned function, which waits for the last writes, is called.
func (s *Service) Start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	repeat := func(interval time.Duration, work func(context.Context)) {
		running.Go(func() {
			for work(ctx); notify.Sleep(ctx, interval) == nil; {
				work(ctx)
			}
		})
	}
	waitForUpdate := s.store.Tags.SubscribeToTags()
	running.Go(func() { s.recordBaselines(ctx, waitForUpdate) })
	repeat(reportInterval, func(ctx context.Context) { s.saveReports(ctx) })
	repeat(reportInterval, s.storeFailures)
	repeat(failureCleanupInterval, s.deleteEndedFailures)
	repeat(pollInterval, s.pauseFailingRollouts)
	repeat(pollInterval, s.removeExpiredPins)
	repeat(pollInterval, s.announceFailures)
	repeat(pollInterval, s.pollSockets)
	repeat(pollInterval, func(ctx context.Context) { s.pollNodes(ctx, &running) })
	repeat(pollInterval, s.saveActivity)
	var latestArchiveRun usageArchiveRun
	repeat(monthCheckInterval, func(ctx context.Context) { s.archiveUsageIfDue(ctx, &latestArchiveRun) })

	return func() {
		cancel()
		running.Wait()
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		for hasMore := true; hasMore; {
			hasMore = s.saveReports(ctx)
		}
		s.pollSockets(ctx)
		s.saveCheckpoint(ctx)
	}
}
