package metadata

import (
	"context"
	"math/rand/v2"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// bootstrapTerm is the Raft term of a new member that has taken part in no election.
const bootstrapTerm = 1

var (
	getMemberState = protocol.NewRoute[protocol.Empty, memberState]("members/state", protocol.ScopeNode)
	readmitMember  = protocol.NewRoute[readmitRequest, memberState]("members/readmit", protocol.ScopeNode)
)

type memberState struct {
	// HasHistory is false only if the member has never taken part in an election.
	HasHistory bool `cbor:"1,keyasint"`
	// MemberIDs maps node names to current Raft IDs. It is empty unless the member has quorum.
	MemberIDs map[string]uint64 `cbor:"2,keyasint,omitempty"`
}

// readmitRequest replaces a stopped node's Raft identity with a new learner.
type readmitRequest struct {
	Name string `cbor:"1,keyasint"`
	// PreviousID is the member to remove, or 0. Naming it keeps a delayed request from removing its successor.
	PreviousID uint64 `cbor:"2,keyasint"`
}

// RegisterRoutes serves the routes that other members call while they start. They work before Start returns.
func (m *EmbeddedMember) RegisterRoutes(router *access.Router) {
	access.Register(router, getMemberState, m.getState)
	access.Register(router, readmitMember, m.readmitPeer)
}

func (m *EmbeddedMember) getState(ctx context.Context, _ protocol.Empty) (memberState, error) {
	if !m.isStarted.Load() {
		return memberState{HasHistory: hasHistory(datadir.ToWALDir(m.config.Directory))}, nil
	}
	members, err := m.etcd.Server.MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: true})
	state := memberState{HasHistory: true, MemberIDs: map[string]uint64{}}
	for _, member := range members {
		for _, configured := range m.listMembers() {
			if slices.Contains(member.PeerURLs, configured.getRaftURL().String()) {
				state.MemberIDs[configured.Name] = uint64(member.ID)
			}
		}
	}
	return state, err
}

// hasHistory counts a truncated or unreadable log as history, which prevents a second bootstrap.
func hasHistory(walDirectory string) bool {
	if !wal.Exist(walDirectory) {
		return false
	}
	state, err := wal.Verify(nil, walDirectory, &walpb.Snapshot{})
	return err != nil || state.GetTerm() > bootstrapTerm
}

func (m *EmbeddedMember) readmitPeer(ctx context.Context, request readmitRequest) (memberState, error) {
	index := slices.IndexFunc(m.config.Peers, func(peer Member) bool { return peer.Name == request.Name })
	if index < 0 {
		return memberState{}, protocol.Errorf(protocol.CodeInvalid, "node %q is not a peer of node %s", request.Name, m.config.Self.Name)
	}
	if !m.isStarted.Load() {
		return memberState{}, ErrUnavailable
	}
	if request.PreviousID != 0 {
		if _, err := m.etcd.Server.RemoveMember(ctx, request.PreviousID); err != nil {
			return memberState{}, err
		}
	}
	learner := membership.Member{
		ID:             types.ID(rand.Uint64()),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{m.config.Peers[index].getRaftURL().String()}, IsLearner: true},
	}
	if _, err := m.etcd.Server.AddMember(ctx, learner); err != nil {
		return memberState{}, err
	}
	return m.getState(ctx, protocol.Empty{})
}
