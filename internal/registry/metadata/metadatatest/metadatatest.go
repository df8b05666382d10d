// Package metadatatest starts single-member metadata stores for tests.
package metadatatest

import (
	"crypto/ed25519"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// ClusterID is the cluster ID of every test store.
const ClusterID = "test-cluster"

// Signer signs the tag records of every test store, and Trust verifies them.
var (
	Signer = protocol.Signer{ClusterID: ClusterID, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	Trust  = protocol.Trust{ClusterID: ClusterID, SigningKeys: []ed25519.PublicKey{Signer.Key.Public().(ed25519.PublicKey)}}
)

// NewStore returns an empty store on its own etcd member. Both close when the test ends.
func NewStore(t testing.TB) *metadata.Store {
	t.Helper()
	return OpenStore(t, StartBackend(t), "node1")
}

// StartBackend starts an etcd member that opens no socket and stops when the test ends.
func StartBackend(t testing.TB) kv.Backend {
	t.Helper()
	return StartBackendWithQuota(t, 0)
}

// StartBackendWithQuota is StartBackend with cluster.Config.QuotaBytes.
func StartBackendWithQuota(t testing.TB, quotaBytes int64) kv.Backend {
	t.Helper()
	member, err := cluster.NewMember(cluster.Config{
		Directory:  filepath.Join(t.TempDir(), "etcd"),
		Self:       metadata.Node{Name: "member", RaftAddress: "127.0.0.1:0"},
		Logger:     slog.New(slog.DiscardHandler),
		QuotaBytes: quotaBytes,
	})
	require.NoError(t, err)
	require.NoError(t, member.Start(t.Context()))
	t.Cleanup(member.Close)
	return member
}

// OpenStore opens the store of one node. Several nodes may share a backend.
func OpenStore(t testing.TB, backend kv.Backend, nodeName string) *metadata.Store {
	t.Helper()
	store, err := metadata.Open(t.Context(), backend, metadata.Options{
		Signer:   Signer,
		NodeName: nodeName,
		Logger:   slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

// CommitOperations commits operations unconditionally, and returns their revision.
func CommitOperations(t *testing.T, store *metadata.Store, operations ...kv.Operation) int64 {
	t.Helper()
	revision, err := store.KV.Commit(t.Context(), kv.Transaction{Then: operations})
	require.NoError(t, err)
	return revision
}
