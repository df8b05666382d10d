package packstore

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

func TestRepairSkipsANodeWithoutSpaceForAPack(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	mountPoint := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=128m"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	node := addNode(t, metadatatest.StartBackend(t), 0)
	node.config.Directory = mountPoint
	node.startStore(t)
	node.probeNodes(t.Context())

	names := []string{node.config.NodeName}
	small, large := catalog.Pack{Summary: pack.Summary{Size: targetPackSize}}, catalog.Pack{Summary: pack.Summary{Size: LargePackSize}}
	require.Equal(t, names, node.cluster.assignNodes(small, nil))
	require.Empty(t, node.cluster.assignNodes(large, nil))
	require.Equal(t, names, node.cluster.assignNodes(large, names), "a holder keeps its replica")
	require.Empty(t, node.cluster.conditions.Load().listFullNodes(small.Summary.Size))
	require.Equal(t, names, node.cluster.conditions.Load().listFullNodes(large.Summary.Size))

	err := node.fetchReplica(t.Context(), catalog.Record{Value: large})
	require.True(t, protocol.HasCode(err, protocol.CodeNoSpace), "expected a refusal before the read, actual error %v", err)
}

func TestCapacityCountsFailureDomains(t *testing.T) {
	t.Parallel()
	const reserveBytes, byteCount = 100, 60
	measure := func(freeBytes ...int64) Space {
		space := Space{newLayout(metadata.Topology{{Name: "0"}, {Name: "1"}, {Name: "2"}}), map[string]replica.Space{}}
		for index, free := range freeBytes {
			space.nodes[strconv.Itoa(index)] = replica.Space{IsWritable: free > reserveBytes, FreeBytes: free, ReserveBytes: reserveBytes}
		}
		return space
	}
	require.True(t, measure(160, 160, 160).CanMerge(byteCount))
	require.False(t, measure(1000, 1000, 159).CanMerge(byteCount))
	require.False(t, measure(1000, 1000).CanMerge(byteCount), "the third node has not answered")

	require.NoError(t, measure(110, 110, 0).CheckRepack(byteCount))
	require.NoError(t, measure(110, 0).CheckRepack(byteCount))
	require.True(t, protocol.HasCode(measure(1000, 109, 0).CheckRepack(byteCount), protocol.CodeNoSpace))
}
