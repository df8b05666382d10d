package credentials_test

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
)

func writeNode(t *testing.T, cluster *credentials.Cluster) (string, *credentials.Node) {
	directory := t.TempDir()
	if len(cluster.KeyNumbers) == 0 {
		cluster.AssignKeyNumber("node")
	}
	require.NoError(t, cluster.WriteNode(directory, "node", []string{"localhost"}))
	node, err := credentials.LoadNode(directory, cluster.Trust.ClusterID)
	require.NoError(t, err)
	return directory, node
}

func TestOnlyTheUpdateKeyChangesTrust(t *testing.T) {
	t.Parallel()
	cluster, err := credentials.GenerateCluster()
	require.NoError(t, err)
	_, original := writeNode(t, cluster)
	record := protocol.Sign(original.Signer, protocol.TagRecord{Sequence: 1})
	signedByNode := protocol.Sign(original.Signer, protocol.Trust{Number: 1, SigningKeys: []ed25519.PublicKey{}})
	require.Equal(t, original.Trust, original.Trust.ApplyChain(protocol.TrustChain{signedByNode}))

	require.NoError(t, cluster.RotateKeys())
	_, err = record.Verify(original.Trust.ApplyChain(cluster.Chain))
	require.NoError(t, err)
	cluster.RetireKeys()
	cluster.RetireKeys()
	require.Len(t, cluster.Chain, 2)
	current := original.Trust.ApplyChain(cluster.Chain)
	require.Equal(t, cluster.Trust, current)
	_, err = record.Verify(current)
	require.ErrorIs(t, err, protocol.ErrBadSignature)
	require.Equal(t, current, current.ApplyChain(cluster.Chain[:1]))
	require.Equal(t, original.Trust, original.Trust.ApplyChain(cluster.Chain[1:]))
	t.Log("encoded chain size:", len(protocol.Marshal(cluster.Chain)))
}

func TestPartlyCopiedDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	cluster, err := credentials.GenerateCluster()
	require.NoError(t, err)
	previous, _ := writeNode(t, cluster)
	require.NoError(t, cluster.RotateKeys())
	entries, err := os.ReadDir(previous)
	require.NoError(t, err)
	for _, entry := range entries {
		directory, _ := writeNode(t, cluster)
		require.NoError(t, os.Rename(filepath.Join(previous, entry.Name()), filepath.Join(directory, entry.Name())))
		_, err := credentials.LoadNode(directory, cluster.Trust.ClusterID)
		require.Error(t, err, entry.Name())
	}
}
