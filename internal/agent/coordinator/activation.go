package coordinator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/permit"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// policyTopic carries a protocol.Signed[protocol.ActivationPolicy], and slotTopic a permit.SlotState.
	policyTopic = "activation-policy/v1"
	slotTopic   = "restart-slot/v1"
	// leaderTimeout is how long a request for a permit waits for a site leader, whose connection saves a handshake.
	leaderTimeout    = 3 * time.Second
	policyRetryDelay = time.Second
)

// permitRoute asks the site leader for protocol.RequestPermit.
var permitRoute = protocol.NewRoute[protocol.PermitRequest, protocol.PermitResponse]("site/permit", "").WithRequestLimit(protocol.RequestPermit.MaxRequestSize)

// activationExchange holds the policy with the highest revision that the robot has verified.
type activationExchange struct {
	// writeMutex orders the writes of the store, and guards storedRevision.
	writeMutex     sync.Mutex
	storedRevision uint64

	mutex   sync.Mutex
	policy  protocol.ActivationPolicy
	signed  protocol.Signed[protocol.ActivationPolicy]
	changed notify.Signal

	// relay is that of the latest session, or nil. isSlotAwaited is this robot's own state.
	relay         atomic.Pointer[permitRelay]
	isSlotAwaited atomic.Bool
}

func (a *activationExchange) getPolicy() protocol.ActivationPolicy {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.policy
}

// loadActivationPolicy deletes the stored policy of another site or cluster.
func (c *Coordinator) loadActivationPolicy() error {
	stored, err := c.config.Store.GetActivationPolicy()
	if err != nil || stored.Signed.IsZero() {
		return err
	}
	policy, err := stored.Signed.DecodeUnverified() // Its key may have been retired since it was verified.
	if err != nil || policy.Site != c.config.Site || stored.ClusterID != c.config.Trust.GetTrust().ClusterID {
		return c.config.Store.SetActivationPolicy(store.ActivationPolicy{})
	}
	c.activation.policy, c.activation.signed = policy, stored.Signed // storeActivationPolicy lets it outlast a rebuilt state.
	c.config.Mesh.SetState(policyTopic, protocol.Marshal(stored.Signed))
	return nil
}

// receiveActivationPolicy adopts signed if it is a valid, later policy of the site. followActivationPolicy stores it.
func (c *Coordinator) receiveActivationPolicy(signed protocol.Signed[protocol.ActivationPolicy]) {
	if signed.IsZero() {
		return
	}
	exchange := &c.activation
	exchange.mutex.Lock()
	defer exchange.mutex.Unlock()
	policy, err := signed.DecodeUnverified()
	if err != nil || policy.Site != c.config.Site || policy.Revision <= exchange.policy.Revision {
		return
	}
	if _, err := signed.Verify(c.config.Trust); err != nil {
		c.config.Logger.Debug("ignore an activation policy", "error", err)
		return
	}
	exchange.policy, exchange.signed = policy, signed
	c.config.Mesh.SetState(policyTopic, protocol.Marshal(signed))
	exchange.changed.Broadcast()
}

func (c *Coordinator) receivePeerPolicy(member peer.Member) {
	var signed protocol.Signed[protocol.ActivationPolicy]
	if encoded := member.States[policyTopic]; len(encoded) > 0 && protocol.Unmarshal(encoded, &signed) == nil {
		c.receiveActivationPolicy(signed)
	}
}

// isHiddenFromRelease3 reports whether an agent of release 3 would break the site's policy by activating the version of record.
func (c *Coordinator) isHiddenFromRelease3(record protocol.TagRecord) bool {
	policy := c.activation.getPolicy()
	mayBeRestricted := policy.IsRestrictive() || record.PolicyRevision > policy.Revision
	return mayBeRestricted && record.Reference() != c.config.SelfUpdate
}

// checkRecipient fails unless the peer with name may get the resolution of a tag.
func (c *Coordinator) checkRecipient(name string, resolution protocol.Resolution) error {
	record, err := resolution.Record.DecodeUnverified()
	if err != nil || !c.isHiddenFromRelease3(record) {
		return err
	}
	view := c.Snapshot().View
	switch index := slices.IndexFunc(view, func(member site.Member) bool { return member.Name == name }); {
	case index < 0:
		return protocol.Errorf(protocol.CodeUnavailable, "the site leader has not yet received the state of robot %s", name)
	case view[index].Agent.FeatureLevel == 0:
		return protocol.NewRelease3Refusal(c.config.Site)
	default:
		return nil
	}
}

func (c *Coordinator) storeActivationPolicy() error {
	exchange := &c.activation
	exchange.writeMutex.Lock()
	defer exchange.writeMutex.Unlock()
	exchange.mutex.Lock()
	revision, signed := exchange.policy.Revision, exchange.signed
	exchange.mutex.Unlock()
	if revision == exchange.storedRevision {
		return nil
	}

	if err := c.config.Store.SetActivationPolicy(store.ActivationPolicy{ClusterID: c.config.Trust.GetTrust().ClusterID, Signed: signed}); err != nil {
		return fmt.Errorf("store revision %d of the activation policy: %w", revision, err)
	}
	exchange.storedRevision = revision
	return nil
}

// followActivationPolicy stores each later policy that the registry or a peer has, until ctx ends.
func (c *Coordinator) followActivationPolicy(ctx context.Context) {
	for publishedRevision := uint64(0); ctx.Err() == nil; {
		received, peersChanged, trustChanged := c.activation.changed.Wait(), c.config.Mesh.Changed(policyTopic), c.config.TrustStore.Changed()
		for _, member := range c.config.Mesh.Members() {
			c.receivePeerPolicy(member)
		}
		if revision := c.activation.getPolicy().Revision; revision != publishedRevision {
			publishedRevision = revision
			c.applyEvent(func() {}) // The result of isHiddenFromRelease3 may have changed.
		}

		var retry <-chan time.Time
		if c.storeActivationPolicy() != nil { // The same disk fails each activation.
			retry = time.After(policyRetryDelay)
		}
		select {
		case <-received:
		case <-peersChanged:
		case <-trustChanged:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// RequestPermit implements permit.Site.
func (c *Coordinator) RequestPermit(ctx context.Context, request protocol.PermitRequest) (protocol.Permit, error) {
	request.PolicyRevision = c.activation.getPolicy().Revision
	response, err := c.sendPermitRequest(ctx, request)
	if err != nil {
		return protocol.Permit{}, err
	}
	c.receiveActivationPolicy(response.Policy)
	answer, err := response.Permit.Verify(c.config.Trust)

	switch revision := c.activation.getPolicy().Revision; {
	case err != nil:
		return protocol.Permit{}, err
	case !bytes.Equal(answer.RequestHash, request.ComputeHash(c.config.Site)):
		return protocol.Permit{}, errors.New("the permit answers another request")
	case answer.PolicyRevision != revision:
		return protocol.Permit{}, fmt.Errorf("the permit is for revision %d of the activation policy, and the robot has revision %d", answer.PolicyRevision, revision)
	}
	return answer, c.storeActivationPolicy()
}

// sendPermitRequest uses the robot's own connection if it reaches no leader that can relay the request.
func (c *Coordinator) sendPermitRequest(ctx context.Context, request protocol.PermitRequest) (protocol.PermitResponse, error) {
	waitContext, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	var leader site.Member
	_, err := c.WaitUntil(waitContext, func(snapshot Snapshot) (found bool) {
		leader, found = snapshot.View.FindLeader()
		return found
	})

	isSelf := err == nil && leader.Name == c.config.Mesh.Name()
	if err == nil && !isSelf && leader.Agent.FeatureLevel > 0 {
		return peer.Call(ctx, c.config.Mesh, leader.Name, permitRoute, request)
	}
	if isSelf {
		return c.relayPermitRequest(ctx, request)
	}
	defer c.scheduleConnectionClose()
	return client.Call(ctx, c.config.Registry, protocol.RequestPermit, request)
}

// relayPermitRequest uses the leader's session if that answers.
func (c *Coordinator) relayPermitRequest(ctx context.Context, request protocol.PermitRequest) (protocol.PermitResponse, error) {
	maxDelay := permitBatchDelay
	if isRelease := request.ReleasedSlotID != 0 && request.SlotID == 0; isRelease && c.isSlotAwaited() {
		maxDelay = slotHandoverDelay
	}
	if response, isAnswered := c.activation.relay.Load().requestPermit(ctx, request, maxDelay); isAnswered {
		return response, nil
	}
	return client.Call(ctx, c.config.Registry, protocol.RequestPermit, request)
}

func (c *Coordinator) isSlotAwaited() bool {
	return c.activation.isSlotAwaited.Load() || slices.Contains(slices.Collect(maps.Values(c.ListSlotStates())), permit.SlotAwaited)
}

func (c *Coordinator) servePermit(ctx context.Context, request protocol.PermitRequest) (protocol.PermitResponse, error) {
	switch self := c.Snapshot().View[0]; {
	case self.Lease.Role != site.RoleLeader:
		return protocol.PermitResponse{}, protocol.Errorf(protocol.CodeUnavailable, "robot %s is not the site leader", self.Name)
	case request.Robot != peer.GetCaller(ctx).Name:
		return protocol.PermitResponse{}, protocol.Errorf(protocol.CodeForbidden, "robot %s cannot request a permit for robot %.80q", peer.GetCaller(ctx).Name, request.Robot)
	}
	return c.relayPermitRequest(ctx, request)
}

// PublishSlotState implements permit.Site. It sends nothing at a site that has never had a policy.
func (c *Coordinator) PublishSlotState(state permit.SlotState) {
	c.activation.isSlotAwaited.Store(state == permit.SlotAwaited)
	if c.activation.getPolicy().Revision != 0 {
		c.config.Mesh.SetState(slotTopic, []byte{byte(state)})
	}
}

// ListSlotStates implements permit.Site.
func (c *Coordinator) ListSlotStates() map[string]permit.SlotState {
	states := map[string]permit.SlotState{}
	for _, member := range c.config.Mesh.Members() {
		if encoded := member.States[slotTopic]; len(encoded) > 0 {
			states[member.Name] = permit.SlotState(encoded[0])
		}
	}
	return states
}
