// Package coordinator connects a site.Machine to the LAN and the registry. It exchanges member states,
// holds the leader's registry session, and distributes tag records.
package coordinator

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// stateTopic carries a publishedState. Its name includes the format version.
const stateTopic = "site/v2"

type publishedState struct {
	Member site.Member `cbor:"1,keyasint"`
	// Tags holds the highest known record of each tag that a member follows.
	Tags []protocol.Resolution `cbor:"2,keyasint,omitempty"`
	// PolicyTags holds those instead that an activation policy governs. Release 3 ignores both the policy and this field.
	PolicyTags []protocol.Resolution `cbor:"3,keyasint,omitempty"`
}

// Config configures a Coordinator.
type Config struct {
	// Mesh is nil outside of a site. The robot then downloads without a lease.
	Mesh          *peer.Mesh
	Registry      *client.Client
	Store         *store.Store
	Trust         protocol.TrustSource
	TrustStore    TrustStore // required with Mesh
	HolderTimeout time.Duration
	// SelfUpdate, unless zero, is the tag of the agent's binary. Agents of release 3 get it despite an activation policy.
	SelfUpdate protocol.Reference
	// Site is the name of the robot's site, or empty.
	Site string
	// RobotKey selects the robot's part of its site's tag records. It is zero without Site.
	RobotKey protocol.RobotKey
	// SiteRegistry has the token of an enrolled robot if Registry has another one, and is nil otherwise.
	SiteRegistry *client.Client
	// FormerNames and MinSequences are as in protocol.Enrollment.
	FormerNames  []string
	MinSequences map[string]uint64
	// IsIsolated is as in protocol.LeaseRequest.
	IsIsolated bool
	// UnmeteredInterfaces are the patterns of client.Client.SelectInterfaces. They need Mesh.
	UnmeteredInterfaces []string
	Transfers           TransferStore
	Logger              *slog.Logger
}

// Snapshot is the immutable state of the site, as this robot knows it.
type Snapshot struct {
	View     site.View
	Decision site.Decision
	// Tags holds the highest record seen for each tag. Every one is persisted.
	Tags map[protocol.Reference]Release
}

// Coordinator is safe for concurrent use.
type Coordinator struct {
	config      Config
	startTime   time.Time
	changed     notify.Signal
	resolver    *resolver
	signatures  signatureCache
	activation  activationExchange
	tagReceived notify.Signal
	pushed      pushedPlans
	// recordMutex guards failedResets: the writes of loadTags that have failed, by tag.
	recordMutex  sync.Mutex
	failedResets map[string]func() error
	// minSequences has the latest change of each tag that the robot saw at its previous site, or Config.MinSequences. It is constant after New.
	minSequences map[protocol.Reference]uint64
	// Only openSession uses requests.
	requests requestHistory

	mutex   sync.Mutex
	machine *site.Machine
	// actions are those that WaitForActions has not returned yet.
	actions   []site.Action
	stepTimer *time.Timer
	self      site.Member
	peers     []site.Member
	snapshot  Snapshot
	// announcedHolders has the holder that announceHolders has asked for each current request.
	announcedHolders map[followerRequest]string
	// transportName is that of the latest open connection of this robot as leader.
	transportName      string
	hasUnmeteredUplink bool
	// receivedTags holds the highest relayed record of each tag, which may not be persisted yet.
	receivedTags map[protocol.Reference]Release
	// refusedSequences has the highest relayed sequence of each tag that an override has excluded.
	refusedSequences map[protocol.Reference]uint64
}

// New loads the persisted tag records and registers the LAN routes. Call it before Mesh.Run.
func New(config Config) (*Coordinator, error) {
	c := &Coordinator{
		config: config, startTime: time.Now(), stepTimer: time.NewTimer(0), failedResets: map[string]func() error{},
		minSequences: map[protocol.Reference]uint64{}, refusedSequences: map[protocol.Reference]uint64{},
	}
	tags, err := c.loadTags()
	if err != nil {
		return nil, err
	}
	c.snapshot.Tags = tags
	c.machine = site.NewMachine(site.Config{
		HolderTimeout: config.HolderTimeout,
		FormerNames:   config.FormerNames,
		IsIsolated:    config.IsIsolated,
		IsStandalone:  config.Mesh == nil,
		Random:        rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	})
	c.resolver, c.receivedTags = newResolver(config), maps.Clone(tags)
	if config.Mesh != nil {
		if err := c.loadActivationPolicy(); err != nil {
			return nil, err
		}
		c.self.Name = config.Mesh.Name()
		peer.Handle(config.Mesh, permitRoute, c.servePermit)
		peer.Handle(config.Mesh, resolveRoute, c.serveResolve)
		peer.Handle(config.Mesh, withdrawalsRoute, c.readWithdrawals)
		peer.Handle(config.Mesh, storedSignaturesRoute, c.serveStoredSignatures)
		peer.Handle(config.Mesh, registrySignaturesRoute, c.serveRegistrySignatures)
	}
	c.publishPlans()
	return c, nil
}

// Run coordinates until ctx ends, and then yields the lease.
func (c *Coordinator) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { c.watchTransfers(ctx) })
	group.Go(func() { c.confirmWithdrawals(ctx) })
	if c.config.Mesh != nil {
		group.Go(func() { c.watchConnection(ctx) })
		group.Go(func() { c.watchInterfaces(ctx) })
		group.Go(func() { c.watchPeers(ctx) })
		group.Go(func() { c.followActivationPolicy(ctx) })
		group.Go(func() { c.recordQueuedTags(ctx) })
		group.Go(func() { c.confirmOverrides(ctx) })
		group.Go(func() { c.runSessions(ctx) })
		group.Go(func() { c.runTrustChecks(ctx, c.CheckRegistry) })
	}
	for {
		select {
		case <-c.stepTimer.C:
			c.applyEvent(func() {})
		case <-ctx.Done():
			return
		}
	}
}

// Snapshot returns the current state.
func (c *Coordinator) Snapshot() Snapshot {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.snapshot
}

// Changed returns a channel that is closed when the state next changes. Call it before Snapshot.
func (c *Coordinator) Changed() <-chan struct{} { return c.changed.Wait() }

// WaitUntil returns the first observed state that satisfies condition, or the cause of ctx.
func (c *Coordinator) WaitUntil(ctx context.Context, condition func(Snapshot) bool) (snapshot Snapshot, err error) {
	if err := context.Cause(ctx); err != nil {
		return snapshot, err
	}
	err = c.changed.WaitUntil(ctx, func() bool {
		snapshot = c.Snapshot()
		return condition(snapshot)
	})
	return snapshot, err
}

// CancelWhen returns a context that is cancelled with the first error that check returns for a state.
func (c *Coordinator) CancelWhen(ctx context.Context, check func(Snapshot) error) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	if cause := check(c.Snapshot()); cause != nil {
		cancel(cause)
	}
	go func() {
		var cause error
		_, _ = c.WaitUntil(ctx, func(snapshot Snapshot) bool { // It fails only if ctx is already cancelled.
			cause = check(snapshot)
			return cause != nil
		})
		cancel(cause)
	}()
	return ctx, func() { cancel(nil) }
}

// Publish changes the state that this robot publishes. modify must replace slices instead of modifying
// them, and must not call the Coordinator.
func (c *Coordinator) Publish(modify func(self *site.Member)) {
	c.applyEvent(func() { modify(&c.self) })
}

// WaitForActions returns the machine's next actions, or none once ctx has ended. It is for one goroutine.
func (c *Coordinator) WaitForActions(ctx context.Context) (actions []site.Action) {
	_ = c.changed.WaitUntil(ctx, func() bool { // The caller checks ctx.
		c.mutex.Lock()
		defer c.mutex.Unlock()
		actions, c.actions = c.actions, nil
		return len(actions) > 0
	})
	return actions
}

// ReportResult passes the result of an action to the machine.
func (c *Coordinator) ReportResult(result site.Result) {
	c.applyEvent(func() { c.machine.HandleResult(c.getTime(), result) })
}

// AddRequest waits until no other reference is installing the manifest of target, and publishes the request.
func (c *Coordinator) AddRequest(ctx context.Context, target site.Target) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	var isAdded bool
	addRequest := func() { isAdded = c.machine.AddRequest(target) }
	if c.applyEvent(addRequest); !isAdded {
		c.applyEvent(func() { c.machine.QueueTarget(target) })
		defer c.applyEvent(func() { c.machine.DequeueTarget(target) })
	}
	for ; !isAdded; c.applyEvent(addRequest) {
		if _, err := c.WaitUntil(ctx, func(snapshot Snapshot) bool { return len(snapshot.View[:1].ListRequests(target.Manifest)) == 0 }); err != nil {
			return err
		}
	}
	return nil
}

// WaitForInstallation returns the running attempt to install manifest, and the current view.
func (c *Coordinator) WaitForInstallation(ctx context.Context, manifest object.Digest) (attempt site.Installation, view site.View, err error) {
	snapshot, err := c.WaitUntil(ctx, func(snapshot Snapshot) (found bool) {
		attempt, found = snapshot.Decision.Installations[manifest]
		return found
	})
	return attempt, snapshot.View, err
}

// ReportDecodingStart calls site.Machine.HandleDecodingStart.
func (c *Coordinator) ReportDecodingStart(manifest object.Digest) {
	c.applyEvent(func() { c.machine.HandleDecodingStart(manifest) })
}

// RemoveRequest calls site.Machine.RemoveRequest.
func (c *Coordinator) RemoveRequest(manifest object.Digest) {
	c.applyEvent(func() { c.machine.RemoveRequest(manifest) })
}

func (c *Coordinator) getTime() time.Duration { return time.Since(c.startTime) }

// applyEvent runs event under the mutex, steps the machine and publishes the result.
func (c *Coordinator) applyEvent(event func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	event()

	input := site.Input{View: site.NewView(c.self, c.peers), HasUnmeteredUplink: c.hasUnmeteredUplink}
	if c.machine.IsLeader() {
		input.Plans, input.PeerSegments = c.config.Transfers.DescribePlans(), c.config.Transfers.ListPeerSegments()
	}
	if c.machine.IsLeader() && c.config.Mesh != nil {
		c.describeUplinkLocked(&input)
	}
	if c.snapshot.Decision.IsDownloading {
		input.RoundTrip = c.config.Registry.GetRoundTrip()
	}
	now := c.getTime()
	decision := c.machine.Step(now, input)
	if c.stepTimer.Stop(); decision.Deadline != 0 {
		c.stepTimer.Reset(decision.Deadline - now)
	}

	previous := c.snapshot.Decision
	c.snapshot.View, c.snapshot.Decision, c.actions = input.View, decision, append(c.actions, decision.Actions...)
	c.logTransition(previous, decision)
	c.publishDecision(previous)
	c.changed.Broadcast()
}

func (c *Coordinator) describeUplinkLocked(input *site.Input) {
	transport := c.config.Registry.GetTransport()
	c.transportName, input.IsConnectionMetered = cmp.Or(transport.Name, c.transportName), transport.Name != "" && !transport.IsUnmetered
	input.NodeLimitedBytes = c.config.Registry.CountNodeLimitedBytes()
	if c.transportName == protocol.TransportUDP { // Over TCP, a loss delays all later bytes of its connection.
		input.PathBytes = c.config.Registry.GetPathBytes()
	}
}

// publishDecision passes the snapshot to the transfers, the client and the peers.
func (c *Coordinator) publishDecision(previous site.Decision) {
	view, lease := c.snapshot.View, c.snapshot.Decision.Lease
	if planIDs := c.snapshot.Decision.DistributedPlans; !slices.Equal(previous.DistributedPlans, planIDs) {
		c.config.Transfers.SetOrigins(planIDs...)
	}
	if leader, _ := view.FindLeader(); leader.DownloadRate > 0 || leader.UnmeteredDownloadRate > 0 {
		c.config.Registry.SetExpectedRates(leader.DownloadRate, leader.UnmeteredDownloadRate)
	}

	if c.snapshot.Decision.NeedsInterfaceTest {
		c.config.Registry.RequestInterfaceTest()
	}

	if mesh := c.config.Mesh; mesh != nil {
		mesh.SetLeader(lease.Role == site.RoleLeader)
		mesh.SetState(stateTopic, protocol.Marshal(c.buildPublishedState(c.snapshot)))
		// This follows SetState, so that all members get the last state of a successor at once.
		mesh.SetSuccessor(!mesh.IsLargeSite() || view.IsAmongSuccessors(peer.SuccessorCount))
		if c.snapshot.Decision.IsDownloading && !previous.IsDownloading {
			mesh.RequestReplies()
		}
		c.announceHolders()
	}
}

// watchTransfers steps the machine when a plan is added, completed or removed and, on a leader, when any copy of one
// changes.
func (c *Coordinator) watchTransfers(ctx context.Context) {
	for ctx.Err() == nil {
		changed := c.config.Transfers.Changed()
		self, transfers := c.Snapshot().View[0], c.config.Transfers
		if self.Lease.Role == site.RoleLeader || !slices.Equal(self.Plans, transfers.ListPlans()) || self.ReadFailure != transfers.GetReadFailure() {
			c.publishPlans()
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (c *Coordinator) publishPlans() {
	c.applyEvent(func() {
		c.self.Plans, c.self.ReadFailure = c.config.Transfers.ListPlans(), c.config.Transfers.GetReadFailure()
	})
}

func (c *Coordinator) logTransition(previous, current site.Decision) {
	wasLeader, isLeader := previous.Lease.Role == site.RoleLeader, current.Lease.Role == site.RoleLeader
	if isLeader && c.config.Mesh != nil && (!wasLeader || previous.Lease.Epoch != current.Lease.Epoch) {
		c.config.Logger.Info("acquired the site lease", "epoch", current.Lease.Epoch, "is_isolated", current.Lease.IsIsolated)
	} else if wasLeader && !isLeader {
		c.config.Logger.Info("lost the site lease", "epoch", previous.Lease.Epoch)
	}
	if current.StallReason != previous.StallReason && current.StallReason != "" {
		c.config.Logger.Warn("updates are stalled", "reason", current.StallReason)
	}
}
