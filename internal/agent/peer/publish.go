package peer

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net/netip"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// subscribeRoute responds with an endless stream of update frames.
var subscribeRoute = protocol.NewRoute[subscribeRequest, protocol.Stream]("peer/subscribe", "")

// subscribeRequest lets the publisher subscribe to the caller in return.
type subscribeRequest struct {
	Nonce         string `cbor:"1,keyasint"`
	ListenAddress string `cbor:"2,keyasint"`
	// CanProbeLeader means that the caller understands update.IsUnwatched, and timeouts above 2 minutes. Release 3 does not.
	CanProbeLeader bool `cbor:"3,keyasint,omitempty"`
	// CanDecompress means that the caller understands update.CompressedStates. Release 3 does not.
	CanDecompress bool `cbor:"4,keyasint,omitempty"`
}

// update is one message of a subscription. Fields that have not changed are omitted, except Timeout, RoundTrip,
// IsLeader, IsUnwatched and IsNoSuccessor.
type update struct {
	Timeout   time.Duration     `cbor:"1,keyasint"`
	Nonce     string            `cbor:"2,keyasint,omitempty"`
	States    map[string][]byte `cbor:"3,keyasint,omitempty"`
	Addresses []string          `cbor:"4,keyasint,omitempty"` // of the publisher's new members
	RoundTrip time.Duration     `cbor:"5,keyasint,omitempty"`
	IsLeader  bool              `cbor:"6,keyasint,omitempty"`
	// NeedsReply asks the subscriber to publish an update in return, at once.
	NeedsReply bool `cbor:"7,keyasint,omitempty"`
	// IsUnwatched means that the publisher is a leader, and the subscriber none of its watchers.
	IsUnwatched bool `cbor:"8,keyasint,omitempty"`
	// IsNoSuccessor is the opposite of the publisher's SetSuccessor, so that a robot of release 3 counts as one.
	IsNoSuccessor bool `cbor:"9,keyasint,omitempty"`
	// DepartedNames are members that the publisher has removed. The subscriber probes them.
	DepartedNames []string `cbor:"10,keyasint,omitempty"`
	// IsLazy means that only the heartbeat interval has caused this update, so that its States are not urgent.
	IsLazy bool `cbor:"11,keyasint,omitempty"`
	// WaitingNames are members to which the subscriber sends its current states at once.
	WaitingNames []string `cbor:"12,keyasint,omitempty"`
	// CompressedStates are further States, as DEFLATE streams whose dictionary is the topic's previous value.
	CompressedStates map[string][]byte `cbor:"13,keyasint,omitempty"`
	// IsDuplicate is the result of Config.IsDuplicate. It comes with Nonce.
	IsDuplicate bool `cbor:"20,keyasint,omitempty"`
}

// subscriber is an agent that receives this agent's updates.
type subscriber struct {
	name       string
	wake       chan struct{}
	sentStates map[string][]byte
	// sentJoinCount is the Mesh.joinCount up to which the subscriber has the addresses of members.
	sentJoinCount  int
	departedNames  []string
	waitingNames   []string
	needsReply     bool
	canProbeLeader bool
}

// SetState publishes value (at most 1 MiB, not modified afterwards) under topic to all members at once, except
// between the followers of a large site. Members may skip intermediate values. An unchanged value costs nothing.
func (m *Mesh) SetState(topic string, value []byte) {
	m.SetStateLazily(topic, value, m.needsPromptStateLocked)
}

func (m *Mesh) needsPromptStateLocked(receiver string) bool {
	isElection := m.leaderCount == 0 && m.isSuccessionPairLocked(receiver)
	return m.isLeader || len(m.members) < maxPromptSiteSize || isElection || m.isLeaderLocked(receiver)
}

func (m *Mesh) isLeaderLocked(name string) bool {
	return m.members[name] != nil && m.members[name].isLeader
}

// SetStateLazily is SetState for a value that changes often: members for which isUrgent returns false
// receive it with the next heartbeat. isUrgent must not call the Mesh.
func (m *Mesh) SetStateLazily(topic string, value []byte, isUrgent func(member string) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if bytes.Equal(m.states[topic], value) {
		return
	}
	m.states[topic] = value
	m.recordActivityLocked()
	m.wakeSelectedSubscribersLocked(isUrgent)
}

// RequestStateDelivery asks the member named sender to send its current states to receiver at once.
func (m *Mesh) RequestStateDelivery(sender, receiver string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for target := range m.subscribers {
		if target.name == sender {
			target.waitingNames = append(target.waitingNames, receiver)
			sendWakeup(target.wake)
		}
	}
}

// SetLeader selects the heartbeat rate of the site leader, whose failure members detect within 1.5 s on an
// idle LAN, or 3 s in a large site. A process that exits is detected at once.
func (m *Mesh) SetLeader(isLeader bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isLeader != isLeader {
		m.isLeader = isLeader
		m.wakeSubscribersLocked()
	}
}

func (m *Mesh) recordActivityLocked() {
	if !m.isLeader && time.Since(m.lastActivity) >= activePeriod {
		m.wakeSelectedSubscribersLocked(func(name string) bool { return !m.isLargeSiteLocked() || m.isLeaderLocked(name) })
	}
	m.lastActivity = time.Now()
}

func (m *Mesh) wakeSubscribersLocked() {
	m.wakeSelectedSubscribersLocked(func(string) bool { return true })
}

func (m *Mesh) wakeSelectedSubscribersLocked(isSelected func(name string) bool) {
	for target := range m.subscribers {
		if isSelected(target.name) {
			sendWakeup(target.wake)
		}
	}
}

// sendWakeup sends to a channel of capacity 1, unless a wakeup is pending.
func sendWakeup(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// serveSubscription writes updates until the caller disconnects.
func (m *Mesh) serveSubscription(ctx context.Context, request subscribeRequest, output *protocol.ResponseStream) error {
	caller := GetCaller(ctx)
	m.subscribeToCaller(caller, request)
	target := &subscriber{name: caller.Name, wake: make(chan struct{}, 1), sentStates: map[string][]byte{}, canProbeLeader: request.CanProbeLeader}
	m.mutex.Lock()
	m.subscribers[target] = true
	m.mutex.Unlock()
	defer func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.subscribers, target)
	}()

	readRoundTrip := m.newRoundTripReader(ctx)
	for nonce, isLazy := m.nonce, false; ; nonce = "" {
		var previousStates map[string][]byte
		if isLazy && request.CanDecompress {
			previousStates = maps.Clone(target.sentStates)
		}
		next, interval := m.buildUpdate(target, readRoundTrip())
		next.IsLazy = isLazy && len(next.States) > 0
		next.compressStates(previousStates)
		next.Nonce, next.IsDuplicate = nonce, nonce != "" && m.config.IsDuplicate != nil && m.config.IsDuplicate()
		if err := output.SendFrame(next); err != nil {
			return err
		}
		select {
		case <-target.wake:
			isLazy = false
		case <-time.After(interval):
			isLazy = true
		case <-ctx.Done():
			return nil
		}
	}
}

// buildUpdate returns what target has not received yet, and the time until the next update is due.
func (m *Mesh) buildUpdate(target *subscriber, roundTrip time.Duration) (update, time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	rate, isUnwatched := leaderHeartbeat, m.isLeader && !m.isWatcherLocked(target)
	if !m.isLeader || isUnwatched {
		rate = selectHeartbeat(len(m.members)+1, time.Since(m.lastActivity) < activePeriod, m.isLeader || m.isLeaderLocked(target.name))
	}
	if !target.canProbeLeader {
		rate = rate.limitInterval(maxRelease3Interval)
	}
	next := update{
		Timeout: extendTimeout(rate.timeout, roundTrip), RoundTrip: roundTrip,
		IsLeader: m.isLeader, IsUnwatched: isUnwatched, NeedsReply: target.needsReply, States: map[string][]byte{},
		IsNoSuccessor: !m.isSuccessor, DepartedNames: target.departedNames, WaitingNames: target.waitingNames,
	}
	target.needsReply, target.departedNames, target.waitingNames = false, nil, nil

	for topic, value := range m.states {
		if !bytes.Equal(target.sentStates[topic], value) {
			next.States[topic], target.sentStates[topic] = value, value
		}
	}
	if target.sentJoinCount < m.joinCount {
		for _, member := range m.members {
			if member.joinNumber > target.sentJoinCount {
				next.Addresses = append(next.Addresses, member.Address)
			}
		}
		target.sentJoinCount = m.joinCount
	}
	return next, rate.interval
}

// subscribeToCaller makes discovery symmetric, and replaces a member that restarted without closing its
// connections.
func (m *Mesh) subscribeToCaller(caller Caller, request subscribeRequest) {
	address, err := netip.ParseAddrPort(request.ListenAddress)
	if err != nil || caller.Name == m.name {
		return
	}
	if member := m.findMember(caller.Name); member != nil {
		if member.nonce == request.Nonce {
			return
		}
		member.evict(errors.New("peer restarted"))
	}
	if address.Addr().IsUnspecified() {
		address = netip.AddrPortFrom(caller.IP, address.Port())
	}
	if target := m.addCandidate(address.String(), maxKnownDialFailures); target != nil {
		sendWakeup(target.redial)
	}
}
