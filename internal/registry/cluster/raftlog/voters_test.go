package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func TestOnlyACommittedChangeProvesAnAppliedPromotion(t *testing.T) {
	t.Parallel()
	kinds := map[rune]raftpb.ConfChangeType{'p': raftpb.ConfChangeAddNode, 'a': raftpb.ConfChangeAddLearnerNode, 'r': raftpb.ConfChangeRemoveNode}
	for _, test := range []struct {
		changes      string
		appliedIndex uint64
		expected     int
	}{{"", 0, 3}, {"ap", 2, 3}, {"ap", 1, 3}, {"pp", 1, 2}, {"pa", 2, 4}, {"pa", 1, 3}, {"a", 0, 3}, {"pra", 1, 4}} {
		var entries []*raftpb.Entry
		for index, kind := range test.changes {
			encoded, err := proto.Marshal(&raftpb.ConfChange{Type: kinds[kind].Enum()})
			require.NoError(t, err)
			entries = append(entries, &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Index: new(uint64(index + 1)), Data: encoded})
		}
		log := Log{FinalVoterIDs: []types.ID{1, 2, 3, 4}}
		require.NoError(t, log.applyLastChanges(entries, test.appliedIndex))
		require.Equal(t, test.expected, log.MinVoterCount, test)
	}
}
