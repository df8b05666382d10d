package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// standbyDelay is the idle time after which a session opens its standby connection. Until then, the watchdog
	// detects a failure.
	standbyDelay = time.Second
	// The first lost or missing standby connection is replaced after standbyDelay. Later delays double until a connection lasts for
	// maxStandbyRetryDelay, because a NAT may drop each of them. The failure of a node resets them.
	minStandbyRetryDelay, maxStandbyRetryDelay = 30 * time.Second, 4 * time.Hour
	// A standby connection in the zone of its session is selected again after the current delay, and minZoneRetryDelay at the earliest.
	minZoneRetryDelay = 10 * time.Minute
	// maxCandidateCount connections show that the addresses lead to no other node or zone.
	maxCandidateCount = 5
)

var (
	errNodeFailed  = errors.New("another node has reported the failure of this one")
	errOneAddress  = errors.New("the registry has only one address")
	errSameNode    = errors.New("the standby connection has reached a node that the site already uses")
	errNoOtherNode = errors.New("the addresses have never led to more nodes than the site already uses")
	errSameZone    = errors.New("the standby connection is in the zone of the session")
)

// standbyHistory records the best standby connections that any session of a client has had. Only those are worth a
// repeated selection, which costs up to maxCandidateCount handshakes: the addresses may lead to one node or zone permanently.
type standbyHistory struct {
	maxMemberCount atomic.Int64
	hasOtherZone   atomic.Bool
}

func (h *standbyHistory) recordSelection(memberCount int, isInOtherZone bool) {
	if int64(memberCount) > h.maxMemberCount.Load() {
		h.maxMemberCount.Store(int64(memberCount))
	}
	if isInOtherZone {
		h.hasOtherZone.Store(true)
	}
}

// standbySet has the standby connections of one session. Each is to another node than primary and the others, and to
// another zone if the addresses lead to one. Only that node's pings keep it open, so a path with a short idle timeout gets none.
type standbySet struct {
	client  *Client
	primary *connection
	// mutex guards members, and is held while one is selected.
	mutex   sync.Mutex
	members [protocol.MaxStandbyCount]*connection
}

// standbyLink is a standby connection with two protocol.WatchNodes streams, on which each node reports the other's failure.
type standbyLink struct {
	standby                      *connection
	primaryAlerts, standbyAlerts io.ReadCloser
	closeStreams                 context.CancelFunc
}

// keepStandby holds as many standby connections as the node of primary asks for, until ctx ends.
func (c *Client) keepStandby(ctx context.Context, primary *connection) {
	if primary.options.heartbeatInterval != 0 {
		return
	}
	set := &standbySet{client: c, primary: primary}
	for index := range set.members {
		go set.keepMember(ctx, index)
	}
}

func (s *standbySet) keepMember(ctx context.Context, index int) {
	isNeeded := func() bool { return index < s.primary.getPlacement().standbyCount }
	for delay := standbyDelay; ; delay = min(max(2*delay, minStandbyRetryDelay), maxStandbyRetryDelay) {
		if s.primary.placementChanged.WaitUntil(ctx, isNeeded) != nil || s.primary.waitUntilIdle(ctx) != nil {
			return
		}
		startTime := time.Now()
		zoneDelay := max(delay, minZoneRetryDelay)
		err := s.watchNodes(ctx, index, zoneDelay)
		if _, isRefusal := findRefusal(err); isRefusal { // A node that is joining refuses. It now comes last.
			err = s.watchNodes(ctx, index, zoneDelay)
		}
		if errors.Is(err, errSameZone) {
			delay = zoneDelay
			continue
		}
		if errors.Is(err, errNodeFailed) || time.Since(startTime) > maxStandbyRetryDelay {
			delay = standbyDelay
		}
		if errors.Is(err, errNoOtherNode) || notify.Sleep(ctx, delay) != nil {
			return
		}
	}
}

func (c *connection) waitUntilIdle(ctx context.Context) error {
	for c.callCount.Load() > 0 || time.Since(*c.activeTime.Load()) < standbyDelay || c.isChannelBusy() {
		if err := notify.Sleep(ctx, standbyDelay/2); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// isChannelBusy reports whether a download runs over UDP. The channel's watchdog then detects a failure.
func (c *connection) isChannelBusy() bool {
	current := c.channel.Load()
	return current != nil && current.lifetime.Err() == nil && !current.segments.isIdle()
}

// dialOtherNode fails if no target but that of current and excluded is known.
func (c *Client) dialOtherNode(ctx context.Context, current *connection, options dialOptions, excluded ...target) (*connection, error) {
	targets, err := c.endpoints.listTargets(ctx)
	targets = slices.DeleteFunc(targets, func(other target) bool { return other == current.target || slices.Contains(excluded, other) })
	if len(targets) == 0 {
		return nil, cmp.Or(err, errOneAddress)
	}
	options.roundTrip = current.getMinRoundTrip()
	return (&hedgedDial{options: options, targets: targets}).runDial(ctx)
}

// watchNodes holds the member with the given index until its connection fails or ctx ends. It returns the reason,
// which is errSameZone after zoneDelay in the zone of s.primary, if the client has had a standby connection in another.
func (s *standbySet) watchNodes(ctx context.Context, index int, zoneDelay time.Duration) (err error) {
	link, err := s.selectMember(ctx, index)
	if err != nil {
		return err
	}
	defer link.closeLink()
	if link.standby.hasSameZone(s.primary) && s.client.standbyHistory.hasOtherZone.Load() { // The other zones may only be down.
		timer := time.AfterFunc(zoneDelay, link.closeStreams)
		defer func() {
			if !timer.Stop() {
				err = errSameZone
			}
		}()
	}

	// The alerts that preceded the streams are lost.
	go s.primary.testConnection(false)
	go link.standby.testConnection(false)
	go s.receivePrimaryAlerts(ctx, link)
	return s.receiveStandbyAlerts(link)
}

// selectMember tries further nodes while it reaches the zone of s.primary, or a node that the session already uses.
func (s *standbySet) selectMember(ctx context.Context, index int) (selected *standbyLink, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	used := []*connection{s.primary}
	var excluded []target
	for _, member := range s.members {
		if member != nil && member.isOpen() {
			used, excluded = append(used, member), append(excluded, member.target)
		}
	}

	for range maxCandidateCount {
		var candidate *standbyLink
		if candidate, err = s.openLink(ctx, excluded, index == 0); err != nil {
			break
		}
		excluded = append(excluded, candidate.standby.target)
		if slices.ContainsFunc(used, candidate.standby.hasSameNode) {
			candidate.closeLink()
			err = errSameNode
			continue
		}
		if selected != nil {
			selected.closeLink()
		}
		if selected = candidate; !selected.standby.hasSameZone(s.primary) {
			break
		}
	}
	history, memberCount := &s.client.standbyHistory, len(used) // The count includes the new member instead of s.primary.
	if selected == nil {
		if errors.Is(err, errSameNode) && int64(memberCount) > history.maxMemberCount.Load() {
			err = errNoOtherNode
		}
		return nil, err
	}
	s.members[index] = selected.standby
	history.recordSelection(memberCount, s.primary.getPlacement().zone != "" && !selected.standby.hasSameZone(s.primary))
	return selected, nil
}

// openLink dials a target other than excluded or, behind a load balancer, that of s.primary.
func (s *standbySet) openLink(ctx context.Context, excluded []target, acceptsMove bool) (*standbyLink, error) {
	options := s.primary.options
	options.isStandby = true
	standby, err := s.client.dialOtherNode(ctx, s.primary, options, excluded...)
	if errors.Is(err, errOneAddress) && s.primary.balancedNode.Load() != nil {
		standby, err = options.dialConnection(ctx, s.primary.target)
	}
	if err != nil {
		return nil, err
	}

	link := &standbyLink{standby: standby}
	ctx, link.closeStreams = context.WithCancel(ctx)
	var primaryErr error
	var opening sync.WaitGroup
	opening.Go(func() {
		link.primaryAlerts, primaryErr = s.primary.openAlerts(ctx, protocol.WatchNodesRequest{AcceptsMove: acceptsMove, PeerEndpoint: standby.baseURL})
	})
	link.standbyAlerts, err = standby.openAlerts(ctx, protocol.WatchNodesRequest{PeerEndpoint: s.primary.baseURL})
	opening.Wait()
	if _, isRefusal := findRefusal(err); isRefusal {
		standby.target.recordRefusal(time.Now())
	}
	if err != nil {
		link.closeLink()
		return nil, err
	}
	if primaryErr != nil { // A node that is slow refuses, but keeps its sessions.
		link.primaryAlerts = nil
	}
	return link, nil
}

func (c *connection) openAlerts(ctx context.Context, request protocol.WatchNodesRequest) (io.ReadCloser, error) {
	defer c.beginCall()()
	body, err := protocol.WatchNodes.Open(ctx, c, c.baseURL, request)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = body.Close() })
	}
	return body, err
}

// closeLink keeps the connection if it has replaced that of the session.
func (l *standbyLink) closeLink() {
	l.closeStreams()
	if !l.standby.isPromoted.Load() {
		l.standby.close(net.ErrClosed)
	}
}
