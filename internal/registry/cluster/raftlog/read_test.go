package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func TestLearnerCountsAsVoterOnceItsPromotionIsLogged(t *testing.T) {
	t.Parallel()
	members := make([]membership.Member, 3)
	for index, name := range []string{"voter", "promoted", "learner"} {
		members[index].ID, members[index].Name, members[index].IsLearner = types.ID(index+1), name, index > 0
	}
	promotion, err := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(members[1].ID))})
	require.NoError(t, err)
	var log Log
	require.NoError(t, log.summarizeEntries(members, []*raftpb.Entry{{Type: raftpb.EntryConfChange.Enum(), Data: promotion}}, Pair{}))
	require.Equal(t, []string{"voter", "promoted"}, log.VoterNames)
	require.Equal(t, 1, log.MinVoterCount)
}
