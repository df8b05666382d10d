package coordinator

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// TrustStore holds a site robot's trust, which changes when keys are rotated or robots are revoked.
type TrustStore interface {
	// GetUpdate returns what the robot has applied.
	GetUpdate() protocol.TrustUpdate
	// ApplyUpdate durably applies the valid parts of update.
	ApplyUpdate(update protocol.TrustUpdate) error
	// ReportUnknownToken reports that the registry has refused the robot's token.
	ReportUnknownToken()
	// ReportDuplicate reports that another running robot has the same key. isOtherACopy reports that it knows that.
	ReportDuplicate(isOtherACopy bool)
	// IsReplacingKey reports that the robot is a duplicate, and is about to enroll with a new key.
	IsReplacingKey() bool
	// Changed returns a channel that is closed when the trust next changes.
	Changed() <-chan struct{}
}

// Copies of one identity would take the lease from each other without end, so each waits longer after every grant.
const minDuplicateDelay, maxDuplicateDelay = 10 * time.Second, 15 * time.Minute

// GetMaxRefusalDelay returns the longest interval between the attempts of a robot that the registry refuses, or that distrusts its
// certificate. Only a revocation or an expiry lasts: a restore or a captive portal causes the other failures, and may end at any time.
func GetMaxRefusalDelay(refusal error) time.Duration {
	if IsRefusal(refusal) && (strings.Contains(refusal.Error(), "is revoked") || strings.Contains(refusal.Error(), "expired")) {
		return 15 * time.Minute
	}
	return 45 * time.Second
}

// requestHistory describes the earlier lease requests of this process.
type requestHistory struct {
	wasRefused bool
	// hasKnownCopy is set by protocol.KnownCopyReason. The robot keeps its key if it cannot enroll another.
	hasKnownCopy bool
	// A robot with a duplicate identity makes no request for duplicateDelay after grantTime.
	grantTime      time.Time
	duplicateDelay time.Duration
	// refusal answers each request during the delay of refusals. A request would cost a TLS handshake.
	refusal  error
	refusals notify.ProportionalBackoff
}

func (h *requestHistory) recordDecision(request protocol.LeaseRequest, decision protocol.LeaseDecision) {
	if h.wasRefused = !decision.IsGranted; decision.IsGranted && request.IsDuplicate {
		h.grantTime, h.duplicateDelay = time.Now(), min(max(2*h.duplicateDelay, minDuplicateDelay), maxDuplicateDelay)
	}
}

// openSession requests the lease, and applies the trust update that comes with a grant or a refusal. The registry
// ends a session when the trust changes, so no other message carries updates.
func (c *Coordinator) openSession(ctx context.Context, request protocol.LeaseRequest) (*client.Session, error) {
	trustStore := c.config.TrustStore
	request.TrustVersion = trustStore.GetUpdate().Version()
	request.PolicyRevision, request.FeatureLevel = c.activation.getPolicy().Revision, protocol.CurrentFeatureLevel
	snapshot := c.Snapshot()
	request.ProcessNonce, request.IsDuplicate = peer.ProcessNonce, snapshot.View[0].Agent.IsDuplicate
	if c.requests.hasKnownCopy {
		request.ProcessNonce = 0
	}
	if trustStore.IsReplacingKey() { // A request would make the other robot give up the key too.
		return nil, errors.New("duplicate identity: the robot is enrolling with a new key")
	}
	if request.IsDuplicate && time.Since(c.requests.grantTime) < c.requests.duplicateDelay {
		return nil, errors.New(snapshot.View[0].Agent.DescribeDuplicate())
	}
	if c.requests.refusals.GetRemainingDelay(GetMaxRefusalDelay(c.requests.refusal)) > 0 {
		return nil, c.requests.refusal
	}
	if c.requests.wasRefused {
		request.Status = buildCompleteStatus(snapshot.View)
	}

	var first protocol.LeaderMessage
	if request.Epoch != 0 { // A leader whose node has failed learns of a release one round trip earlier.
		first, _ = newReporter().buildMessage(snapshot, false)
		c.requestRetiredRecords(snapshot, first.Watch)
	}
	session, err := c.config.Registry.OpenSession(ctx, request, first.Watch...)
	if client.IsUntrusted(err) || (IsRefusal(err) && !protocol.HasCode(err, protocol.CodeConflict)) { // A duplicate has its own delay.
		c.requests.refusal = err
		c.requests.refusals.RecordFailure()
	}
	switch {
	case err == nil:
		c.requests.refusals.Reset()
		c.requests.recordDecision(request, session.Decision)
		if number := session.Decision.MissingTrustNumber; number > 0 {
			go c.sendTrustChain(ctx, number)
		}
	case protocol.HasCode(err, protocol.CodeUnauthenticated):
		trustStore.ReportUnknownToken()
	case protocol.HasCode(err, protocol.CodeConflict):
		c.requests.hasKnownCopy = strings.Contains(err.Error(), protocol.KnownCopyReason)
		trustStore.ReportDuplicate(c.requests.hasKnownCopy)
	}
	if err != nil || session.Decision.TrustUpdate == nil {
		return session, err
	}
	if err := trustStore.ApplyUpdate(*session.Decision.TrustUpdate); err != nil {
		session.Close()
		return nil, err
	}
	return session, nil
}

// closeOnRelayedKeyChange closes session once the robot has more than the chainLength key changes that the node knows of,
// unless ctx ends first. The next lease request reports them. A restored registry would otherwise count the peer that
// has relayed them as a robot without newer keys.
func (c *Coordinator) closeOnRelayedKeyChange(ctx context.Context, session *client.Session, chainLength int) {
	for {
		changed := c.config.TrustStore.Changed()
		if len(c.config.TrustStore.GetUpdate().Chain) > chainLength {
			session.Close()
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// sendTrustChain proves the key changes from firstNumber to a node that lacks them. It outlasts a refused session. After
// a failure, the node asks again with the next session.
func (c *Coordinator) sendTrustChain(ctx context.Context, firstNumber int) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	update := c.config.TrustStore.GetUpdate()
	missing := update.Subtract(protocol.TrustVersion{ChainLength: firstNumber - 1})
	if missing == nil {
		return
	}
	request := protocol.LeaseCheckRequest{TrustVersion: update.Version(), Chain: missing.Chain}
	if _, err := client.Call(ctx, c.config.Registry, protocol.CheckLeaseService, request); err != nil {
		c.config.Logger.Debug("send key changes to the registry", "error", err)
	}
}

// runTrustChecks calls checkRegistry on some follower of the site about once a day, until ctx ends, because a leader
// could withhold its own revocation. The phase is random, so that robots which restart daily check too. A failed check is
// repeated every hour, unless the registry has refused it.
func (c *Coordinator) runTrustChecks(ctx context.Context, checkRegistry func(context.Context) error) {
	const hoursPerDay = 24
	for phase, isDue := rand.Float64(), false; notify.Sleep(ctx, time.Hour) == nil; {
		snapshot := c.Snapshot()
		if needsSession(snapshot) || len(snapshot.View) == 1 {
			continue
		}
		if phase += 1 / float64(hoursPerDay*(len(snapshot.View)-1)); phase >= 1 {
			phase, isDue = phase-1, true
		}
		if !isDue {
			continue
		}
		err := checkRegistry(ctx)
		if isDue = err != nil && !IsRefusal(err); err != nil {
			c.config.Logger.Debug("ask the registry for revocations", "error", err)
		}
	}
}

// requestRetiredRecords makes the registry send those tags again whose known records have a retired signature.
func (c *Coordinator) requestRetiredRecords(snapshot Snapshot, watches []protocol.TagWatch) {
	for index, watch := range watches {
		if !snapshot.Tags[watch.Reference].isSignedBy(c.config.Trust.GetTrust()) {
			watches[index].Known = protocol.Signed[protocol.TagRecord]{}
		}
	}
}

// isSignedBy assumes that r was verified with trust or one of its predecessors.
func (r Release) isSignedBy(trust protocol.Trust) bool {
	if len(trust.RetiredSigningKeys) == 0 || r.trustChangeCount == trust.CountChanges() {
		return true
	}
	_, err := r.Resolution.Record.Verify(trust)
	return err == nil
}
