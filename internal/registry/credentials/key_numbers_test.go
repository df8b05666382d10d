package credentials

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func loadWrittenNode(t *testing.T, cluster *Cluster, name string) *Node {
	directory := t.TempDir()
	require.NoError(t, cluster.WriteNode(directory, name, []string{"localhost"}))
	node, err := LoadNode(directory, cluster.Trust.ClusterID)
	require.NoError(t, err)
	return node
}

func isAccepted(node *Node, trust protocol.Trust) bool {
	_, err := protocol.Sign(node.Signer, protocol.TagRecord{Sequence: 1}).Verify(trust)
	return err == nil
}

func TestEveryMachineGetsItsOwnKeyBeyondTheSpareOnes(t *testing.T) {
	t.Parallel()
	cluster, err := GenerateCluster()
	require.NoError(t, err)
	original, isUsed := cluster.Trust, map[string]bool{}
	for number := 1; number <= 2*spareKeyCount; number++ {
		require.Equal(t, number, cluster.AssignKeyNumber("node"))
		require.Len(t, cluster.Chain, (number-1)/spareKeyCount)
		node := loadWrittenNode(t, cluster, "node")
		require.True(t, isAccepted(node, original.ApplyChain(cluster.Chain)))
		require.False(t, isUsed[string(node.Signer.Key)])
		isUsed[string(node.Signer.Key)] = true
	}
}

func TestRetirementKeepsKeysThatWereAnnouncedAfterTheRotation(t *testing.T) {
	t.Parallel()
	cluster, err := GenerateCluster()
	require.NoError(t, err)
	cluster.ReplaceNodes([]string{"a"})
	previous := loadWrittenNode(t, cluster, "a")
	require.NoError(t, cluster.RotateKeys())
	for range spareKeyCount + 1 {
		cluster.AssignKeyNumber("b")
	}
	nodes := []*Node{loadWrittenNode(t, cluster, "a"), loadWrittenNode(t, cluster, "b")}
	require.Equal(t, previous.KeyNumber, nodes[0].KeyNumber)
	require.Equal(t, nodes[0].GetRobotTokenKey(), nodes[1].GetRobotTokenKey())

	cluster.RetireKeys()
	require.Len(t, cluster.Chain, 3)
	require.False(t, isAccepted(previous, cluster.Trust))
	require.True(t, isAccepted(nodes[0], cluster.Trust) && isAccepted(nodes[1], cluster.Trust))
}

func TestKeyOfRelease3IsSharedUntilTheFirstRotation(t *testing.T) {
	t.Parallel()
	cluster, err := GenerateCluster()
	require.NoError(t, err)
	cluster.Trust.SigningKeys, cluster.Trust.KeyNumbers = []ed25519.PublicKey{derivePublicKey(cluster.SigningSeed)}, nil
	cluster.RecordClusterNodes(protocol.ClusterStatus{Nodes: []protocol.NodeStatus{{Name: "old"}}})
	cluster.AssignKeyNumber("added")
	old, added := loadWrittenNode(t, cluster, "old"), loadWrittenNode(t, cluster, "added")
	require.Equal(t, old.Signer, added.Signer)
	require.Equal(t, []int{0, 1}, []int{old.KeyNumber, added.KeyNumber})

	require.NoError(t, cluster.RotateKeys())
	require.True(t, cluster.Trust.HasSharedKey() && isAccepted(old, cluster.Trust))
	require.NotEqual(t, loadWrittenNode(t, cluster, "old").Signer, loadWrittenNode(t, cluster, "added").Signer)
	cluster.RetireKeys()
	require.False(t, cluster.Trust.HasSharedKey() || isAccepted(old, cluster.Trust))
}
