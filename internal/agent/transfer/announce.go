package transfer

import (
	"bytes"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// stateTopic is the mesh topic whose value is a list of announcements.
	stateTopic = "transfers.v2"
	// treeFanout is the number of robots to which one robot forwards each segment.
	treeFanout = site.ReplicaCount
)

// announcement states what a robot holds of one transfer.
type announcement struct {
	Plan object.Digest `cbor:"1,keyasint"`
	// Origin names the robot that the sender takes for the origin, if any.
	Origin          string `cbor:"2,keyasint,omitempty"`
	HasWriteFailure bool   `cbor:"3,keyasint,omitempty"`
	inventory
}

// memberState caches the decoded state of a live member.
type memberState struct {
	peer.Member
	announcements []announcement
}

func (m memberState) findAnnouncement(planID object.Digest) *announcement {
	for index := range m.announcements {
		if m.announcements[index].Plan == planID {
			return &m.announcements[index]
		}
	}
	return nil
}

// replica is a live member that stores a transfer.
type replica struct {
	*peer.Member
	*announcement
}

// refreshMembersLocked brings s.members up to date with the mesh.
func (s *Store) refreshMembersLocked() {
	if s.mesh == nil {
		return
	}
	previous := s.members
	s.members = nil
	members := s.mesh.Members()
	hasChanged := len(members) != len(previous)
	for index, member := range members {
		state := memberState{Member: member}
		hasChanged = hasChanged || previous[index].IgnoredUntil != member.IgnoredUntil
		if index < len(previous) && previous[index].Name == member.Name && bytes.Equal(previous[index].States[stateTopic], member.States[stateTopic]) {
			state.announcements = previous[index].announcements
		} else if hasChanged = true; protocol.Unmarshal(member.States[stateTopic], &state.announcements) != nil {
			state.announcements = nil // A member without a valid state holds nothing.
		}
		s.members = append(s.members, state)
	}
	if hasChanged {
		s.changed.Broadcast()
	}
}

// listReplicasLocked returns the members that announce t, sorted by name, except those that are ignored
// because they failed to supply what they announced.
func (t *Transfer) listReplicasLocked() []replica {
	var replicas []replica
	now := time.Now()
	for index := range t.store.members {
		member := &t.store.members[index]
		if entry := member.findAnnouncement(t.ID()); entry != nil && !now.Before(member.IgnoredUntil) {
			replicas = append(replicas, replica{&member.Member, entry})
		}
	}
	return replicas
}

// treePosition is a robot's position in the tree along which segments spread. Each robot derives the tree
// from its own member list; disagreement only delays segments. The zero value means that there is no origin.
type treePosition struct {
	origin   string
	rank     int // in breadth-first order
	parent   string
	children []string
}

// computeTreePosition arranges the origin and then the other robots, by name, as a complete tree.
func computeTreePosition(self, origin string, others []string) treePosition {
	order := slices.Sorted(slices.Values(append(others, self)))
	order = slices.Insert(slices.DeleteFunc(order, func(name string) bool { return name == origin }), 0, origin)
	position := treePosition{origin: origin, rank: slices.Index(order, self)}
	if position.rank > 0 {
		position.parent = order[(position.rank-1)/treeFanout]
	}
	firstChild := min(position.rank*treeFanout+1, len(order))
	position.children = order[firstChild:min(firstChild+treeFanout, len(order))]
	return position
}

// updateTreeLocked recomputes t.tree without the robots that cannot write.
func (t *Transfer) updateTreeLocked() {
	self, origin := t.store.mesh.Name(), ""
	hasWriteFailure := map[string]bool{}
	for _, other := range t.listReplicasLocked() {
		hasWriteFailure[other.Name] = other.HasWriteFailure
		if other.Origin == other.Name {
			origin = other.Name
		}
	}
	if t.isOrigin {
		origin = self
	}
	if t.tree = (treePosition{}); origin == "" {
		return
	}
	var others []string
	for _, member := range t.store.members {
		if !hasWriteFailure[member.Name] {
			others = append(others, member.Name)
		}
	}
	t.tree = computeTreePosition(self, origin, others)
}

// announceLocked publishes what this robot holds. During a download only the origin and this robot's children need
// that at once, which keeps the site's traffic linear in its size. When the leader leaves, the mesh sends every state
// to all members, so that a successor knows what the site holds.
func (s *Store) announceLocked() {
	var announcements []announcement
	var urgentMembers []string
	isOrigin := false
	for _, t := range s.listLocked() {
		t.updateTreeLocked()
		if isOrigin = isOrigin || t.isOrigin; t.tree.origin != "" {
			urgentMembers = append(append(urgentMembers, t.tree.origin), t.tree.children...)
		}
		announcements = append(announcements, announcement{
			Plan: t.ID(), Origin: t.tree.origin, HasWriteFailure: !t.writeFailure.IsZero() || s.readFailure != "", inventory: t.buildInventoryLocked(),
		})
	}

	if encoded := protocol.Marshal(announcements); len(urgentMembers) == 0 {
		s.mesh.SetState(stateTopic, encoded)
	} else {
		s.mesh.SetStateLazily(stateTopic, encoded, func(member string) bool { return isOrigin || slices.Contains(urgentMembers, member) })
	}
}
