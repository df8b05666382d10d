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
	// encodedTags is equal for the peers that relay the same records, which most do.
	encodedTags string
	// grant is the content of verifiedGrant, the latest valid proof of the peer's lease.
	grant         protocol.LeaseGrant
	verifiedGrant protocol.Signed[protocol.LeaseGrant]
}

// watchPeers passes the peers' states to the machine until ctx ends.
func (c *Coordinator) watchPeers(ctx context.Context) {
	states, members := map[string]*peerState{}, []peer.Member(nil)
	for wasUnlisted := false; ctx.Err() == nil; {
		// A relayed record may arrive before the key that verifies it.
		changed, trustChanged := c.config.Mesh.Changed(stateTopic), c.config.TrustStore.Changed()
		members = c.config.Mesh.AppendMembers(members[:0])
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
func (c *Coordinator) readPeers(members []peer.Member, states map[string]*peerState) (peers []site.Member, tags []protocol.Resolution) {
	peers = make([]site.Member, 0, len(members))
	isListed := map[string]bool{}
	for _, member := range members {
		encoded, state := member.States[stateTopic], states[member.Name]
		if len(encoded) == 0 {
			continue
		}
		if state == nil {
			state = &peerState{}
			states[member.Name] = state
		}
		if !bytes.Equal(encoded, state.encoded) {
			var decoded publishedState
			if err := protocol.Unmarshal(encoded, &decoded); err != nil {
				c.config.Logger.Debug("ignore peer with invalid state", "peer", member.Name, "error", err)
				continue
			}
			if len(decoded.PolicyTags) > 0 { // Without the policy, this robot would relay them to agents of release 3.
				c.receivePeerPolicy(member)
				decoded.Tags = append(decoded.Tags, decoded.PolicyTags...)
			}
			state.encoded, state.decoded = encoded, decoded
			state.decoded.Member.Name, state.encodedTags = member.Name, string(protocol.Marshal(state.decoded.Tags))
		}

		current := state.decoded.Member
		current.IsDistrusted, current.IsSuspect, current.IsReplyPending = member.IsDistrusted(), member.IsSuspect, member.IsReplyPending
		if current.Lease.Role == site.RoleLeader && !c.verifyLease(state, current) {
			current.Lease = site.LeaseState{}
		}
		if peers = append(peers, current); !isListed[state.encodedTags] {
			isListed[state.encodedTags], tags = true, append(tags, state.decoded.Tags...)
		}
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
