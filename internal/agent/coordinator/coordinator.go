// Package coordinator connects a site.Machine to the LAN and the registry. It exchanges member states,
// holds the leader's registry session, and distributes tag records.
package coordinator

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// stateTopic carries a publishedState. Its name includes the format version.
const stateTopic = "site/v1"

type publishedState struct {
	Member site.Member `cbor:"1,keyasint"`
	// Tags holds the highest known record of each tag that a member follows.
	Tags []protocol.Resolution `cbor:"2,keyasint,omitempty"`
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
	// Site is the name of the robot's site, or empty.
	Site string
	// FormerNames is as in protocol.Enrollment.
	FormerNames []string
	// IsIsolated is as in protocol.LeaseRequest.
	IsIsolated bool
	// EstimateFraction returns the downloaded share of a plan.
	EstimateFraction func(plan object.Digest) float64
	Logger           *slog.Logger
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
	tagReceived notify.Signal
	// recordMutex guards needsReset: the tags for which store.Store.ResetTag has failed.
	recordMutex sync.Mutex
	needsReset  map[string]bool
	// wasRefused reports that the registry refused the latest lease request. Only openSession uses it.
	wasRefused bool

	mutex     sync.Mutex
	machine   *site.Machine
	limiter   rateLimiter
	stepTimer *time.Timer
	self      site.Member
	peers     []site.Member
	snapshot  Snapshot
	// receivedTags holds the highest relayed record of each tag, which may not be persisted yet.
	receivedTags map[protocol.Reference]Release
}

// New loads the persisted tag records and registers the LAN routes. Call it before Mesh.Run.
func New(config Config) (*Coordinator, error) {
	c := &Coordinator{config: config, startTime: time.Now(), stepTimer: time.NewTimer(0), needsReset: map[string]bool{}}
	tags, err := c.loadTags()
	if err != nil {
		return nil, err
	}
	c.snapshot.Tags = tags
	c.machine = site.NewMachine(site.Config{
		HolderTimeout: config.HolderTimeout,
		FormerNames:   config.FormerNames,
		IsStandalone:  config.Mesh == nil,
		Random:        rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	})
	c.resolver, c.receivedTags = newResolver(config.Registry), maps.Clone(tags)
	if config.Mesh != nil {
		c.self.Name = config.Mesh.Name()
		peer.Handle(config.Mesh, resolveRoute, c.serveResolve)
	}
	c.applyEvent(func() {})
	return c, nil
}

// Run coordinates until ctx ends, and then yields the lease.
func (c *Coordinator) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	if c.config.Mesh != nil {
		group.Go(func() { c.watchPeers(ctx) })
		group.Go(func() { c.recordQueuedTags(ctx) })
		group.Go(func() { c.runSessions(ctx) })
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

// ReportDownloadFailure postpones a download and publishes the reason.
func (c *Coordinator) ReportDownloadFailure(stall site.Stall) {
	c.applyEvent(func() { c.machine.HandleDownloadFailure(time.Since(c.startTime), stall) })
}

// ReportMissingBases postpones the download of manifest while one of bases is held only by unreachable robots.
func (c *Coordinator) ReportMissingBases(manifest object.Digest, bases []object.Digest) {
	c.applyEvent(func() { c.machine.HandleMissingBases(manifest, bases) })
}

// ReportRequest counts a range request against the download window. Call it before the request is sent.
func (c *Coordinator) ReportRequest(byteCount int64) {
	c.applyEvent(func() { c.machine.HandleRequest(byteCount) })
}

// YieldLease releases the lease, or the request for it, because of a failure of this robot.
func (c *Coordinator) YieldLease(cause error) {
	c.applyEvent(func() { c.machine.HandleFailure(cause.Error()) })
}

// applyEvent runs event under the mutex, steps the machine and publishes the result.
func (c *Coordinator) applyEvent(event func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	event()
	now, view := time.Since(c.startTime), site.NewView(c.self, c.peers)
	decision := c.machine.Step(now, view)
	c.logTransition(c.snapshot.Decision, decision)
	c.snapshot.View, c.snapshot.Decision = view, decision
	if leader, _ := view.FindLeader(); leader.DownloadRate > 0 {
		c.config.Registry.SetExpectedRate(leader.DownloadRate)
	}
	if c.stepTimer.Stop(); decision.Deadline != 0 {
		c.stepTimer.Reset(decision.Deadline - now)
	}
	if mesh := c.config.Mesh; mesh != nil {
		mesh.SetLeader(decision.Lease.Role == site.RoleLeader)
		mesh.SetState(stateTopic, protocol.Marshal(publishedState{Member: view[0], Tags: c.snapshot.listRelayedTags()}))
	}
	c.changed.Broadcast()
}

func (c *Coordinator) logTransition(previous, current site.Decision) {
	if previous.Lease.Epoch != current.Lease.Epoch {
		if current.Lease.Role == site.RoleLeader {
			c.config.Logger.Info("acquired the site lease", "epoch", current.Lease.Epoch)
		} else {
			c.config.Logger.Info("lost the site lease", "epoch", previous.Lease.Epoch)
		}
	}
	if current.StallReason != previous.StallReason && current.StallReason != "" {
		c.config.Logger.Warn("updates are stalled", "reason", current.StallReason)
	}
}

// peerState caches the decoding of a peer's published state.
type peerState struct {
	encoded []byte
	decoded publishedState
}

// watchPeers passes the peers' states to the machine until ctx ends.
func (c *Coordinator) watchPeers(ctx context.Context) {
	states := map[string]peerState{}
	for ctx.Err() == nil {
		// A relayed record may arrive before the key that verifies it.
		changed, trustChanged := c.config.Mesh.Changed(stateTopic), c.config.TrustStore.Changed()
		members := c.config.Mesh.Members()
		if expectsTakeover(c.Snapshot().View, members) {
			c.config.Registry.PrepareFailover()
		}
		peers, tags := c.readPeers(members, states)
		c.applyEvent(func() { c.peers = peers })
		c.queueTags(tags...)
		select {
		case <-trustChanged:
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// readPeers returns the members that have published a valid state, and updates the cache states.
func (c *Coordinator) readPeers(members []peer.Member, states map[string]peerState) (peers []site.Member, tags []protocol.Resolution) {
	for _, member := range members {
		encoded, state := member.States[stateTopic], states[member.Name]
		if len(encoded) == 0 {
			continue
		}
		if !bytes.Equal(encoded, state.encoded) {
			state = peerState{encoded: encoded}
			if err := protocol.Unmarshal(encoded, &state.decoded); err != nil {
				c.config.Logger.Debug("ignore peer with invalid state", "peer", member.Name, "error", err)
				continue
			}
			state.decoded.Member.Name = member.Name
			states[member.Name] = state
		}
		state.decoded.Member.IsDistrusted = member.IsDistrusted()
		peers, tags = append(peers, state.decoded.Member), append(tags, state.decoded.Tags...)
	}
	return peers, tags
}
