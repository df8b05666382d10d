package lease

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/base/detach"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/fleet"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/transport"
)

const maxWatchCount = 1024

// FrameBufferSize is small because each idle session holds such a buffer. A larger frame bypasses it.
const FrameBufferSize = 256

var errNotEnrolled = protocol.Errorf(protocol.CodeForbidden, "a site session needs the token of an enrolled robot")

// errSessionEnded stops a session's watchers when it ends in an orderly way.
var errSessionEnded = errors.New("session ended")

// session is the registry's side of one leader's control channel.
type session struct {
	service    *Service
	caller     access.Principal
	granted    Record
	policy     policyState
	offer      standingOffer
	heartbeats transport.Heartbeats
	followUps  transport.FollowUps
	reporter   *fleet.Reporter
	leaseKey   string
	// outgoing is read by the handler's goroutine, the only one that writes the response.
	outgoing chan protocol.RegistryMessage
	// end cancels the result of startSession.
	end         context.CancelCauseFunc
	isWatched   map[protocol.Reference]bool
	lastProbeID atomic.Uint64
	lastReply   atomic.Pointer[protocol.ProbeReply]
	replied     notify.Signal
	// awaitedReplies maps the ID of a health query to the channel for its reply.
	awaitedReplies sync.Map

	trustVersion protocol.TrustVersion
}

func (s *Service) serveSession(ctx context.Context, body io.Reader, output *protocol.ResponseStream) error {
	caller, input := access.GetPrincipal(ctx), bufio.NewReaderSize(body, FrameBufferSize)
	if caller.Robot == "" {
		return errNotEnrolled
	}
	var first protocol.LeaderMessage
	if err := protocol.ReadFrame(input, &first); err != nil {
		return err
	}
	if first.Lease == nil {
		return protocol.Errorf(protocol.CodeInvalid, "a site session must start with a lease request")
	}
	if first.Version == 0 {
		return protocol.Errorf(protocol.CodeInvalid, "%s", protocol.UnsupportedAgentReason)
	}
	pinnedContext := s.config.Metadata.Tokens.PinAuthenticationRevision(ctx)
	if err := s.admitLeader(pinnedContext, caller, *first.Lease); err != nil {
		return err
	}
	if err := s.config.Fleet.CheckProcessNonce(pinnedContext, caller, *first.Lease); err != nil {
		return err
	}
	if err := s.mirror.Get(getLeaseKey(caller, first.Lease.IsIsolated)).Value.checkRequestOrder(caller.Robot, *first.Lease); err != nil {
		return err // It must not displace the current session from s.sessions.
	}
	current := &session{service: s, caller: caller, outgoing: make(chan protocol.RegistryMessage), isWatched: map[protocol.Reference]bool{}}
	// The session is visible before the grant, so that a probe right after the grant finds it.
	id := robotID{caller.Site, caller.Robot}
	s.sessions.Store(id, current)
	defer detach.CleanUp(ctx, func() { s.sessions.CompareAndDelete(id, current) })
	counterFloor, err := s.config.Metadata.Counters.GetCounterFloor(kv.AtRevision(pinnedContext, kv.GetPinnedRevision(pinnedContext)))
	if err != nil {
		return err
	}
	acquired, err := s.acquireLease(ctx, caller, *first.Lease, counterFloor)
	if err != nil {
		return err
	}
	record, decision := acquired.record, acquired.decision
	if current.leaseKey = acquired.key; decision.IsGranted {
		grant := fleet.Grant{Key: acquired.key, Epoch: record.Epoch, SessionCount: record.SessionCount}
		current.reporter = s.config.Fleet.OpenReporter(ctx, caller, grant, *first.Lease)
		defer detach.CleanUp(ctx, current.reporter.Close)
	} else {
		s.config.Fleet.ReportRefusal(caller, *first.Lease)
	}
	if err := s.config.Fleet.SyncUplinkSettings(pinnedContext); err != nil {
		return err
	}
	trust := s.config.Metadata.Trust.GetTrustUpdate(caller.Site)
	if number := first.Lease.TrustVersion.ChainLength; s.config.Metadata.Trust.IsChainUnproven(number) {
		decision.MissingTrustNumber = len(trust.Chain) + 1
		s.trustClaims.Store(id, trustClaim{keyID: s.findKeyID(id), chainLength: number})
		s.config.Logger.Warn("a robot reports key changes that this node lacks", "site", caller.Site, "robot", caller.Robot, "trust_number", number)
	}
	decision.TrustUpdate, current.trustVersion = trust.Subtract(first.Lease.TrustVersion), trust.Version()
	if decision.TrustUpdate != nil || !decision.IsContinued {
		first.Watch = nil // The robot repeats them once it knows which of its records are valid, and has made an offer.
	}
	current.policy.isUnmetered = first.Lease.IsUnmetered
	policy := current.getPolicy()
	current.policy.sent, current.policy.remainingBytes = policy, policy.RemainingBytes
	current.heartbeats.SetSiteInterval(policy.HeartbeatInterval)
	if err := output.SendFrame(protocol.RegistryMessage{Decision: &decision, Uplink: &policy, Version: protocol.SessionVersion}); err != nil || !decision.IsGranted {
		return err
	}
	if err := current.offer.replaceOffer(first.Lease.Transfers.Offer); err != nil {
		return err
	}
	current.granted = record
	s.config.Logger.Info("site session started", "site", caller.Site, "robot", caller.Robot, "epoch", record.Epoch)
	sessionContext := current.startSession(ctx, first, input)
	return detach.Continue(ctx, func() error { return current.writeMessages(sessionContext, output) })
}

// startSession starts the watchers and the reader, and returns the context that ends them.
func (s *session) startSession(ctx context.Context, first protocol.LeaderMessage, input *bufio.Reader) context.Context {
	ctx, s.end = context.WithCancelCause(ctx)
	for _, check := range s.listChecks(ctx, *first.Lease) {
		notify.StartWatcher(ctx, s.end, check)
	}
	// The first message grows the stack, so another goroutine waits for the later ones. Only the handler's return may end its read.
	go func() {
		if err := s.handleMessage(ctx, first); err != nil {
			s.end(err)
			return
		}
		go func() { s.end(s.handleMessages(ctx, input)) }()
	}()
	return ctx
}

// writeMessages returns nil if the session has ended in an orderly way.
func (s *session) writeMessages(ctx context.Context, output *protocol.ResponseStream) error {
	defer s.end(nil)
	for {
		select {
		case message := <-s.outgoing:
			if err := output.SendFrame(message); err != nil {
				return err
			}
			s.heartbeats.WatchDelivery(ctx)
			if message.NeedsFollowUp() {
				s.followUps.ScheduleFollowUp(ctx, func() { _ = s.sendMessage(ctx, protocol.RegistryMessage{}) }) // It fails only if the session has ended.
			}
		case <-ctx.Done():
			if err := context.Cause(ctx); !errors.Is(err, errSessionEnded) {
				return err
			}
			return nil
		}
	}
}

// listChecks returns a check for each subject that every session follows.
func (s *session) listChecks(ctx context.Context, request protocol.LeaseRequest) []notify.Check {
	checks := []notify.Check{
		s.newLeaseCheck(),
		s.checkPolicy,
		s.checkTrust,
		s.newActivationCheck(request.PolicyRevision, request.FeatureLevel),
		s.reporter.NewUnlistedKeysCheck(s.sendMessage),
		s.reporter.NewReturnCheck(s.queryRobotNames),
	}
	if !s.caller.HasEdge() { // An edge sends the heartbeats of its connections.
		checks = append(checks, s.heartbeats.NewCheck(func() error { return s.sendMessage(ctx, protocol.RegistryMessage{}) }))
	}
	return checks
}

// handleMessages always returns an error.
func (s *session) handleMessages(ctx context.Context, input *bufio.Reader) error {
	for {
		var message protocol.LeaderMessage
		if err := protocol.ReadFrame(input, &message); err != nil {
			return err
		}
		if err := s.handleMessage(ctx, message); err != nil {
			return err
		}
	}
}

func (s *session) sendMessage(ctx context.Context, message protocol.RegistryMessage) error {
	select {
	case s.outgoing <- message:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *session) handleMessage(ctx context.Context, message protocol.LeaderMessage) error {
	s.heartbeats.SetMode(message.Heartbeats)
	if message.ProbeReply != nil {
		s.lastReply.Store(message.ProbeReply)
		s.replied.Broadcast()
		s.deliverReply(*message.ProbeReply)
	}
	if message.Transfers != nil { // The offer precedes the watches, which may use it at once.
		if err := s.offer.replaceOffer(message.Transfers.Offer); err != nil {
			return err
		}
	}
	for _, watch := range message.Watch {
		if s.isWatched[watch.Reference] {
			continue
		}
		if !watch.Reference.IsTag() || len(s.isWatched) == maxWatchCount {
			return protocol.Errorf(protocol.CodeInvalid, "cannot watch %q: a session watches at most %d tags, and no digest", watch.Reference, maxWatchCount)
		}
		s.isWatched[watch.Reference] = true
		s.watchTag(ctx, watch)
	}
	if message.Transfers != nil {
		if err := s.saveTransfers(ctx, *message.Transfers); err != nil {
			return err
		}
	}
	s.reporter.HandleMessage(message)
	if err := s.answerPermitRequests(ctx, message.Permits); err != nil {
		return err
	}
	if message.Yield {
		if err := s.updateOwnLease(ctx, func(record *Record) { record.Leader, record.LeaderAddresses = "", nil }); err != nil {
			return err
		}
		return errSessionEnded
	}
	return nil
}

func (s *session) saveTransfers(ctx context.Context, update protocol.TransferUpdate) error {
	if len(update.Transfers) > protocol.MaxTransfers {
		return protocol.Errorf(protocol.CodeInvalid, "%d transfers exceed the limit of %d", len(update.Transfers), protocol.MaxTransfers)
	}
	if err := s.updateOwnLease(ctx, func(record *Record) {
		if !slices.EqualFunc(record.Transfers, update.Transfers, protocol.Transfer.Equal) { // A new offer alone needs no write.
			*record = record.replaceTransfers(update)
		}
	}); err != nil {
		return err
	}
	return s.sendMessage(ctx, protocol.RegistryMessage{TransfersSaved: update.ID})
}

// updateOwnLease applies modify if this session still holds the lease, and otherwise ends the session.
func (s *session) updateOwnLease(ctx context.Context, modify func(*Record)) error {
	var isHeld bool
	record, err := s.service.updater.Update(ctx, s.leaseKey, func(record Record) Record {
		if isHeld = record.IsLatestGrant(s.granted); isHeld {
			modify(&record)
		}
		return record
	})
	if err != nil || isHeld {
		return err
	}
	if record.IsHeldBy(s.caller.Robot, s.granted.Epoch) {
		return errSessionEnded // The robot keeps its lease, and opens another session if this was its current one.
	}
	return s.sendRevocation(ctx, record)
}

// newLeaseCheck returns a check that ends the session once the lease has been granted again.
func (s *session) newLeaseCheck() notify.Check {
	mirror, isSynced := s.service.mirror, false
	return func(ctx context.Context, watcher *notify.Watcher) error {
		if !isSynced {
			if err := mirror.Sync(ctx); err != nil {
				return err
			}
			isSynced = true
		}
		switch record := mirror.WatchRecord(watcher, s.leaseKey).Value; {
		case record.Epoch != s.granted.Epoch:
			return s.sendRevocation(ctx, record)
		case record.SessionCount != s.granted.SessionCount:
			return errSessionEnded // If this robot still runs, the later session is that of a copy: CheckProcessNonce tells it.
		default:
			return nil
		}
	}
}

func (s *session) sendRevocation(ctx context.Context, record Record) error {
	return errors.Join(s.sendMessage(ctx, protocol.RegistryMessage{Decision: new(record.DescribeRefusal())}), errSessionEnded)
}

// sendProbe asks the leader for a reply, and describes the challenger to it.
func (s *session) sendProbe(ctx context.Context, request probeRequest) (protocol.ProbeReply, error) {
	message := protocol.RegistryMessage{Probe: s.lastProbeID.Add(1), Challengers: request.Challengers, PeerAddresses: request.ChallengerAddresses}
	previous := s.lastReply.Load()
	if err := s.sendMessage(ctx, message); err != nil {
		return protocol.ProbeReply{}, err
	}
	// The reply to a concurrent probe shows equally well that the leader is alive.
	if err := s.replied.WaitUntil(ctx, func() bool { return s.lastReply.Load() != previous }); err != nil {
		return protocol.ProbeReply{}, err
	}
	return *s.lastReply.Load(), nil
}
