// Package agent assembles a robot: its identity, store, LAN mesh, coordinator and updater. It runs them as a
// daemon, or for the duration of one command. See docs/reference/agent.md.
package agent

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/activation"
	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/runtimes"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/agent/updater"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
	"github.com/wisp-registry/wisp/internal/transport"
)

// Entries of the state directory.
const (
	identityFile      = "identity"
	lockFile          = "lock"
	socketFile        = "control.sock"
	peerAddressFile   = "peers"
	transferDirectory = "transfers"
	pendingDirectory  = "pending"
	diskProbeFile     = "disk-probe"
)

// LeaderRetryTimeout is how long a leader tolerates an unreachable registry before another robot tries.
const LeaderRetryTimeout = 8 * time.Second

// Config configures a robot.
type Config struct {
	DataDirectory string
	Registry      client.Config
	// Version is the release of this program.
	Version string
	// TokenError is the reason why Registry has no token, or nil. An enrolled robot needs none.
	TokenError error
	// LoadToken, unless nil, returns the current values of Registry.Token and TokenError. A daemon calls it until it is enrolled.
	LoadToken func() (string, error)
	// Name is the requested robot name. Empty selects the enrolled name, or else the host name.
	Name          string
	ListenAddress string
	// HardwareIDFile, unless empty, replaces the usual sources of the machine's ID.
	HardwareIDFile string
	// MetricsAddress, unless empty, is where the daemon serves metrics and health endpoints.
	MetricsAddress string
	// Runtimes, Activation and DiskLimits apply only to the daemon.
	Runtimes      RuntimeOptions
	Activation    activation.Options
	DiskLimits    store.Limits
	Peers         []string
	Followed      []protocol.Reference
	Platform      string
	HolderTimeout time.Duration
	// IsIsolated makes the robot download for itself when it reaches no leader, whichever robot holds the lease of its site.
	IsIsolated bool
	// UnmeteredInterfaces are patterns for the names of network interfaces whose traffic is free.
	UnmeteredInterfaces []string
	// PrefersBytes is as in updater.Config.
	PrefersBytes bool
	// PublisherKeys, unless empty, limit the robot to the versions that one of them has signed.
	PublisherKeys []publisher.Key
	// SelfUpdate, unless zero, is the element of Followed that holds the agent's binary. It needs a selfupdate.Launcher.
	SelfUpdate protocol.Reference
	// References are followed by the daemon too. A command uses only their keys.
	References []ReferenceConfig
	Logger     *slog.Logger

	// failureSources is set by the daemon.
	failureSources []runtimes.FailureSource
}

func getStateDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "agent") }

func getPendingDirectory(dataDirectory string) string {
	return filepath.Join(getStateDirectory(dataDirectory), pendingDirectory)
}

// robot holds the components of one process. Its creator must hold the data directory's lock.
type robot struct {
	store     *store.Store
	stopWatch func()
	logger    *slog.Logger
	registry  *client.Client
	// siteRegistry is as in coordinator.Config.
	siteRegistry *client.Client
	// mesh and trustStore are nil, and enrollment has only its Trust and Site, in a standalone robot.
	mesh       *peer.Mesh
	enrollment protocol.Enrollment
	// key is zero without enrollment.Site.
	key         protocol.RobotKey
	trustStore  *trustStore
	directTrust *directTrust // nil in a site
	transfers   *transfer.Store
	coordinator *coordinator.Coordinator
	runtimes    *runtimes.Dispatcher
	updater     *updater.Updater
}

// newRobot builds a member of the site of enrolled, or a standalone robot if enrolled is nil.
func newRobot(ctx context.Context, config Config, enrolled *identity, isTransient bool) (*robot, error) {
	imageStore, err := store.Open(config.DataDirectory)
	if err != nil {
		return nil, err
	}
	keys, err := applyPublisherKeys(config, imageStore, isTransient)
	if err != nil {
		return nil, err
	}
	r, objects := &robot{store: imageStore, stopWatch: imageStore.Watch(), logger: config.Logger}, updater.NewObjects(imageStore)
	// The daemon checks a sealed store too, because a write after "chattr -i" does not change its directory's inode.
	needsCheck := !isTransient
	if !imageStore.IsSealed() { // Updates then look up each file. After a boot, keepStoreSealed may have to leave the disk to a start.
		needsCheck = isTransient || !config.Runtimes.Containerd.VerifiesOnAccess
	}
	if needsCheck {
		if _, err := imageStore.CheckImages(ctx); err != nil {
			return nil, err
		}
	}
	if err := removeFormerSiteContent(ctx, config.DataDirectory, enrolled, imageStore); err != nil {
		r.stopWatch() // The daemon tries again.
		return nil, err
	}
	recordSiteName(config.DataDirectory, enrolled)
	if enrolled != nil {
		err = r.joinSite(config, enrolled, objects)
	} else {
		err = r.connectDirectly(ctx, config)
	}
	if err != nil {
		return nil, err
	}
	directory, trust := getStateDirectory(config.DataDirectory), protocol.TrustSource(r.trustStore)
	var refreshTrust func(context.Context) error
	if enrolled == nil {
		trust, refreshTrust = r.directTrust, r.directTrust.readTrust
	}
	r.transfers = transfer.Open(transfer.Config{Directory: filepath.Join(directory, transferDirectory), Trust: trust, Mesh: r.mesh, Logger: config.Logger})
	r.coordinator, err = coordinator.New(coordinator.Config{
		Transfers: r.transfers,
		Mesh:      r.mesh, Registry: r.registry, Store: imageStore, Trust: trust, HolderTimeout: config.HolderTimeout, Logger: config.Logger,
		TrustStore: r.trustStore, SiteRegistry: r.siteRegistry, RobotKey: r.key, MinSequences: r.enrollment.MinSequences, SelfUpdate: config.SelfUpdate,
		Site: r.enrollment.Site, IsIsolated: config.IsIsolated, FormerNames: r.enrollment.FormerNames, UnmeteredInterfaces: config.UnmeteredInterfaces,
	})
	if err != nil {
		return nil, err
	}
	if enrolled != nil {
		r.trustStore.repeatStatus = r.coordinator.RepeatStatus
		r.coordinator.RepeatStatus() // The robot may have been removed while it was off.
	}
	r.coordinator.Publish(func(self *site.Member) {
		self.IsTransient, self.Agent.RequiresSignatures = isTransient, len(keys.Keys) > 0
		self.Agent.VerifiedTags = listVerifiedTags(keys, config.Followed)
	})
	r.runtimes = runtimes.NewDispatcher(config.DataDirectory, imageStore, config.Runtimes.started, config.failureSources...)
	r.updater, err = updater.New(ctx, updater.Config{
		Coordinator: r.coordinator, Mesh: r.mesh, Registry: r.registry, Objects: objects, Transfers: r.transfers, Trust: trust,
		Runtimes: r.runtimes, RefreshTrust: refreshTrust,
		Platform: config.Platform, Followed: config.Followed, PendingDirectory: getPendingDirectory(config.DataDirectory), Logger: config.Logger,
		DiskProbePath: filepath.Join(directory, diskProbeFile), Site: r.enrollment.Site, PrefersBytes: config.PrefersBytes,
		RequiresSignatures: !keys.IsEmpty(),
	})
	return r, err
}

// connectDirectly prepares a standalone robot. An enrolled data directory keeps its site's view of the tags, because its
// agent relays the stored records later.
func (r *robot) connectDirectly(ctx context.Context, config Config) (err error) {
	config.Registry.IsCommand = true
	if r.registry, err = client.New(config.Registry); err != nil {
		return err
	}
	r.directTrust = &directTrust{registry: r.registry}
	if err := r.directTrust.readTrust(ctx); err != nil {
		return err
	}
	r.enrollment.Trust = r.directTrust.GetTrust()

	stored, _, err := loadIdentity(getIdentityPath(config.DataDirectory), config.Logger)
	if err != nil || stored.Enrollment.Trust.ClusterID != r.enrollment.Trust.ClusterID {
		return err
	}
	r.enrollment.Site, config.Registry.Token, config.Registry.ProtectsAdminToken = stored.Enrollment.Site, stored.Enrollment.Token, false
	r.key = stored.getRobotKey()
	r.siteRegistry, err = client.New(config.Registry)
	return err
}

func (r *robot) joinSite(config Config, enrolled *identity, objects *updater.Objects) error {
	r.enrollment, config.Registry.RetryTimeout = enrolled.Enrollment, LeaderRetryTimeout
	r.key = enrolled.getRobotKey()
	roots, err := transport.ParseAuthorities(r.enrollment.Trust.Authorities)
	if err != nil {
		return err
	}
	r.trustStore = newTrustStore(config, enrolled)
	config.Registry = r.trustStore.config.Registry
	config.Registry.Token, config.Registry.ProtectsAdminToken = r.enrollment.Token, false
	if r.registry, err = client.New(config.Registry); err != nil {
		return err
	}
	r.mesh, err = peer.Listen(peer.Config{
		ListenAddress: config.ListenAddress, Certificate: enrolled.buildCertificate(), Roots: roots, StaticPeers: config.Peers,
		AddressFile: filepath.Join(getStateDirectory(config.DataDirectory), peerAddressFile), Logger: config.Logger,
		Objects: objects, HasObject: objects.HasObject, ReportCorrupt: objects.ReportCorrupt,
		HandleNamesake: r.trustStore.handleNamesake, IsDuplicate: r.trustStore.isDuplicate, VerifyIssuer: r.trustStore.verifyPeerIssuer,
		GetTrustChain: func() protocol.TrustChain { return r.trustStore.GetUpdate().Chain }, HandleTrustChain: r.trustStore.applyChain,
	})
	if err == nil {
		r.trustStore.mesh = r.mesh
		r.trustStore.publishIdentity()
		r.mesh.AddAddresses(r.enrollment.PeerAddresses...)
	}
	return err
}

// runTask runs the components for the duration of task. The failure of a component cancels task.
func (r *robot) runTask(ctx context.Context, task func(context.Context) error) error {
	defer r.stopWatch()
	defer r.registry.Close()
	if r.siteRegistry != nil {
		defer r.siteRegistry.Close()
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	var meshErr, transferErr, identityErr error
	if r.mesh != nil {
		r.publishAgentOnce() // No peer sees a state without the key.
		group.Go(func() { r.publishAgent(ctx) })
		group.Go(func() { defer cancel(); meshErr = r.mesh.Run(ctx) })
		group.Go(func() { r.trustStore.followPeers(ctx) })
		group.Go(func() { r.trustStore.reportRevokedNodes(ctx) })
		group.Go(func() { defer cancel(); identityErr = r.trustStore.maintainIdentity(ctx) })
	}
	group.Go(func() { defer cancel(); transferErr = r.transfers.Run(ctx) })
	group.Go(func() { r.coordinator.Run(ctx) })
	group.Go(func() { r.updater.Run(ctx) })
	err := task(ctx)
	cancel()
	group.Wait()
	return errors.Join(err, meshErr, transferErr, identityErr)
}
