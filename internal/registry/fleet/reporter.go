package fleet

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	// maxReportedRobotCount limits the robots of one session, and of a site's reports that wait for a write.
	maxReportedRobotCount = 1024
	maxAgentTextLength    = 64
	maxCodecCount         = 64
	// knownCopyNonce is the lowest. Its process could not enroll again, so any other with its key should.
	knownCopyNonce = 1
	// maxRemainingSeconds limits the estimate of a download to a year.
	maxRemainingSeconds = 365 * 24 * 3600
)

// Grant identifies one grant of a lease. (Epoch, SessionCount) increases with each grant of one Key.
type Grant struct {
	// Key is the name of the site, or starts with it if the site has several leases.
	Key                 string
	Epoch, SessionCount uint64
}

// grantOrder orders the grants of one lease.
type grantOrder struct {
	_                   struct{} `cbor:",toarray"`
	Epoch, SessionCount uint64
}

func (o grantOrder) compare(other grantOrder) int {
	return cmp.Or(cmp.Compare(o.Epoch, other.Epoch), cmp.Compare(o.SessionCount, other.SessionCount))
}

// Reporter takes the status reports of one leader's session. It is safe for concurrent use, and never waits for a write.
type Reporter struct {
	service        *Service
	site, leaseKey string
	leader         access.Principal
	// chainLength is that of the leader's lease request.
	chainLength int

	mutex   sync.Mutex
	session sessionActivity
	// hasStatus is set by the first report, which names every robot that the leader reaches.
	hasStatus, isClosed bool
	agents              agentCache
	// keysChanged reports a change of agents.
	keysChanged notify.Signal
	// returnReported reports that a robot of agents has got hasReturned.
	returnReported notify.Signal
}

// OpenReporter starts the reports of the session that ctx belongs to. The caller closes the result.
func (s *Service) OpenReporter(ctx context.Context, caller access.Principal, grant Grant, request protocol.LeaseRequest) *Reporter {
	r := &Reporter{service: s, site: caller.Site, leaseKey: grant.Key, leader: caller, chainLength: request.TrustVersion.ChainLength, agents: agentCache{}}
	r.session.Order = grantOrder{Epoch: grant.Epoch, SessionCount: grant.SessionCount}
	s.meter.getTraffic(ctx, caller).reporter.Store(r)
	if caller.HasEdge() {
		s.edgeReporters.Store(callerID{caller.Site, caller.Robot}, r)
	}
	if request.IsDuplicate {
		request.ProcessNonce = knownCopyNonce
	}
	s.reports.addReport(caller.Site, grant.Key, leaseReport{grants: []grantRecord{{Order: r.session.Order, TokenID: caller.TokenID, ProcessNonce: request.ProcessNonce}}})
	return r
}

// CheckProcessNonce fails with protocol.CodeConflict if a later process has had a lease with the token of caller. A data
// directory has one process at a time, so the two processes run on copies of it. The lower nonce keeps the key.
// It also has the errors of checkSupersession.
func (s *Service) CheckProcessNonce(ctx context.Context, caller access.Principal, request protocol.LeaseRequest) error {
	if err := s.checkSupersession(ctx, caller); err != nil {
		return err
	}
	if request.ProcessNonce == 0 || request.IsDuplicate {
		return nil
	}
	if err := s.sites.mirror.Sync(ctx); err != nil {
		return err
	}

	for _, grants := range s.sites.mirror.Get(caller.Site).Value.Grants {
		grants = slices.DeleteFunc(slices.Clone(grants), func(grant grantRecord) bool { return grant.TokenID != caller.TokenID })
		index := slices.IndexFunc(grants, func(grant grantRecord) bool { return grant.ProcessNonce == request.ProcessNonce })
		switch {
		case index < 0:
		case slices.ContainsFunc(grants[index+1:], func(later grantRecord) bool { return later.ProcessNonce == knownCopyNonce }):
			return protocol.Errorf(protocol.CodeConflict, "duplicate identity: another robot has the key of robot %s, %s", caller.Robot, protocol.KnownCopyReason)
		case slices.ContainsFunc(grants[index+1:], func(later grantRecord) bool { return later.ProcessNonce < request.ProcessNonce }):
			return protocol.Errorf(protocol.CodeConflict, "duplicate identity: another robot has the key of robot %s", caller.Robot)
		}
	}
	return nil
}

// checkSupersession fails with protocol.CodeUnauthenticated, which makes a robot renew its identity, if another key has taken
// over the entry of caller. Leases and reports name robots, so a session needs a name of its own.
func (s *Service) checkSupersession(ctx context.Context, caller access.Principal) error {
	isSuperseded := func() bool { return s.store.Robots.IsTokenSuperseded(caller.Site, caller.Robot, caller.TokenID) }
	if !isSuperseded() {
		return nil
	}
	if err := s.store.Robots.SyncRobots(ctx); err != nil || !isSuperseded() { // Another node may have renewed it.
		return err
	}
	return protocol.Errorf(protocol.CodeUnauthenticated, "another key has taken over the entry of robot %s of site %s: the robot must renew its identity", caller.Robot, caller.Site)
}

// ReportRefusal records the robots of a request that was refused the lease.
func (s *Service) ReportRefusal(caller access.Principal, request protocol.LeaseRequest) {
	if len(request.Status) > 0 {
		s.reports.addReport(caller.Site, refusedLeaseKey, leaseReport{robots: s.expandGroups(caller.Site, request.Status, agentCache{}, request.TrustVersion.ChainLength)})
	}
}

// HandleMessage takes the status, the progress and the transport of message.
func (r *Reporter) HandleMessage(message protocol.LeaderMessage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasReport := len(message.Status) > 0 || message.Progress != nil || message.Transport.Name != ""
	if r.isClosed || !hasReport {
		return
	}

	now := r.service.Now()
	if len(message.Status) > 0 {
		report := leaseReport{order: r.session.Order, isComplete: !r.hasStatus, robots: r.service.expandGroups(r.site, message.Status, r.agents, r.chainLength)}
		if report.isComplete {
			activity := r.service.activity.sumActivity(r.site, now)
			report.previousContactTime = validateTime(activity.Sessions.getSession(r.leaseKey).ContactTime, now)
		}
		r.deferReturnsLocked(report.robots)
		r.service.reports.addReport(r.site, r.leaseKey, report)
		r.hasStatus = true
		if slices.ContainsFunc(message.Status, func(group protocol.StatusGroup) bool { return len(group.KeyIDs) > 0 }) {
			r.keysChanged.Broadcast()
		}
	}
	if message.Transport.Name != "" {
		r.session.Transport = message.Transport.Truncate()
	}
	if message.Progress != nil {
		r.session.Download = convertProgress(*message.Progress, now.Unix())
	}

	r.session.IsOpen, r.session.ContactTime = true, now.Unix()
	r.publishSessionLocked()
}

// NewUnlistedKeysCheck returns a check that sends protocol.RegistryMessage.UnlistedKeys whenever it changes. It fails if send does, or the
// leader is superseded. A follower makes no request of its own, so no refusal tells it that another robot has superseded it.
func (r *Reporter) NewUnlistedKeysCheck(send func(context.Context, protocol.RegistryMessage) error) notify.Check {
	var sent []protocol.KeyID
	return func(ctx context.Context, watcher *notify.Watcher) error {
		watcher.Subscribe(&r.keysChanged)
		r.service.store.Robots.SubscribeToRobots(watcher, r.site)
		if err := r.service.checkSupersession(ctx, r.leader); err != nil {
			return err
		}
		keys := r.listUnlistedKeys()
		if slices.Equal(keys, sent) {
			return nil
		}
		sent = keys
		return send(ctx, protocol.RegistryMessage{UnlistedKeys: &keys})
	}
}

// listUnlistedKeys omits the robots that an operator has removed, which may be running until they are switched off.
func (r *Reporter) listUnlistedKeys() []protocol.KeyID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	keys, enrolled := []protocol.KeyID{}, r.service.store.Robots.ListRobots(r.site)
	for name, report := range r.agents {
		if robot, _ := findRobot(enrolled, name); report.keyID != 0 && (robot.KeyID != report.keyID || robot.IsSuperseded) {
			keys = append(keys, report.keyID)
		}
	}
	slices.Sort(keys)
	return keys
}

func convertProgress(progress protocol.DownloadProgress, now int64) *protocol.DownloadStatus {
	if !progress.IsRunning {
		return nil
	}
	download := &protocol.DownloadStatus{Percent: min(max(progress.Percent, 0), 100), HasQueuedUpdate: progress.HasQueuedUpdate, ReportTime: now}
	if progress.RemainingSeconds > 0 {
		download.FinishTime = now + min(progress.RemainingSeconds, maxRemainingSeconds)
	}
	return download
}

func (r *Reporter) recordContact(unixTime int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isClosed && unixTime != r.session.ContactTime {
		r.session.ContactTime = unixTime
		r.publishSessionLocked()
	}
}

// Close records the end of the session.
func (r *Reporter) Close() {
	r.service.edgeReporters.CompareAndDelete(callerID{r.leader.Site, r.leader.Robot}, r)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed, r.session.IsOpen, r.session.Download, r.session.CloseTime = true, false, nil, r.service.Now().Unix()
	r.publishSessionLocked()
}

// publishSessionLocked waits for the first report, because until then the session vouches for no robot.
func (r *Reporter) publishSessionLocked() {
	if r.hasStatus {
		r.service.activity.updateSite(r.site, func(activity *siteActivity) { activity.setSession(r.leaseKey, r.session) })
	}
}

// agentCache holds, by robot name, the fields that a session reports only when they change. deferReturnsLocked
// adds the state.IsOffline and hasReturned of the latest report.
type agentCache map[string]robotReport

// expandGroups returns the reports of groups by robot name, within the limits of a record. chainLength is that of their sender.
func (s *Service) expandGroups(site string, groups []protocol.StatusGroup, agents agentCache, chainLength int) map[string]robotReport {
	isChainUnproven := s.store.Trust.IsChainUnproven(chainLength)
	reports, enrolled, now := map[string]robotReport{}, s.store.Robots.ListRobots(site), s.Now().Unix()
	for _, group := range groups[:min(len(groups), maxReportedRobotCount)] {
		state, agent := group.State.Truncate(), group.Agent
		agent.Version, agent.Platform = protocol.TruncateText(agent.Version, maxAgentTextLength), protocol.TruncateText(agent.Platform, maxAgentTextLength)
		agent.Codecs = slices.Clone(agent.Codecs[:min(len(agent.Codecs), maxCodecCount)])

		for index, name := range group.Robots {
			report, isKnown := agents[name]
			if !isKnown && (len(agents) == maxReportedRobotCount || protocol.ValidateName("robot", name) != nil) {
				continue
			}
			if index < len(group.KeyIDs) {
				report.keyID, report.agent = group.KeyIDs[index], agent
			}
			agents[name] = report

			record, _ := findRobot(enrolled, name)
			report.keyID = cmp.Or(report.keyID, record.KeyID) // Release 1 reports no key.
			report.state, report.contactTime = state, now-int64(group.AbsentSeconds)
			report.hasReturned = record.IsRemoved && !record.IsSuperseded && record.KeyID == report.keyID && !state.IsOffline
			if isChainUnproven {
				report.unprovenChainLength = chainLength
			}
			reports[name] = report
		}
	}
	return reports
}

// findRobot searches a result of metadata.Store.ListRobots.
func findRobot(robots []metadata.Robot, name string) (metadata.Robot, bool) {
	index, found := slices.BinarySearchFunc(robots, name, func(robot metadata.Robot, name string) int { return cmp.Compare(robot.Name, name) })
	if !found {
		return metadata.Robot{}, false
	}
	return robots[index], true
}
