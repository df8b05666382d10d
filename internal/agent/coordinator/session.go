package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// yieldTimeout limits the wait for the registry to confirm that the lease is released.
	yieldTimeout = 2 * time.Second
	// The interval between the starts of sessions doubles while they are short.
	minSessionInterval = 500 * time.Millisecond
	maxSessionInterval = 8 * time.Second
	// checkConnectionTimeout closes the connection of a follower that has not become the leader.
	checkConnectionTimeout = 30 * time.Second
	silencePollInterval    = time.Second
	// statusDelay collects the status changes and the transfer records of robots that finish an update together into one message.
	statusDelay = time.Second
)

// runSessions keeps a registry session open whenever this robot is not a follower.
func (c *Coordinator) runSessions(ctx context.Context) {
	for interval := minSessionInterval; ; {
		if !needsSession(c.Snapshot()) {
			interval = minSessionInterval
			c.config.Registry.Close() // An idle connection would send pings over the uplink.
		}
		if _, err := c.WaitUntil(ctx, needsSession); err != nil {
			return
		}

		startTime := time.Now()
		c.runSession(ctx)
		if time.Since(startTime) > maxSessionInterval {
			interval = minSessionInterval
		} else if needsSession(c.Snapshot()) {
			c.waitForNextSession(ctx, startTime, interval)
			interval = min(2*interval, maxSessionInterval)
		}
	}
}

func needsSession(snapshot Snapshot) bool { return snapshot.Decision.Lease.Role != site.RoleFollower }

// waitForNextSession waits for interval after startTime, or less once a peer has reached the registry.
func (c *Coordinator) waitForNextSession(ctx context.Context, startTime time.Time, interval time.Duration) {
	ctx, cancel := context.WithDeadline(ctx, startTime.Add(interval))
	defer cancel()
	if notify.Sleep(ctx, minSessionInterval-time.Since(startTime)) == nil {
		_, _ = c.WaitUntil(ctx, func(snapshot Snapshot) bool { return snapshot.View.HasRegistryContact() }) // The timeout also ends the wait.
	}
}

// runSession requests the lease and serves it until it is lost, the connection fails or ctx ends.
func (c *Coordinator) runSession(ctx context.Context) {
	var request protocol.LeaseRequest
	c.applyEvent(func() { request = c.machine.BuildLeaseRequest() })
	request.Addresses = c.config.Mesh.Addresses()
	request.Addresses = request.Addresses[:min(len(request.Addresses), protocol.MaxLeaseAddresses)]

	// A granted session outlives ctx, so that it can yield.
	sessionContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	requestContext, endRequest := c.CancelWhen(ctx, func(snapshot Snapshot) error {
		if !needsSession(snapshot) {
			return errors.New("the robot has yielded")
		}
		return nil
	})
	defer endRequest()
	detachSession := context.AfterFunc(requestContext, cancel)
	chainLength := len(c.config.TrustStore.GetUpdate().Chain)
	session, err := c.openSession(sessionContext, request)
	if !detachSession() {
		return
	}
	endRequest()

	if err != nil {
		c.reportSessionFailure(err)
		return
	}
	defer session.Close()
	c.applyUplinkPolicy(session.Uplink) // It precedes the grant, so that no download starts without it.
	c.applyLeaseDecision(session.Decision)
	if session.Decision.IsGranted {
		if update := session.Decision.TrustUpdate; update != nil {
			chainLength = max(chainLength, len(update.Chain))
		}
		c.serveLease(ctx, session, chainLength)
	}
}

func (c *Coordinator) reportSessionFailure(err error) {
	c.applyEvent(func() {
		if protocol.IsRetryable(err) {
			c.machine.HandleDisconnection(err.Error())
		} else {
			c.machine.HandleFailure(err.Error())
		}
	})
}

func (c *Coordinator) applyUplinkPolicy(policy protocol.UplinkPolicy) {
	c.applyEvent(func() { c.machine.HandlePolicy(policy) })
}

func (c *Coordinator) applyLeaseDecision(decision protocol.LeaseDecision) {
	c.config.Mesh.AddAddresses(decision.LeaderAddresses...)
	c.applyEvent(func() { c.machine.HandleDecision(c.getTime(), decision) })
}

// CheckRegistry performs a site.CheckRegistry, and applies the trust update in its answer. The
// connection remains for the lease request that may follow.
func (c *Coordinator) CheckRegistry(ctx context.Context) error {
	update, err := client.Call(ctx, c.config.Registry, protocol.CheckLeaseService, protocol.LeaseCheckRequest{TrustVersion: c.config.TrustStore.GetUpdate().Version()})
	c.scheduleConnectionClose()
	if protocol.HasCode(err, protocol.CodeUnauthenticated) {
		c.config.TrustStore.ReportUnknownToken()
	}
	if err != nil {
		return err
	}
	return c.config.TrustStore.ApplyUpdate(update)
}

// scheduleConnectionClose follows a follower's own call of the registry.
func (c *Coordinator) scheduleConnectionClose() {
	time.AfterFunc(checkConnectionTimeout, func() {
		if !needsSession(c.Snapshot()) {
			c.config.Registry.Close()
		}
	})
}

// watchConnection tells a leader's machine when its connection stops or resumes answering, until ctx ends.
func (c *Coordinator) watchConnection(ctx context.Context) {
	for wasSilent := false; notify.Sleep(ctx, silencePollInterval) == nil; {
		// Sleep reports the end of ctx.
		_, _ = c.WaitUntil(ctx, func(snapshot Snapshot) bool { return snapshot.Decision.Lease.Role == site.RoleLeader })
		if isSilent := c.config.Registry.IsSilent(); isSilent || wasSilent {
			c.applyEvent(func() { c.machine.HandleSilence(isSilent) })
			wasSilent = isSilent
		}
	}
}

// watchInterfaces tells the machine whether this robot has an unmetered uplink, until ctx ends.
func (c *Coordinator) watchInterfaces(ctx context.Context) {
	if registry := c.config.Registry; len(c.config.UnmeteredInterfaces) > 0 {
		registry.SelectInterfaces(ctx, c.config.UnmeteredInterfaces, c.config.Logger, func() {
			c.applyEvent(func() { c.hasUnmeteredUplink = registry.GetUnmeteredInterface() != "" })
		})
	}
}

func (c *Coordinator) serveLease(ctx context.Context, session *client.Session, chainLength int) {
	leaseContext, endLease := c.WatchLease(ctx, session.Decision.Epoch)
	// Closing the session also releases a Send that a dead connection blocks.
	context.AfterFunc(leaseContext, func() { time.AfterFunc(yieldTimeout, session.Close) })
	sendContext, stopSending := context.WithCancel(context.WithoutCancel(ctx))
	go c.closeOnRelayedKeyChange(sendContext, session, chainLength)
	go c.sendReports(sendContext, leaseContext.Done(), session)
	relay := startPermitRelay(sendContext, session.Send)
	c.activation.relay.Store(relay)
	err := c.receiveMessages(session, relay)
	c.config.Logger.Debug("registry session ended", "error", err)
	session.Close() // It precedes endLease, so a failed session does not yield.
	stopSending()
	endLease()
	c.pushed.endSession()
	c.endReports(ctx)
	c.applyEvent(func() { c.machine.HandleDisconnection("") })
}

// WatchLease returns a context that is cancelled when this robot does not lead with the given epoch.
func (c *Coordinator) WatchLease(ctx context.Context, epoch uint64) (context.Context, context.CancelFunc) {
	return c.CancelWhen(ctx, func(snapshot Snapshot) error {
		if lease := snapshot.Decision.Lease; lease.Role != site.RoleLeader || lease.Epoch != epoch {
			return protocol.Errorf(protocol.CodeStaleEpoch, "the site lease of epoch %d has ended", epoch)
		}
		return nil
	})
}

// receiveMessages always returns the error that ended the session.
func (c *Coordinator) receiveMessages(session *client.Session, relay *permitRelay) error {
	for {
		message, err := session.Receive()
		if err != nil {
			return err
		}
		if message.Probe != 0 {
			var reply protocol.ProbeReply
			c.applyEvent(func() {
				c.machine.HandleChallenge(c.getTime(), message.Challengers)
				reply = c.machine.BuildProbeReply(message.Probe)
			})
			if message.HealthQuery != nil {
				reply.Health = new(listRobotHealth(c.Snapshot().View, *message.HealthQuery))
			}
			if err := session.Send(protocol.LeaderMessage{ProbeReply: &reply}); err != nil {
				return err
			}
		}
		c.config.Mesh.AddAddresses(message.PeerAddresses...)
		if message.UnlistedKeys != nil {
			c.Publish(func(self *site.Member) { self.UnlistedKeys = *message.UnlistedKeys })
		}
		if message.Uplink != nil {
			c.applyUplinkPolicy(*message.Uplink)
		}
		c.receiveActivationPolicy(message.Activation)
		if len(message.Permits) > 0 {
			relay.receiveAnswers(message.Permits)
		}
		if message.TransfersSaved != 0 {
			c.applyEvent(func() { c.machine.HandleTransfersSaved(message.TransfersSaved) })
		}
		c.pushed.handleMessage(message) // A promise precedes the request that its tag causes.
		if message.Tag != nil {
			c.queueSessionTag(*message.Tag)
		}
		if message.TagConflict != nil {
			c.recordTagConflict(*message.TagConflict)
		}
		if message.Decision != nil {
			c.applyLeaseDecision(*message.Decision)
		}
	}
}

// sendReports sends the changes of the site's state until ctx ends, and yields when leaseEnded is closed.
// receiveMessages detects the failure of a Send.
func (c *Coordinator) sendReports(ctx context.Context, leaseEnded <-chan struct{}, session *client.Session) {
	reporter := newReporter()
	var statusTimer <-chan time.Time
	var isStatusDue, isYielding bool
	for {
		changed, snapshot := c.Changed(), c.Snapshot()
		message, hasChanges := reporter.buildMessage(snapshot, isStatusDue || isYielding)
		c.requestRetiredRecords(snapshot, message.Watch)
		message.Yield = isYielding
		message.Progress = reporter.progress.buildReport(listReportedPlans(snapshot), func() bool { return hasQueuedUpdate(snapshot) }, c.config.Transfers.EstimateSize)
		message.Transport = reporter.takeTransportChange(c.config.Registry.GetTransport())
		hasChanges = hasChanges || message.Progress != nil || message.Transport.Name != ""
		hasSendFailed := (hasChanges || isYielding) && session.Send(message) != nil
		if hasSendFailed || isYielding {
			return
		}
		if isStatusDue = false; statusTimer == nil && reporter.hasDeferredChanges(snapshot) {
			statusTimer = time.After(statusDelay)
		}
		select {
		case <-changed:
		case <-time.After(firstProgressDelay): // Progress, absence and the transport change no snapshot.
		case <-statusTimer:
			statusTimer, isStatusDue = nil, true
		case <-leaseEnded:
			isYielding = true
		case <-ctx.Done():
			return
		}
	}
}
