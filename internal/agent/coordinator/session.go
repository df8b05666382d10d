package coordinator

import (
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// yieldTimeout limits the wait for the registry to confirm that the lease is released.
	yieldTimeout = 2 * time.Second
	// The interval between the starts of sessions doubles while they are short.
	minSessionInterval = 500 * time.Millisecond
	maxSessionInterval = 8 * time.Second
	// statusDelay collects the status changes of robots that finish an update together into one message.
	statusDelay = time.Second
)

// runSessions keeps a registry session open whenever this robot is not a follower.
func (c *Coordinator) runSessions(ctx context.Context) {
	needsSession := func(snapshot Snapshot) bool { return snapshot.Decision.Lease.Role != site.RoleFollower }
	for interval := minSessionInterval; ; {
		if !needsSession(c.Snapshot()) {
			interval = minSessionInterval
			c.config.Registry.Close() // An idle connection would send pings over the uplink.
		}
		snapshot, err := c.WaitUntil(ctx, needsSession)
		if err != nil {
			return
		}
		startTime := time.Now()
		c.runSession(ctx, snapshot.View)
		if time.Since(startTime) > maxSessionInterval {
			interval = minSessionInterval
		} else if needsSession(c.Snapshot()) && notify.Sleep(ctx, interval-time.Since(startTime)) == nil {
			interval = min(2*interval, maxSessionInterval)
		}
	}
}

// runSession requests the lease and serves it until it is lost, the connection fails or ctx ends.
func (c *Coordinator) runSession(ctx context.Context, view site.View) {
	// A granted session outlives ctx, so that it can yield.
	sessionContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	detachSession := context.AfterFunc(ctx, cancel)
	request := protocol.LeaseRequest{Peers: view.ListPeerNames(), IsStalled: view[0].IsStalled(), IsIsolated: c.config.IsIsolated}
	if addresses := c.config.Mesh.Addresses(); len(addresses) > 0 {
		request.Address = addresses[0]
	}
	session, err := c.openSession(sessionContext, request)
	if !detachSession() {
		return
	}
	if err != nil {
		c.YieldLease(err)
		return
	}
	defer session.Close()
	c.applyUplinkPolicy(session.Uplink) // It precedes the grant, so that no download starts without it.
	c.applyLeaseDecision(session.Decision)
	if session.Decision.IsGranted {
		c.serveLease(ctx, session)
	}
}

func (c *Coordinator) applyLeaseDecision(decision protocol.LeaseDecision) {
	if !decision.IsGranted && decision.HolderAddress != "" {
		c.config.Mesh.AddAddresses(decision.HolderAddress)
	}
	c.applyEvent(func() { c.machine.HandleDecision(decision) })
}

func (c *Coordinator) serveLease(ctx context.Context, session *client.Session) {
	leaseContext, endLease := c.WatchLease(ctx, session.Decision.Epoch)
	// Closing the session also releases a Send that a dead connection blocks.
	context.AfterFunc(leaseContext, func() { time.AfterFunc(yieldTimeout, session.Close) })
	sendContext, stopSending := context.WithCancel(context.WithoutCancel(ctx))
	go c.sendReports(sendContext, leaseContext.Done(), session)
	err := c.receiveMessages(session)
	c.config.Logger.Debug("registry session ended", "error", err)
	session.Close() // It precedes endLease, so a failed session does not yield.
	stopSending()
	endLease()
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
func (c *Coordinator) receiveMessages(session *client.Session) error {
	for {
		message, err := session.Receive()
		if err != nil {
			return err
		}
		if message.Probe != 0 {
			c.applyEvent(func() { c.machine.HandleLiveHolders(message.LiveHolders) })
			reply := c.Snapshot().View.BuildProbeReply(message.Probe)
			if err := session.Send(protocol.LeaderMessage{ProbeReply: &reply}); err != nil {
				return err
			}
		}
		c.config.Mesh.AddAddresses(message.PeerAddresses...)
		if message.Uplink != nil {
			c.applyUplinkPolicy(*message.Uplink)
		}
		if message.TransfersSaved != 0 {
			c.applyEvent(func() { c.machine.HandleTransfersSaved(message.TransfersSaved) })
		}
		if message.Tag != nil {
			c.queueTags(*message.Tag)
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
		message.Progress = reporter.progress.buildReport(snapshot.View[0].Download.Plan, c.config.EstimateFraction)
		if (hasChanges || message.Progress != nil || isYielding) && session.Send(message) != nil || isYielding {
			return
		}
		if isStatusDue = false; statusTimer == nil && len(reporter.listStatusChanges(snapshot)) > 0 {
			statusTimer = time.After(statusDelay)
		}
		select {
		case <-changed:
		case <-time.After(firstProgressDelay): // Progress and absence change no snapshot.
		case <-statusTimer:
			statusTimer, isStatusDue = nil, true
		case <-leaseEnded:
			isYielding = true
		case <-ctx.Done():
			return
		}
	}
}
