package peer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// membershipTopic has no state, so its signal reports only changes of membership.
const membershipTopic = ""

const namesakeRedialDelay = 3 * time.Second

var (
	// ErrNotMember reports a request to a robot that is not, or is no longer, a live member.
	ErrNotMember = errors.New("robot is not a live member of the site")

	errHeartbeatTimeout = errors.New("heartbeat timeout")
)

// Member is a snapshot of another live agent of the site.
type Member struct {
	Name    string
	Address string
	// States holds the last value that the member published for each topic. It must not be modified.
	States map[string][]byte
	// IsSuspect reports that a heartbeat is overdue.
	IsSuspect bool
	// IsReplyPending reports that the member has sent no update since the latest RequestReplies.
	IsReplyPending bool
	// RoundTrip is the measured round-trip time to the member, including its variation and losses.
	RoundTrip time.Duration
	Health
}

// liveMember is an agent to which this agent has a subscription. Mesh.mutex guards States, which is
// replaced and never modified, IsSuspect, IsReplyPending, RoundTrip, Health and the fields after evict.
type liveMember struct {
	Member
	nonce                 string          // differs for each process
	lifetime              context.Context // ends when the member leaves
	transport             *robotTransport
	evict                 context.CancelCauseFunc
	isLeader, isSuccessor bool
	// isWatched reports that the member is a leader, and this agent one of its watchers.
	isWatched bool
	// isUnwatchedLeader is the latest update.IsUnwatched, until the member is probed.
	isUnwatchedLeader bool
	joinNumber        int // the Mesh.joinCount that includes this member
	detector          failureDetector
}

// Members returns the live members, sorted by name, without this agent.
func (m *Mesh) Members() []Member { return m.AppendMembers([]Member{}) }

// AppendMembers appends the result of Members to members.
func (m *Mesh) AppendMembers(members []Member) []Member {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	members = slices.Grow(members, len(m.members))
	for _, member := range m.sortedMembers {
		members = append(members, member.Member)
	}
	return members
}

// findMemberIndexLocked returns the index that name has, or would have, in m.sortedMembers.
func (m *Mesh) findMemberIndexLocked(name string) int {
	index, _ := slices.BinarySearchFunc(m.sortedMembers, name, func(member *liveMember, name string) int { return strings.Compare(member.Name, name) })
	return index
}

// Changed returns a channel that is closed when a member next joins, leaves, or changes its IsSuspect or
// its state for topic, or up to a second later in a large site. Call it before Members.
func (m *Mesh) Changed(topic string) <-chan struct{} {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.signals[topic] == nil {
		m.signals[topic] = new(topicSignal)
	}
	return m.signals[topic].Wait()
}

func (m *Mesh) findMember(name string) *liveMember {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.members[name]
}

func (m *Mesh) hasMemberAt(address string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, member := range m.members {
		if member.Address == address {
			return true
		}
	}
	return false
}

func (m *Mesh) countMembers() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.members)
}

// runSubscription receives the updates of the agent at address, which is a member for as long as they arrive.
// It always returns an error.
func (m *Mesh) runSubscription(ctx context.Context, address string) (wasConnected bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := time.AfterFunc(handshakeTimeout, func() { cancel(errHeartbeatTimeout) })
	defer timeout.Stop()

	transport := m.newRobotTransport()
	defer transport.CloseIdleConnections()
	response, err := subscribeRoute.Open(ctx, transport, formatURL(address), subscribeRequest{m.nonce, m.listenAddress.String(), true, true})
	if err != nil {
		return false, err
	}
	defer response.Close()
	go m.cancelWhenRefused(ctx, cancel, transport.certificate.Load())
	name, input := transport.certificate.Load().Subject.CommonName, bufio.NewReader(response)
	next, err := readUpdate(input)
	switch {
	case err != nil:
		return false, err
	case next.Nonce == m.nonce:
		return false, errOwnAddress
	case name == m.name:
		m.logger.Warn("another agent has this robot's name, so the two cannot share data", "name", name, "address", address)
		if m.config.HandleNamesake != nil {
			m.config.HandleNamesake(transport.certificate.Load().RawSubjectPublicKeyInfo, next.IsDuplicate || m.nonce < next.Nonce)
		}
		return false, errOwnAddress
	}
	member := &liveMember{Member: Member{Name: name, Address: address, States: next.States}, nonce: next.Nonce, lifetime: ctx, transport: transport, evict: cancel}
	next.States = nil // addMember reports them.
	member.detector = failureDetector{
		lock:          &m.mutex,
		setSuspect:    func(isSuspect bool) { m.setSuspectLocked(member, isSuspect) },
		reportFailure: func() { cancel(errHeartbeatTimeout) },
	}
	if existing := m.addMember(member); existing != nil {
		cancel(nil)
		existing.waitBeforeRedial(member)
		return true, fmt.Errorf("robot %q was a member at address %s", name, existing.Address)
	}
	timeout.Stop()
	for ; err == nil; next, err = readUpdate(input) {
		if err = next.decompressStates(member.States); err != nil { // Only this goroutine replaces member.States.
			break
		}
		m.applyUpdate(member, next)
		m.addAddresses(maxKnownDialFailures, next.Addresses)
	}
	m.removeMember(member, err)
	return true, err
}

// waitBeforeRedial waits until m leaves, or at most namesakeRedialDelay if other is another process, which may be renamed.
func (m *liveMember) waitBeforeRedial(other *liveMember) {
	var timeout <-chan time.Time
	if other.nonce != m.nonce {
		timeout = time.After(namesakeRedialDelay)
	}
	select {
	case <-m.lifetime.Done():
	case <-timeout:
	}
}

func readUpdate(input *bufio.Reader) (next update, err error) {
	err = protocol.ReadFrame(input, &next)
	return next, err
}

// addMember adds member, unless a member has its name: then it returns that one.
func (m *Mesh) addMember(member *liveMember) (existing *liveMember) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if existing = m.members[member.Name]; existing == nil {
		m.joinCount++
		m.members[member.Name], member.joinNumber = member, m.joinCount
		m.sortedMembers = slices.Insert(m.sortedMembers, m.findMemberIndexLocked(member.Name), member)
		m.logger.Debug("peer joined", "peer", member.Name, "address", member.Address)
		m.notifyMembershipLocked()
	}
	return existing
}

func (m *Mesh) removeMember(member *liveMember, cause error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.members, member.Name)
	index := m.findMemberIndexLocked(member.Name)
	m.sortedMembers = slices.Delete(m.sortedMembers, index, index+1)
	m.logger.Debug("peer left", "peer", member.Name, "cause", cause)
	m.reportDepartureLocked(member.Name)
	m.notifyMembershipLocked()
	if member.isLeader {
		m.leaderCount--
		m.handleLeaderLossLocked(member)
		m.notifyTopicsLocked(0)
	}
}

func (m *Mesh) notifyMembershipLocked() {
	m.recordActivityLocked()
	m.notifyTopicsLocked(lazySignalSpacing)
}

func (m *Mesh) setSuspectLocked(member *liveMember, isSuspect bool) {
	hasChanged := member.IsSuspect != isSuspect
	if member.IsSuspect = isSuspect; hasChanged && m.members[member.Name] == member {
		m.notifyTopicsLocked(member.selectSignalSpacing())
	}
}

func (m *liveMember) selectSignalSpacing() time.Duration {
	if m.isLeader {
		return 0
	}
	return stateSignalSpacing
}

func (m *Mesh) notifyTopicsLocked(spacing time.Duration) {
	for _, signal := range m.signals {
		m.signalTopicLocked(signal, spacing)
	}
}

func (m *Mesh) applyUpdate(member *liveMember, next update) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	member.RoundTrip = next.RoundTrip
	if next.NeedsReply { // The member may have lost the leader.
		m.probeUnwatchedLeadersLocked()
	}
	member.isUnwatchedLeader, member.isWatched, member.isSuccessor = next.IsUnwatched, next.IsLeader && !next.IsUnwatched, !next.IsNoSuccessor
	if len(next.DepartedNames) > 0 {
		m.probeMembersLocked(next.RoundTrip, func(other *liveMember) bool { return slices.Contains(next.DepartedNames, other.Name) })
	}
	member.detector.recordHeartbeat(min(next.Timeout, maxTimeout))
	if member.IsReplyPending {
		member.IsReplyPending = false
		m.notifyTopicsLocked(stateSignalSpacing)
	}
	if len(next.WaitingNames) > 0 {
		m.wakeSelectedSubscribersLocked(func(name string) bool { return slices.Contains(next.WaitingNames, name) })
	}

	// A new leader needs current states, and the faster heartbeats that it is due.
	isNewLeader := next.IsLeader && !member.isLeader
	if next.NeedsReply || isNewLeader {
		m.wakeSelectedSubscribersLocked(func(name string) bool { return name == member.Name })
	}
	if next.IsLeader != member.isLeader {
		if member.isLeader = next.IsLeader; next.IsLeader {
			m.leaderCount++
		} else {
			m.leaderCount--
			m.wakeSelectedSubscribersLocked(m.isSuccessionPairLocked) // An election follows.
		}
		if m.isLargeSiteLocked() {
			m.notifyTopicsLocked(0)
		}
	}

	spacing := member.selectSignalSpacing()
	if next.IsLazy && !member.isLeader && !m.isLeader {
		spacing = lazySignalSpacing
	}
	for topic, value := range next.States {
		states := map[string][]byte{}
		maps.Copy(states, member.States)
		states[topic] = value
		member.States = states
		if signal := m.signals[topic]; signal != nil {
			m.signalTopicLocked(signal, spacing)
		}
	}
}
