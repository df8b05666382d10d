package peer

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// activePeriod is how long after a change of state or membership an agent uses activeHeartbeat.
const activePeriod = 30 * time.Second

// subscribeRoute responds with an endless stream of update frames.
var subscribeRoute = protocol.NewRoute[subscribeRequest, protocol.Stream]("peer/subscribe", "")

// heartbeat is the longest interval between two updates, and the silence after which their sender leaves.
type heartbeat struct{ interval, timeout time.Duration }

var (
	leaderHeartbeat = heartbeat{300 * time.Millisecond, 1500 * time.Millisecond}
	activeHeartbeat = heartbeat{time.Second, 3 * time.Second}
	idleHeartbeat   = heartbeat{5 * time.Second, 15 * time.Second}
)

// subscribeRequest lets the publisher subscribe to the caller in return.
type subscribeRequest struct {
	Instance      string `cbor:"1,keyasint"`
	ListenAddress string `cbor:"2,keyasint"`
}

// update is one message of a subscription. Fields that have not changed are omitted, except Timeout.
type update struct {
	Timeout   time.Duration     `cbor:"1,keyasint"`
	Instance  string            `cbor:"2,keyasint,omitempty"`
	States    map[string][]byte `cbor:"3,keyasint,omitempty"`
	Addresses []string          `cbor:"4,keyasint,omitempty"` // of the publisher's members
}

// subscriber is an agent that receives this agent's updates.
type subscriber struct {
	name          string
	wake          chan struct{}
	sentStates    map[string][]byte
	sentAddresses []string
}

// SetState publishes value (at most 1 MiB, not modified afterwards) under topic to all members at once.
// Members may skip intermediate values. An unchanged value costs nothing.
func (m *Mesh) SetState(topic string, value []byte) {
	m.SetStateLazily(topic, value, func(string) bool { return true })
}

// SetStateLazily is SetState for a value that changes often: members for which isUrgent returns false
// receive it with the next heartbeat, within 1 s. isUrgent must not call the Mesh.
func (m *Mesh) SetStateLazily(topic string, value []byte, isUrgent func(member string) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if bytes.Equal(m.states[topic], value) {
		return
	}
	m.states[topic] = value
	m.recordActivityLocked()
	for target := range m.subscribers {
		if isUrgent(target.name) {
			sendWakeup(target.wake)
		}
	}
}

// SetLeader selects the heartbeat rate of the site leader, whose failure members detect within 1.5 s.
// Other agents are detected in 3 s if their state or the membership changed in the last 30 s, otherwise in
// 15 s. A process that exits is detected at once.
func (m *Mesh) SetLeader(isLeader bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isLeader != isLeader {
		m.isLeader = isLeader
		m.wakeSubscribersLocked()
	}
}

func (m *Mesh) recordActivityLocked() {
	if m.selectHeartbeatLocked() == idleHeartbeat {
		m.wakeSubscribersLocked()
	}
	m.lastActivity = time.Now()
}

func (m *Mesh) wakeSubscribersLocked() {
	for target := range m.subscribers {
		sendWakeup(target.wake)
	}
}

// sendWakeup sends to a channel of capacity 1, unless a wakeup is pending.
func sendWakeup(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

func (m *Mesh) selectHeartbeatLocked() heartbeat {
	switch {
	case m.isLeader:
		return leaderHeartbeat
	case time.Since(m.lastActivity) < activePeriod:
		return activeHeartbeat
	}
	return idleHeartbeat
}

// serveSubscription writes updates until the caller disconnects.
func (m *Mesh) serveSubscription(ctx context.Context, request subscribeRequest, output *protocol.ResponseStream) error {
	caller := GetCaller(ctx)
	m.subscribeToCaller(caller, request)
	target := &subscriber{name: caller.Name, wake: make(chan struct{}, 1), sentStates: map[string][]byte{}}
	m.mutex.Lock()
	m.subscribers[target] = true
	m.mutex.Unlock()
	defer func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.subscribers, target)
	}()

	for instance := m.instance; ; instance = "" {
		next, interval := m.buildUpdate(target)
		next.Instance = instance
		if err := output.SendFrame(next); err != nil {
			return err
		}
		select {
		case <-target.wake:
		case <-time.After(interval):
		case <-ctx.Done():
			return nil
		}
	}
}

// buildUpdate returns what target has not received yet, and the time until the next update is due.
func (m *Mesh) buildUpdate(target *subscriber) (update, time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	rate := m.selectHeartbeatLocked()
	next := update{Timeout: rate.timeout, States: map[string][]byte{}}
	for topic, value := range m.states {
		if !bytes.Equal(target.sentStates[topic], value) {
			next.States[topic], target.sentStates[topic] = value, value
		}
	}
	if !slices.Equal(target.sentAddresses, m.memberAddresses) {
		next.Addresses, target.sentAddresses = m.memberAddresses, m.memberAddresses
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
		if member.instance == request.Instance {
			return
		}
		member.evict(errors.New("peer restarted"))
	}
	if address.Addr().IsUnspecified() {
		address = netip.AddrPortFrom(caller.IP, address.Port())
	}
	if target := m.addCandidate(address.String(), false); target != nil {
		sendWakeup(target.redial)
	}
}
