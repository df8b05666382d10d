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
	// In a large site, only the robots up to maxPromptRank, among which the holders normally are, exchange each announcement with the
	// origin at once. The others do so with their heartbeats.
	maxPromptRank = treeFanout + treeFanout*treeFanout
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
	encoded       []byte
	announcements []announcement
}

func (m *memberState) findAnnouncement(planID object.Digest) *announcement {
	for index := range m.announcements {
		if m.announcements[index].Plan == planID {
			return &m.announcements[index]
		}
	}
	return nil
}

// replica is a live member that stores a transfer. It is valid until the next refreshMembersLocked.
type replica struct {
	*peer.Member
	*announcement
}

// refreshMembersLocked brings s.members up to date with the mesh.
func (s *Store) refreshMembersLocked() {
	if s.mesh == nil {
		return
	}
	s.memberBuffer = s.mesh.AppendMembers(s.memberBuffer[:0])
	hasChanged := len(s.memberBuffer) != len(s.members)
	s.members = slices.Grow(s.members, max(len(s.memberBuffer)-len(s.members), 0))[:len(s.memberBuffer)]
	for index, member := range s.memberBuffer {
		state, encoded := &s.members[index], member.States[stateTopic]
		hasChanged = hasChanged || state.IgnoredUntil != member.IgnoredUntil
		if state.Name != member.Name || !bytes.Equal(state.encoded, encoded) {
			if hasChanged, state.announcements = true, nil; protocol.Unmarshal(encoded, &state.announcements) != nil {
				state.announcements = nil // A member without a valid state holds nothing.
			}
		}
		state.Member, state.encoded = member, encoded
	}
	if hasChanged {
		s.changed.Broadcast()
	}
}

// listReplicasLocked returns the members that announce t, sorted by name, except those that are ignored
// because they failed to supply what they announced.
func (t *Transfer) listReplicasLocked() []replica {
	replicas := make([]replica, 0, len(t.store.members))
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
	// topNames are the robots of the first maxPromptRank ranks. Only the origin has them.
	topNames []string
}

// computeTreePosition arranges the origin and then the other robots, by name, as a complete tree. It modifies others, which is sorted.
func computeTreePosition(self, origin string, others []string) treePosition {
	selfIndex, _ := slices.BinarySearch(others, self)
	order := slices.Insert(others, selfIndex, self)
	order = slices.Insert(slices.DeleteFunc(order, func(name string) bool { return name == origin }), 0, origin)
	position := treePosition{origin: origin, rank: slices.Index(order, self)}
	if position.rank > 0 {
		position.parent = order[(position.rank-1)/treeFanout]
	} else {
		position.topNames = order[:min(len(order), maxPromptRank+1)]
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
		if other.HasWriteFailure {
			hasWriteFailure[other.Name] = true
		}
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
	others := make([]string, 0, len(t.store.members)+2)
	for index := range t.store.members {
		if name := t.store.members[index].Name; !hasWriteFailure[name] {
			others = append(others, name)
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
	isLargeSite, isUrgentForAll := s.mesh.IsLargeSite(), false
	hasOrigin := false
	for _, t := range s.listLocked() {
		t.updateTreeLocked()
		hasOrigin, isUrgentForAll = hasOrigin || t.tree.origin != "", isUrgentForAll || (t.isOrigin && !isLargeSite)
		if urgentMembers = slices.Concat(urgentMembers, t.tree.children, t.tree.topNames); !isLargeSite || t.tree.rank <= maxPromptRank {
			urgentMembers = append(urgentMembers, t.tree.origin)
		}
		announcements = append(announcements, announcement{
			Plan: t.ID(), Origin: t.tree.origin, HasWriteFailure: !t.writeFailure.IsZero() || s.readFailure != "", inventory: t.buildInventoryLocked(),
		})
	}

	if encoded := protocol.Marshal(announcements); !hasOrigin {
		s.mesh.SetState(stateTopic, encoded)
	} else {
		s.mesh.SetStateLazily(stateTopic, encoded, func(member string) bool { return isUrgentForAll || slices.Contains(urgentMembers, member) })
	}
}
