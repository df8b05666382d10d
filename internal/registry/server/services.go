package server

import (
	"context"
	"path/filepath"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/api"
	"github.com/wisp-registry/wisp/internal/registry/backup"
	"github.com/wisp-registry/wisp/internal/registry/dashboard"
	"github.com/wisp-registry/wisp/internal/registry/debuginfod"
	"github.com/wisp-registry/wisp/internal/registry/delivery"
	"github.com/wisp-registry/wisp/internal/registry/distribution"
	"github.com/wisp-registry/wisp/internal/registry/edge"
	"github.com/wisp-registry/wisp/internal/registry/fleet"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
	"github.com/wisp-registry/wisp/internal/registry/inventory"
	"github.com/wisp-registry/wisp/internal/registry/jobs"
	"github.com/wisp-registry/wisp/internal/registry/lease"
	"github.com/wisp-registry/wisp/internal/registry/login"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/planner"
	"github.com/wisp-registry/wisp/internal/registry/restart"
	"github.com/wisp-registry/wisp/internal/registry/standby"
	"github.com/wisp-registry/wisp/internal/registry/visibility"
	"github.com/wisp-registry/wisp/internal/registry/webhook"
)

// openServices opens every service in dependency order and registers its routes. ctx bounds only the call.
func (n *Node) openServices(ctx context.Context, router *access.Router) error {
	if err := n.openMetadata(ctx); err != nil {
		return err
	}
	n.registerRoutes(router)
	if err := n.openStorageServices(ctx, router); err != nil {
		return err
	}
	if err := n.openSiteServices(ctx, router); err != nil {
		return err
	}
	n.deferStop(n.jobs.Close) // Jobs end before the services that they use.
	// Collections start only after every root provider is added.
	n.deferStop(n.Collector.StartScheduler())
	return nil
}

// openStorageServices opens the pack store and the services that write, export and collect its objects.
func (n *Node) openStorageServices(ctx context.Context, router *access.Router) (err error) {
	n.Packs, err = packstore.Open(ctx, packstore.Config{
		Directory: filepath.Join(n.dataDirectory, "packs"), HandleFatalError: n.config.HandleFatalError,
		NodeName: n.config.Name, Metadata: n.Metadata, Transport: n.transport, Logger: n.logger,
	})
	if err != nil {
		return err
	}
	n.deferClose(n.Packs.Close)
	n.Packs.RegisterRoutes(router)
	n.Packs.StartMaintenance()
	n.Collector = gc.NewService(n.Metadata, n.Packs, n.logger)
	n.jobs = jobs.NewRunner(router, n.config.Name, n.callJobNode, n.listJobNodes)
	n.Collector.RegisterRoutes(router, n.jobs)
	backupService := backup.Service{ClusterID: n.config.ClusterID, Metadata: n.Metadata, Packs: n.Packs, Collector: n.Collector, Logger: n.logger}
	backupService.RegisterRoutes(router)
	n.Collector.AddRootProvider(backupService)
	if n.visibility, err = visibility.NewIndex(ctx, n.Metadata, n.Packs); err != nil {
		return err
	}
	n.ingest = ingest.New(n.Metadata, n.Packs)
	n.ingest.FollowerGuard, n.ingest.Visibility = &n.followerGuard, n.visibility
	n.ingest.RegisterRoutes(router)
	debuginfod.NewService(n.Packs, n.visibility).RegisterRoutes(router)
	ociService := distribution.NewService(distribution.Config{
		FollowerGuard: &n.followerGuard, Metadata: n.Metadata, Packs: n.Packs, Visibility: n.visibility, Logger: n.logger, KeepsOriginalLayers: n.config.KeepsOriginalLayers,
	})
	n.deferStop(ociService.Close)
	ociService.RegisterRoutes(router)
	n.Collector.AddRootProvider(ociService)
	return nil
}

// openSiteServices opens the services that deliver updates to sites.
func (n *Node) openSiteServices(ctx context.Context, router *access.Router) error {
	fleetService, err := fleet.NewService(ctx, fleet.Config{Metadata: n.Metadata, Pages: n.Packs, NodeName: n.config.Name, Transport: n.transport, Logger: n.logger})
	if err != nil {
		return err
	}
	n.fleet = fleetService
	n.deferStop(fleetService.Start())
	n.Metadata.Clock.SetClock(fleetService.Now)
	n.Metadata.Tokens.StartTokenPruning()
	n.followerGuard = ingest.FollowerGuard{Metadata: n.Metadata, ListFollowerPlatforms: fleetService.ListFollowerPlatforms, Pages: n.Packs}
	n.followerGuard.FindVerifyingFollower, n.followerGuard.FindRelease3Follower = fleetService.FindVerifyingFollower, fleetService.FindRelease3Follower
	n.Metadata.Audit.StartAuditPruning()
	fleetService.RegisterRoutes(router)
	restart.NewService(n.Metadata, fleetService, n.credentials.Signer).RegisterRoutes(router)
	webhooks, err := webhook.NewService(ctx, n.Metadata, n.logger)
	if err != nil {
		return err
	}
	n.deferStop(webhooks.Start(n.member.IsLeader, fleetService.Now))
	webhooks.RegisterRoutes(router)
	inventory.NewService(n.Metadata, n.Packs, fleetService.GetStatus).RegisterRoutes(router, n.jobs)
	api.RegisterRoutes(router)
	n.registerMetricsRoute(router, webhooks)
	logins := login.NewService(n.Metadata.Logins, fleetService.Now, n.logger)
	n.deferStop(logins.Close)
	logins.RegisterRoutes(router)
	dashboard.RegisterRoutes(router, fleetService, logins)
	n.Collector.AddRootProvider(gc.ImageLister(fleetService.ListReportedVersions))

	standbyService, stopStandby := standby.NewService(standby.Config{
		NodeName: n.config.Name, ListNodes: n.Metadata.Nodes.ListNodes, Transport: edge.AnnounceEndpoint(n.transport, n.getOwnRecord().Endpoint),
	})
	n.deferStop(stopStandby)
	standbyService.RegisterRoutes(router)

	leaseService, err := lease.NewService(ctx, lease.Config{
		Metadata: n.Metadata, Transport: n.transport, Fleet: fleetService, Visibility: n.visibility, Logger: n.logger,
		Signer: n.credentials.Signer, InitialTrust: n.credentials.Trust, WrapSession: standbyService.WrapSession,
	})
	if err != nil {
		return err
	}
	n.leases = leaseService
	leaseService.RegisterRoutes(router)
	access.Register(router, protocol.RemoveRobot, withEmptyResponse(leaseService.RemoveRobot))
	n.deferStop(fleetService.StartStageController(leaseService.AskSites))
	n.Collector.AddRootProvider(gc.DownloadLister{ImageLister: leaseService.ListTransferredManifests, IfUnchangedSince: leaseService.IfNoTransferAfter})

	plannerService, err := planner.NewService(ctx, planner.Config{
		NodeName: n.config.Name, Signer: n.credentials.Signer, Metadata: n.Metadata, Packs: n.Packs, SpoolDirectory: n.dataDirectory,
		Transport: n.transport, CheckEpoch: leaseService.CheckEpoch, Visibility: n.visibility, Logger: n.logger, MemoryLimit: n.config.MemoryLimit,
	})
	if err != nil {
		return err
	}
	n.deferStop(plannerService.Close)
	leaseService.SetPlanner(plannerService)
	plannerService.RegisterRoutes(router, n.jobs)
	delivery.NewService(delivery.Config{
		BeginRead: func(ctx context.Context, epoch uint64) (delivery.SentLog, error) {
			if err := router.CheckHold(ctx, access.GetPrincipal(ctx), protocol.StreamSegments.Scope); err != nil {
				return nil, err
			}
			return leaseService.BeginRead(ctx, epoch)
		},
		OpenPart: plannerService.OpenPart, GetUplinkPolicy: fleetService.GetUplinkPolicy, WaitForCPU: n.downloads.waitForCPU, Datagrams: n.datagrams,
		WatchAccess: n.cancelOnRevocation,
	}).RegisterRoutes(router)
	edge.CoreService{
		Nodes: n.Metadata.Nodes, Tokens: n.Metadata.Tokens, Leases: leaseService, Fleet: fleetService, Planner: plannerService,
		Gate: &n.edges, CheckSpeed: n.checkSpeed, CheckKey: n.checkOwnKey, CheckStorage: n.Packs.CheckReadiness, IsProgressing: n.member.IsProgressing,
		RecordEdge: n.recordEdge,
		Authorize: func(ctx context.Context, authorization string, scope protocol.Scope) (access.Principal, error) {
			return authorizeEdgeClient(ctx, router, authorization, scope)
		},
	}.RegisterRoutes(router)
	plannerService.StartPrecomputation(fleetService.ListSiteVersions, leaseService.ListOffers)
	n.ingest.ObserveManifests, n.ingest.ObserveUpload = plannerService.CompareUpload, plannerService.PrecomputeUpload
	n.Collector.AddRootProvider(planner.ArtifactRoots{Planner: plannerService, ListPinnedPlans: leaseService.ListPinnedPlans})
	return nil
}

// openMetadata opens the store and records the configured nodes and admin token, unless they are recorded.
func (n *Node) openMetadata(ctx context.Context) (err error) {
	options := metadata.Options{
		InitialTrust: n.credentials.Trust, KeyNumber: n.credentials.KeyNumber, RobotTokenKey: n.credentials.GetRobotTokenKey(), Signer: n.credentials.Signer,
		NodeName: n.config.Name, Logger: n.logger,
	}
	n.Metadata, err = metadata.Open(ctx, n.member, options)
	if err != nil {
		return err
	}
	n.deferStop(n.Metadata.Close)
	n.epoch = n.member.GetEpoch() // If it has changed since Open, the next call fails.
	if n.permit.isForRestore {
		if err := n.Metadata.Backups.AwaitRestoreIfEmpty(ctx); err != nil {
			return err
		}
	}
	if err := n.registerNode(ctx); err != nil {
		return err
	}
	if err := n.Metadata.Trust.PublishTrustChain(ctx, n.credentials.Chain); err != nil {
		return err
	}

	if err := n.Metadata.Counters.BeginEpoch(ctx, n.epoch); err != nil {
		return err
	}

	n.Metadata.KV.StartRequestPruning()
	n.Metadata.Clock.StartUptimeCounter()
	n.Metadata.Format.StartConversionRetries()
	_, err = n.Metadata.Tokens.CreateToken(ctx, protocol.CreateTokenRequest{Hash: n.config.AdminTokenHash, Scope: protocol.ScopeAdmin, Description: "first admin token"})
	return err
}
