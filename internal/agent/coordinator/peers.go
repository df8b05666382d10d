package coordinator

import (
	"bytes"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// peerState caches the decoding of a peer's published state.
type peerState struct {
	encoded []byte
	decoded publishedState
	// grant is the content of verifiedGrant, the latest valid proof of the peer's lease.
	grant         protocol.LeaseGrant
	verifiedGrant protocol.Signed[protocol.LeaseGrant]
}

// watchPeers passes the peers' states to the machine until ctx ends.
func (c *Coordinator) watchPeers(ctx context.Context) {
	states := map[string]peerState{}
	for wasUnlisted := false; ctx.Err() == nil; {
		// A relayed record may arrive before the key that verifies it.
		changed, trustChanged := c.config.Mesh.Changed(stateTopic), c.config.TrustStore.Changed()
		members := c.config.Mesh.Members()
		if expectsTakeover(c.Snapshot().View, members) {
			c.config.Registry.PrepareFailover()
		}
		peers, tags := c.readPeers(members, states)
		c.SetPeers(peers)
		c.queueTags(tags...)
		keyID := c.Snapshot().View[0].KeyID
		isUnlisted := slices.ContainsFunc(peers, func(member site.Member) bool { return slices.Contains(member.UnlistedKeys, keyID) })
		if isUnlisted && !wasUnlisted {
			c.config.TrustStore.ReportUnknownToken()
		}
		wasUnlisted = isUnlisted
		select {
		case <-trustChanged:
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// SetPeers replaces the states of the other members. Outside of this package, only an emulated site calls it.
func (c *Coordinator) SetPeers(peers []site.Member) { c.applyEvent(func() { c.peers = peers }) }

// readPeers returns the members that have published a valid state, and updates the cache states.
func (c *Coordinator) readPeers(members []peer.Member, states map[string]peerState) (peers []site.Member, tags []protocol.Resolution) {
	for _, member := range members {
		encoded, state := member.States[stateTopic], states[member.Name]
		if len(encoded) == 0 {
			continue
		}
		if !bytes.Equal(encoded, state.encoded) {
			state.encoded, state.decoded = encoded, publishedState{}
			if err := protocol.Unmarshal(encoded, &state.decoded); err != nil {
				c.config.Logger.Debug("ignore peer with invalid state", "peer", member.Name, "error", err)
				continue
			}
			state.decoded.Member.Name = member.Name
		}

		current := state.decoded.Member
		current.IsDistrusted, current.IsSuspect = member.IsDistrusted(), member.IsSuspect
		if current.Lease.Role == site.RoleLeader && !c.verifyLease(&state, current) {
			current.Lease = site.LeaseState{}
		}
		states[member.Name] = state
		peers, tags = append(peers, current), append(tags, state.decoded.Tags...)
	}
	return peers, tags
}

// verifyLease reports whether the registry has granted the lease that member claims. Without that check, a peer that
// claims a high epoch would demote every real leader.
func (c *Coordinator) verifyLease(state *peerState, member site.Member) bool {
	lease := member.Lease
	if lease.Grant.IsZero() || !bytes.Equal(lease.Grant.Payload, state.verifiedGrant.Payload) {
		grant, err := lease.Grant.Verify(c.config.Trust.GetTrust().WithRetiredKeys()) // A lease outlives a rotation.
		if err != nil {
			return false
		}
		state.grant, state.verifiedGrant = grant, lease.Grant
	}
	return state.grant == protocol.LeaseGrant{Site: c.config.Site, Leader: member.Name, Epoch: lease.Epoch, IsIsolated: lease.IsIsolated}
}
