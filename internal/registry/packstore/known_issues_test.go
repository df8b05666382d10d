package packstore

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/fault/damage"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

func TestKnownIssueNodeWithoutSpaceForALargePackCountsAsWritable(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	mountPoint := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=128m"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	node := addNode(t, metadatatest.StartBackend(t), 0)
	node.config.Directory = mountPoint
	node.startStore(t)

	err := node.cluster.local.WriteFile(t.Context(), replica.WriteRequest{File: replica.File{Size: LargePackSize}, Summary: pack.Summary{Size: LargePackSize}}, bytes.NewReader(nil))
	require.True(t, protocol.HasCode(err, protocol.CodeNoSpace), err)
	hasSpace, err := node.cluster.local.HasSpace(t.Context())
	require.NoError(t, err)
	testenv.ExpectFailure(t, !hasSpace, "repair keeps assigning the pack to the node that has refused it")
}

func TestKnownIssueUnreadableOnlyReplicaIsNoDataLoss(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1)[0]
	digest := node.commitObjects(t, testContent)[0]
	path, err := filepath.Rel(node.config.Directory, listReplicaFiles(t, node)[0])
	require.NoError(t, err)
	filesystem := node.moveToFaultyDisk(t)
	node.waitUntilReadable(t, testContent)
	filesystem.StartFailing(damage.Access{Operation: damage.Read, Kind: damage.GetKind(path)})
	filesystem.DropCache()
	_, _, err = node.VerifyReplicas(t.Context())
	require.NoError(t, err)

	_, err = object.ReadAll(t.Context(), node, digest, object.MaxSize)
	require.Error(t, err)
	testenv.ExpectFailure(t, IsDataLoss(err), "checks and collections end at the error:", err)
}
